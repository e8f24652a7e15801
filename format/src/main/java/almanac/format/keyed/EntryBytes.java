package almanac.format.keyed;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.bytes.Span;
import almanac.format.cells.Cells;
import almanac.format.cells.Columns;
import almanac.format.cells.Projection;
import almanac.format.cells.Row;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of an {@link Entry}, and what a reader does on it without decoding.
 *
 * <pre>
 * 0, version, shape (the presence, plus WHOLE, PLAIN and TAGGED)
 * if TAGGED, the length of its {@link EntryTags}, and these
 * unless PLAIN, the length of the stamps; the age of the row's version; for each cell with a value, its position and
 *     its age plus one, or 0 if it isn't held
 * the cells that have values
 * </pre>
 *
 * An entry of format 1 starts with the length of its versions, which is never 0, and is always a whole row.
 */
public final class EntryBytes {
    private static final int PRESENCE_BITS = 3;
    private static final int WHOLE = 4;

    /** One put or delete wrote all of it. */
    private static final int PLAIN = 8;

    private static final int TAGGED = 16;

    private static final Entry.Presence[] PRESENCES = Entry.Presence.values();

    private EntryBytes() {}

    /** The version of a stored entry, or of any other value of a run. */
    public static long versionAt(byte[] stored, int offset) {
        return Decoder.numberAt(stored, afterNumber(stored, offset));
    }

    /** Whether an entry of an insert file is a row by itself. */
    public static boolean isWhole(byte[] stored, int offset) {
        return stored[offset] != 0 || (stored[shapeAt(stored, offset)] & WHOLE) != 0;
    }

    /** Whether an entry of an insert file leaves every place to the file. */
    static boolean holdsNothing(byte[] stored) {
        return stored[0] == 0 && (stored[shapeAt(stored, 0)] & ~TAGGED) == 0 && cellsAt(stored, 0) == stored.length;
    }

    /** Where its cells start. */
    public static int cellsAt(byte[] stored, int offset) {
        int stamps = offset;
        if (stored[offset] == 0) {
            int shape = shapeAt(stored, offset);
            stamps = afterTags(stored, shape);
            if ((stored[shape] & PLAIN) != 0) {
                return stamps;
            }
        }
        long span = KeyedFile.varint(stored, stamps);
        return Span.start(span) + Span.length(span);
    }

    /**
     * Lays an entry that isn't whole over a file's row, and returns where the result ends. The target may be either
     * source, and has room for both. If the row ends before the entry's last cell, it returns minus the number of cells that
     * the row lacks, for another try with those.
     */
    public static int overlay(
            byte[] entry, int offset, byte[] row, int rowStart, int rowEnd, byte[] target, int position) {
        int stampsEnd = cellsAt(entry, offset);
        Decoder stamps = new Decoder(entry, afterTags(entry, shapeAt(entry, offset)));
        stamps.number();
        stamps.number();
        int own = stampsEnd;
        int nextOwn = nextCell(stamps, stampsEnd);
        int cell = 0;
        for (int from = rowStart; from < rowEnd; cell++) {
            int length = cellBytes(row, from);
            if (cell == nextOwn) {
                int ownLength = cellBytes(entry, own);
                System.arraycopy(entry, own, target, position, ownLength);
                own += ownLength;
                position += ownLength;
                nextOwn = nextCell(stamps, stampsEnd);
            } else {
                System.arraycopy(row, from, target, position, length);
                position += length;
            }
            from += length;
        }
        int lastOwn = -1;
        for (; nextOwn >= 0; nextOwn = nextCell(stamps, stampsEnd)) {
            lastOwn = nextOwn;
        }
        return lastOwn < 0 ? position : cell - lastOwn - 1;
    }

