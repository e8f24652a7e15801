package almanac.format;

import almanac.format.Entry.Presence;
import almanac.format.Notes.Note;
import almanac.format.Notes.Seen;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How an upload and the edits of one key meet, place by place. docs/promises.md has the rule in words. Below, {@code now}
 * is the key's entry, {@code old} its row in the previous file and {@code fresh} its row in the uploaded one. A place's
 * value is null where the row is absent. Any thread may use it.
 */
public final class RebaseRule {
    private static final byte[] EMPTY = new byte[0];
    private static final int UPLOADS_THAT_FIX_A_DELETION = 2;

    private final Schema from;
    private final Terms terms;

    /** For each cell of the upload's schema, its position in the table's, or -1 if it is added. */
    private final int[] sources;

    private final int[] removed;
    private final boolean keepsPositions;

    /**
     * What becomes of a key, in the upload's columns.
     *
     * @param lostColumn a column that the upload removes although an edit that would stay wrote a value into it
     */
    public record Result(
            Entry entry, Notes notes, Fate fate, @Nullable String lostColumn) {}

    private enum Verdict {
        STAYS,
        SETTLES,
        ENDS
    }

    /** {@code from} has the table's columns under the names that the upload gives them. */
    public RebaseRule(Schema from, Schema to, Terms terms) {
        this.from = from;
        this.terms = terms;
        List<String> before = from.cellNames();
        List<String> after = to.cellNames();
        sources = after.stream().mapToInt(name -> Schema.indexOf(before, name)).toArray();
        removed = IntStream.range(0, before.size())
                .filter(cell -> Schema.indexOf(after, before.get(cell)) < 0)
                .toArray();
        keepsPositions =
                Arrays.equals(sources, IntStream.range(0, before.size()).toArray());
    }

    /** Whether an entry that the rule leaves alone is still right in the upload's columns. */
    public boolean keepsPositions() {
        return keepsPositions;
    }

    /** {@code restored} is the key's entry in the version that a restore brings back, if it has one. */
    public Result apply(Entry now, Notes notes, @Nullable Row old, @Nullable Row fresh, @Nullable Entry restored) {
        return new Meeting(now, notes, old, fresh).decide(restored);
    }

    private final class Meeting {
        final Entry now;
        final Notes known;
        final @Nullable Row old;
        final @Nullable Row fresh;
        final List<Note> notes = new ArrayList<>(2);
        final Verdict[] verdicts = new Verdict[sources.length];
        Verdict rowVerdict = Verdict.SETTLES;
        Notes.@Nullable Deletion deletion;
        boolean clashed;

        Meeting(Entry now, Notes known, @Nullable Row old, @Nullable Row fresh) {
            this.now = now;
            this.known = known;
            this.old = old;
            this.fresh = fresh;
        }

        Result decide(@Nullable Entry restored) {
            meetEachPlace();
            if (fresh == null && clashed && terms.onClash() == Terms.OnClash.FILE) {
                endEarlierPlaces();
            }
            Row before = move(now.over(old));
            Entry entry = whatStays();
            Row left = restored == null ? fresh : restored.over(fresh);
            if (restored != null && now.rowEditedAt() <= terms.base()) {
                entry = laidOver(restored, entry, left != null);
            } else if (restored != null && now.presence() == Presence.PRESENT) {
                entry = withReturningCells(restored, entry);
            }
            boolean lacksRow = now.rowEditedAt() <= terms.base() ? left == null : fresh == null;
            if (lacksRow && entry.presence() != Presence.ABSENT && entry.holdsAnything() && before != null) {
                entry = entry.filledFrom(before);
            }
            Row after = entry.over(fresh);
            Fate fate = new Fate(now.version() > terms.base(), isKept(), clashed, isOverwritten(after), before, after);
            return new Result(entry, new Notes(notes, deletion), fate, lostColumn());
        }

        private void meetEachPlace() {
            if (now.presence() == Presence.ABSENT) {
                rowVerdict = meetDeletion();
            } else if (now.presence() == Presence.PRESENT) {
                rowVerdict = meet(Notes.ROW, Notes.ROW, now.rowVersion(), EMPTY, true);
            }
            for (int cell = 0; cell < sources.length; cell++) {
                int source = sources[cell];
                verdicts[cell] = source >= 0 && now.holds(source)
                        ? meet(source, cell, now.cellVersions()[source], now.cell(source), true)
                        : Verdict.SETTLES;
            }
        }

