package almanac.format.rule;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.bytes.Span;
import almanac.format.cells.Projection;
import almanac.format.cells.Row;
import almanac.format.keyed.Entry;
import almanac.format.keyed.Layer;
import almanac.format.keyed.Places;
import almanac.format.keyed.Value;
import almanac.format.keyed.ValueAt;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What the uploads so far have shown of one key's held places. Only what differs from the base's {@link Presumptions} is
 * stored, and copies never need it. One of these is used again for key after key.
 *
 * <pre>
 * the head: its flags, and what is known of a deletion; the entry's version; the {@link Fingerprints} of an erased row;
 *     then for each note its place and flags, its age, the time of its agreement, who has {@link Agreed}, and the value from before
 * </pre>
 */
public final class Notes {
    /** The place of the row's presence or absence. A cell's place is its position. */
    static final int ROW = -1;

    static final long NO_AGREEMENT = -1;

    static final ValueAt NONE = ValueAt.of(new Value(Layer.Kind.INSERTS, new byte[2]));
    private static final int CLASH = 1;
    private static final int AGREED = 2;

    /** A clash with another sender's file. Those who had agreed follow, but no time. */
    private static final int INTERRUPTED = CLASH | AGREED;

    private static final int HAS_BEFORE = 4;
    private static final int BEFORE_HAS_ROW = 8;

    /** Without {@code HAS_BEFORE}, the row's flag says that a fingerprint follows in place of the value. */
    private static final int BEFORE_IS_ERASED = BEFORE_HAS_ROW;

    private static final int DELETION_BITS = 7;
    private static final int FORMAT_2 = 8;
    private static final int HAS_ERASED_ROW = 16;

    /** Comes with {@code FORMAT_2}. Without it, each agreement is everybody's. */
    private static final int FORMAT_3 = 32;

    /** Of one place. But for its value from before, it counts only while the place keeps that version. */
    static final class Note {
        long version;
        boolean clash;

        /** The time of the first of the files that agree. */
        long agreedMillis;

        Agreed agreedBy = Agreed.NOBODY;

        /**
         * Holds what the next file is compared with in place of the last one: the value from before an agreement, or from
         * before an upload that declared its base.
         */
        byte @Nullable [] before;

        /** {@code ABSENT} if that file lacked the row. */
        long beforeSpan;

        /** Whether it holds only the value's fingerprint. */
        boolean beforeIsErased;

        void set(long itsVersion, boolean isClash, long agreed, Agreed by, Note compared) {
            version = itsVersion;
            clash = isClash;
            agreedMillis = agreed;
            agreedBy = by;
            setBefore(compared.before, compared.beforeSpan, compared.beforeIsErased);
        }

        void setBefore(byte @Nullable [] array, long span, boolean isErased) {
            before = array;
            beforeSpan = span;
            beforeIsErased = isErased;
        }

        void setBlank(long itsVersion) {
            version = itsVersion;
            clash = false;
            agreedMillis = NO_AGREEMENT;
            agreedBy = Agreed.NOBODY;
            setBefore(null, 0, false);
        }

        Note blank(long itsVersion) {
            setBlank(itsVersion);
            return this;
        }

        /** An empty value has nothing to erase. */
        void eraseBefore() {
            if (before != null && !beforeIsErased && Span.length(beforeSpan) > 0) {
                byte[] print = Fingerprints.of(before, beforeSpan);
                setBefore(print, Span.of(0, print.length), true);
            }
        }

        /** Whether that is the value from before. */
        boolean wasBefore(byte[] array, long span) {
            return before != null
                    && (beforeIsErased
                            ? Fingerprints.match(before, beforeSpan, array, span)
                            : Places.same(before, beforeSpan, array, span));
        }

        /** The place has the value at that span, and the last file has it too if {@code agrees}. */
        Note presume(Presumed presumed, int place, long itsVersion, boolean agrees, byte[] array, long span) {
            version = itsVersion;
            Presumptions.Agreement agreement =
                    agrees && span != Span.ABSENT ? presumed.agreement(itsVersion) : Presumed.NONE;
            agreedMillis = agreement.millis();
            agreedBy = agreement.by();
            clash = !agrees && itsVersion <= presumed.clashesThrough(place);
            setBefore(agrees() ? array : null, span, false);
            return this;
        }

        boolean agrees() {
            return agreedMillis != NO_AGREEMENT;
        }

        /** Who may still settle the edit, once another sender's file has clashed with it. */
        Agreed interrupted() {
            return agrees() ? addedTo(agreedBy) : agreedBy;
        }

        /** Those senders, for whom its value from before is no third one. */
        Agreed addedTo(Agreed senders) {
            if (before == null) {
                return senders;
            }
            if (!beforeIsErased) {
                return senders.interrupted(Fingerprints.asNumber(before, beforeSpan));
            }
            // Any value may be the one that an early purge left no fingerprint of, so none is a third one.
            return Span.length(beforeSpan) == 0
                    ? Agreed.NOBODY
                    : senders.interrupted(Fingerprints.storedAsNumber(before, beforeSpan));
        }

