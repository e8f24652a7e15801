package almanac.format;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the uploads so far have shown of one key's held places. Copies never need it.
 *
 * @param deletion null unless the key was deleted
 */
public record Notes(List<Note> notes, @Nullable Deletion deletion) {
    public static final Notes NONE = new Notes(List.of(), null);

    /** The place of the row's presence or absence. A cell's place is its position. */
    public static final int ROW = -1;

    public static final long NO_AGREEMENT = -1;

    private static final int CLASH = 1;
    private static final int AGREED = 2;
    private static final int HAS_BEFORE = 4;
    private static final int BEFORE_HAS_ROW = 8;

    /** A file's value of a place. The bytes are null if it lacked the row. */
    public record Seen(byte @Nullable [] bytes) {}

    /**
     * It counts only while its place keeps that version.
     *
     * @param agreedMillis the time of the first of the files that agree
     * @param before what the next file is compared with in place of the last one: the value from before an agreement,
     *     or from before an upload that declared its base
     */
    public record Note(
            int place,
            long version,
            boolean clash,
            long agreedMillis,
            @Nullable Seen before) {

        boolean agrees() {
            return agreedMillis != NO_AGREEMENT;
        }
    }

    /**
     * @param uploadsWithKey how many uploads have had the key against this deletion and those that it repeats, up to 2
     * @param keyWasAbsent whether the last file lacked the key when it was saved
     */
    public record Deletion(long version, int uploadsWithKey, boolean keyWasAbsent) {}

    public boolean isEmpty() {
        return notes.isEmpty() && deletion == null;
    }

    @Nullable
    Note of(int place, long version) {
        for (Note note : notes) {
            if (note.place() == place) {
                return note.version() == version ? note : null;
            }
        }
        return null;
    }

    /** Whether a place of the entry is in a clash that lasts. */
    public boolean showClash(Entry entry) {
        for (Note note : notes) {
            long held = note.place() == ROW ? entry.rowEditedAt() : entry.cellVersions()[note.place()];
            if (note.clash() && note.version() == held) {
                return true;
            }
        }
        return false;
    }

    public boolean mayShowClash() {
        return notes.stream().anyMatch(Note::clash);
    }

    /** As a value in a run: it starts like an {@link Entry}, with the highest of its versions. */
    public Value encode() {
        long newest = deletion == null ? 0 : deletion.version();
        for (Note note : notes) {
            newest = Math.max(newest, note.version());
        }
        Encoder out = new Encoder(32);
        out.number(deletion == null ? 0 : 1 + 2 * deletion.uploadsWithKey() + (deletion.keyWasAbsent() ? 1 : 0));
        out.number(newest);
        for (Note note : notes) {
            Seen before = note.before();
            byte[] value = before == null ? null : before.bytes();
            int flags = (note.clash() ? CLASH : 0)
                    | (note.agrees() ? AGREED : 0)
                    | (before != null ? HAS_BEFORE : 0)
                    | (value != null ? BEFORE_HAS_ROW : 0);
            out.number((note.place() - ROW) << 4 | flags).number(newest - note.version());
            if (note.agrees()) {
                out.number(note.agreedMillis());
            }
            if (value != null) {
                out.bytes(value);
            }
        }
        return new Value(Layer.Kind.INSERTS, out.toBytes());
    }

    public static Notes decode(@Nullable Value value) {
        if (value == null) {
            return NONE;
        }
        Decoder in = new Decoder(value.bytes());
        int deleted = in.count() - 1;
        long newest = in.number();
        List<Note> notes = new ArrayList<>(2);
        while (in.hasMore()) {
            int flags = in.count();
            long version = newest - in.number();
            long agreedMillis = (flags & AGREED) != 0 ? in.number() : NO_AGREEMENT;
            Seen before =
                    (flags & HAS_BEFORE) == 0 ? null : new Seen((flags & BEFORE_HAS_ROW) != 0 ? in.bytes() : null);
            notes.add(new Note((flags >> 4) + ROW, version, (flags & CLASH) != 0, agreedMillis, before));
        }
        return new Notes(notes, deleted < 0 ? null : new Deletion(newest, deleted >> 1, (deleted & 1) != 0));
    }
}
