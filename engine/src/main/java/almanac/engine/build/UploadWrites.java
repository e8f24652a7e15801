package almanac.engine.build;

import almanac.engine.admit.Charge;
import almanac.engine.core.Role;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.protocol.Operation;
import almanac.engine.protocol.Outcome;
import almanac.engine.protocol.Writes;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends a builder's uploads to each committer a quarter of a megabyte at a time, tenant by tenant. A storm of them then
 * queues here, and not in the packs and copies that edits pass through, and it slows down when those do.
 */
public final class UploadWrites {
    private static final long WINDOW_BYTES = 256 << 10;

    /** A write without a file takes about as much work as this many bytes of one. */
    private static final long WRITE_BYTES = 4 << 10;

    /** A write gives up its place after this long, so that a table that is stuck holds up no other. */
    private static final long TURN_MILLIS = 250;

    private record Turn(long bytes, CompletableFuture<Boolean> begun) {}

    /** What is on its way to one committer, and what waits to go. */
    private static final class Window {
        final SequencedMap<String, Deque<Turn>> waiting = new LinkedHashMap<>();
        long usedBytes;

        void admit() {
            while (usedBytes < WINDOW_BYTES && !waiting.isEmpty()) {
                Map.Entry<String, Deque<Turn>> tenant = waiting.pollFirstEntry();
                Turn turn = tenant.getValue().remove();
                if (!tenant.getValue().isEmpty()) {
                    waiting.putLast(tenant.getKey(), tenant.getValue());
                }
                usedBytes += turn.bytes();
                turn.begun().complete(true);
            }
        }
    }

    private final Node node;
    private final Writes writes;
    private final Map<String, Window> windows = new HashMap<>();

    public UploadWrites(Node node, Writes writes) {
        this.node = node;
        this.writes = writes;
    }

    /** As {@link Writes#send}. */
    public Outcome send(TableName table, Operation operation) {
        return send(table, operation, null);
    }

    public Outcome send(TableName table, Operation operation, @Nullable Charge held) {
        String committer = node.members().ranked(Role.COMMIT, table.toString()).getFirst();
        Window window = windows.computeIfAbsent(committer, _ -> new Window());
        Turn turn = new Turn(WRITE_BYTES + operation.fileBytes(), new CompletableFuture<>());
        window.waiting.computeIfAbsent(table.tenant(), _ -> new ArrayDeque<>()).add(turn);
        window.admit();
        node.await(turn.begun());
        CompletableFuture<Outcome> outcome = node.scheduler().spawn(() -> writes.send(table, operation, held));
        node.scheduler().awaitDone(outcome, TURN_MILLIS);
        window.usedBytes -= turn.bytes();
        window.admit();
        return node.await(outcome);
    }
}
