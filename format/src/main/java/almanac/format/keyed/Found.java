package almanac.format.keyed;

import almanac.format.bytes.Buffer;
import almanac.format.bytes.Span;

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
}
