package almanac.engine.serve;

import almanac.engine.Node;
import almanac.engine.TableName;
import almanac.engine.catalog.Pointer;
import almanac.engine.cluster.Call;
import almanac.format.Address;
import almanac.format.Decoder;
import almanac.format.Encoder;
import java.util.Map;
import java.util.TreeMap;

/**
 * Sends each table's part of a pack to the table's copies while the pack is being saved. It is only a prefetch: a copy
 * reads those bytes once a committed pointer names their address, and asks the store if they haven't come. So a part that
 * can't be sent at once is dropped.
 */
public final class Pushes {
    private static final int MAX_PART_BYTES = 512 << 10;
    private static final int MAX_WAITING_BYTES = 2 << 20;
    private static final long TIMEOUT_MILLIS = 1000;

    /** Parts end to end: the claim, the offset in its segment, and the bytes. */
    public record Push(byte[] parts) implements Call<Boolean> {
        @Override
        public Class<Boolean> replyType() {
            return Boolean.class;
        }
    }

    private final Node node;
    /** Has a node while a task is sending to it. Parts that come during one call travel in the next. */
    private final Map<String, Encoder> waiting = new TreeMap<>();

    public Pushes(Node node) {
        this.node = node;
    }

    static boolean receive(Node node, Push push) {
        for (Decoder in = new Decoder(push.parts()); in.hasMore(); ) {
            node.files().keepPushed(in.number(), in.number(), in.bytes());
        }
        return true;
    }

    /** Sends the snapshot that a pointer is to name, and the files before it. It doesn't wait. */
    public void send(TableName table, Pointer pointer, byte[] pack) {
        Address.Packed at = (Address.Packed) pointer.snapshot().address();
        int start = at.offset() - pointer.freshBytes();
        int length = pointer.freshBytes() + pointer.snapshot().length();
        if (length > MAX_PART_BYTES) {
            return;
        }
        for (String holder : node.placement(table).holders()) {
            if (!node.members().isLive(holder)) {
                continue;
            }
            Encoder parts = waiting.get(holder);
            if (parts == null) {
                parts = new Encoder(2048);
                waiting.put(holder, parts);
                node.scheduler().start("push", () -> drain(holder));
            }
            if (parts.size() < MAX_WAITING_BYTES) {
                parts.number(at.claim()).number((long) at.pack() + start).number(length);
                parts.raw(pack, start, length);
            }
        }
    }

    private void drain(String holder) {
        for (Encoder parts; (parts = waiting.put(holder, new Encoder(2048))) != null && parts.size() > 0; ) {
            node.await(node.calls()
                    .send(holder, new Push(parts.toBytes()), TIMEOUT_MILLIS)
                    .exceptionally(_ -> false));
        }
        waiting.remove(holder);
    }
}
