package almanac.server.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;

/**
 * Keeps a process's bulk threads off the cores that the machine's {@link ReservedCores lookups and edits} need. Linux often wakes a
 * thread on a busy core while others idle, and no priority cuts short a thread that is copying in the kernel. All other
 * threads may run anywhere. See journal/bulk-cores.md. Thread-safe.
 */
public final class BulkCores {
    /** It hardly lowers a thread's share, but Linux counts such a thread's time apart. */
    static final int LEAST_NICENESS = 1;

    private static final long LOOK_MILLIS = 500;

    /** The compilers, and the workers of the one collector that doesn't stop the node while they run. */
    private static final Pattern BULK_OF_JVM = Pattern.compile("C[12] Compiler|ZWorker");

    static final BulkCores OF_PROCESS = new BulkCores(new LinuxThreads(), new ReservedCores(Path.of("/")));

    /** The threads of one process, by the kernel's numbers. A call about one that has ended does nothing. */
    interface KernelThreads {
        int current();

        /** All but the first, whose cores are left as the operator has set them. */
        Set<Integer> all() throws IOException;

        String nameOf(int thread);

        List<Integer> allowedCores();

        void confine(int thread, List<Integer> cores);

        void raiseNicenessTo(int thread, int niceness);
    }

    private final KernelThreads threads;
    private final ReservedCores reserved;
    private final Set<Integer> bulk = new HashSet<>();

    /** What each thread was last given. A new one has its parent's, which may be of the other class. */
    private final Map<Integer, List<Integer>> given = new HashMap<>();

    /** Empty until the first look. */
    private List<Integer> bulkCores = List.of();

    BulkCores(KernelThreads threads, ReservedCores reserved) {
        this.threads = threads;
        this.reserved = reserved;
    }

    /**
     * From now on, {@link Runtime#availableProcessors} may be too low on a bulk thread.
     *
     * @param isAllBulk whether no lookup or edit needs this process
     */
    public static void start(boolean isAllBulk) {
        if (!ReservedCores.canSpareAny(Runtime.getRuntime().availableProcessors()) || !LinuxThreads.areListed()) {
            return;
        }
        Runnable look = () -> {
            try {
                OF_PROCESS.look(isAllBulk);
            } catch (IOException | UncheckedIOException e) {
                LoggerFactory.getLogger(BulkCores.class).debug("The bulk threads stay on their cores", e);
            }
        };
        ScheduledExecutorService timer = Rounds.timer("bulk-cores");
        timer.execute(look);
        var _ = Rounds.repeat(timer, "choose the bulk cores", LOOK_MILLIS, look);
    }

    /** Makes the calling thread a bulk thread for the rest of its life. It must not be a virtual one. */
    public static void join() {
        OF_PROCESS.join(LEAST_NICENESS);
    }

    synchronized void join(int niceness) {
        int thread = threads.current();
        threads.raiseNicenessTo(thread, niceness);
        bulk.add(thread);
        if (!bulkCores.isEmpty()) {
            give(thread, bulkCores);
        }
    }

    /** Before a bulk thread ends, since another may get its number. */
    synchronized void leave() {
        bulk.remove(threads.current());
        given.remove(threads.current());
    }

    synchronized void look(boolean isAllBulk) throws IOException {
        List<Integer> allowed = threads.allowedCores();
        bulkCores = reserved.othersAmong(allowed);
        Set<Integer> all = threads.all();
        bulk.retainAll(all);
        given.keySet().retainAll(all);
        for (int thread : all) {
            if (!given.containsKey(thread)
                    && (isAllBulk || BULK_OF_JVM.matcher(threads.nameOf(thread)).lookingAt())) {
                threads.raiseNicenessTo(thread, LEAST_NICENESS);
                bulk.add(thread);
            }
            give(thread, bulk.contains(thread) ? bulkCores : allowed);
        }
    }

    private void give(int thread, List<Integer> cores) {
        if (!cores.equals(given.put(thread, cores))) {
            threads.confine(thread, cores);
        }
    }
}
