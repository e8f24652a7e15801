package almanac.format.rule;

import almanac.format.bytes.Span;
import almanac.format.cells.Row;
import almanac.format.keyed.Entry;
import almanac.format.keyed.Entry.Presence;
import almanac.format.keyed.Value;
import almanac.format.keyed.ValueAt;
import almanac.format.rule.Notes.Note;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What merges have shown of one key's edits from after an upload that is undone. An edit from before the key's first merge was compared
 * with the undone file, so it meets the merges again. A later one was compared with a merge's row, and keeps the table's note. Places
 * are those of the columns that come back.
 */
final class LaterNotes {
    private static final byte[] EMPTY = new byte[0];

    private final Replay.State restored;
    private final Entry now;
    private final @Nullable Row merged;
    private final Notes inTable;
    private final Presumed presumed;
    private final int[] sources;
    private final long undone;

    /** By place, from the row's on: the later edit that a merge met last, or 0, and its value. */
    private final long[] versions;

    private final byte[][] values;

    /** 0 until it is known, and if it wasn't logged. */
    private long firstMerge;

    private @Nullable Value replayed;

    /** @param soFar the notes from which the replay goes on */
    LaterNotes(Replay.State restored, @Nullable Value soFar, Replay.Present present, int[] sources, long undone) {
        this.restored = restored;
        this.replayed = soFar;
        this.now = present.entry();
        this.merged = present.merged();
        this.inTable = new Notes(now.cells().length).read(ValueAt.of(present.notes()));
        this.presumed = new Presumed(present.presumed());
        this.sources = sources;
        this.undone = undone;
        versions = new long[sources.length - Notes.ROW];
        values = new byte[versions.length][];
        Arrays.fill(values, EMPTY);
        places().filter(place -> place == Notes.ROW || sources[place] >= 0)
                .forEach(place -> find(place, present.trace().mergedAt()));
    }

    /** An edit that the file took over counts even if it was saved again or cleared since, because its value from before lasts. */
    private void find(int place, long mergedAt) {
        int source = sourceOf(place);
        long version = Trace.heldSince(now, source);
        byte[] value = place == Notes.ROW || version == 0 ? EMPTY : now.cell(source);
        Note lasting = inTable.lasting(source);
        if (lasting != null && lasting.version != version && lasting.agrees() && merged != null) {
            byte[] filed = cellOf(merged, place);
            if (!lasting.wasBefore(filed, Span.of(0, filed.length))) {
                version = lasting.version;
                value = filed;
            }
        }
        if (version > undone && version < mergedAt) {
            versions[place - Notes.ROW] = version;
            values[place - Notes.ROW] = value;
        }
    }

    boolean hasAnyBefore(long version) {
        return Arrays.stream(versions).anyMatch(each -> each > 0 && each < version);
    }

    void firstMergeIs(long version) {
        firstMerge = firstMerge == 0 ? version : firstMerge;
    }

    /** The edits stay whatever the merge would have made of them. */
    void meet(MergeLog.Merge merge, @Nullable Row beneath, @Nullable Row row, Replay replay) {
        firstMergeIs(merge.version());
        if (hasAnyBefore(firstMerge)) {
            Terms own = merge.terms();
            Terms terms = new Terms(
                    own.base(), own.earlier(), Terms.OnClash.EDIT, Long.MAX_VALUE / 2, own.nowMillis(), own.sender());
            replayed = replay.meet(new Replay.State(earlyEdits().encode(), replayed, beneath), row, terms)
                    .notes();
        }
    }

    private Entry earlyEdits() {
        long[] early = Arrays.stream(versions)
                .map(each -> each < firstMerge ? each : 0)
                .toArray();
        if (isMetDeletion() && early[0] > 0) {
            return Entry.delete(early[0], early[0], sources.length);
        }
        return new Entry(
                Arrays.stream(early).max().orElseThrow(),
                early[0] > 0 ? Presence.PRESENT : Presence.FREE,
                early[0],
                Arrays.copyOfRange(early, 1, early.length),
                Arrays.copyOfRange(values, 1, values.length));
    }

