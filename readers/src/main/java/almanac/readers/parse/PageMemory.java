package almanac.readers.parse;

import almanac.engine.admit.Leases;
import almanac.engine.admit.NodeLimit;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Keeps the Parquet footers and pages of all uploads within the node's workspace. Any thread. */
final class PageMemory {
    private static final String OWNER = "(parquet)";
    private static final long CHECK_MILLIS = 1000;

    private final long limitBytes;
    private final Leases leases;
    private final AtomicLong heldBytes = new AtomicLong();

    /** {@code limitBytes} is the most for one footer or row group. */
    PageMemory(long limitBytes, Leases leases) {
        this.limitBytes = limitBytes;
        this.leases = leases;
    }

    /** What all uploads may hold, unless one row group needs more. */
    long shareBytes() {
        return Math.min(limitBytes, leases.bytes() / 2);
    }

    long heldBytes() {
        return heldBytes.get();
    }

    /** Waits for as long as {@code check} doesn't throw. Returns what gives the bytes back. */
    Runnable take(long bytes, Runnable check) {
        if (bytes > limitBytes) {
            throw NodeLimit.exceeded(
                    limitBytes,
                    "Reading this Parquet file's footer or a row group's pages needs "
                            + (bytes >> 20) + " MiB at once, and a builder has " + (limitBytes >> 20)
                            + " MiB for that. Write smaller row groups (DuckDB: ROW_GROUP_SIZE), or several files.");
        }
        Leases.Lease lease = leases.ask(OWNER, bytes, false);
        try {
            while (!isGrantedSoon(lease)) {
                check.run();
            }
        } catch (RuntimeException e) {
            lease.close();
            throw e;
        }
        return hold(lease, bytes);
    }

    /** Null unless there is room now, and no other upload waits for it. */
    @Nullable
    Runnable tryTake(long bytes) {
        Leases.Lease lease = leases.ask(OWNER, bytes, false);
        if (bytes <= limitBytes && lease.granted().isDone()) {
            return hold(lease, bytes);
        }
        lease.close();
        return null;
    }

    private Runnable hold(Leases.Lease lease, long bytes) {
        heldBytes.addAndGet(bytes);
        return () -> {
            heldBytes.addAndGet(-bytes);
            lease.close();
        };
    }

    private static boolean isGrantedSoon(Leases.Lease lease) {
        try {
            return lease.granted().get(CHECK_MILLIS, TimeUnit.MILLISECONDS);
        } catch (TimeoutException | ExecutionException _) {
            return false;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw CsvSource.stopped();
        }
    }
}
