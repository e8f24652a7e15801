package almanac.engine.upload;

import almanac.engine.ErrorCode;
import almanac.engine.Ids;
import almanac.engine.Node;
import almanac.engine.port.Body;
import almanac.engine.port.Encoding;
import almanac.engine.port.ObjectStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Saves a part's bytes in the store as the sorter reads them. */
final class SavedBody implements Body {
    private static final int PUTS_IN_FLIGHT = 2;
    /** Keeps a part's record small. Only a sender that trickles for hours comes near it. */
    private static final int MAX_CHUNKS = 40_000;

    private final Node node;
    private final Body body;
    private final long upload;
    /** Random, so that each attempt at a part has objects of its own. */
    private final long firstSequence;

    private final List<Integer> chunkBytes = new ArrayList<>();
    private final Deque<CompletableFuture<Void>> puts = new ArrayDeque<>();

    SavedBody(Node node, Body body, long upload) {
        this.node = node;
        this.body = body;
        this.upload = upload;
        this.firstSequence = Ids.next(node.scheduler());
    }

    @Override
    public CompletableFuture<byte[]> next() {
        return node.scheduler().spawn(() -> {
            byte[] chunk = node.await(body.next());
            if (chunk.length > 0) {
                save(chunk);
            }
            return chunk;
        });
    }

    /** Waits until all is saved. The body has been read to its end. */
    Part finish(Encoding encoding) {
        drainTo(0);
        return Part.of(firstSequence, chunkBytes, encoding);
    }

    private void save(byte[] chunk) {
        if (chunkBytes.size() >= MAX_CHUNKS) {
            throw ErrorCode.REQUEST_TIMEOUT.because("The part came too slowly. Send it as several smaller parts.");
        }
        drainTo(PUTS_IN_FLIGHT - 1);
        String name = Part.chunkName(upload, firstSequence + chunkBytes.size());
        chunkBytes.add(chunk.length);
        puts.add(node.store().put(name, chunk, ObjectStore.Lane.BULK));
    }

    private void drainTo(int left) {
        while (puts.size() > left) {
            node.await(puts.remove());
        }
    }
}
