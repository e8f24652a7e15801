package almanac.client;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongFieldUpdater;
import org.jspecify.annotations.Nullable;

/**
 * All that a lookup needs to know of one table, in one object, since each further one is a cache miss. There is one for each table
 * of which the client has seen a version, and it lasts as long as the client. Thread-safe.
 */
final class KnownTable {
    static final long NEVER = Long.MIN_VALUE;

    /** In place of the version of a drop. */
    static final long UNTOLD = -1;

    private static final long ORIGIN_NANOS = System.nanoTime();

    /** Rows that aren't stale have all that was committed this long ago. A second is added for the drift of clocks. */
    private static final long FRESH_NANOS = TimeUnit.MILLISECONDS.toNanos(LocalClock.STALE_MILLIS + 1000);

    private static final AtomicLongFieldUpdater<KnownTable> SEEN =
            AtomicLongFieldUpdater.newUpdater(KnownTable.class, "seen");
    private static final AtomicLongFieldUpdater<KnownTable> SEEN_AT =
            AtomicLongFieldUpdater.newUpdater(KnownTable.class, "seenAtMillis");
    private static final AtomicLongFieldUpdater<KnownTable> DENIED_AT =
            AtomicLongFieldUpdater.newUpdater(KnownTable.class, "deniedAtNanos");
    private static final AtomicLongFieldUpdater<KnownTable> UNTOLD_AT =
            AtomicLongFieldUpdater.newUpdater(KnownTable.class, "untoldAtNanos");
    private static final AtomicLongFieldUpdater<KnownTable> DROPPED_AT =
            AtomicLongFieldUpdater.newUpdater(KnownTable.class, "droppedAt");
    private static final AtomicLongFieldUpdater<KnownTable> CURRENT_AS_OF =
            AtomicLongFieldUpdater.newUpdater(KnownTable.class, "currentAsOfNanos");

    final TableName name;
    final int hash;
    final int tenant;
    /** {@code tenant/table} in UTF-8. */
    final byte[] nameBytes;

    /** As last sent by a node, which then needn't send them again. */
    volatile Columns columns = Columns.NONE;

    /** The copy that its {@link Route} prefers, or null if the route must be asked. */
    volatile Routes.@Nullable Target preferred;

    /** Whether its last lookup had to wait at the node, as for the disk or for another node. */
    volatile boolean slow;

    /** Null unless the table is in the process. */
    volatile @Nullable LocalImage local;

    private volatile long seen;

    private volatile long seenAtMillis = LocalClock.NEVER;

    /** When a current node last said that there is no such table. */
    private volatile long deniedAtNanos;

    /** When one last said so without the drop's version. */
    private volatile long untoldAtNanos;

    /** The highest version that the others have given. */
    private volatile long droppedAt;

    /** {@link #seen} covers all that was committed before this. It is kept up only while the table is denied. */
    private volatile long currentAsOfNanos = NEVER + 1;

    KnownTable(TableName name, long deniedAtNanos) {
        this.name = name;
        this.hash = name.hashCode();
        this.tenant = name.tenantNumber();
        this.nameBytes = ExactText.utf8(name.toString());
        this.deniedAtNanos = deniedAtNanos;
        this.untoldAtNanos = deniedAtNanos;
    }

    /** The clock by which denials are dated. Unlike {@link LocalClock}, it never runs ahead. */
    static long now() {
        return at(System.nanoTime());
    }

    /** On that clock. */
    static long at(long nanoTime) {
        return nanoTime - ORIGIN_NANOS;
    }

    /** The newest version that the client has written or read. */
    long seen() {
        return seen;
    }

    /** By {@link LocalClock}, a time by which that version had been committed. */
    long seenAtMillis() {
        return seenAtMillis;
    }

    void saw(long version) {
        if (version > seen) {
            SEEN_AT.accumulateAndGet(this, LocalClock.now(), Math::max);
            SEEN.accumulateAndGet(this, version, Math::max);
        }
    }

    /**
     * Whether it was last said to be dropped, so that rows may be from a copy that has missed that. It ends with a version above the drop's,
     * if that was told, or with one that is known to have been the table's present one since. Read this before {@link #seen}.
     */
    boolean isDenied() {
        return deniedAtNanos >= currentAsOfNanos && (untoldAtNanos >= currentAsOfNanos || seen <= droppedAt);
    }

    boolean wasEverDenied() {
        return deniedAtNanos != NEVER;
    }

    void noteDropped(long version, long atNanos) {
        DROPPED_AT.accumulateAndGet(this, version, Math::max);
        DENIED_AT.accumulateAndGet(this, atNanos, Math::max);
    }

    void noteDenied(long atNanos) {
        UNTOLD_AT.accumulateAndGet(this, atNanos, Math::max);
        DENIED_AT.accumulateAndGet(this, atNanos, Math::max);
    }

    /** That version has all that was committed before that time. */
    void noteCurrent(long version, long asOfNanos) {
        if (isDenied() && asOfNanos > deniedAtNanos) {
            saw(version);
            CURRENT_AS_OF.accumulateAndGet(this, asOfNanos, Math::max);
        }
    }

    /** Notes rows that may have been asked for while it was denied. Returns whether they are known to be from after the drop. */
    boolean admits(long version, boolean isStale, long askedAtNanos) {
        if (droppedAt > 0 && version > droppedAt) {
            saw(version);
        }
        if (!isStale) {
            noteCurrent(version, askedAtNanos - FRESH_NANOS);
        }
        return !isDenied() && version >= seen;
    }

    /** For a version that a recovery has lost. */
    void forget(long version) {
        SEEN.compareAndSet(this, version, 0);
    }

    /** Goes by its own bytes where it can, which lie beside it. */
    @SuppressWarnings("ReferenceEquality") // Programs that keep their names needn't have them compared.
    boolean isNamed(TableName other) {
        if (name == other) {
            return true;
        }
        int slash = other.tenant().length();
        return (nameBytes.length == slash + 1 + other.table().length()
                        && nameBytes[slash] == '/'
                        && holdsAscii(0, other.tenant())
                        && holdsAscii(slash + 1, other.table()))
                || name.equals(other);
    }

    private boolean holdsAscii(int from, String text) {
        int difference = 0;
        for (int at = 0; at < text.length(); at++) {
            difference |= nameBytes[from + at] ^ text.charAt(at);
        }
        return difference == 0;
    }
}
