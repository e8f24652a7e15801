package almanac.server.store;

import almanac.engine.Role;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import java.util.stream.Collectors;

/** The store's settings in cluster.json; docs/store.md explains each. */
record StoreSettings(
        long capacityBytes,
        int logFileBytes,
        long syncSliceBytes,
        int bulkSyncs,
        long scrubBytesPerSecond,
        long scrubPauseMillis,
        long repairMillis) {

    static StoreSettings of(ClusterConfig cluster) {
        // Store nodes on one host are taken to share a disk.
        long neighbours = cluster.with(Role.STORE).stream()
                .collect(Collectors.groupingBy(NodeConfig::host, Collectors.counting()))
                .values()
                .stream()
                .max(Long::compare)
                .orElse(1L);
        return new StoreSettings(
                within(cluster, "store_capacity_bytes", Long.MAX_VALUE, Long.MAX_VALUE),
                (int) within(cluster, "store_log_file_bytes", 32 << 20, 1 << 30),
                within(cluster, "store_sync_slice_mib", 2, 1024) << 20,
                (int) within(cluster, "store_bulk_syncs", Math.ceilDiv(4, neighbours), 64),
                within(cluster, "store_scrub_mib_per_second", 16, 1 << 20) << 20,
                within(cluster, "store_scrub_pause_millis", 3_600_000, Integer.MAX_VALUE),
                within(cluster, "store_repair_millis", 1000, 60_000));
    }

    private static long within(ClusterConfig cluster, String name, long otherwise, long max) {
        long value = cluster.setting(name, otherwise);
        if (value < 1 || value > max) {
            throw new IllegalArgumentException("the setting " + name + " must be from 1 to " + max);
        }
        return value;
    }
}