        private Verdict meet(int source, int place, long version, byte @Nullable [] edit, boolean maySettle) {
            Note note = known.of(source, version);
            Seen noted = note == null ? null : note.before();
            byte[] before = noted != null ? noted.bytes() : valueIn(old, source);
            byte[] file = valueIn(fresh, place);
            boolean agrees = Arrays.equals(file, edit);
            if (version > terms.base()) {
                if (agrees && terms.earlier() != Terms.Earlier.GIVE_WAY) {
                    notes.add(new Note(place, version, false, terms.nowMillis(), new Seen(before)));
                }
                return Verdict.STAYS;
            }
            if (terms.earlier() != Terms.Earlier.STAND) {
                if (!agrees || terms.earlier() != Terms.Earlier.STAY_IF_REPEATED) {
                    return Verdict.ENDS;
                }
                if (note != null || !Arrays.equals(before, file)) {
                    long agreedMillis = note == null ? Notes.NO_AGREEMENT : note.agreedMillis();
                    notes.add(new Note(place, version, note != null && note.clash(), agreedMillis, new Seen(before)));
                }
                return Verdict.STAYS;
            }
            long agreedMillis = note == null ? Notes.NO_AGREEMENT : Math.min(note.agreedMillis(), terms.nowMillis());
            boolean hasAgreed = agreedMillis != Notes.NO_AGREEMENT;
            if (agrees) {
                if (hasAgreed && maySettle && terms.nowMillis() - agreedMillis >= terms.settleMillis()) {
                    return Verdict.SETTLES;
                }
                notes.add(new Note(
                        place, version, false, hasAgreed ? agreedMillis : terms.nowMillis(), new Seen(before)));
                return Verdict.STAYS;
            }
            boolean asBefore = Arrays.equals(file, before);
            if (hasAgreed && !asBefore && maySettle) {
                return Verdict.SETTLES;
            }
            if (asBefore && !hasAgreed && (note == null || !note.clash())) {
                return Verdict.STAYS;
            }
            clashed = true;
            if (terms.onClash() == Terms.OnClash.FILE) {
                return Verdict.ENDS;
            }
            notes.add(new Note(place, version, true, Notes.NO_AGREEMENT, null));
            return Verdict.STAYS;
        }

        /** A deletion of a key that no file has had since has no notes. That is what lets compaction forget it. */
        private Verdict meetDeletion() {
            Notes.Deletion was = known.deletion();
            boolean repeats = was != null && was.version() >= now.rowVersion();
            int uploads = was != null && repeats ? was.uploadsWithKey() : 0;
            boolean keyWasAbsent = was != null && was.version() == now.version() ? was.keyWasAbsent() : old == null;
            if (keyWasAbsent && fresh == null && !repeats) {
                boolean ends = terms.earlier() == Terms.Earlier.END || terms.earlier() == Terms.Earlier.GIVE_WAY;
                return ends && now.version() <= terms.base() ? Verdict.ENDS : Verdict.STAYS;
            }
            boolean maySettle = !keyWasAbsent && uploads < UPLOADS_THAT_FIX_A_DELETION;
            Verdict verdict = meet(Notes.ROW, Notes.ROW, now.version(), null, maySettle);
            if (fresh != null && now.version() <= terms.base()) {
                uploads = Math.min(uploads + 1, UPLOADS_THAT_FIX_A_DELETION);
            }
            deletion = verdict == Verdict.STAYS ? new Notes.Deletion(now.version(), uploads, keyWasAbsent) : null;
            return verdict;
        }

        private void endEarlierPlaces() {
            if (rowVerdict == Verdict.STAYS && now.rowEditedAt() <= terms.base()) {
                rowVerdict = Verdict.ENDS;
            }
            for (int cell = 0; cell < sources.length; cell++) {
                if (staysFromEarlier(cell)) {
                    verdicts[cell] = Verdict.ENDS;
                }
            }
            notes.removeIf(note -> note.version() <= terms.base());
        }

