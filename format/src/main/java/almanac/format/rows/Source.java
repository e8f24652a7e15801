package almanac.format.rows;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.jspecify.annotations.Nullable;

/** The bytes of a row file or an index, in memory or on a disk. Nothing that it returns is trusted before it is checked. */
public interface Source {
    static Source of(byte[] bytes) {
        return new InMemory(MemorySegment.ofArray(bytes));
    }

    long size();

    /**
     * Says that a read will start at that offset, and take at most so many bytes. A lookup says so for all its keys before it
     * copies any, so that their waits overlap. The result means nothing; a caller keeps it so that the compiler keeps the loads.
     */
    int expect(long offset, int length);

    void copy(long offset, byte[] target, int at, int length);

    /** Up to where it has the bytes from that offset on. Only an {@link Excerpt} lacks any. */
    default long heldUntil(long offset) {
        return size();
    }

    /** Up to where it lacks the bytes from that offset on. */
    default long lackingUntil(long offset) {
        return offset;
    }

    /** All its bytes, if they are in memory just now. They are only loaded ahead, in place of {@link #expect}. */
    default @Nullable MemorySegment inMemory() {
        return null;
    }

    /** Where the byte at that offset is among those. */
    default long placeInMemory(long offset) {
        return offset;
    }

    record InMemory(MemorySegment bytes) implements Source {
        private static final int CACHE_LINE_BYTES = 64;

        @Override
        public long size() {
            return bytes.byteSize();
        }

        @Override
        public MemorySegment inMemory() {
            return bytes;
        }

        @Override
        public int expect(long offset, int length) {
            return touch(bytes, offset, length);
        }

        /** Loads up to four cache lines. The processor follows a longer read by itself. */
        public static int touch(MemorySegment bytes, long offset, int length) {
            int sum = byteAt(bytes, offset) + byteAt(bytes, offset + Math.min(length - 1, CACHE_LINE_BYTES));
            if (length > 2 * CACHE_LINE_BYTES) {
                sum += byteAt(bytes, offset + 2 * CACHE_LINE_BYTES)
                        + byteAt(bytes, offset + Math.min(length - 1, 3 * CACHE_LINE_BYTES));
            }
            return sum;
        }

        @Override
        public void copy(long offset, byte[] target, int at, int length) {
            MemorySegment.copy(bytes, ValueLayout.JAVA_BYTE, offset, target, at, length);
        }

        private static int byteAt(MemorySegment bytes, long offset) {
            return bytes.get(ValueLayout.JAVA_BYTE, offset);
        }
    }
}
