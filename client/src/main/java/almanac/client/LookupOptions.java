package almanac.client;

import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The settings of {@link Lookups}. Start from {@link #DEFAULT}.
 *
 * @param deadline how long a lookup keeps trying, which includes waiting for a copy to reach its version
 * @param patience how long a copy may be silent before its lookups are also sent to another
 * @param maxPendingKeys how many keys may await answers; past this, lookups fail at once, but for a quarter more
 *     that is kept for tenants with few
 * @param threads how many threads do the network's work, each with its own connections
 * @param zone the zone that this program runs in, whose copies are asked first; null for none
 * @param localBytes how much memory whole tables may take in this process; 0 for none
 * @param localFolder where those are also kept for the next process; null for nowhere
 * @param localLease for how long one answers after it was last known to be current
 */
public record LookupOptions(
        Duration deadline,
        Duration patience,
        int maxPendingKeys,
        int threads,
        @Nullable String zone,
        long localBytes,
        @Nullable Path localFolder,
        Duration localLease) {
    private static final Duration LONGEST_LEASE = Duration.ofDays(100_000);

    public static final LookupOptions DEFAULT =
            new LookupOptions(Duration.ofSeconds(2), Duration.ofMillis(10), 200_000, 1);

    /** The same with {@linkplain #withLocalBytes local tables} in up to a quarter of Java's largest heap. */
    public static final LookupOptions LOCAL =
            DEFAULT.withLocalBytes(Runtime.getRuntime().maxMemory() / 4);

    public LookupOptions {
        if (deadline.toMillis() <= 0 || patience.toMillis() <= 0 || maxPendingKeys <= 0 || threads <= 0) {
            throw new IllegalArgumentException("Times must be at least 1 ms, and counts at least 1.");
        }
        if (localBytes < 0 || localLease.isNegative()) {
            throw new IllegalArgumentException("The bytes and the lease of local tables can't be negative.");
        }
    }

    public LookupOptions(Duration deadline, Duration patience, int maxPendingKeys, int threads, @Nullable String zone) {
        this(deadline, patience, maxPendingKeys, threads, zone, 0, null, Duration.ofHours(24));
    }

    public LookupOptions(Duration deadline, Duration patience, int maxPendingKeys, int threads) {
        this(deadline, patience, maxPendingKeys, threads, null);
    }

    public LookupOptions withDeadline(Duration value) {
        return new LookupOptions(value, patience, maxPendingKeys, threads, zone, localBytes, localFolder, localLease);
    }

    public LookupOptions withPatience(Duration value) {
        return new LookupOptions(deadline, value, maxPendingKeys, threads, zone, localBytes, localFolder, localLease);
    }

    public LookupOptions withMaxPendingKeys(int value) {
        return new LookupOptions(deadline, patience, value, threads, zone, localBytes, localFolder, localLease);
    }

    public LookupOptions withThreads(int value) {
        return new LookupOptions(deadline, patience, maxPendingKeys, value, zone, localBytes, localFolder, localLease);
    }

    public LookupOptions withZone(@Nullable String value) {
        return new LookupOptions(
                deadline, patience, maxPendingKeys, threads, value, localBytes, localFolder, localLease);
    }

    /**
     * Keeps whole tables in the process, in at most so many bytes, so that their lookups need no network and outlast an outage. It takes
     * those with the most lookups for their size. While no node answers, other lookups then fail within 50 ms, unless a frozen node owes a large one.
     */
    public LookupOptions withLocalBytes(long value) {
        return new LookupOptions(deadline, patience, maxPendingKeys, threads, zone, value, localFolder, localLease);
    }

    /** Also keeps local tables in this folder, so that a process which starts during an outage answers from them. One process uses it at a time. */
    public LookupOptions withLocalFolder(Path value) {
        return new LookupOptions(deadline, patience, maxPendingKeys, threads, zone, localBytes, value, localLease);
    }

    /** A local table answers for at most this long after it was last known to be current, restarts included. The default is 24 hours. */
    public LookupOptions withLocalLease(Duration value) {
        return new LookupOptions(deadline, patience, maxPendingKeys, threads, zone, localBytes, localFolder, value);
    }

    long localLeaseMillis() {
        return (localLease.compareTo(LONGEST_LEASE) > 0 ? LONGEST_LEASE : localLease).toMillis();
    }

    /** After this long with no link open, lookups go over HTTP, and a silent request there is repeated. One that old may be stuck. */
    long longWaitNanos() {
        return Math.min(10 * patience.toNanos(), lateNanos());
    }

    /** A lookup that has waited so long for its turn isn't sent, since its answer might come too late. */
    long sendableNanos() {
        return deadline.toNanos() - lateNanos();
    }

    /** The age at which a lookup is late, even if its copy is still answering others. */
    long lateNanos() {
        return deadline.toNanos() / 4;
    }
}
