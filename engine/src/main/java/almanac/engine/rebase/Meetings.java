package almanac.engine.rebase;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Limits;
import almanac.engine.core.Problem;
import almanac.format.keyed.Entry;
import almanac.format.keyed.EntryBytes;
import almanac.format.keyed.RunBuffer;
import almanac.format.keyed.ValueAt;
import almanac.format.rule.RebaseRule;
import almanac.format.rule.Terms;
import almanac.format.rule.Trace;
import almanac.format.snapshot.ColumnHistory;
import almanac.format.snapshot.Table;
import java.util.List;
import java.util.stream.IntStream;

/** Has the entries of one partition meet an upload, in key order, and gathers what is to be written. One thread at a time. */
final class Meetings {
    final RunBuffer edits = new RunBuffer();
    final RunBuffer notes = new RunBuffer();
    final RunBuffer traces = new RunBuffer();
    final RebaseRule rule;

    /** See {@link Endings#unsettled}. */
    long unsettled;

    private final Table table;
    private final Terms terms;
    private final boolean keepsRuns;
    private final Listing listing;

    /** Works out again what an earlier round made of a key. */
    private final RebaseRule earlierRule;

    private final Round.Mode mode;

    /** Whether it meets new edits of keys that an earlier round may have written, even if that found their entries empty. */
    private final boolean followsARound;

    private final Replacement replacement;
    private final boolean leavesTraces;
    private final long tenure;

    private long bytes;
    private long rebased;
    private long kept;
    private long overwritten;
    private long clashes;
    private long settled;

    Meetings(Table table, Replacement replacement, Rebased soFar, Listing listing, Round.Mode mode) {
        this.table = table;
        this.terms = soFar.terms();
        this.keepsRuns = soFar.keepsRuns();
        this.rule = soFar.rule(table, replacement);
        this.earlierRule = soFar.rule(table, replacement);
        this.listing = listing;
        this.mode = mode;
        this.followsARound = mode == Round.Mode.MEET && soFar.through() > 0;
        this.replacement = replacement;
        this.leavesTraces = replacement.leavesTraces();
        this.tenure = table.lineage().tenure().version();
    }

    /** Returns {@link #bytes}. */
    long hold(Batch batch) {
        while (batch.next()) {
            holdOne(batch);
        }
        return bytes();
    }

    /** About what is to be written. */
    long bytes() {
        return bytes + listing.bytes;
    }

    Rebased.Counts counts() {
        return new Rebased.Counts(rebased, kept, overwritten, clashes, settled);
    }

    private void holdOne(Batch batch) {
        if (isLeftByReplace(batch.entry)) {
            if (mode != Round.Mode.RETRACT) {
                trace(batch, List.of());
            }
            if (mode == Round.Mode.AGAIN
                    || (mode != Round.Mode.RETRACT && !batch.entry.toValue().holdsNothing())) {
                putBack(batch);
            }
            return;
        }
        if (mode == Round.Mode.RETRACT) {
            count(batch.meet(rule), -1);
            return;
        }
        check(batch, batch.meet(rule));
        count(rule, 1);
        if (leavesTraces) {
            trace(batch, rule.changesEntry() ? ended(batch) : List.of());
        }
        boolean corrects = mode == Round.Mode.CORRECT;
        boolean hidesAll = mode == Round.Mode.AGAIN;
        // Even an entry that holds nothing tells an undo that its key was edited, and has merges of that key logged.
        boolean writesEntry = hidesAll || followsARound || writesEntry(rule) || (leavesTraces && !keepsRuns);
        boolean writesNotes = hidesAll || writesNotes(rule, batch);
        boolean outranks = hidesAll || rule.outranksRestoredNotes();
        boolean lists = hidesAll || rule.isCounted();

        // What an earlier round made of the key lies above the table's runs, so it must be hidden.
        if (corrects || (batch.earlier.exists() && !isLeftByReplace(batch.earlier))) {
            ValueAt entry = corrects ? batch.entry : batch.earlier;
            earlierRule
                    .beside(corrects ? null : batch.merge())
                    .meet(
                            entry,
                            batch.notes,
                            batch.old,
                            corrects ? batch.old : batch.fresh,
                            batch.restored,
                            batch.restoredNotes);
            count(earlierRule, -1);
            writesEntry |= writesEntry(earlierRule);
            writesNotes |= writesNotes(earlierRule, batch);
            outranks |= earlierRule.outranksRestoredNotes();
            lists |= earlierRule.isCounted();
        }

        boolean givesWay = terms.earlier() == Terms.Earlier.GIVE_WAY;
        if (givesWay ? rule.isRebased() : writesEntry) {
            add(edits, batch, rule.entry());
        }
        if (givesWay ? outranks : writesNotes) {
            add(notes, batch, givesWay ? rule.notesAfterRestore() : rule.notes());
        }
        if (lists) {
            listing.add(batch, rule);
        }
    }