        boolean isBlank() {
            return !clash && !agrees() && before == null;
        }

        /** The other is presumed, which no fingerprint is. */
        boolean isLike(Note other) {
            return clash == other.clash
                    && agreedMillis == other.agreedMillis
                    && agreedBy.isLike(other.agreedBy)
                    && !beforeIsErased
                    && (other.before == null ? before == null : wasBefore(other.before, other.beforeSpan));
        }
    }

    /** By place, from {@link #ROW} on. */
    private final Note[] notes;

    private final Decoder decoder = new Decoder(NONE.bytes);
    private boolean hasNotes;

    /** The version of the deletion that is noted, or 0. */
    long deletedAt;

    /** How many uploads have had the key against that deletion and those that it repeats, up to 2. */
    int uploadsWithKey;

    /** Whether the last file lacked the key when that deletion was saved. */
    boolean keyWasAbsent;

    /**
     * The fingerprints of the row that a purge took out of the last file, if one did. They stand in for it, whatever is
     * edited, until an upload meets the key.
     */
    final ValueAt erasedRow = new ValueAt();

    Notes(int cellCount) {
        notes = new Note[cellCount - ROW];
        Arrays.setAll(notes, _ -> new Note());
    }

    /** Whether a place of the entry is in a clash that lasts. {@code file} is the key's row in the last file. */
    public static boolean showClash(
            @Nullable Value stored, Presumptions ofBase, Entry entry, @Nullable Row file, Projection projection) {
        Presumed presumed = new Presumed(ofBase);
        Notes known = new Notes(entry.cells().length).read(ValueAt.of(stored));
        for (int place = ROW; place < entry.cells().length; place++) {
            long version = place == ROW ? entry.rowEditedAt() : entry.cellVersions()[place];
            Note note = known.of(place, version);
            if (place != ROW && projection.removes(place)) {
                continue;
            }
            if (note != null
                    ? note.clash
                    : version > 0
                            && version <= presumed.clashesThrough(place)
                            && (file == null || !Arrays.equals(entry.cell(place), file.cells()[place]))) {
                return true;
            }
        }
        return false;
    }

    /** As {@link #showClash}, for a place with which a file has agreed. */
    public static boolean showAgreement(
            @Nullable Value stored, Presumptions ofBase, Entry entry, @Nullable Row file, Projection projection) {
        Presumed presumed = new Presumed(ofBase);
        Notes known = new Notes(entry.cells().length).read(ValueAt.of(stored));
        return IntStream.range(ROW, entry.cells().length)
                .filter(place -> place == ROW || !projection.removes(place))
                .anyMatch(place -> {
                    long version = place == ROW ? entry.rowEditedAt() : entry.cellVersions()[place];
                    Note note = known.of(place, version);
                    if (note != null) {
                        return note.agrees();
                    }
                    return version > 0
                            && known.lasting(place) == null
                            && file != null
                            && presumed.agreement(version).millis() != NO_AGREEMENT
                            && (place == ROW
                                    ? entry.presence() == Entry.Presence.PRESENT
                                    : Arrays.equals(entry.cell(place), file.cells()[place]));
                });
    }

    /** Whether any note is of a clash, whatever has been edited since. */
    public static boolean mayShowClash(Value stored, int cellCount) {
        return Arrays.stream(new Notes(cellCount).read(ValueAt.of(stored)).notes)
                .anyMatch(note -> note.clash);
    }

    /** Whether a purge took the key's row out of the last file. */
    public static boolean areOfErasedRow(Value stored, int cellCount) {
        return new Notes(cellCount).read(ValueAt.of(stored)).erasedRow.isRow();
    }

    /** Whether they have a value from before that a later edit of the key may take on. */
    public static boolean haveLastingValue(Value stored, int cellCount) {
        Notes known = new Notes(cellCount).read(ValueAt.of(stored));
        return IntStream.range(ROW, cellCount).anyMatch(place -> known.lasting(place) != null);
    }

    /** Such notes are written only to hide earlier ones. */
    public static boolean areEmpty(Value stored) {
        return ValueAt.of(stored).hasBytesOf(NONE);
    }

    static boolean areSame(ValueAt left, ValueAt right) {
        return (left.exists() ? left : NONE).hasBytesOf(right.exists() ? right : NONE);
    }

