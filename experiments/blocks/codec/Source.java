package almanac.format.block;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/** The bytes of a section or an index, in memory or on a disk. Nothing that it returns is trusted before it is checked. */
public interface Source {
    /**
     * Says that a read will start at that offset, and take at most so many bytes. A lookup says so for all its keys before it
     * copies any, so that their waits overlap. The result means nothing; a caller keeps it so that the compiler keeps the loads.
     */
    int expect(long offset, int length);

    void copy(long offset, byte[] target, int at, int length);

    record InMemory(MemorySegment bytes) implements Source {
        private static final int CACHE_LINE_BYTES = 64;

        /** Loads up to four cache lines. The processor follows a longer read by itself. */
        @Override
        public int expect(long offset, int length) {
            int sum = byteAt(offset) + byteAt(offset + Math.min(length - 1, CACHE_LINE_BYTES));
            if (length > 2 * CACHE_LINE_BYTES) {
                sum += byteAt(offset + 2 * CACHE_LINE_BYTES) + byteAt(offset + Math.min(length - 1, 3 * CACHE_LINE_BYTES));
            }
            return sum;
        }

        @Override
        public void copy(long offset, byte[] target, int at, int length) {
            MemorySegment.copy(bytes, ValueLayout.JAVA_BYTE, offset, target, at, length);
        }

        private int byteAt(long offset) {
            return bytes.get(ValueLayout.JAVA_BYTE, offset);
        }
    }
}
