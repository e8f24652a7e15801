package almanac.server.copy;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import almanac.engine.port.DiskWaits;
import almanac.server.disk.Libc;
import almanac.server.disk.Threads;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.function.Supplier;

/** Linux counts, for each thread, the page faults that had to read from a disk. */
final class PageFaults implements DiskWaits {
    private static final int READERS = 32;
    private static final int RUSAGE_THREAD = 1;

    /** {@code struct rusage} is so many longs, and {@code ru_majflt} is at that place among them. */
    private static final int USAGE_LONGS = 18;

    private static final int MAJOR_FAULTS = 9;
    private static final MethodHandle GETRUSAGE = Libc.function("getrusage", JAVA_INT, ADDRESS);

    /** A scan keeps many of them busy, and must not take the cores of the lookups in memory. */
    private final ExecutorService scanners = Threads.pool(READERS / 2, Threads.yielding("cold-scan"));

    private final ExecutorService readers = Threads.pool("cold-read", READERS);

    private static final ThreadLocal<long[]> OF_THREAD = ThreadLocal.withInitial(() -> new long[1]);

    /** The engine's tasks take turns on one thread of the system. */
    private final long[] ofTasks = {0};

    PageFaults() {
        // The first call links it, which is too slow for an event loop.
        majorFaults();
    }

    @Override
    public long nanos() {
        return System.nanoTime();
    }

    @Override
    public boolean hasWaited() {
        long[] seen = Thread.currentThread().isVirtual() ? ofTasks : OF_THREAD.get();
        long before = seen[0];
        seen[0] = majorFaults();
        return seen[0] > before;
    }

    @Override
    public <T> CompletableFuture<T> readElsewhere(boolean isBulk, Supplier<T> read) {
        return Threads.submit(isBulk ? scanners : readers, read);
    }

    private static long majorFaults() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment usage = arena.allocate(JAVA_LONG, USAGE_LONGS);
            int _ = (int) GETRUSAGE.invokeExact(RUSAGE_THREAD, usage);
            return usage.getAtIndex(JAVA_LONG, MAJOR_FAULTS);
        } catch (Throwable e) {
            throw new IllegalStateException("the thread's page faults can't be read", e);
        }
    }
}
