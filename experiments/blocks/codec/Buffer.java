package almanac.format.block;

import java.util.Arrays;

/** A growing array that always has room for a word after what was reserved. One thread at a time. */
final class Buffer {
    byte[] bytes;
    int size;

    Buffer(int capacity) {
        bytes = new byte[capacity + Long.BYTES];
    }

    /** Makes room up to an offset, and returns the array. */
    byte[] reach(int end) {
        if (end > bytes.length - Long.BYTES) {
            bytes = Arrays.copyOf(bytes, Math.addExact(end, (end >> 1) + Long.BYTES));
        }
        return bytes;
    }
}
