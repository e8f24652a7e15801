package almanac.server.sort;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The records of one chunk. A large run lies outside the heap, and is freed by its last user. On the heap the collector
 * would copy it, and the heap would grow, which leaves the first touch of every new page to the thread that receives the
 * file.
 */
final class MemoryRun implements Run {
    /** Freeing native memory interrupts every thread, which a small upload isn't worth. */
    private static final int MAX_HEAP_BYTES = Budget.SMALL_UPLOAD_BYTES;

    private final @Nullable Arena arena;
    private final MemorySegment records;
    private final long[] index;
    /** For each record, the lines before it in the chunk; or empty. */
    private final int[] lines;

    private final AtomicInteger users = new AtomicInteger(1);
    private long firstLine;

    /** Copies the records. The caller is the first user. */
    @SuppressWarnings("MustBeClosedChecker") // The last release closes the arena.
    MemoryRun(byte[] grouped, long[] index, int[] lines) {
        int length = Run.bytes(index[SLOTS]);
        this.index = index;
        this.lines = lines;
        arena = length > MAX_HEAP_BYTES ? Arena.ofShared() : null;
        records = arena == null
                ? MemorySegment.ofArray(Arrays.copyOf(grouped, length))
                : arena.allocateFrom(
                        ValueLayout.JAVA_BYTE, MemorySegment.ofArray(grouped), ValueLayout.JAVA_BYTE, 0, length);
    }

    MemorySegment records() {
        return records;
    }

    long[] index() {
        return index;
    }

    long heldBytes() {
        return records.byteSize() + INDEX_BYTES + (long) Integer.BYTES * lines.length;
    }

    /** Called before the run is shelved. */
    void startAt(long line) {
        firstLine = line;
    }

    boolean hasLines() {
        return lines.length > 0;
    }

    long line(int row) {
        return firstLine + lines[row];
    }

    @Override
    public void retain() {
        users.incrementAndGet();
    }

    @Override
    public void release() {
        if (users.decrementAndGet() == 0 && arena != null) {
            arena.close();
        }
    }

    @Override
    public long[] marks(int first, int last) {
        return Arrays.copyOfRange(index, first, last + 1);
    }

    @Override
    public void read(int offset, byte[] target, int position, int length) {
        MemorySegment.copy(records, ValueLayout.JAVA_BYTE, offset, target, position, length);
    }
}
