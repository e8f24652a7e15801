package almanac.format.rule;

import almanac.format.keyed.Entry;
import almanac.format.keyed.Value;
import almanac.format.keyed.ValueAt;
import org.jspecify.annotations.Nullable;

/** What a purge leaves of a key's {@link Notes}: no value of any file, but all that a later file is judged by. */
public final class PurgedNotes {
    private PurgedNotes() {}

    /**
     * @param erasedRow the {@link #fingerprints} of the key's row, if this purge takes it out of the last file
     * @return null if there is nothing to note
     */
    public static @Nullable Value of(
            Value storedEntry, @Nullable Value stored, int cellCount, byte @Nullable [] erasedRow) {
        if (stored == null && erasedRow == null) {
            return null;
        }
        Entry entry = storedEntry.entry(cellCount, null);
        Notes known = new Notes(cellCount).read(ValueAt.of(stored));
        boolean notesDeletion = entry.presence() == Entry.Presence.ABSENT && known.deletedAt >= entry.rowVersion();
        Notes.Writer out = new Notes.Writer();
        out.begin(notesDeletion ? known.deletedAt : entry.version());
        if (notesDeletion) {
            out.addDeletion(known.uploadsWithKey, known.keyWasAbsent);
        }
        if (erasedRow != null) {
            out.addErasedRow(erasedRow);
        } else if (known.erasedRow.isRow()) {
            out.addErasedRow(known.erasedRow.toValue().bytes());
        }
        for (int place = Notes.ROW; place < cellCount; place++) {
            Notes.Note note = known.of(place, place == Notes.ROW ? entry.rowEditedAt() : entry.cellVersions()[place]);
            note = note != null ? note : known.lasting(place);
            if (note != null) {
                note.eraseBefore();
                out.add(place, note);
            }
        }
        return out.isEmpty() ? null : out.written().toValue();
    }

    /** Of the cells of a stored row. */
    public static byte[] fingerprints(byte[] row, int cellCount) {
        return Fingerprints.ofRow(row, cellCount);
    }
}
