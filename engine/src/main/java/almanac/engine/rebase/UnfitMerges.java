package almanac.engine.rebase;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import almanac.engine.catalog.Level;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Problem;
import almanac.engine.history.History;
import almanac.engine.node.Node;
import almanac.format.rule.MergeLog;
import almanac.format.rule.MergeStamp;
import almanac.format.snapshot.ColumnHistory;
import almanac.format.snapshot.Commit;
import almanac.format.snapshot.Omissions;
import almanac.format.snapshot.Standing;
import almanac.format.snapshot.Table;
import almanac.format.snapshot.Tenure;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Refuses an undo whose later merges would not come out as if its upload had never been sent. The table's {@link Omissions} tell what
 * each merge went without. Of an unrecorded merge it assumes the worst that the rest of the table allows. Any thread, once it is made.
 */
public final class UnfitMerges {
    /** An undo looks at no more unrecorded merges than this, since each takes a read. */
    private static final int MOST_UNRECORDED = 1000;

    private final Table table;
    private final long undone;
    private final Omissions omissions;
    private final boolean undoesMerge;

    private final Set<Long> shown;

    /** Those of the shown columns that the table had before the upload too, be it as removed ones. */
    private final Set<Long> older;

    /** For those of them that a merge since the upload may have been opened without, the last version that brought each. */
    private final Map<Long, Long> cameAt = new HashMap<>();

    /** The merges after this time came after the upload. Null if the history no longer tells. */
    private final @Nullable Long undoneMillis;

    private final boolean stampsCarry;

    private UnfitMerges(Node node, History history, Table table, Prepared undo) {
        this.table = table;
        this.undone = undo.rebased().terms().base();
        this.omissions = table.lineage().trail().omissions();
        this.undoesMerge = mayBeMerge(history, table, undone);
        this.stampsCarry = Level.of(node.catalog()) >= MergeStamp.CARRYING_LEVEL;
        ColumnHistory columns = table.lineage().columns();
        shown = Set.copyOf(table.columns().plain().cellIds());
        Set<Long> then = columns.namesSince(undone, table.columns()).getFirst().keySet();
        long newest = undo.replacement().overlaid().merges().restored().lastMillis();
        Table merged = undoesMerge ? history.recorded(table, undone) : null;
        if (merged != null) {
            undoneMillis = merged.standing().lastMillis();
        } else {
            undoneMillis = undoesMerge ? null : newest;
        }
        older = shown.stream().filter(id -> then.contains(id) || id <= newest).collect(Collectors.toSet());
        long restoredAt = table.lineage().restoredAt();
        if (!columns.reaches(restoredAt)) {
            older.forEach(id -> cameAt.put(id, columns.forgottenThrough()));
        }
        for (ColumnHistory.Step step : columns.stepsAfter(restoredAt)) {
            // A step without an upload is one of release 0.3.0, whose merges carried no cell on.
            boolean isRequest = step.cause() == ColumnHistory.Cause.REQUEST && step.upload() != 0;
            step.changes().stream()
                    .filter(change -> isRequest && change.before() == null && older.contains(change.id()))
                    .forEach(change -> cameAt.put(change.id(), step.version()));
        }
    }

    /** Throws the refusal if the upload is a merge that may have superseded rows of a later one, which are stored nowhere. Tasks only. */
    static UnfitMerges of(Node node, Table table, Prepared undo) {
        History history = new History(node);
        UnfitMerges merges = new UnfitMerges(node, history, table, undo);
        if (merges.undoesMerge
                && (merges.omissions.mayHaveSuperseded(merges.undone)
                        || !merges.areUnrecordedInOrder(history, undo.mergedThrough()))) {
            throw refusal(table, merges.undone, "may lack rows that its merge had superseded");
        }
        return merges;
    }

    /** {@code why} goes on from "Merges after version N". */
    public static AlmanacException refusal(Table current, long undone, String why) {
        return ErrorCode.CONFLICT
                .because("Merges after version " + undone + " " + why
                        + ", and don't fit the file that would come back. To give them up, restore version "
                        + (undone - 1) + ".")
                .with("version", current.version())
                .with("unfit_merges", true);
    }

