package almanac.engine.upload;

import almanac.engine.Node;
import almanac.engine.quota.Quotas;
import almanac.engine.storage.LocalTables;
import almanac.engine.task.Permits;

/**
 * What all of a builder's uploads share.
 *
 * @param sorts bounds the small tables that are sorted in memory at once
 */
record Workshop(UploadWrites writes, Quotas quotas, Outbox outbox, Permits sorts, LocalTables local) {
    static Workshop of(Node node, UploadWrites writes, Quotas quotas, LocalTables local) {
        long memoryBytes = node.settings().cacheBytes();
        int sorts = Math.clamp(memoryBytes / 2 / node.sizes().keyedBytes(), 1, 8);
        return new Workshop(
                writes,
                quotas,
                new Outbox(
                        node.scheduler(),
                        Math.max(memoryBytes, 4L * node.sizes().rowFileBytes())),
                new Permits(node.scheduler(), sorts),
                local);
    }
}
