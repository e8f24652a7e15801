package almanac.engine.storage;

import almanac.engine.core.AlmanacException;
import almanac.engine.port.MissingObjectException;
import almanac.format.bytes.Address;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Recently used files and pages of files, read or still being read, up to a number of bytes. When it is full, the least recently used
 * of a few goes. Most files are soon replaced and never read again, so idle ones go even while there is room, and memory follows the
 * traffic and not the time since the start. Any thread.
 */
final class ByteCache {
    /** In place of a page's number. */
    static final int WHOLE = -1;

    static final long IDLE_MILLIS = 120_000;

    /** What an entry costs beside its bytes. */
    private static final int OVERHEAD_BYTES = 112;

    /** Each grows by itself, so that none pauses the node for long, and has its own lock. */
    private static final int TABLE_BITS = 6;

    /** Each new entry has so many looked at, to see whether they are idle. Those of its own table come first, and need no other lock. */
    private static final int SWEPT = 4;

    private static final int SAMPLED = 8;

    /** A stamp is the time of the last use, a count of the additions in that millisecond, and {@link #LASTS}. */
    private static final int MILLIS_SHIFT = 20;

    private static final long LASTS = 1;

    /** A use comes after the last addition, and before the next. */
    private static final long USED = 2;

    private static final long ADDED = 4;

    /** A value is this or, once it has been seen to succeed, the bytes alone. */
    private record Read(CompletableFuture<byte[]> bytes, int length) {}

    private final AddressTable[] tables = new AddressTable[1 << TABLE_BITS];
    private final long capacityBytes;
    private final LongSupplier clockMillis;
    private final long startMillis;
    private final AtomicLong bytes = new AtomicLong();

    /** As of the last addition or {@link #get}. Threads may lose each other's counts, which only blurs the order. */
    private volatile long lastStamp;

    /** Where the search for entries to drop goes on. Threads may lose each other's steps too. */
    private volatile int nextTable;

    ByteCache(long capacityBytes, LongSupplier clockMillis) {
        this.clockMillis = clockMillis;
        this.capacityBytes = capacityBytes;
        this.startMillis = clockMillis.getAsLong();
        Arrays.setAll(tables, _ -> new AddressTable());
    }

    CompletableFuture<byte[]> get(Address file, int page, int length, Supplier<CompletableFuture<byte[]>> load) {
        lastStamp = Math.max(lastStamp, clockStamp());
        Object value = use(file, page);
        if (value instanceof byte[] done) {
            return CompletableFuture.completedFuture(done);
        }
        if (value instanceof Read read && !read.bytes().isCompletedExceptionally()) {
            return joining(read.bytes(), load);
        }
        CompletableFuture<byte[]> loading = load.get();
        put(file, page, new Read(loading, length), 0);
        return loading;
    }

    /** Null unless it has been read. */
    byte @Nullable [] atHand(Address file, int page) {
        return use(file, page) instanceof byte[] done ? done : null;
    }

    /** One that {@code lasts} stays however idle it is, until it is removed or its room is needed. */
    void put(Address file, byte[] content, boolean lasts) {

        put(file, WHOLE, content, lasts ? LASTS : 0);
    }

    void remove(Address file) {
        if (!(file instanceof Address.Inline)) {
            long owner = ownerOf(file);
            long place = placeOf(file);
            long part = partOf(file, WHOLE);
            AddressTable table = tableOf(owner, place, part);
            synchronized (table) {
                remove(table, table.find(owner, place, part));
            }
        }
    }

    private @Nullable Object use(Address file, int page) {
        long owner = ownerOf(file);
        long place = placeOf(file);
        long part = partOf(file, page);
        AddressTable table = tableOf(owner, place, part);
        synchronized (table) {
            int slot = table.find(owner, place, part);
            if (slot == AddressTable.ABSENT) {
                return null;
            }
            table.setStamp(slot, (lastStamp + USED) | (table.stamp(slot) & LASTS));
            return settled(table, slot);
        }
    }

    private static Object settled(AddressTable table, int slot) {
        if (table.value(slot) instanceof Read read
                && read.bytes().state() == Future.State.SUCCESS
                && read.bytes().resultNow().length == read.length()) {
            table.setValue(slot, read.bytes().resultNow());
        }
        return table.value(slot);
    }

