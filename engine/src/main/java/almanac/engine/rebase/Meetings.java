package almanac.engine.rebase;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Limits;
import almanac.engine.core.Problem;
import almanac.format.keyed.RunBuffer;
import almanac.format.keyed.ValueAt;
import almanac.format.rule.RebaseRule;
import almanac.format.rule.Terms;
import almanac.format.snapshot.Table;

/** Has the entries of one partition meet an upload, in key order, and gathers what is to be written. One thread at a time. */
final class Meetings {
    final RunBuffer edits = new RunBuffer();
    final RunBuffer notes = new RunBuffer();
    final RebaseRule rule;

    private final long version;
    private final Terms terms;
    private final boolean keepsRuns;
    private final Listing listing;

    /** Works out again what an earlier round made of a key. */
    private final RebaseRule earlierRule;

    /** Whether that round met the same entries, and took the file for the previous one. */
    private final boolean corrects;

    private long bytes;
    private long rebased;
    private long kept;
    private long overwritten;
    private long clashes;
    private long settled;

    Meetings(Table table, Replacement replacement, Rebased soFar, Listing listing, boolean corrects) {
        this.version = table.version();
        this.terms = soFar.terms();
        this.keepsRuns = soFar.keepsRuns();
        this.rule = soFar.rule(table, replacement);
        this.earlierRule = soFar.rule(table, replacement);
        this.listing = listing;
        this.corrects = corrects;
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
        check(batch, batch.meet(rule));
        count(rule, 1);
        boolean writesEntry = writesEntry(rule);
        boolean writesNotes = writesNotes(rule, batch);
        boolean outranks = rule.outranksRestoredNotes();
        boolean lists = rule.isCounted();

        // What an earlier round made of the key lies above the table's runs, so it must be hidden.
        if (corrects || batch.earlier.exists()) {
            ValueAt entry = corrects ? batch.entry : batch.earlier;
            earlierRule.meet(
                    entry,
                    batch.notes,
                    batch.old,
                    corrects ? batch.old : batch.fresh,
                    batch.restored,
                    batch.restoredNotes);
            count(earlierRule, -1);
            writesEntry |= !corrects || writesEntry(earlierRule);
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

    private void add(RunBuffer run, Batch batch, ValueAt value) {
        run.add(batch.keys, batch.index(), value);
        bytes += batch.keys.length(batch.index()) + value.length();
    }

    private boolean writesEntry(RebaseRule met) {
        return keepsRuns ? met.changesEntry() : met.holdsAnything();
    }

    private boolean writesNotes(RebaseRule met, Batch batch) {
        return keepsRuns ? met.changesNotes(batch.notes) : met.hasNotes();
    }

    private void check(Batch batch, RebaseRule met) {
        String lost = met.lostColumn();
        if (lost != null) {
            throw conflict("An edit of row " + quotedKey(batch) + " wrote the column " + Problem.quote(lost)
                    + ", which would be removed. Keep the column, give its new name with rename=old:new, or give up"
                    + " its earlier edits with on_clash=file.");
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
        return ErrorCode.CONFLICT.because(message).with("version", version);
    }

    private void count(RebaseRule met, int sign) {
        rebased += met.isRebased() ? sign : 0;
        kept += met.isKept() ? sign : 0;
        overwritten += met.isOverwritten() ? sign : 0;
        clashes += met.hasClashed() ? sign : 0;
        settled += met.isSettled() ? sign : 0;
    }
}
