package almanac.flink;

import almanac.client.LocalStats;
import org.apache.flink.metrics.MetricGroup;

/** Shows {@link LocalStats} among an operator's metrics. They are of the task manager's one client, so don't add them up over tasks. */
final class LocalGauges {
    /** Reading them goes over all local tables, and a reporter asks for one gauge after another. */
    private static final long KEEP_NANOS = 1_000_000_000;

    private final SharedClient client;
    private LocalStats stats;
    private long readAtNanos = System.nanoTime();

    LocalGauges(SharedClient client) {
        this.client = client;
        this.stats = client.localStats();
    }

    void addTo(MetricGroup group) {
        group.gauge("localTables", () -> stats().tables().size());
        group.gauge("localBytes", () -> stats().bytes());
        group.gauge("staleTables", () -> stats().staleTables());
        group.gauge("lagMillis", () -> stats().lag().toMillis());
        group.gauge("localKeys", () -> stats().localKeys());
        group.gauge("staleKeys", () -> stats().staleKeys());
        group.gauge("remoteKeys", () -> stats().remoteKeys());
        group.gauge("fallbackKeys", () -> stats().fallbackKeys());
    }

    private synchronized LocalStats stats() {
        if (System.nanoTime() - readAtNanos > KEEP_NANOS) {
            stats = client.localStats();
            readAtNanos = System.nanoTime();
        }
        return stats;
    }
}
