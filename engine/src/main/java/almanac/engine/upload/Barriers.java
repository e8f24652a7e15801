package almanac.engine.upload;

import almanac.engine.node.Node;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Lets the uploads that begin at about the same time share one barrier, since each costs a round of Raft. */
final class Barriers {
    private static final long GAP_MILLIS = 10;

    private final Node node;

    /** The barrier that has not been asked for yet. */
    private @Nullable CompletableFuture<Boolean> next;

    private long earliestMillis = Long.MIN_VALUE;

    Barriers(Node node) {
        this.node = node;
    }

    /** Waits until the mirror has all that was committed before this call. */
    void pass() {
        if (next == null) {
            next = node.scheduler().spawn(this::askInTurn);
        }
        node.await(next);
    }

    private boolean askInTurn() {
        node.sleepUntil(earliestMillis);
        next = null;
        earliestMillis = node.nowMillis() + GAP_MILLIS;
        try {
            node.catalog().sync();
            return true;
        } finally {
            // Uploads that come one after the other have nobody to share with.
            earliestMillis = next == null ? Long.MIN_VALUE : earliestMillis;
        }
    }
}
