package almanac.cli.cluster;

import almanac.client.JsonTree;
import almanac.server.config.ClusterException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;

/** Ends a wait for store nodes that wait for a silent one that is being removed. Only the operator may give that up. */
final class LeaverWatch {
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    private final LongSupplier clockNanos;
    private long heardNanos;

    LeaverWatch(LongSupplier clockNanos) {
        this.clockNanos = clockNanos;
        this.heardNanos = clockNanos.getAsLong();
    }

    /** @param stores the status of each store node in cluster.json, by id */
    void requireAnswers(Map<String, JsonTree> stores) {
        // One that has yet to restart still has the removed node as a peer, even if that was given up.
        Optional<String> silent = stores.values().stream()
                .filter(status -> !status.at("/config/needs_restart").asBoolean(false))
                .flatMap(status -> status.at("/store/cut_off_from").valueStream())
                .map(JsonTree::asString)
                .filter(id -> !stores.containsKey(id))
                .findFirst();
        if (silent.isEmpty()) {
            heardNanos = clockNanos.getAsLong();
        } else if (clockNanos.getAsLong() - heardNanos > PATIENCE.toNanos()) {
            throw new SilentException(silent.get());
        }
    }

    static final class SilentException extends ClusterException {
        final String id;

        SilentException(String id) {
            super(("%1$s is being removed and doesn't answer, so the other store nodes can't copy from it. Get it to"
                            + " answer, and run `almanac cluster remove %1$s` again. If it is gone for good, run"
                            + " `almanac cluster remove --lost %1$s`, which can lose saved writes if another store"
                            + " node's disk was lost meanwhile")
                    .formatted(id));
            this.id = id;
        }
    }
}