    /**
     * The notes of the edits that come back, with these in their places.
     *
     * @param isAtGap whether the replay has missed some merges
     */
    @Nullable
    Value over(Replay.State left, boolean isAtGap) {
        boolean deletes = now.presence() == Presence.ABSENT && now.version() > undone;
        if (!deletes && !hasAnyBefore(Long.MAX_VALUE)) {
            return left.notes();
        }
        Notes back = notesOf(left.notes());
        Notes again = notesOf(isAtGap ? null : replayed);
        Notes before = notesOf(restored.notes());
        Notes.Writer out = new Notes.Writer();
        // A cleared key may have lost its entry.
        out.begin(Math.max(
                Math.max(now.version(), undone), Arrays.stream(versions).max().orElseThrow()));
        if (deletes) {
            out.addDeletion(uploadsAgainstDeletion(left, back), deletedNothing(before));
        }
        places().forEach(place -> {
            long version = versions[place - Notes.ROW];
            Note note = version == 0
                    ? back.exceptOfDeletion(place)
                    : version < firstMerge ? again.of(place, version) : keptFromTable(place, before);
            if (note != null) {
                out.add(place, note);
            }
        });
        return out.written().toValue();
    }

    /** The table's count has the undone upload only if the deletion repeats one from before that. */
    private int uploadsAgainstDeletion(Replay.State left, Notes back) {
        Entry returning = left.entry().entry(sources.length, left.row());
        return returning.presence() == Presence.ABSENT && now.rowVersion() <= undone
                ? back.uploadsAgainst(returning)
                : inTable.uploadsAgainst(now);
    }

    private boolean deletedNothing(Notes before) {
        return merged == null
                || (inTable.deletedAt == now.version() && inTable.keyWasAbsent)
                || (isMetDeletion()
                        && now.version() < firstMerge
                        && restored.row() == null
                        && !before.erasedRow.isRow());
    }

    /**
     * A value that was saved again may have its value from before out of the undone file. So what the version that comes back would have
     * given it is no third value either.
     */
    private @Nullable Note keptFromTable(int place, Notes before) {
        Note note = inTable.of(sourceOf(place), versions[place - Notes.ROW]);
        if (place == Notes.ROW && isMetDeletion()) {
            return note;
        }
        if (note == null) {
            byte[] value = values[place - Notes.ROW];
            boolean agrees = merged != null && Arrays.equals(value, cellOf(merged, place));
            note = new Note()
                    .presume(
                            presumed,
                            sourceOf(place),
                            versions[place - Notes.ROW],
                            agrees,
                            value,
                            Span.of(0, value.length));
        }
        if (!note.agreedBy.senders().isEmpty()) {
            Note earlier = before.lasting(place);
            if (earlier == null) {
                Row row = restored.row();
                byte[] filed = row == null ? EMPTY : cellOf(row, place);
                earlier = new Note();
                earlier.setBefore(filed, row == null ? Span.ABSENT : Span.of(0, filed.length), false);
            }
            note.agreedBy = earlier.addedTo(note.agreedBy);
        }
        return note.isBlank() ? null : note;
    }

    private boolean isMetDeletion() {
        return now.presence() == Presence.ABSENT && versions[0] == now.version();
    }

    private Notes notesOf(@Nullable Value stored) {
        return new Notes(sources.length).read(ValueAt.of(stored));
    }

    private IntStream places() {
        return IntStream.range(Notes.ROW, sources.length);
    }

    private int sourceOf(int place) {
        return place == Notes.ROW ? place : sources[place];
    }

    private static byte[] cellOf(Row row, int place) {
        return place == Notes.ROW ? EMPTY : row.cells()[place];
    }
}
