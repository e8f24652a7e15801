package almanac.format.rule;

import almanac.format.bytes.Span;
import almanac.format.cells.Columns;
import almanac.format.cells.Row;
import almanac.format.keyed.Entry;
import almanac.format.keyed.Entry.Presence;
import almanac.format.keyed.EntryBytes;
import almanac.format.keyed.EntryTags;
import almanac.format.keyed.Places;
import almanac.format.keyed.ValueAt;
import almanac.format.rule.Notes.Note;
import almanac.format.rule.Verdicts.Verdict;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How an upload and the edits of one key meet, place by place. docs/promises.md has the rule in words. Below, {@code now}
 * is the key's entry, {@code old} its row in the previous file and {@code fresh} its row in the uploaded one. Where a
 * purge has taken the row out of the previous file, its fingerprints in the notes are compared in its place.
 *
 * <p>One thread has it {@link #meet} key after key, and asks for the results in between. It reads all values where they
 * are stored, and allocates nothing for an entry that stays as it is.
 */
public final class RebaseRule {
    private static final int UPLOADS_THAT_FIX_A_DELETION = 2;

    /** The value of the row's place where there is a row. Every place of an absent row has {@code ABSENT}. */
    private static final long THERE = Span.of(0, 0);

    private final Columns from;
    private final Terms terms;
    private final Presumed presumedBefore;
    private final Presumed presumedAfter;
    private final Verdicts verdicts;
    private final int[] sources;

    private final Places now;
    private final ValueAt entry = new ValueAt();
    private final ValueAt old = new ValueAt();
    private final ValueAt fresh = new ValueAt();
    private final ValueAt restored = new ValueAt();
    private final ValueAt restoredNotes = new ValueAt();
    private final ValueAt returning = new ValueAt();
    private final long[] oldCells;
    private final long[] freshCells;
    private final Notes known;
    private final Notes knownToRestored;
    private final Note presumed = new Note();

    /** Has the previous file's value of a place as its value from before. */
    private final Note inOld = new Note();

    private boolean isOldErased;
    private boolean isLeaving;
    private boolean isOfLaterMerge;

    /** The upload's own row, where a later merge's has taken its place. */
    private @Nullable Row sent;

    /** By the upload's places, from the row's on: the note that each is left with, and whether the file agrees. */
    private final Note[] notes;

    private final boolean[] agreeing;
    private final Notes.Writer written = new Notes.Writer();
    private boolean notesDeletion;
    private int uploadsWithKey;
    private boolean keyWasAbsent;
    private boolean clashed;
    private boolean kept;
    private Verdicts.@Nullable Result result;
    private @Nullable ValueAt changed;

    /** For each cell, how many fewer notes it would have had so far, if its clashes were presumed. */
    private final int[] votes;

    private long holdsUntilMillis = Long.MAX_VALUE;

    private Agreed lastEarlier = Agreed.NOBODY;
    private Agreed lastJoined;

    /**
     * @param carriesOn whether it is a merge or a repeat, and so in the table's own columns. The edits of removed columns then stay as
     *     they are, for an undo to bring back. Any other upload ends them, and counts none
     */
    public RebaseRule(
            Columns from, Columns to, boolean carriesOn, Terms terms, Presumptions before, Presumptions after) {
        this.from = from;
        this.terms = terms;
        lastJoined = lastEarlier.and(terms.sender());
        presumedBefore = new Presumed(before);
        presumedAfter = new Presumed(after);
        verdicts = new Verdicts(from, to, carriesOn, terms.base());
        sources = verdicts.sources;
        now = new Places(from.storedCells());
        known = new Notes(from.storedCells());
        knownToRestored = new Notes(sources.length);
        oldCells = new long[from.storedCells()];
        freshCells = new long[sources.length];
        votes = new int[sources.length];
        notes = new Note[sources.length - Notes.ROW];
        Arrays.setAll(notes, _ -> new Note());
        agreeing = new boolean[notes.length];
    }

    /** Whether an entry that the rule leaves alone is still right in the upload's columns. */
    public static boolean keepsPositions(Columns from, Columns to, boolean carriesOn) {
        return new Verdicts(from, to, carriesOn, 0).keepsPositions;
    }

    /**
     * For the next keys, whose rows a merge may make differ from the file's. Their edits have met that merge, and stay exactly as they
     * are, unless the upload overwrites them, or declares its base and contradicts them with the row that it has sent.
     */
    public RebaseRule beside(@Nullable Fate merged) {
        boolean isKept = merged != null && merged.keptMerged();
        isLeaving = isKept && terms.earlier() == Terms.Earlier.STAND;
        isOfLaterMerge = isKept && !isLeaving;
        Row own = merged != null && isOfLaterMerge ? merged.before() : null;
        sent = own == null ? null : Row.decode(verdicts.shown.stored(own.encode()), sources.length);
        return this;
    }

    /**
     * For the key that is met next, whose row merges have taken out of the file that an undo brings back. If a later patch keeps
     * that row whole, it takes its other cells from {@linkplain Trace#copiesOf these copies}, and not from the undone file.
     */
    public void fillFrom(ValueAt copies) {
        returning.moveTo(copies);
    }

    /** {@code restoredEntry} and {@code itsNotes} are the key's in the version that a restore brings back, if it has any. */
    public void meet(
            ValueAt stored,
            ValueAt storedNotes,
            ValueAt oldRow,
            ValueAt freshRow,
            ValueAt restoredEntry,
            ValueAt itsNotes) {
        read(oldRow, old, oldCells);
        read(freshRow, fresh, freshCells);
        restored.moveTo(restoredEntry);
        restoredNotes.moveTo(itsNotes);
        knownToRestored.read(itsNotes);
        entry.moveTo(stored);
        EntryBytes.read(stored, old, now);
        known.read(storedNotes);
        isOldErased = !old.isRow() && known.erasedRow.isRow();
        if (isOldErased) {
            Places.readCells(known.erasedRow.bytes, known.erasedRow.from, known.erasedRow.to, oldCells);
        }
        meetEachPlace();
        if (!fresh.isRow() && clashed && terms.onClash() == Terms.OnClash.FILE) {
            endEarlierPlaces();
        }
        if (verdicts.shown.removesAny()) {
            keepRemovedCells();
        }
        result = null;
        changed = null;
        if (!noteWhatStays()) {
            ValueAt next = ValueAt.of(result().entry().encode());
            changed = next.hasBytesOf(stored) ? null : next;
        }
        // A merge's removal differs from the file only if the file, as it was sent, has the key.
        if (now.presence == Presence.ABSENT && (freshHasKey() || isLeaving || isOfLaterMerge)) {
            cancelExpiryOfUnfiledKey();
        }
    }

    /** The key's entry from now on, in the upload's columns. */
    public ValueAt entry() {
        return changed != null ? changed : entry;
    }

    public boolean changesEntry() {
        return changed != null;
    }

    public boolean holdsAnything() {
        return result == null ? now.holdsAnything() : result.entry().holdsAnything();
    }

    /** The key's notes from now on. They may be empty. */
    public ValueAt notes() {
        return written.written();
    }

    public boolean hasNotes() {
        return !written.isEmpty();
    }

    /** Whether a restore writes {@link #notes} over those that it brings back, since they would let a deletion settle. */
    public boolean outranksRestoredNotes() {
        return terms.earlier() == Terms.Earlier.GIVE_WAY
                && notesDeletion
                && keyWasAbsent
                && freshHasKey()
                && knownToRestored.deletedAt != now.version;
    }

    /** The key's notes after a restore. They may be empty. */
    public ValueAt notesAfterRestore() {
        return outranksRestoredNotes() ? notes() : restoredNotes.exists() ? restoredNotes : Notes.NONE;
    }

    /** Whether they differ from those, which may be none. */
    public boolean changesNotes(ValueAt stored) {
        return stored.exists() ? !Notes.areSame(notes(), stored) : !written.isEmpty();
    }

    public boolean isRebased() {
        return now.version > terms.base();
    }

    public boolean isKept() {
        return kept;
    }

    public boolean hasClashed() {
        return clashed;
    }

    public boolean isOverwritten() {
        return result != null && result.overwritten();
    }

    /** Whether an edit settled and its place has another value now. */
    public boolean isSettled() {
        return result != null && result.settled();
    }

    /** Whether any place's edit ended other than by settling, be it with the value that it had. */
    public boolean endsAnEdit() {
        for (int place = Notes.ROW; changed != null && place < sources.length; place++) {
            if (ends(place)) {
                return true;
            }
        }
        return false;
    }

    boolean ends(int place) {
        return (place == Notes.ROW ? verdicts.row : verdicts.cells[place]) == Verdict.ENDS;
    }

    public boolean isCounted() {
        return isRebased() || kept || clashed || isOverwritten() || isSettled();
    }

    public Fate fate() {
        return new Fate(
                isRebased(),
                kept,
                clashed,
                isOverwritten(),
                isSettled(),
                verdicts.shown.shownIfAny(result().before()),
                verdicts.shown.shownIfAny(result().after()));
    }

    /** Whether the cells of the table's row have more than so many bytes now. */
    public boolean leavesMoreThan(long bytes) {
        Row after =
                (long) entry().length() + fresh.length() <= bytes ? null : verdicts.shown.shownIfAny(result().after());
        return after != null && after.bytes() > bytes;
    }

    /** A column that the upload removes although an edit that would stay wrote a value into it. */
    public @Nullable String lostColumn() {
        boolean earlierStay = terms.earlier() == Terms.Earlier.STAND && terms.onClash() != Terms.OnClash.FILE;
        for (int cell : verdicts.removed) {
            if (now.versions[cell] > (earlierStay ? 0 : terms.base()) && Span.length(now.spans[cell]) > 0) {
                return from.names().get(from.cellIds().get(cell));
            }
        }
        return null;
    }

    /** For all the keys so far: on terms with any time before this, the results would have been the same. */
    public long holdsUntilMillis() {
        return holdsUntilMillis;
    }

    /** The {@link Presumptions#clashesThrough} with which the keys so far would have had the fewest notes. */
    public List<Long> likeliestClashes() {
        return IntStream.range(0, votes.length)
                .mapToObj(cell -> votes[cell] > 0 ? terms.base() : presumedAfter.clashesThrough(cell))
                .toList();
    }

    /** A deletion that was to expire only because no file had its key must now keep that row away. */
    private void cancelExpiryOfUnfiledKey() {
        EntryTags.Expiry expiry = EntryTags.expiryAt(entry().bytes, entry().from);
        if (expiry != null && expiry.unlessFiled()) {
            Entry left = entry().toValue().entry(sources.length, null);
            changed = ValueAt.of(
                    left.tagged(EntryTags.decode(left.tags()).withoutExpiry().encode())
                            .encode());
        }
    }

    private void meetEachPlace() {
        clashed = false;
        notesDeletion = false;
        verdicts.row = switch (now.presence) {
            case ABSENT -> meetDeletion();
            case PRESENT -> meet(Notes.ROW, Notes.ROW, now.rowVersion, THERE, true);
            case FREE -> Verdict.SETTLES;
        };
        for (int cell = 0; cell < sources.length; cell++) {
            int source = sources[cell];
            verdicts.cells[cell] = source >= 0 && now.versions[source] > 0 && !verdicts.shown.removes(cell)
                    ? meet(source, cell, now.versions[source], now.spans[source], true)
                    : Verdict.SETTLES;
        }
    }

    private Verdict meet(int source, int place, long version, long edit, boolean maySettle) {
        readOld(source);
        long file = valueIn(fresh, freshCells, place);
        boolean agrees = Places.same(fresh.bytes, file, now.bytes, edit);
        Note note = known.of(source, version);
        Note former = null;
        if (note == null) {
            boolean agreed = inOld.wasBefore(now.bytes, edit);
            // The last file may be an odd one, so a value that is saved again keeps what was there before it.
            Note lasting = known.lasting(source);
            former = agreed && agrees ? lasting : null;
            // A former edit's note lasts only until a file meets the place, so none has agreed with this edit yet.
            note = lasting != null
                    ? presumed.blank(version)
                    : presumed.presume(presumedBefore, source, version, agreed, now.bytes, edit);
        }
        Note compared = former != null ? former : note.before != null ? note : inOld;
        Note next = notes[place - Notes.ROW];
        next.setBlank(version);
        agreeing[place - Notes.ROW] = agrees;
        // An export has the value from the table itself, which shows nothing of the source.
        boolean leaves = isLeaving
                || (isOfLaterMerge && version > terms.base())
                || (agrees && terms.sender() == Terms.NOBODY && terms.earlier() == Terms.Earlier.STAND);
        if (version > terms.base() && !leaves) {
            if (agrees && terms.earlier() != Terms.Earlier.GIVE_WAY) {
                next.set(version, false, terms.nowMillis(), joined(note.agreedBy), compared);
            }
            return Verdict.STAYS;
        }
        if (leaves || terms.earlier() != Terms.Earlier.STAND) {
            boolean isRepeated = isOfLaterMerge ? wasSent(place, edit) : agrees;
            if (!leaves && (!isRepeated || terms.earlier() != Terms.Earlier.STAY_IF_REPEATED)) {
                return Verdict.ENDS;
            }
            if (former != null) {
                // That value is only for the next agreement, so its note stays that of the former edit.
                next.set(former.version, false, Notes.NO_AGREEMENT, Agreed.NOBODY, former);
            } else if (!note.isBlank() || !compared.wasBefore(fresh.bytes, file)) {
                next.set(version, note.clash, note.agreedMillis, note.agreedBy, compared);
            }
            return Verdict.STAYS;
        }
        if (agrees) {
            long agreedMillis = note.agrees() ? Math.min(note.agreedMillis, terms.nowMillis()) : terms.nowMillis();
            if (note.agrees() && maySettle) {
                if (terms.nowMillis() - agreedMillis >= terms.settleMillis()) {
                    return Verdict.SETTLES;
                }
                holdsUntilMillis = Math.min(holdsUntilMillis, agreedMillis + terms.settleMillis());
            }
            next.set(version, false, agreedMillis, joined(note.agreedBy), compared);
            return Verdict.STAYS;
        }
        boolean asBefore = compared.wasBefore(fresh.bytes, file);
        boolean goesBack = (note.agrees() && asBefore) || note.agreedBy.wasFormer(fresh.bytes, file);
        boolean isOfSender = terms.sender() != Terms.NOBODY;
        if (!goesBack && isOfSender && note.agreedBy.includes(terms.sender()) && maySettle) {
            return Verdict.SETTLES;
        }
        if (asBefore && !note.agrees() && !note.clash) {
            return Verdict.STAYS;
        }
        clashed = true;
        next.clash = true;
        next.agreedBy = goesBack || !maySettle ? Agreed.NOBODY : note.interrupted();
        return terms.onClash() == Terms.OnClash.FILE ? Verdict.ENDS : Verdict.STAYS;
    }

    private boolean wasSent(int place, long edit) {
        if (sent == null || place == Notes.ROW) {
            return (sent == null) == (edit == Span.ABSENT);
        }
        byte[] cell = sent.cells()[place];
        return Places.same(cell, Span.of(0, cell.length), now.bytes, edit);
    }

    /** With the sender of the row that agrees. Nearly all places have the same senders, so the last answer is kept. */
    private Agreed joined(Agreed earlier) {
        if (earlier.includes(terms.sender())) {
            return earlier;
        }
        if (!earlier.isLike(lastEarlier)) {
            lastEarlier = earlier;
            lastJoined = earlier.and(terms.sender());
        }
        return lastJoined;
    }

    private void readOld(int source) {
        ValueAt previous = isOldErased ? known.erasedRow : old;
        inOld.setBefore(previous.bytes, valueIn(previous, oldCells, source), isOldErased && source != Notes.ROW);
    }

    /** A deletion of a key that no file has had since has no notes. */
    private Verdict meetDeletion() {
        boolean repeats = known.deletedAt >= now.rowVersion;
        uploadsWithKey = repeats ? known.uploadsWithKey : 0;
        keyWasAbsent = known.deletedAt == now.version ? known.keyWasAbsent : !old.isRow() && !isOldErased;
        if (keyWasAbsent && !freshHasKey() && !repeats) {
            notes[0].setBlank(now.version);
            agreeing[0] = true;
            boolean ends =
                    terms.earlier() == Terms.Earlier.END || terms.earlier() == Terms.Earlier.GIVE_WAY || sent != null;
            return ends && now.version <= terms.base() ? Verdict.ENDS : Verdict.STAYS;
        }
        boolean maySettle = !keyWasAbsent && uploadsWithKey < UPLOADS_THAT_FIX_A_DELETION;
        Verdict verdict = meet(Notes.ROW, Notes.ROW, now.version, Span.ABSENT, maySettle);
        if (fresh.isRow() && now.version <= terms.base() && !isLeaving) {
            uploadsWithKey = Math.min(uploadsWithKey + 1, UPLOADS_THAT_FIX_A_DELETION);
        }
        notesDeletion = verdict == Verdict.STAYS;
        if (outranksRestoredNotes()) {
            uploadsWithKey = uploadsAgainstRestored();
        }
        return verdict;
    }

    /** The count of the deletion that comes back, if the key's deletion repeats it. */
    private int uploadsAgainstRestored() {
        if (!restored.exists()) {
            return 0;
        }
        Entry returning = restored.toValue().entry(sources.length, fresh.toRow(sources.length));
        return knownToRestored.uploadsAgainst(now.toEntry().deletionOver(returning, terms.base()));
    }

    /** A file that comes back still counts as having the rows that a purge took out of it. */
    private boolean freshHasKey() {
        return fresh.isRow() || knownToRestored.erasedRow.isRow();
    }

    private void endEarlierPlaces() {
        if (verdicts.row == Verdict.STAYS && now.rowEditedAt() <= terms.base()) {
            verdicts.row = Verdict.ENDS;
        }
        for (int cell = 0; cell < sources.length; cell++) {
            if (verdicts.cells[cell] == Verdict.STAYS && now.versions[sources[cell]] <= terms.base()) {
                verdicts.cells[cell] = Verdict.ENDS;
            }
        }
    }

    /** No file meets the edits of a removed column. They last as long as their row, but don't keep it from going. */
    private void keepRemovedCells() {
        boolean rowStays = fresh.isRow() || verdicts.row == Verdict.STAYS;
        for (Verdict cell : verdicts.cells) {
            rowStays |= cell == Verdict.STAYS;
        }
        for (int cell = 0; cell < sources.length; cell++) {
            if (verdicts.shown.removes(cell) && sources[cell] >= 0 && now.versions[sources[cell]] > 0) {
                verdicts.cells[cell] = rowStays ? Verdict.STAYS : Verdict.ENDS;
            }
        }
    }

    /** Returns whether the entry is sure to stay as it is. */
    private boolean noteWhatStays() {
        written.begin(now.version);
        if (notesDeletion) {
            written.addDeletion(uploadsWithKey, keyWasAbsent);
        }
        if (outranksRestoredNotes()) {
            keepWhatLastsOfRestoredNotes();
        }
        kept = false;
        if (verdicts.row == Verdict.STAYS) {
            note(Notes.ROW, now.presence == Presence.PRESENT ? THERE : Span.ABSENT);
        }
        int staying = 0;
        for (int cell = 0; cell < sources.length; cell++) {
            if (verdicts.cells[cell] == Verdict.STAYS) {
                if (verdicts.shown.removes(cell)) {
                    keepNote(cell);
                } else {
                    note(cell, now.spans[sources[cell]]);
                }
                staying++;
            }
        }
        if (isLeaving) {
            keepWhatLasts();
        }
        return verdicts.keepsPositions
                && !restored.exists()
                && EntryBytes.isCurrent(entry)
                && (verdicts.row == Verdict.STAYS || now.presence == Presence.FREE)
                && staying == now.filled
                && (fresh.isRow() || staying == sources.length || now.presence == Presence.ABSENT);
    }

    /** Of the places that no edit holds. */
    private void keepWhatLasts() {
        for (int place = Notes.ROW; place < sources.length; place++) {
            int source = place == Notes.ROW ? place : sources[place];
            boolean isHeld = (place == Notes.ROW ? verdicts.row : verdicts.cells[place]) == Verdict.STAYS;
            Note lasting = isHeld || (place != Notes.ROW && source < 0) ? null : known.lasting(source);
            if (lasting != null) {
                written.add(place, lasting);
            }
        }
    }

    private void keepWhatLastsOfRestoredNotes() {
        if (!fresh.isRow()) {
            written.addErasedRow(knownToRestored.erasedRow.toValue().bytes());
        }
        for (int place = Notes.ROW; place < sources.length; place++) {
            Note lasting = knownToRestored.lasting(place);
            if (lasting != null) {
                written.add(place, lasting);
            }
        }
    }

    private void note(int place, long edit) {
        Note note = notes[place - Notes.ROW];
        boolean agrees = agreeing[place - Notes.ROW];
        if (!agrees && note.version <= terms.base()) {
            kept = true;
            if (place != Notes.ROW && note.version > presumedAfter.clashesThrough(place)) {
                votes[place] += !note.clash ? -1 : note.agreedBy.senders().isEmpty() ? 1 : 0;
            }
        }
        if (!note.isLike(presumed.presume(presumedAfter, place, note.version, agrees, now.bytes, edit))) {
            written.add(place, note);
            if (note.agreedMillis == terms.nowMillis()) {
                holdsUntilMillis = Math.min(holdsUntilMillis, terms.nowMillis() + 1);
            }
        }
    }

    private void keepNote(int cell) {
        Note note = known.of(cell, now.versions[cell]);
        note = note != null ? note : known.lasting(cell);
        if (note != null) {
            written.add(cell, note);
        } else {
            keepPresumed(cell, now.versions[cell], now.spans[cell]);
        }
    }

    /** What is presumed of an edit rests on the file's cell, which comes and goes with its row even while the column is removed. */
    private void keepPresumed(int cell, long version, long edit) {
        readOld(cell);
        boolean agreed = inOld.wasBefore(now.bytes, edit);
        boolean agrees = Places.same(fresh.bytes, valueIn(fresh, freshCells, cell), now.bytes, edit);
        Note note = notes[cell - Notes.ROW].presume(presumedBefore, cell, version, agreed, now.bytes, edit);
        if (!note.isLike(presumed.presume(presumedAfter, cell, version, agrees, now.bytes, edit))) {
            written.add(cell, note);
        }
    }

    private Verdicts.Result result() {
        if (result == null) {
            Row freshRow = fresh.toRow(sources.length);
            // One with a version is no copy, but has edits that the undo has revived.
            boolean hasCopies = returning.exists() && EntryBytes.versionAt(returning.bytes, returning.from) == 0;
            result = verdicts.carryOut(
                    now.toEntry(),
                    old.toRow(oldCells.length),
                    freshRow,
                    restored.exists() ? restored.toValue().entry(sources.length, freshRow) : null,
                    hasCopies ? returning.toValue().entry(sources.length, null) : null);
        }
        return result;
    }

    private static void read(ValueAt given, ValueAt own, long[] cells) {
        own.moveTo(given);
        if (own.isRow()) {
            Places.readCells(own.bytes, own.from, own.to, cells);
        }
    }

    private static long valueIn(ValueAt row, long[] cells, int place) {
        return !row.isRow() ? Span.ABSENT : place == Notes.ROW ? THERE : cells[place];
    }
}