    Notes read(ValueAt stored) {
        for (int index = 0; hasNotes && index < notes.length; index++) {
            notes[index].version = 0;
        }
        hasNotes = stored.exists();
        deletedAt = 0;
        erasedRow.moveTo(null, NONE.bytes, 0, 0);
        if (!hasNotes) {
            return this;
        }
        Decoder in = decoder.moveTo(stored.bytes, stored.from);
        int head = in.count();
        int deleted = (head & DELETION_BITS) - 1;
        long newest = in.number();
        if (deleted >= 0) {
            deletedAt = newest;
            uploadsWithKey = deleted >> 1;
            keyWasAbsent = (deleted & 1) != 0;
        }
        if ((head & HAS_ERASED_ROW) != 0) {
            byte[] row = Fingerprints.padded(in.bytes(), notes.length + ROW);
            erasedRow.moveTo(Layer.Kind.BASE, row, 0, row.length);
        }
        while (in.position() < stored.to) {
            int flags = in.count();
            Note note = notes[flags >> 4];
            note.version = newest - in.number();
            note.clash = (flags & CLASH) != 0;
            note.agreedMillis = (flags & INTERRUPTED) == AGREED ? in.number() : NO_AGREEMENT;
            note.agreedBy = (flags & AGREED) == 0
                    ? Agreed.NOBODY
                    : (head & FORMAT_3) == 0 ? Agreed.EVERYBODY : Agreed.decode(in);
            int before = flags & (HAS_BEFORE | BEFORE_HAS_ROW);
            long span = (flags & BEFORE_HAS_ROW) != 0 ? in.span() : Span.ABSENT;
            note.setBefore(before == 0 ? null : stored.bytes, span, before == BEFORE_IS_ERASED);
        }
        if ((head & FORMAT_2) == 0) {
            inferErasedRow();
        }
        return this;
    }

    /** In format 1, a purge noted only that the deleted row had been there. */
    private void inferErasedRow() {
        Note row = of(ROW, deletedAt);
        if (row != null && !row.agrees() && row.wasBefore(NONE.bytes, Span.of(0, 0))) {
            byte[] unknown = Fingerprints.ofUnknownRow(notes.length + ROW);
            erasedRow.moveTo(Layer.Kind.BASE, unknown, 0, unknown.length);
        }
    }

    /** How many uploads have had the key against a deletion, and those that it repeats. */
    int uploadsAgainst(Entry deletion) {
        return deletedAt > 0 && deletedAt >= deletion.rowVersion() ? uploadsWithKey : 0;
    }

    /** For whatever version of the place. */
    @Nullable
    Note exceptOfDeletion(int place) {
        long version = notes[place - ROW].version;
        return version == deletedAt ? null : of(place, version);
    }

    /** Null if none is stored for that version of the place. */
    @Nullable
    Note of(int place, long version) {
        return hasNotes && version > 0 && notes[place - ROW].version == version ? notes[place - ROW] : null;
    }

    /**
     * The note of a place whose value the last file took over, whatever has been edited since. Its value from before
     * lasts until an upload meets the key.
     */
    @Nullable
    Note lasting(int place) {
        Note note = notes[place - ROW];
        return hasNotes && note.version > 0 && note.version != deletedAt && note.before != null ? note : null;
    }

    /** Writes one key's notes after another. They start like an {@link Entry}, with a number and a version. */
    static final class Writer {
        private final Encoder out = new Encoder();
        private final ValueAt written = new ValueAt();
        private long newest;

        void begin(long entryVersion) {
            out.clear();
            newest = entryVersion;
        }

        /** Before all else. */
        void addDeletion(int uploadsWithKey, boolean keyWasAbsent) {
            addToHead(1 + 2 * uploadsWithKey + (keyWasAbsent ? 1 : 0));
        }

        /** Before any note. */
        void addErasedRow(byte[] fingerprints) {
            addToHead(HAS_ERASED_ROW);
            out.bytes(fingerprints);
        }

        private void addToHead(int bits) {
            if (isEmpty()) {
                out.number(FORMAT_2 | FORMAT_3).number(newest);
            }
            out.array()[0] |= (byte) bits;
        }

        void add(int place, Note note) {
            addToHead(0);
            byte[] before = note.before;
            boolean hasRow = note.beforeSpan != Span.ABSENT;
            int ofBefore = note.beforeIsErased ? BEFORE_IS_ERASED : HAS_BEFORE | (hasRow ? BEFORE_HAS_ROW : 0);
            boolean hasAgreed = !note.agreedBy.senders().isEmpty();
            int flags = (note.clash ? CLASH : 0) | (hasAgreed ? AGREED : 0) | (before == null ? 0 : ofBefore);
            out.number((place - ROW) << 4 | flags).number(newest - note.version);
            if (note.agrees()) {
                out.number(note.agreedMillis);
            }
            if (hasAgreed) {
                note.agreedBy.encode(out);
            }
            if (before != null && hasRow) {
                int length = Span.length(note.beforeSpan);
                out.number(length).raw(before, Span.start(note.beforeSpan), length);
            }
        }

        boolean isEmpty() {
            return out.size() == 0;
        }

        /** Good until the next {@link #begin}. */
        ValueAt written() {
            written.moveTo(Layer.Kind.INSERTS, out.array(), 0, out.size());
            return isEmpty() ? NONE : written;
        }
    }
}
