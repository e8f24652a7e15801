package almanac.server.store;

import almanac.engine.core.Role;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import java.util.stream.Collectors;

/** The store's settings in cluster.json; docs/reference/settings.md explains each. */
record StoreSettings(
        long capacityBytes,
        int logFileBytes,
        long syncSliceBytes,
        int bulkSyncs,
        long scrubBytesPerSecond,
        long scrubPauseMillis,
        long repairMillis,
        long deletedBytesPerSecond) {

    /** How long a put gets to arrive at a node by itself, before that copies it from a peer. */
    long settleMillis() {
        return 2 * repairMillis;
    }

    static StoreSettings of(ClusterConfig cluster) {
        // Store nodes on one host are taken to share a disk.
        long neighbours = cluster.with(Role.STORE).stream()
                .collect(Collectors.groupingBy(NodeConfig::host, Collectors.counting()))
                .values()
                .stream()
                .max(Long::compare)
                .orElse(1L);
        return new StoreSettings(
                cluster.setting("store_capacity_bytes", Long.MAX_VALUE),
                (int) cluster.setting("store_log_file_bytes", 32 << 20),
                cluster.setting("store_sync_slice_mib", 2) << 20,
                (int) cluster.setting("store_bulk_syncs", Math.ceilDiv(2, neighbours)),
                cluster.setting("store_scrub_mib_per_second", 16) << 20,
                cluster.setting("store_scrub_pause_millis", 3_600_000),
                cluster.setting("store_repair_millis", 1000),
                // The trash isn't counted, so a node with a capacity has none.
                cluster.settings().containsKey("store_capacity_bytes") ? 0 : Trash.bytesPerSecond(cluster));
    }
}
