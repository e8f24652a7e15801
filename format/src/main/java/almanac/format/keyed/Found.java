package almanac.format.keyed;

import almanac.format.bytes.Buffer;
import almanac.format.bytes.Span;
import almanac.format.cells.Projection;
import java.util.Arrays;

/** The cells that a lookup has found so far, end to end. What it reads next is copied behind them, and checked there. */
public final class Found {
    private static final int FIRST_READ_BYTES = 192;

    private final Buffer buffer;
    private int size;

    public Found(int expectedBytes) {
        buffer = new Buffer(FIRST_READ_BYTES + expectedBytes);
    }

    public byte[] array() {
        return buffer.bytes;
    }

    public int size() {
        return size;
    }

    /** The array, at least that long. */
    public byte[] reserve(int end) {
        return buffer.reach(end);
    }

    /** For appending behind the cells. */
    public Buffer behind() {
        buffer.size = size;
        return buffer;
    }

    /** Moves a span that lies behind the cells to their end, and returns where it is then. */
    public long keep(long span) {
        int length = Span.length(span);
        if (Span.start(span) != size) {
            System.arraycopy(buffer.bytes, Span.start(span), buffer.bytes, size, length);
        }
        size += length;
        return Span.of(size - length, length);
    }

    /** Keeps the cells of a whole entry that lies behind. */
    public long keepCellsOf(long entry) {
        int cells = EntryBytes.cellsAt(buffer.bytes, Span.start(entry));
        return keep(Span.of(cells, Span.start(entry) + Span.length(entry) - cells));
    }

    /** Keeps a file's row that lies behind, with an entry laid over it that was kept before. Either may be {@link Span#ABSENT}. */
    public long keepUnder(long entry, long row) {
        if (row == Span.ABSENT || entry == Span.ABSENT) {
            return row == Span.ABSENT ? row : keep(row);
        }
        int rowEnd = Span.start(row) + Span.length(row);
        byte[] bytes = reserve(rowEnd + Span.length(row) + Span.length(entry));
        int end = EntryBytes.overlay(bytes, Span.start(entry), bytes, Span.start(row), rowEnd, bytes, rowEnd);
        if (end < 0) {
            Arrays.fill(reserve(rowEnd - end), rowEnd, rowEnd - end, (byte) 0);
            return keepUnder(entry, Span.of(Span.start(row), Span.length(row) - end));
        }
        return keep(Span.of(rowEnd, end - rowEnd));
    }

    /** Keeps what is shown of a row that was kept before, or is {@link Span#ABSENT}. */
    public long keepShown(long row, Projection projection) {
        if (row == Span.ABSENT) {
            return row;
        }
        byte[] bytes = reserve(size + Span.length(row) + projection.growthBytes() + FIRST_READ_BYTES);
        int end = projection.write(bytes, Span.start(row), Span.start(row) + Span.length(row), bytes, size);
        return keep(Span.of(size, end - size));
    }

    /** Forgets all but the first so many bytes. */
    public void truncate(int bytes) {
        size = bytes;
    }
}
