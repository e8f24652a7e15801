package almanac.engine.rewrite;

import almanac.engine.AlmanacException;
import almanac.engine.ErrorCode;
import almanac.engine.Limits;
import almanac.engine.Problem;
import almanac.format.Entry;
import almanac.format.Fate;
import almanac.format.Key;
import almanac.format.Layer;
import almanac.format.Notes;
import almanac.format.RebaseRule;
import almanac.format.Row;
import almanac.format.RunBuffer;
import almanac.format.Table;
import almanac.format.Terms;
import almanac.format.Value;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Has the entries of one partition meet an upload, in key order, and gathers what is to be written. One thread at a time. */
final class Meetings {
    /**
     * Entries, and what else there is under each of their keys, or null.
     *
     * @param earlier the entry that an earlier round met
     */
    record Batch(
            List<Key> keys,
            List<Value> entries,
            @Nullable Value[] earlier,
            @Nullable Value[] notes,
            @Nullable Value[] restored,
            @Nullable Value[] old,
            @Nullable Value[] fresh) {}

    final RunBuffer edits = new RunBuffer();
    final RunBuffer notes = new RunBuffer();
    final RunBuffer report = new RunBuffer();
    private final Table table;
    private final int oldCells;
    private final int freshCells;
    private final RebaseRule rule;
    private final Terms terms;
    private final boolean keepsRuns;

    /** Then a key that the upload's own files lack has the previous file's row. */
    private final boolean isDifference;

    private final boolean keepsNotes;
    private long rebased;
    private long kept;
    private long overwritten;
    private long clashes;

    Meetings(Table table, Replacement replacement, RebaseRule rule, Terms terms, boolean keepsRuns) {
        this.table = table;
        this.oldCells = table.schema().cellCount();
        this.freshCells = replacement.schema().cellCount();
        this.rule = rule;
        this.terms = terms;
        this.keepsRuns = keepsRuns;
        this.isDifference = replacement.changes() != null;
        this.keepsNotes = replacement.merged() != null;
    }

    /** Lets go of their rows afterwards. */
    Meetings hold(Batch batch, int from, int to) {
        for (int index = from; index < to; index++) {
            hold(batch, index);
            batch.old()[index] = null;
            batch.fresh()[index] = null;
        }
        return this;
    }

    Rebased.Counts counts() {
        return new Rebased.Counts(rebased, kept, overwritten, clashes);
    }

    private void hold(Batch batch, int index) {
        Key key = batch.keys().get(index);
        Value stored = batch.entries().get(index);
        Row old = row(batch.old()[index], oldCells);
        Row fresh = isDifference && batch.fresh()[index] == null ? old : row(batch.fresh()[index], freshCells);
        Notes known = Notes.decode(batch.notes()[index]);
        Value carried = batch.restored()[index];
        Entry restored = carried == null ? null : carried.entry(freshCells, fresh);
        Entry now = stored.entry(oldCells, old);
        RebaseRule.Result result = rule.apply(now, known, old, fresh, restored);
        check(key, result);
        count(result.fate(), 1);

        // What an earlier round made of the key lies above the table's runs, so it must be hidden.
        Value earlier = batch.earlier()[index];
        if (earlier != null) {
            count(
                    rule.apply(earlier.entry(oldCells, old), known, old, fresh, restored)
                            .fate(),
                    -1);
        }
        Value entry = result.entry().encode();
        // Compaction may forget a deletion of a key that the previous file lacks before this upload commits.
        boolean mayBeForgotten = stored.kind() == Layer.Kind.DELETES && old == null && fresh != null;
        boolean writes = terms.earlier() == Terms.Earlier.GIVE_WAY
                ? now.version() > terms.base()
                : earlier != null
                        || (keepsRuns
                                ? mayBeForgotten || !Arrays.equals(entry.bytes(), stored.bytes())
                                : result.entry().holdsAnything());
        if (writes) {
            edits.add(key, entry);
        }
        if (terms.earlier() != Terms.Earlier.GIVE_WAY
                && (earlier != null || !result.notes().isEmpty() || (keepsNotes && !known.isEmpty()))) {
            notes.add(key, result.notes().encode());
        }
        if (result.fate().isWorthReporting()) {
            report.add(key, result.fate().encode());
        }
    }

    private void check(Key key, RebaseRule.Result result) {
        if (result.lostColumn() != null) {
            String column = Problem.quote(result.lostColumn());
            throw conflict("An edit of row " + Problem.quote(key.text()) + " wrote the column " + column
                    + ", which would be removed. Keep the column, give its new name with rename=old:new, or give up"
                    + " its earlier edits with on_clash=file.");
        }
        Row after = result.fate().after();
        if (after != null && key.bytes().length + after.bytes() > Limits.ROW_BYTES) {
            throw conflict("With its edits, row " + Problem.quote(key.text()) + " would have more than "
                    + Limits.ROW_BYTES + " bytes. Shorten it in the file, or clear its edits.");
        }
    }

    private AlmanacException conflict(String message) {
        return ErrorCode.CONFLICT.because(message).with("version", table.version());
    }

    private void count(Fate fate, int sign) {
        rebased += fate.rebased() ? sign : 0;
        kept += fate.kept() ? sign : 0;
        overwritten += fate.overwritten() ? sign : 0;
        clashes += fate.clashed() ? sign : 0;
    }

    private static @Nullable Row row(@Nullable Value value, int cellCount) {
        return value == null ? null : Row.decode(value.cellsOver(null), cellCount);
    }
}