    /** Another merge has emptied the entry since the earlier rounds met it, so what they made of it must go. So must edits that can't come back. */
    private void putBack(Batch batch) {
        batch.meet(rule);
        Entry left = entryOf(batch.entry);
        add(
                edits,
                batch,
                left.holdsAnything()
                        ? ValueAt.of(Entry.clear(left.version(), left.cells().length)
                                .tagged(left.tags())
                                .encode())
                        : batch.entry);
        add(notes, batch, batch.notes.exists() ? batch.notes : rule.notes());
        listing.hide(batch);
    }

    private List<Trace.Ended> ended(Batch batch) {
        int cellCount = replacement.columns().storedCells();
        Entry before = batch.entry.toValue().entry(cellCount, batch.old.toRow(cellCount));
        return Trace.endedBy(rule, before, replacement.merged() != null);
    }

    private void trace(Batch batch, List<Trace.Ended> ended) {
        if (replacement.merged() != null) {
            byte[] cells = batch.fresh.isRow() ? batch.fresh.toValue().bytes() : null;
            add(traces, batch, ValueAt.of(Trace.ofMerge(terms, cells, ended)));
        } else if (!ended.isEmpty()) {
            add(traces, batch, ValueAt.of(Trace.ofRepeat(ended)));
        }
    }

    /**
     * A replace after the merge's base may or may not have kept the entry of a cleared key, so that must not count. One that was taken for
     * a repeat until it ended an edit has also kept the edits of removed columns.
     */
    private boolean isLeftByReplace(ValueAt entry) {
        long editedAt = EntryBytes.versionAt(entry.bytes, entry.from);
        return replacement.merged() != null
                && editedAt > terms.base()
                && editedAt < tenure
                && holdsOnlyCellsThatAreGone(entryOf(entry));
    }

    private boolean holdsOnlyCellsThatAreGone(Entry entry) {
        return entry.presence() == Entry.Presence.FREE
                && IntStream.range(0, entry.cells().length)
                        .filter(entry::holds)
                        .allMatch(this::wasRemovedBeforeTheTenure);
    }

    private boolean wasRemovedBeforeTheTenure(int cell) {
        ColumnHistory history = table.lineage().columns();
        long id = table.columns().cellIds().get(cell);
        return table.projection().removes(cell)
                && history.reaches(tenure)
                && !history.addedOrRemovedAfter(tenure).contains(id);
    }

    private Entry entryOf(ValueAt stored) {
        return stored.toValue().entry(table.columns().storedCells(), null);
    }

    private void add(RunBuffer run, Batch batch, ValueAt value) {
        run.add(batch.keys, batch.index(), value);
        bytes += batch.keys.length(batch.index()) + value.length();
    }

    private boolean writesEntry(RebaseRule met) {
        return keepsRuns ? met.changesEntry() : met.holdsAnything() || met.hasNotes();
    }

    private boolean writesNotes(RebaseRule met, Batch batch) {
        return keepsRuns ? met.changesNotes(batch.notes) : met.hasNotes();
    }

    private void check(Batch batch, RebaseRule met) {
        String lost = met.lostColumn();
        if (lost != null) {
            throw conflict(
                    "An edit of row " + quotedKey(batch) + " wrote the column " + Problem.quote(lost)
                            + ", which would be removed. "
                            + (terms.earlier() == Terms.Earlier.GIVE_WAY
                                    ? "Empty that cell or clear the row's edits, and try again."
                                    : "Keep the column, give its new name with rename=old:new, or give up its earlier edits with on_clash=file."));
        }
        if (met.leavesMoreThan(Limits.ROW_BYTES - batch.keys.length(batch.index()))) {
            throw conflict("With its edits, row " + quotedKey(batch) + " would have more than " + Limits.ROW_BYTES
                    + " bytes. Shorten it in the file, or clear its edits.");
        }
    }

    private static String quotedKey(Batch batch) {
        return Problem.quote(batch.keys.key(batch.index()).text());
    }

    private AlmanacException conflict(String message) {
        return ErrorCode.CONFLICT.because(message).with("version", table.version());
    }

    private void count(RebaseRule met, int sign) {
        rebased += met.isRebased() ? sign : 0;
        kept += met.isKept() ? sign : 0;
        overwritten += met.isOverwritten() ? sign : 0;
        clashes += met.hasClashed() ? sign : 0;
        settled += met.isSettled() ? sign : 0;
        unsettled += met.endsAnEdit() ? sign : 0;
    }
}