    private void put(Address file, int page, Object value, long lasts) {
        long owner = ownerOf(file);
        long place = placeOf(file);
        long part = partOf(file, page);
        long stamp = Math.max(lastStamp + ADDED, clockStamp());
        lastStamp = stamp;
        int unswept;
        AddressTable table = tableOf(owner, place, part);
        synchronized (table) {
            remove(table, table.find(owner, place, part));
            table.add(owner, place, part, stamp | lasts, value);
            unswept = SWEPT - dropIdle(table, SWEPT, stamp >> MILLIS_SHIFT);
        }
        for (int passed = 0; unswept > 0 && passed < tables.length; passed++) {
            AddressTable other = nextTable();
            synchronized (other) {
                unswept -= other.equals(table) ? 0 : dropIdle(other, unswept, stamp >> MILLIS_SHIFT);
            }
        }
        bytes.addAndGet(sizeOf(value));
        while (bytes.get() > capacityBytes && dropOldestOfSample()) {}
    }

    /** Returns at how many entries it has looked. */
    private int dropIdle(AddressTable table, int most, long nowMillis) {
        int count = Math.min(most, table.size());
        for (int left = count; left > 0; left--) {
            int slot = table.advanceHand();
            long stamp = table.stamp(slot);
            if ((stamp & LASTS) == 0 && nowMillis - (stamp >> MILLIS_SHIFT) > IDLE_MILLIS) {
                remove(table, slot);
            }
        }
        return count;
    }

    /** Returns whether it found any entry. */
    private boolean dropOldestOfSample() {
        AddressTable oldestTable = null;
        int oldestSlot = 0;
        long oldestStamp = Long.MAX_VALUE;
        for (int left = SAMPLED, passed = 0; left > 0 && passed < tables.length; passed++) {
            AddressTable table = nextTable();
            synchronized (table) {
                for (int own = Math.min(left, table.size()); own > 0; own--, left--) {
                    int slot = table.advanceHand();
                    if (table.stamp(slot) < oldestStamp) {
                        oldestTable = table;
                        oldestSlot = slot;
                        oldestStamp = table.stamp(slot);
                    }
                }
            }
        }
        if (oldestTable == null) {
            return false;
        }
        synchronized (oldestTable) {
            if (oldestTable.has(oldestSlot, oldestStamp)) {
                remove(oldestTable, oldestSlot);
            }
        }
        return true;
    }

    private AddressTable nextTable() {
        int next = nextTable;
        nextTable = (next + 1) % tables.length;
        return tables[next];
    }

    private void remove(AddressTable table, int slot) {
        if (slot != AddressTable.ABSENT) {
            bytes.addAndGet(-sizeOf(table.value(slot)));
            table.remove(slot);
        }
    }

    private long clockStamp() {
        return (clockMillis.getAsLong() - startMillis) << MILLIS_SHIFT;
    }

    private AddressTable tableOf(long owner, long place, long part) {
        return tables[(int) (AddressTable.hash(owner, place, part) >>> (Long.SIZE - TABLE_BITS))];
    }

    private static long sizeOf(Object value) {
        return (long) OVERHEAD_BYTES + (value instanceof Read read ? read.length() : ((byte[]) value).length);
    }

    private static long ownerOf(Address file) {
        return file instanceof Address.Packed packed ? packed.claim() : ((Address.Stored) file).owner();
    }

    private static long placeOf(Address file) {
        return file instanceof Address.Packed packed
                ? (long) packed.pack() << Integer.SIZE | packed.offset()
                : ((Address.Stored) file).sequence();
    }

    @SuppressWarnings("EnumOrdinal")
    private static long partOf(Address file, int page) {
        return (long) page << 2
                | (file instanceof Address.Stored stored ? 1 + stored.kind().ordinal() : 0);
    }

    /** A committer may look for a file while its pack is still being saved. A reader that comes after the commit must find it. */
    private static CompletableFuture<byte[]> joining(
            CompletableFuture<byte[]> underWay, Supplier<CompletableFuture<byte[]>> load) {
        return underWay.exceptionallyCompose(
                failure -> AlmanacException.unwrap(failure) instanceof MissingObjectException
                        ? load.get()
                        : CompletableFuture.failedFuture(failure));
    }
}
