package almanac.engine.upload;

import almanac.engine.Node;
import almanac.engine.TableName;
import almanac.engine.commit.Operation;
import almanac.engine.commit.Outcome;
import almanac.engine.commit.Writes;
import almanac.engine.task.Permits;
import java.util.concurrent.CompletableFuture;

/**
 * Sends a builder's uploads to the committers a few at a time. A storm of them then queues here, and not in the packs and
 * copies that edits pass through.
 */
final class UploadWrites {
    private static final int AT_ONCE = 16;
    /** A write gives up its turn after this long, so that a slow table or committer holds up no other. */
    private static final long TURN_MILLIS = 20;

    private final Node node;
    private final Writes writes;
    private final Permits turns;

    UploadWrites(Node node, Writes writes) {
        this.node = node;
        this.writes = writes;
        this.turns = new Permits(node.scheduler(), AT_ONCE);
    }

    /** As {@link Writes#send}. */
    Outcome send(TableName table, Operation operation) {
        return node.await(turns.with(() -> {
            CompletableFuture<Outcome> outcome = node.scheduler().spawn(() -> writes.send(table, operation));
            node.scheduler().awaitDone(outcome, TURN_MILLIS);
            return outcome;
        }));
    }
}
