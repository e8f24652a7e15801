package almanac.engine.rebase;

import almanac.format.keyed.Run;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Table;
import almanac.format.snapshot.Tenure;
import java.util.List;

/** All that an upload would commit, if the table were still that one. {@link CatchUp} takes it further. */
public record Prepared(Table table, Replacement replacement, Rebased rebased) {
    /** See {@link Tenure}. A file that lacks the rows which a purge erased is not the one that was sent. */
    public boolean isRepeat() {
        return replacement.merged() == null
                && replacement.leavesTraces()
                && !replacement.overlaid().hidesChanges()
                && rebased.endings().unsettled() == 0
                && table.base().file().erasedRows() == 0;
    }

    /** The version after which merges have yet to be reckoned with. */
    long mergedThrough() {
        return replacement.merged() != null
                ? table.version()
                : Math.max(rebased.terms().base(), replacement.overlaid().through());
    }

    /** Whether its file has to be built anew for a later table: for other columns, or as a merge after more than the trail tells. */
    public boolean isOutdatedBy(Table later) {
        FileLayer was = table.base().file();
        FileLayer file = later.base().file();
        if (later.hasOtherColumnsThan(table)) {
            return true;
        }
        Merged merged = replacement.merged();
        return merged != null
                && ((!merged.keptCells().isEmpty()
                                && later.standing().endedMillis()
                                        != table.standing().endedMillis())
                        || later.lineage().purges() != table.lineage().purges()
                        || later.lineage().tenure().version()
                                != table.lineage().tenure().version()
                        || (later.base().version() != table.base().version()
                                && (isRewrittenBy(later)
                                        || file.erasedRows() != was.erasedRows()
                                        || file.endsWithLineBreak() != was.endsWithLineBreak()
                                        || (file.rowsAsSent() == 0) != (was.rowsAsSent() == 0))));
    }

    /** The bytes of edits that it has yet to meet at a later table. */
    public long editBytesBehind(Table later) {
        boolean startsOver = later.base().replacedAt() > mergedThrough() && !keepsRoundsAt(later);
        return Run.bytes(startsOver ? later.snapshot().edits() : rebased.unseen(later));
    }

    /** The same for the trail. */
    public long trailBytesBehind(Table later) {
        return Run.bytes(later.lineage().trail().after(mergedThrough()));
    }

    /** A merge that was stored whole is also a difference, and only as that does it leave the row files in place. */
    public Prepared asDifference() {
        Merged merged = replacement.merged();
        FileLayer file = replacement.file();
        return merged == null
                ? this
                : new Prepared(
                        table,
                        merged.over(
                                        table.base().file(),
                                        replacement.columns(),
                                        file.endsWithLineBreak(),
                                        file.erasedRows())
                                .skipping(replacement.skipped()),
                        rebased);
    }

    /**
     * Whether its rounds can be put right key by key after later uploads. A repeat has met every key. And a merge of the oldest
     * run may have dropped an entry that was emptied since, so that nothing would hide what was made of it.
     */
    boolean keepsRoundsAt(Table later) {
        List<Run> runs = later.snapshot().edits();
        return !rebased.seen().isEmpty()
                && later.lineage().wholeAt() <= table.version()
                && !isRewrittenBy(later)
                && (later.snapshot().purgedThrough() == 0
                        || (!runs.isEmpty() && rebased.seen().contains(runs.getFirst())));
    }

    /** Whether the copies have let go of the row files that it was prepared on. */
    private boolean isRewrittenBy(Table later) {
        FileLayer file = table.base().file();
        return file.hasRowFiles() && !file.sharesRowFilesWith(later.base().file());
    }
}
