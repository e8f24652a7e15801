package almanac.format.keyed;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Span;
import almanac.format.bytes.Words;
import java.util.Arrays;

/** An {@link Entry} that is read where it is stored: see {@link EntryBytes}. It is used again for key after key. */
public final class Places {
    /** For each cell, the edit that holds it, or 0. */
    public final long[] versions;

    /** For each cell, its span in {@link #bytes}, or {@code ABSENT} where the file's shows. */
    public final long[] spans;

    public byte[] bytes = new byte[0];
    public long version;
    public Entry.Presence presence = Entry.Presence.FREE;
    public long rowVersion;

    /** How many cells have values, and how many of those are held. */
    public int filled;

    int held;

    long tags = Span.ABSENT;

    final Decoder decoder = new Decoder(bytes);

    public Places(int cellCount) {
        versions = new long[cellCount];
        spans = new long[cellCount];
    }

    public long rowEditedAt() {
        return presence == Entry.Presence.ABSENT ? version : rowVersion;
    }

    public boolean holdsAnything() {
        return held > 0 || presence != Entry.Presence.FREE;
    }

    public Entry toEntry() {
        byte[][] cells = new byte[spans.length][];
        for (int cell = 0; cell < cells.length; cell++) {
            cells[cell] = spans[cell] == Span.ABSENT ? null : copyOf(spans[cell]);
        }
        return new Entry(
                version,
                presence,
                rowVersion,
                versions.clone(),
                cells,
                tags == Span.ABSENT ? Entry.NO_TAGS : copyOf(tags));
    }

    private byte[] copyOf(long span) {
        return Arrays.copyOfRange(bytes, Span.start(span), Span.start(span) + Span.length(span));
    }

    /** Notes where each cell of a stored row is. Those that it lacks are empty. */
    public static void readCells(byte[] row, int from, int to, long[] cells) {
        for (int cell = 0, at = from; cell < cells.length; cell++) {
            cells[cell] = at < to ? KeyedFile.varint(row, at) : Span.of(to, 0);
            at = Span.start(cells[cell]) + Span.length(cells[cell]);
        }
    }

    /** Whether two values are the same. Either may be {@code ABSENT}. */
    public static boolean same(byte[] left, long leftSpan, byte[] right, long rightSpan) {
        int length = Span.length(leftSpan);
        if (length != Span.length(rightSpan)) {
            return false;
        }
        int from = Span.start(leftSpan);
        int otherFrom = Span.start(rightSpan);
        // Most values that differ do so in their last byte.
        return length <= 0
                || (left[from + length - 1] == right[otherFrom + length - 1]
                        && Words.areEqual(left, from, right, otherFrom, length));
    }
}
