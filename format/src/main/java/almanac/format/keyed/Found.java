package almanac.format.keyed;

import almanac.format.bytes.Span;
import java.util.Arrays;

/** The cells that a lookup has found so far, end to end. What it reads next is copied behind them, and checked there. */
public final class Found {
    private static final int FIRST_READ_BYTES = 192;

    private byte[] bytes;
    private int size;

    public Found(int expectedBytes) {
        bytes = new byte[FIRST_READ_BYTES + expectedBytes];
    }

    public byte[] array() {
        return bytes;
    }

    public int size() {
        return size;
    }

    /** The array, at least that long. */
    public byte[] reserve(int end) {
        if (end > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(end, 2 * size + FIRST_READ_BYTES));
        }
        return bytes;
    }

    /** Moves a span that lies behind the cells to their end, and returns where it is then. */
    public long keep(long span) {
        int length = Span.length(span);
        System.arraycopy(bytes, Span.start(span), bytes, size, length);
        size += length;
        return Span.of(size - length, length);
    }
}