    static byte[] encode(Entry entry) {
        long version = entry.version();
        byte[][] cells = entry.cells();
        boolean whole = entry.isWhole();
        boolean plain = entry.rowVersion() == version && entry.presence() != Entry.Presence.FREE;
        for (int cell = 0; cell < cells.length && entry.presence() == Entry.Presence.PRESENT; cell++) {
            plain &= entry.cellVersions()[cell] == version;
        }
        Encoder out = new Encoder(64 + entry.tags().length).number(0).number(version);
        out.number(entry.presence().ordinal()
                | (whole ? WHOLE : 0)
                | (plain ? PLAIN : 0)
                | (entry.tags().length > 0 ? TAGGED : 0));
        if (entry.tags().length > 0) {
            out.bytes(entry.tags());
        }
        if (!plain) {
            Encoder stamps = new Encoder(32).number(version - entry.rowVersion());
            for (int cell = 0; cell < cells.length; cell++) {
                if (cells[cell] != null) {
                    stamps.number(cell).number(entry.holds(cell) ? version - entry.cellVersions()[cell] + 1 : 0);
                }
            }
            out.number(stamps.size()).raw(stamps.array(), 0, stamps.size());
        }
        for (byte[] cell : cells) {
            if (cell != null) {
                out.bytes(cell);
            }
        }
        return out.toBytes();
    }

    /** {@code file} is the key's row in the file beneath it, which tells what an entry of format 1 holds. */
    static Entry decode(Value value, int cellCount, @Nullable Row file) {
        byte[] stored = value.bytes();
        if (stored[0] != 0) {
            return decodeFormat1(value, cellCount, file);
        }
        Places places = new Places(cellCount);
        read(stored, 0, stored.length, places);
        return places.toEntry();
    }

    /** About the most by which an entry grows in a table with so many more cells: each is empty, and has a stamp. */
    public static int growthBytes(int moreCells) {
        return 4 * moreCells;
    }

    /** The entry with nothing in the cells of removed columns. Their edits stay, since one may be all that keeps its row. */
    public static Value erased(Value value, Columns columns) {
        Projection projection = columns.projection();
        byte[] stored = value.bytes();
        if (value.kind().deletes() || !projection.removesAny()) {
            return value;
        }
        if (isWhole(stored, 0) && stored[0] != 0) {
            // Only the file tells what an entry of format 1 holds.
            int start = cellsAt(stored, 0);
            byte[] cells = Cells.resized(
                    projection.erased(Arrays.copyOfRange(stored, start, stored.length)), countOf(stored, start));
            return new Value(
                    value.kind(),
                    new Encoder()
                            .raw(stored, 0, start)
                            .raw(cells, 0, cells.length)
                            .toBytes());
        }
        Entry entry = decode(value, columns.storedCells(), null);
        byte[][] cells = entry.cells();
        Arrays.setAll(cells, cell -> cells[cell] != null && projection.removes(cell) ? new byte[0] : cells[cell]);
        return entry.encode();
    }

    /** How many cells follow a position. */
    private static int countOf(byte[] stored, int start) {
        int count = 0;
        for (int at = start; at < stored.length; at += cellBytes(stored, at)) {
            count++;
        }
        return count;
    }

    /** False for an entry of format 1. */
    public static boolean isCurrent(ValueAt entry) {
        return entry.bytes[entry.from] == 0;
    }

    /** As {@link #decode}. An entry of format 1 is read from a copy in today's format. */
    public static void read(ValueAt entry, ValueAt file, Places places) {
        if (isCurrent(entry)) {
            read(entry.bytes, entry.from, entry.to, places);
        } else {
            int cellCount = places.spans.length;
            byte[] current = encode(decodeFormat1(entry.toValue(), cellCount, file.toRow(cellCount)));
            read(current, 0, current.length, places);
        }
    }

