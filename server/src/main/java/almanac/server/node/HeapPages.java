package almanac.server.node;

import almanac.server.copy.RamDisk;
import almanac.server.disk.Rounds;
import almanac.server.disk.Threads;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;
import java.lang.management.MemoryUsage;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * Gives ZGC's heap huge pages, a little ahead of its use. On a virtual machine a fresh page can cost 15 µs, which would fall on the
 * threads of edits and lookups, and with small pages most of their cache misses are misses of the TLB too. The heap is a file in
 * memory that is used from its start, to which Linux by default gives no huge pages. See journal/huge-heaps.md. One thread at a time.
 */
public final class HeapPages {
    private static final long LOOK_MILLIS = 250;

    /** It stays ahead by what the node allocates in so many looks. Pages that the heap never reaches can't be given back. */
    private static final int LOOKS_AHEAD = 3;

    private static final long STEP_BYTES = 8 << 20;

    private final Path heap;
    private long allocatedBytes;
    private long committedBytes;
    private long touchedBytes;

    HeapPages(Path heap, long allocatedBytes) {
        this.heap = heap;
        this.allocatedBytes = allocatedBytes;
    }

    /** Does nothing under another collector. */
    public static void touchAhead() {
        fileOfHeap().ifPresent(file -> {
            ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
            MemoryMXBean memory = ManagementFactory.getMemoryMXBean();
            HeapPages pages = new HeapPages(file, threads.getTotalThreadAllocatedBytes());
            Runnable look = () ->
                    pages.look(threads.getTotalThreadAllocatedBytes(), memory.getHeapMemoryUsage(), HeapGoal.now());
            var _ = Rounds.repeat(Rounds.timer(1, Threads.bulk("heap-pages")), "touch the heap", LOOK_MILLIS, look);
        });
    }

    /**
     * Returns how many bytes it has touched.
     *
     * @param allocated all that the node's threads ever have
     */
    long look(long allocated, MemoryUsage usage, long goal) {
        long committed = usage.getCommitted();
        // The collector may have given pages back.
        long from = committed < committedBytes ? Math.min(committed & -STEP_BYTES, touchedBytes) : touchedBytes;
        long to =
                Math.min(Math.min(goal, usage.getMax()), usage.getUsed() + LOOKS_AHEAD * (allocated - allocatedBytes));
        allocatedBytes = allocated;
        committedBytes = committed;
        for (touchedBytes = from; touchedBytes + STEP_BYTES <= to; touchedBytes += STEP_BYTES) {
            try {
                RamDisk.joinPages(heap, touchedBytes, STEP_BYTES);
            } catch (IOException e) {
                LoggerFactory.getLogger(HeapPages.class).debug("The heap grows into fresh pages", e);
                break;
            }
        }
        return touchedBytes - from;
    }

    /** Empty unless it is made of ordinary pages. */
    private static Optional<Path> fileOfHeap() {
        try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
            return descriptors.filter(HeapPages::isHeap).findFirst();
        } catch (IOException | UncheckedIOException _) {
            return Optional.empty();
        }
    }

    private static boolean isHeap(Path descriptor) {
        try {
            return Files.readSymbolicLink(descriptor).toString().equals("/memfd:java_heap (deleted)");
        } catch (IOException _) {
            return false;
        }
    }
}
