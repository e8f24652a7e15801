package almanac.server.copy;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import almanac.server.disk.Libc;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * What Linux can be told of a mapping. None changes a byte, so they go by the bare address: a call that held the segment would
 * make its unmapping fail.
 */
enum Advice {
    /** Otherwise Linux reads megabytes around each page that it lacks. */
    RANDOM(1),
    SEQUENTIAL(2),
    WILL_NEED(3),
    HUGE_PAGES(14),
    EVICT_FIRST(20),
    /** Since Linux 5.14. Before it, the pages come when they are touched. */
    POPULATE_TO_READ(22),
    POPULATE_TO_WRITE(23),
    /** Into huge pages. Since Linux 6.1. */
    COLLAPSE(25);

    private static final MethodHandle MADVISE = Libc.function("madvise", JAVA_LONG, JAVA_LONG, JAVA_INT);
    private static final long PAGE_BYTES = pageBytes();

    private final int number;

    Advice(int number) {
        this.number = number;
    }

    void give(MemorySegment mapping) {
        give(mapping, 0, mapping.byteSize());
    }

    /** Whether the kernel took it. */
    boolean give(MemorySegment mapping, long offset, long length) {
        long start = (mapping.address() + offset) & -PAGE_BYTES;
        long end = mapping.address() + Math.min(mapping.byteSize(), offset + length);
        try {
            return (int) MADVISE.invokeExact(start, end - start, number) == 0;
        } catch (Throwable e) {
            throw new IllegalStateException("a mapping can't be advised", e);
        }
    }

    static long wholePages(long bytes) {
        return Math.ceilDiv(bytes, PAGE_BYTES) * PAGE_BYTES;
    }

    private static long pageBytes() {
        try {
            return (int) Libc.function("getpagesize").invokeExact();
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }
}