    /** A whole entry has empty copies in the columns that were added after it was written. */
    private static void read(byte[] stored, int offset, int end, Places places) {
        Decoder in = places.decoder.moveTo(stored, offset + 1);
        long version = in.number();
        int shape = in.count();
        places.bytes = stored;
        places.tags = (shape & TAGGED) != 0 ? in.span() : Span.ABSENT;
        places.version = version;
        places.rowVersion = version;
        places.presence = PRESENCES[shape & PRESENCE_BITS];
        boolean isPut = (shape & PLAIN) != 0 && places.presence == Entry.Presence.PRESENT;
        boolean isWhole = (shape & WHOLE) != 0;
        places.held = 0;
        for (int cell = 0; cell < places.spans.length; cell++) {
            boolean isOwn = isPut && in.position() < end;
            places.versions[cell] = isOwn ? version : 0;
            places.spans[cell] = isOwn ? in.span() : isWhole ? Span.of(end, 0) : Span.ABSENT;
            places.held += isOwn ? 1 : 0;
        }
        places.filled = isWhole ? places.spans.length : 0;
        if ((shape & PLAIN) != 0) {
            return;
        }
        int stampsEnd = in.count() + in.position();
        places.rowVersion = version - in.number();
        for (int next = stampsEnd; in.position() < stampsEnd; places.filled += isWhole ? 0 : 1) {
            int cell = in.count();
            long age = in.number();
            places.versions[cell] = age == 0 ? 0 : version - age + 1;
            places.spans[cell] = KeyedFile.varint(stored, next);
            next = Span.start(places.spans[cell]) + Span.length(places.spans[cell]);
            places.held += age == 0 ? 0 : 1;
        }
    }

    /** It holds each cell that an edit is known to have written, and each other that differs from the file. */
    private static Entry decodeFormat1(Value value, int cellCount, @Nullable Row file) {
        Decoder in = new Decoder(value.bytes());
        int cellsStart = in.count() + in.position();
        long version = in.number();
        if (value.kind() == Layer.Kind.DELETES) {
            return Entry.delete(version, version, cellCount);
        }
        long putVersion = version - in.number();
        long[] versions = new long[cellCount];
        int ownCells = countOf(value.bytes(), cellsStart);
        Arrays.fill(versions, 0, ownCells, putVersion);
        while (in.position() < cellsStart) {
            versions[in.count()] = in.number();
        }
        byte[][] cells = Row.decode(value.bytes(), cellsStart, value.bytes().length, cellCount)
                .cells();
        for (int cell = 0; cell < cellCount; cell++) {
            if (versions[cell] == 0 && file != null && Arrays.equals(cells[cell], file.cells()[cell])) {
                cells[cell] = null;
            } else if (cell < ownCells) {
                versions[cell] = Math.max(1, versions[cell]);
            }
        }
        boolean put = putVersion > 0 || (file == null && ownCells == 0);
        return put
                ? new Entry(version, Entry.Presence.PRESENT, Math.max(1, putVersion), versions, cells)
                : new Entry(version, Entry.Presence.FREE, 0, versions, cells);
    }

    /** The span of its tags, or {@code ABSENT}. */
    static long tagsAt(byte[] stored, int offset) {
        if (stored[offset] != 0) {
            return Span.ABSENT;
        }
        int shape = shapeAt(stored, offset);
        return (stored[shape] & TAGGED) == 0 ? Span.ABSENT : KeyedFile.varint(stored, shape + 1);
    }

    private static int afterTags(byte[] stored, int shape) {
        return shape + 1 + ((stored[shape] & TAGGED) == 0 ? 0 : cellBytes(stored, shape + 1));
    }

    private static int shapeAt(byte[] stored, int offset) {
        return afterNumber(stored, offset + 1);
    }

    private static int afterNumber(byte[] stored, int offset) {
        int position = offset;
        while (stored[position] < 0) {
            position++;
        }
        return position + 1;
    }

    private static int nextCell(Decoder stamps, int end) {
        if (stamps.position() == end) {
            return -1;
        }
        int cell = stamps.count();
        stamps.number();
        return cell;
    }

    /** With its length. */
    private static int cellBytes(byte[] cells, int position) {
        long span = KeyedFile.varint(cells, position);
        return Span.start(span) + Span.length(span) - position;
    }
}