        private Entry whatStays() {
            long[] versions = new long[sources.length];
            byte[][] cells = new byte[sources.length][];
            for (int cell = 0; cell < sources.length; cell++) {
                if (verdicts[cell] == Verdict.STAYS) {
                    versions[cell] = now.cellVersions()[sources[cell]];
                    cells[cell] = now.cell(sources[cell]);
                }
            }
            return rowVerdict == Verdict.STAYS || now.presence() == Presence.FREE
                    ? new Entry(now.version(), now.presence(), now.rowVersion(), versions, cells)
                    : new Entry(now.version(), Presence.FREE, 0, versions, cells);
        }

        /** Patches after the base join the restored edits, unless those leave no row to patch. */
        private Entry laidOver(Entry restored, Entry later, boolean hasRow) {
            if (later.holdsAnything() && !hasRow) {
                return later;
            }
            long[] versions = restored.cellVersions().clone();
            byte[][] cells = restored.cells().clone();
            for (int cell = 0; cell < cells.length; cell++) {
                if (later.holds(cell)) {
                    versions[cell] = later.cellVersions()[cell];
                    cells[cell] = later.cell(cell);
                }
            }
            long version = restored.presence() == Presence.ABSENT ? restored.version() : now.version();
            return new Entry(version, restored.presence(), restored.rowVersion(), versions, cells);
        }

        /** A put never wrote the columns that the table lacked then, so the restored edits of those stay. */
        private Entry withReturningCells(Entry restored, Entry put) {
            long[] versions = put.cellVersions().clone();
            byte[][] cells = put.cells().clone();
            for (int cell = 0; cell < cells.length; cell++) {
                if (sources[cell] < 0) {
                    versions[cell] = restored.cellVersions()[cell];
                    cells[cell] = restored.cells()[cell];
                }
            }
            return new Entry(put.version(), put.presence(), put.rowVersion(), versions, cells);
        }

        private boolean isKept() {
            boolean kept = rowVerdict == Verdict.STAYS
                    && now.rowEditedAt() <= terms.base()
                    && (now.presence() == Presence.PRESENT) != (fresh != null);
            for (int cell = 0; cell < sources.length && !kept; cell++) {
                kept = staysFromEarlier(cell) && !Arrays.equals(now.cell(sources[cell]), valueIn(fresh, cell));
            }
            return kept;
        }

        private boolean isOverwritten(@Nullable Row after) {
            boolean changed = rowVerdict == Verdict.ENDS && (now.presence() == Presence.PRESENT) != (after != null);
            for (int cell = 0; cell < sources.length && !changed; cell++) {
                changed =
                        verdicts[cell] == Verdict.ENDS && !Arrays.equals(now.cell(sources[cell]), valueIn(after, cell));
            }
            for (int cell : removed) {
                changed |= holdsValue(cell) && now.cellVersions()[cell] <= terms.base();
            }
            return changed;
        }

        private @Nullable String lostColumn() {
            boolean earlierStay = terms.earlier() == Terms.Earlier.STAND && terms.onClash() != Terms.OnClash.FILE;
            for (int cell : removed) {
                if (holdsValue(cell) && (earlierStay || now.cellVersions()[cell] > terms.base())) {
                    return from.cellNames().get(cell);
                }
            }
            return null;
        }

        private boolean holdsValue(int cell) {
            return now.holds(cell) && now.cell(cell).length > 0;
        }

        private boolean staysFromEarlier(int cell) {
            return verdicts[cell] == Verdict.STAYS && now.cellVersions()[sources[cell]] <= terms.base();
        }
    }

    private static byte @Nullable [] valueIn(@Nullable Row row, int place) {
        return row == null ? null : place == Notes.ROW ? EMPTY : row.cells()[place];
    }

    private @Nullable Row move(@Nullable Row row) {
        if (row == null || keepsPositions) {
            return row;
        }
        byte[][] cells = new byte[sources.length][];
        Arrays.setAll(cells, cell -> sources[cell] < 0 ? EMPTY : row.cells()[sources[cell]]);
        return new Row(cells);
    }
}
