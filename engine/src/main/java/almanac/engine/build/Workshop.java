package almanac.engine.build;

import almanac.engine.admit.Budget;
import almanac.engine.admit.Workspace;
import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Horizon;
import almanac.engine.core.Settings;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.protocol.DifferenceRoom;
import almanac.engine.storage.LocalTables;
import almanac.engine.task.Permits;
import almanac.engine.tenant.Quotas;
import almanac.format.keyed.Run;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Table;
import java.util.function.Supplier;

/**
 * What all of a builder's uploads share.
 *
 * @param smallMerges bounds the sorted rows that small merges keep between their steps
 * @param sorts bounds the keyed files, differences and merges that are sorted in memory at once
 * @param largeSorts the same for those that are larger than a keyed file, each up to {@code differenceBytes}
 */
public record Workshop(
        UploadWrites writes,
        Quotas quotas,
        Budget budget,
        Outbox outbox,
        Settings.Sizes sizes,
        Workspace smallMerges,
        Permits sorts,
        Permits largeSorts,
        long differenceBytes,
        LocalTables local,
        PartRecords partRecords) {
    public static Workshop of(Node node, UploadWrites writes, Quotas quotas, Budget budget, LocalTables local) {
        long memoryBytes = node.settings().cacheBytes();
        int sorts = Math.clamp(memoryBytes / 2 / node.sizes().keyedBytes(), 1, 8);
        return new Workshop(
                writes,
                quotas,
                budget,
                new Outbox(
                        node.scheduler(),
                        Math.max(memoryBytes, 2L * node.sizes().rowFileBytes())),
                node.sizes(),
                new Workspace(node.scheduler(), node.sizes().smallStepBytes(), 0),
                new Permits(node.scheduler(), sorts),
                new Permits(node.scheduler(), 1),
                Math.max(memoryBytes, node.sizes().keyedBytes()),
                local,
                new PartRecords(node));
    }

    /** A sort of so many bytes of records. A small one takes no turn, since that may be held by one that waits for room. */
    <T> T inTurn(String tenant, long recordBytes, Supplier<T> sort) {
        return recordBytes <= sizes.smallUploadBytes()
                ? sort.get()
                : (recordBytes <= sizes.keyedBytes() ? sorts : largeSorts).with(tenant, sort);
    }

    /** The same for a merge, which holds its rows outside the node's workspace too. */
    <T> T mergeInTurn(String tenant, long recordBytes, Supplier<T> merge) {
        return recordBytes <= sizes.smallUploadBytes()
                ? smallMerges.with(tenant, recordBytes * 3 / 2, merge)
                : inTurn(tenant, recordBytes, merge);
    }

    /** Whether the table's history, and its tenant's quota, have room for another file that is written anew. */
    public boolean mayRewrite(Catalog catalog, TableName name, Table table) {
        return table.base().mayBeRewritten(Horizon.of(catalog).history().expiredBefore())
                && quotas.mayRewrite(name, table.base().file());
    }

    /** How many bytes of records a difference from this file may have. The upload that has more is stored whole. */
    public long roomOver(FileLayer file) {
        return Math.min(DifferenceRoom.of(file, sizes).nextBytes(), differenceBytes);
    }

    /**
     * Whether the quota has room for a difference beside the file, which goes on counting. If not, the upload is stored
     * whole. A table takes only its share of what is left, so that uploads which run at once all find theirs at the commit.
     */
    public boolean quotaAllows(TableName name, FileLayer file, Run difference) {
        long usedBytes = Math.max(file.bytes(), quotas.usage(name.tenant()).bytes());
        double share = (double) file.bytes() / Math.max(1, usedBytes);
        return difference.bytes() <= share * Math.max(0, quotas.storageBytes(name) - usedBytes)
                && file.bytes() + difference.bytes() <= quotas.roomFor(name);
    }
}