    /** For a row whose cell in that column may be from the very upload that is taken back. */
    AlmanacException without(long column, long mergedAt) {
        String name = Problem.quote(requireNonNull(table.columns().names().get(column)));
        return refusal(
                table,
                undone,
                (omissions.lackedAt(mergedAt) != null ? "came" : "may have come") + " without the column " + name);
    }

    /**
     * A later merge's stamp, with the carried cells that it would have had without the upload. Throws the refusal if it can't have those.
     *
     * @param hidden the key's among those that come back
     */
    MergeStamp fitted(MergeStamp stamp, @Nullable MergeStamp hidden, Standing restored) {
        boolean isExact = stampsCarry && undoneMillis != null;
        MergeStamp fitted =
                stamp.carryingAfter(requireNonNullElse(undoneMillis, 0L)).over(hidden, restored.endedMillis());
        if (!isExact && fitted.carried().stream().anyMatch(cell -> shown.contains(cell.column()))) {
            throw refusal(table, undone, "came without a column that an earlier merge had");
        }
        return isExact ? fitted : fitted.alone();
    }

    /** Whether {@link #lackedAt} may give any column for keys with these stamps. */
    boolean mayHaveLackedAny(List<@Nullable MergeStamp> stamps) {
        return !cameAt.isEmpty()
                || stamps.stream()
                        .anyMatch(stamp ->
                                stamp != null && stamp.lacking().stream().anyMatch(older::contains))
                || omissions.lacks().stream()
                        .anyMatch(lack -> lack.columns().stream().anyMatch(older::contains));
    }

    /** The older columns that a key's last merge came without, or may have. */
    List<Long> lackedAt(long mergedAt, @Nullable MergeStamp stamp) {
        List<Long> recorded = omissions.lackedAt(mergedAt);
        if (recorded != null) {
            return recorded.stream().filter(older::contains).toList();
        }
        return older.stream()
                .filter(id -> stamp != null ? stamp.lacking().contains(id) : cameAt.containsKey(id))
                .sorted()
                .toList();
    }

    /** The shown columns that a logged merge came without. Throws the refusal if that isn't known. */
    List<Long> lackedBy(MergeLog.Merge merge) {
        List<Long> recorded = omissions.lackedAt(merge.version());
        if (recorded != null) {
            return recorded.stream().filter(shown::contains).toList();
        }
        // A purge moves the base of an open merge up to itself.
        long opened = merge.terms().base() > table.lineage().purgedAt()
                ? merge.terms().base()
                : 0;
        cameAt.forEach((column, version) -> {
            if (opened < version && merge.cells() != null) {
                throw without(column, merge.version());
            }
        });
        return List.of();
    }

    private static boolean mayBeMerge(History history, Table table, long version) {
        Tenure tenure = table.lineage().tenure();
        boolean isFirst = version == tenure.version();
        if (isFirst && !(tenure.created() && tenure.merges() > 0)) {
            return false;
        }
        Table then = history.recorded(table, version);
        Commit.Details details = then == null ? null : then.snapshot().commit().details();
        return then == null || (details != null && details.action() == Commit.Action.MERGE);
    }

    /** Whether each unrecorded merge after a version was opened after all those before it, so that none could supersede it. */
    private boolean areUnrecordedInOrder(History history, long after) {
        long last = Math.min(table.version(), omissions.recordedSince() - 1);
        Table later = last > after ? history.recorded(table, last) : null;
        for (int left = MOST_UNRECORDED; later != null && left > 0; left--) {
            // The merges of release 0.3.0 have no order, and supersede nothing.
            if (later.base().version() <= after || later.standing().lastOpening() == 0) {
                return true;
            }
            Table earlier = history.recorded(later, later.base().version() - 1);
            boolean isOvertaken = earlier != null
                    && later.lineage().trail().merges()
                            > earlier.lineage().trail().merges()
                    && later.standing().lastOpening() == earlier.standing().lastOpening();
            later = isOvertaken ? null : earlier;
        }
        return last <= after;
    }
}
