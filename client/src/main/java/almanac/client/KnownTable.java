package almanac.client;

import java.util.concurrent.atomic.AtomicLongFieldUpdater;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * All that a lookup needs to know of one table, in one object, since each further one is a cache miss. There is one for each table
 * of which the client has seen a version, and it lasts as long as the client. Thread-safe.
 */
final class KnownTable {
    private static final AtomicLongFieldUpdater<KnownTable> SEEN =
            AtomicLongFieldUpdater.newUpdater(KnownTable.class, "seen");
    private static final AtomicLongFieldUpdater<KnownTable> DENIALS =
            AtomicLongFieldUpdater.newUpdater(KnownTable.class, "denials");
    private static final AtomicLongFieldUpdater<KnownTable> OVERTAKEN =
            AtomicLongFieldUpdater.newUpdater(KnownTable.class, "overtakenDenials");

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

    /** How often a current node has said that there is no such table, and how many of those are known to be older than {@link #seen}. */
    private volatile long denials;

    private volatile long overtakenDenials;

    KnownTable(TableName name) {
        this.name = name;
        this.hash = name.hashCode();
        this.tenant = name.tenantNumber();
        this.nameBytes = ExactText.utf8(name.toString());
    }

    /** The newest version that the client has written or read. */
    long seen() {
        return seen;
    }

    void saw(long version) {
        if (version > seen) {
            SEEN.accumulateAndGet(this, version, Math::max);
        }
    }

    /**
     * Whether it was last said to be dropped. Nothing tells the drop's version, so any rows may be from a copy that has missed it. They count
     * only once the table's present version has been asked for. Read this before {@link #seen}.
     */
    boolean isDenied() {
        return denials > overtakenDenials;
    }

    void noteDenied() {
        DENIALS.incrementAndGet(this);
    }

    /** Call it just before asking for the table's present version, and hand that to the result. */
    LongConsumer beginConfirming() {
        long before = denials;
        return version -> {
            saw(version);
            OVERTAKEN.accumulateAndGet(this, before, Math::max);
        };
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
