package almanac.cli.cluster;

import almanac.client.JsonTree;
import almanac.server.config.ClusterException;
import java.time.Duration;
import java.util.function.LongSupplier;

/** Ends the wait for a restarted store node that has no room for its share, and so will never be ready. */
final class FullStoreWatch {
    /** It may still drop objects that belong elsewhere, and so make room. */
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private final String id;
    private final LongSupplier clockNanos;
    private long progressNanos;
    private long backlog;
    private long mostFreeBytes;

    FullStoreWatch(String id, LongSupplier clockNanos) {
        this.id = id;
        this.clockNanos = clockNanos;
        this.progressNanos = clockNanos.getAsLong();
    }

    static boolean isFull(JsonTree status) {
        return !status.at("/store/has_room").asBoolean(true);
    }

    /** Takes each status of the node while it isn't ready. */
    void requireProgress(JsonTree status) {
        if (isStuck(status)) {
            throw new ClusterException(id + " has no room for its share of the store, so it can't become ready. Give it"
                    + " more room and run `almanac cluster restart --changed`, or run `almanac cluster remove " + id
                    + "`");
        }
    }

    /** Takes each status of the node while it is waited for. */
    boolean isStuck(JsonTree status) {
        long lacking = status.at("/store/repair_backlog").asLong(0);
        long freeBytes = status.at("/store/free_bytes").asLong(0);
        if (!isFull(status) || lacking == 0 || lacking != backlog || freeBytes > mostFreeBytes) {
            progressNanos = clockNanos.getAsLong();
        }
        backlog = lacking;
        mostFreeBytes = Math.max(mostFreeBytes, freeBytes);
        return clockNanos.getAsLong() - progressNanos > PATIENCE.toNanos();
    }
}
