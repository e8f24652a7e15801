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
import almanac.format.snapshot.Lines;
import almanac.format.snapshot.Standing;
import almanac.format.snapshot.Table;
import almanac.format.snapshot.Trail;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Sees that the merges whose rows or cells come back stand until their own deadlines. Tasks only. */
record ReturningMerges(Node node, History history, Table table) {
    /** Before a merge that makes that version. */
    Standing onALine(long version) {
        Standing was = table.standing();
        return was.line() == Lines.NO_LINE ? was.on(version, mostAside()) : was;
    }

    Standing afterDrop(Standing left, double hours) {
        return left.lapsedUnder(hours, this::nowMillis).dropped(hours, mostAside());
    }

    /**
     * The merges of a restored version have run on the hours of their own table, even after its drop, and not on those of another that
     * took its name.
     *
     * @param next the version that the restore makes
     */
    Standing afterRestore(@Nullable Long version, Standing restored, long next) {
        Standing was = table.standing();
        if (!restored.meetsFiles()) {
            return was.restored(restored, was.lapsedMillis());
        }
        Long lapsed = was.lapsedIn(restored.line(), this::nowMillis);
        return lapsed != null
                ? was.on(restored.line(), mostAside()).restored(restored, lapsed)
                : was.on(was.lines() == null ? Lines.NO_LINE : next, mostAside())
                        .restored(restored, lapsedByHistory(version, restored));
    }

    /** A line is set aside as a tenure ends, and only so many of those can be restored. */
    private int mostAside() {
        return node.settings().pastUploads() + 1;
    }

    private long nowMillis() {
        return node.clock().read().millis();
    }

    /** For merges that are on no line. Without the history, it goes by the hours of all the name's tables. */
    private long lapsedByHistory(@Nullable Long version, Standing restored) {
        List<Table> ends = version == null ? null : Damage.unlessLost(() -> history.tenuresAfter(table, version));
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
        return standing.lapsedAt(nowMillis(), settings.policy().effectiveMergeHours());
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
