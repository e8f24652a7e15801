package almanac.engine.commit;

import almanac.engine.catalog.Placement;
import almanac.engine.core.ErrorCode;
import almanac.engine.history.History;
import almanac.engine.node.Node;
import almanac.engine.storage.Damage;
import almanac.format.cells.Columns;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.ColumnHistory;
import almanac.format.snapshot.Commit;
import almanac.format.snapshot.Standing;
import almanac.format.snapshot.Table;
import almanac.format.snapshot.Trail;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Sees that the merges whose rows or cells come back stand until their own deadlines. Tasks only. */
record ReturningMerges(Node node, History history, Table table) {
    /**
     * The time up to which those of a restored version have lapsed. They have run on the hours of their own table, even after its drop,
     * and not on those of another that took its name.
     */
    long lapsedMillis(@Nullable Long version, Standing restored) {
        List<Table> ends = version == null || !restored.meetsFiles()
                ? null
                : Damage.unlessLost(() -> history.tenuresAfter(table, version));
        long lapsed = restored.lapsedMillis();
        if (ends == null) {
            return Math.max(lapsed, table.standing().lapsedMillis());
        }
        long droppedAt = Long.MAX_VALUE;
        boolean isOwn = true;
        for (Table end : ends.reversed()) {
            isOwn = isOwn || beganWithVersionBefore(end, droppedAt);
            if (isOwn) {
                lapsed = Math.max(lapsed, lapsedIn(end));
            }
            if (!end.exists()) {
                droppedAt = Math.min(droppedAt, end.version());
                isOwn = false;
            }
        }
        return lapsed;
    }

    private long lapsedIn(Table end) {
        return end.base().content() instanceof Base.Dropped dropped && dropped.settings().length > 0
                ? lapsedNow(end.standing(), Placement.FAMILY.decoder().apply(dropped.settings()))
                : end.standing().lapsedMillis();
    }

    private long lapsedNow(Standing standing, Placement settings) {
        return standing.lapsedAt(node.clock().read().millis(), settings.policy().effectiveMergeHours());
    }

    private boolean beganWithVersionBefore(Table end, long version) {
        Table first = recorded(end, end.lineage().tenure().version());
        Commit.Details details =
                first == null ? null : first.snapshot().commit().details();
        return details != null && details.action() == Commit.Action.RESTORE && details.restoredVersion() < version;
    }

    /**
     * Throws the refusal if a removed column would come back with a cell whose merge still stands, but whose stamp a later merge may have
     * hidden. That can only be an unrecorded one.
     */
    void requireStampsOfCellsIn(Columns next, ColumnHistory.Step undone, Placement settings) {
        Trail trail = table.lineage().trail();
        long lastUnrecorded = Math.min(table.base().version(), trail.omissions().recordedSince() - 1);
        if (table.columns().ids().containsAll(next.ids()) || lastUnrecorded <= undone.version()) {
            return;
        }
        Table last = lastUnrecorded == table.base().version() ? table : recorded(table, lastUnrecorded);
        if (last == null || last.lineage().trail().merges() == undone.merges()) {
            return;
        }
        Table before = Objects.requireNonNullElse(recorded(last, lastUnrecorded - 1), last);
        long over = Math.max(table.standing().endedMillis(), lapsedNow(table.standing(), settings));
        if (!before.standing().after(over).isEmpty()) {
            throw ErrorCode.CONFLICT
                    .because(
                            "Merges since that change may have hidden earlier ones that still stand for the removed cells, and were"
                                    + " opened before the cluster's upgrade was finished. To give up the standing merges, set merge_hours to 0,"
                                    + " undo again, and set it back. Or restore version " + (undone.version() - 1)
                                    + ".")
                    .with("version", table.version())
                    .with("unfit_merges", true);
        }
    }

    private @Nullable Table recorded(Table from, long version) {
        return Damage.unlessLost(() -> history.recorded(from, version));
    }
}
