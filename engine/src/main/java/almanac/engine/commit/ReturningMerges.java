package almanac.engine.commit;

import almanac.engine.catalog.Placement;
import almanac.engine.history.History;
import almanac.engine.node.Node;
import almanac.engine.storage.Damage;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.Commit;
import almanac.format.snapshot.Standing;
import almanac.format.snapshot.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sees that the merges that a restore brings back stand until their own deadlines. Tasks only. */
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

    private @Nullable Table recorded(Table from, long version) {
        return Damage.unlessLost(() -> history.recorded(from, version));
    }
}
