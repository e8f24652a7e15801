package almanac.engine.rebase;

import almanac.format.bytes.Span;
import almanac.format.cells.Rows;
import almanac.format.keyed.KeyBatch;
import almanac.format.keyed.Value;
import almanac.format.keyed.ValueAt;
import almanac.format.keyed.Values;
import almanac.format.rule.Fate;
import almanac.format.rule.RebaseRule;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The entries of one slice, and what else there is under each of their keys. It shows one key after another, and is
 * given the rows of the row files a few megabytes at a time. One thread at a time.
 */
final class Batch {
    /**
     * @param earlier the entries that an earlier round met
     * @param restored those of the version that a restore brings back
     * @param restoredNotes that version's notes
     * @param revived see {@link Overlaid#revived}
     * @param old the previous file's rows, as far as they are in keyed files
     * @param fresh the same of the uploaded file
     * @param merges the {@link Fate}s of merged rows
     */
    record Found(
            Values entries,
            Values earlier,
            Values notes,
            Values restored,
            Values restoredNotes,
            Values revived,
            Values old,
            Values fresh,
            Values merges) {}

    private static final int ONE_IN = 32;

    final KeyBatch keys;
    final ValueAt entry = new ValueAt();
    final ValueAt earlier = new ValueAt();
    final ValueAt notes = new ValueAt();
    final ValueAt restored = new ValueAt();
    final ValueAt restoredNotes = new ValueAt();
    final ValueAt old = new ValueAt();
    final ValueAt fresh = new ValueAt();

    /** The previous rows of its first keys, if they were read ahead. */
    final @Nullable Rows firstOldRows;

    private final ValueAt revived = new ValueAt();
    private final Found found;
    /** Then a key that the upload's own files lack has the previous file's row. */
    private final boolean isDifference;

    private @Nullable Rows oldRows;
    private @Nullable Rows freshRows;
    private int from;
    private int to;
    private int index = -1;

    Batch(KeyBatch keys, Found found, boolean isDifference, @Nullable Rows firstOldRows) {
        this.firstOldRows = firstOldRows;
        this.keys = keys;
        this.found = found;
        this.isDifference = isDifference;
    }

    /** What a first round needs of a slice whatever the file, with the previous rows of as many of its first keys as were read. */
    record Early(
            KeyBatch keys,
            Values entries,
            Values notes,
            Values old,
            @Nullable Rows oldRows) {
        long heapBytes() {
            return keys.heapBytes()
                    + entries.heapBytes()
                    + notes.heapBytes()
                    + old.heapBytes()
                    + (oldRows == null ? 0 : oldRows.bytes().length + (long) Long.BYTES * oldRows.count());
        }
    }

    Early early(@Nullable Rows ofOld) {
        return new Early(keys, found.entries(), found.notes(), found.old(), ofOld);
    }

    /** Gives most of the ready keys another key's new row, and a few none, so that a practice takes the rule's usual branches. */
    void mixFreshRows() {
        if (freshRows != null) {
            long[] own = freshRows.spans();
            long[] mixed = new long[own.length];
            Arrays.setAll(mixed, key -> key % ONE_IN == 0 ? Span.ABSENT : own[key % ONE_IN == 1 ? key : key - 1]);
            freshRows = new Rows(freshRows.bytes(), mixed);
        }
    }

    /** Makes the next keys ready. A file without row files has no rows here. */
    void extend(int count, @Nullable Rows ofOld, @Nullable Rows ofFresh) {
        from = to;
        to += count;
        oldRows = ofOld;
        freshRows = ofFresh;
    }

    /** The positions, among so many keys after those that are ready, of those that the previous file's keyed files lack. */
    int[] unhiddenInOld(int count) {
        return IntStream.range(0, count)
                .filter(next -> !found.old().has(to + next))
                .toArray();
    }

    /** How many keys have been made ready. */
    int ready() {
        return to;
    }

    int index() {
        return index;
    }

    boolean next() {
        if (index + 1 == to) {
            return false;
        }
        index++;
        found.entries().show(index, entry);
        found.earlier().show(index, earlier);
        found.notes().show(index, notes);
        found.restored().show(index, restored);
        found.restoredNotes().show(index, restoredNotes);
        show(found.old(), oldRows, old);
        show(found.fresh(), freshRows, fresh);
        if (isDifference && !fresh.exists()) {
            fresh.moveTo(old);
        }
        return true;
    }

    /** Has the rule meet the current key's entry. */
    RebaseRule meet(RebaseRule rule) {
        found.revived().show(index, revived);
        rule.fillFrom(revived);
        rule.beside(merge()).meet(entry, notes, old, fresh, restored, restoredNotes);

        return rule;
    }

    /** What the upload has made of the current key's merge. */
    @Nullable
    Fate merge() {
        Value fate = found.merges().has(index) ? found.merges().get(index) : null;
        return fate == null ? null : Fate.decode(fate);
    }

    private void show(Values keyed, @Nullable Rows rows, ValueAt row) {
        if (rows == null || keyed.has(index)) {
            keyed.show(index, row);
        } else {
            row.moveTo(rows, index - from);
        }
    }
}
