package almanac.engine.admit;

import almanac.engine.port.Scheduler;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/**
 * The memory for the steps of work that has been admitted, or that nobody asked for: a sort, a partition of a rebase, a
 * row file that is read whole. Such a step can't be refused, so it waits for its {@link Leases lease}. A step must not
 * enter the workspace again, nor wait for work that does. Tasks only.
 */
public final class Workspace {
    /** The owner of steps that only read row files, and end soon. */
    public static final String ROW_FILES = "(row files)";

    /** A partition of sorted rows is in buffers that grow, with a hash for each row, and then in its files. */
    public static final int PARTITION_COPIES = 4;

    private final Scheduler scheduler;
    private final Leases leases;

    /** See {@link Leases#Leases}. */
    public Workspace(Scheduler scheduler, long bytes, long smallBytes) {
        this.scheduler = scheduler;
        this.leases = new Leases(bytes, smallBytes);
    }

    /** For work that is not done by tasks. */
    public Leases leases() {
        return leases;
    }

    /** See {@link Leases#ask}. */
    public <T> T with(String owner, long bytes, Supplier<T> work) {
        return with(owner, bytes, false, work);
    }

    public void run(String owner, long bytes, Runnable work) {
        run(owner, bytes, false, work);
    }

    public void run(String owner, long bytes, boolean isPrompt, Runnable work) {
        with(owner, bytes, isPrompt, () -> {
            work.run();
            return true;
        });
    }

    /** For work that has records in a sorter throughout. It is told how much it may hold beside them. */
    public <T> T sorting(String owner, long recordBytes, LongFunction<T> work) {
        long sorterBytes = sorterBytes(recordBytes);
        boolean isSmall = PARTITION_COPIES * recordBytes <= leases.smallBytes();
        long wantedBytes = isSmall ? leases.smallBytes() : leases.bytes() / 2;
        long spareBytes = Math.clamp(wantedBytes - sorterBytes, recordBytes / 2, PARTITION_COPIES * recordBytes);
        return with(owner, sorterBytes + spareBytes, () -> work.apply(spareBytes));
    }

    /** What a sorter takes for so many bytes of records. */
    public static long sorterBytes(long recordBytes) {
        return recordBytes * 3 / 2;
    }

    /** How many steps of a size fit into what {@link #sorting} has to spare. */
    public static int atOnce(long spareBytes, long stepBytes, int most) {
        return Math.clamp(spareBytes / Math.max(1, stepBytes), 1, most);
    }

    private <T> T with(String owner, long bytes, boolean isPrompt, Supplier<T> work) {
        try (Leases.Lease lease = leases.ask(owner, bytes, isPrompt)) {
            if (!lease.granted().isDone()) {
                scheduler.await(lease.granted());
            }
            return work.get();
        }
    }
}
