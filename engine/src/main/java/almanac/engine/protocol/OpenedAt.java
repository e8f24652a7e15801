package almanac.engine.protocol;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Horizon;
import almanac.engine.core.TableName;
import almanac.engine.history.History;
import almanac.engine.port.MissingObjectException;
import almanac.format.snapshot.Table;
import org.jspecify.annotations.Nullable;

/**
 * When an upload was first opened. A retry keeps it.
 *
 * @param order a revision, which rises with each opening of a table's upload
 * @param millis the steady time, if the table had merges that a replace may keep. Otherwise 0
 * @param mergedMillis the time of the table's last merge
 */
public record OpenedAt(long order, long millis, long mergedMillis) {
    /** Of an upload that an earlier release opened. */
    public static final OpenedAt UNKNOWN = new OpenedAt(0, 0, 0);

    /**
     * As if the upload had been opened when that version was committed, so that it comes before all merges that were opened since. Null
     * if a purge, a replace or the history's end may have taken the record of a later write. Tasks only.
     */
    public @Nullable OpenedAt backAt(long version, Table current, History history) {
        try {
            long earliest = Math.max(
                    Math.max(current.lineage().wholeAt(), current.snapshot().purgedThrough()),
                    history.oldestVersion(current));
            Table then = version < earliest ? null : history.recorded(current, version);
            if (then == null
                    || current.standing().endedMillis() > then.standing().lastMillis()) {
                return null;
            }
            return new OpenedAt(
                    Math.min(order, then.snapshot().commit().revision()),
                    millis,
                    then.standing().lastMillis());
        } catch (MissingObjectException _) {
            return null;
        }
    }

    /** No merge that is open, or that may be retried, comes earlier in the order. The mirror must have the table's last swap. */
    public static long earliestOrder(Catalog catalog, TableName table) {
        return Upload.of(catalog, table)
                .filter(upload -> upload.plan() instanceof UploadPlan.Merge)
                .mapToLong(upload -> upload.openedAt().order())
                .reduce(Horizon.of(catalog).outcomes().expiredBefore(), Math::min);
    }
}
