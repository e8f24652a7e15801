package almanac.server.store;

import almanac.server.disk.Seal;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The durable objects of this node: by name, in name order, and in order of arrival. It does no I/O. Changes take its
 * lock, and lookups don't.
 */
final class Catalog {
    private record Entry(Stored stored, long arrival, long arrivedAtNanos, int slot) {}

    private final Ledger ledger;

    private final Map<String, Entry> byName = new ConcurrentHashMap<>();
    private final ConcurrentNavigableMap<String, Entry> inNameOrder = new ConcurrentSkipListMap<>();
    private final NavigableMap<Long, Entry> inArrivalOrder = new TreeMap<>();
    private final Cache<String, Boolean> recentlyDeleted = Caffeine.newBuilder()
            .maximumSize(300_000)
            .expireAfterWrite(Duration.ofMinutes(10))
            .executor(Runnable::run)
            .build();
    private final long run = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    private long lastArrival;
    private volatile long latestPutMillis;
    private volatile long largeBytes;
    private volatile long largeFiles;

    Catalog(Ledger ledger) {
        this.ledger = ledger;
    }

    @Nullable
    Stored find(String name) {
        Entry entry = byName.get(name);
        return entry == null ? null : entry.stored;
    }

    /** False once the object has been moved, replaced or deleted. */
    boolean isCurrent(Stored stored) {
        return stored.equals(find(stored.seal().name()));
    }

    /** Adds the object if the condition holds for what has its name now. Returns what is left over, to be freed. */
    synchronized @Nullable Stored add(Stored stored, Predicate<@Nullable Stored> condition) {
        String name = stored.seal().name();
        Entry old = byName.get(name);
        if (!condition.test(old == null ? null : old.stored)) {
            return stored;
        }
        Entry entry = new Entry(stored, lastArrival + 1, System.nanoTime(), ledger.add(stored.seal()));
        count(stored, 1);
        byName.put(name, entry);
        inNameOrder.put(name, entry);
        inArrivalOrder.put(entry.arrival, entry);
        lastArrival = entry.arrival;
        latestPutMillis = Math.max(latestPutMillis, stored.seal().putAtMillis());
        recentlyDeleted.invalidate(name);
        return forget(old);
    }

    synchronized @Nullable Stored remove(String name) {
        recentlyDeleted.put(name, true);
        return removeStray(name);
    }

    /** Only if it is that very put. */
    synchronized @Nullable Stored remove(Seal seal) {
        Stored stored = find(seal.name());
        return stored != null && stored.seal().equals(seal) && !seal.isUnreadable() ? remove(seal.name()) : null;
    }

    /** For an object that lives on elsewhere, and may belong here again under the next list. */
    synchronized @Nullable Stored removeStray(String name) {
        inNameOrder.remove(name);
        return forget(byName.remove(name));
    }

    boolean wasRecentlyDeleted(String name) {
        return recentlyDeleted.getIfPresent(name) != null;
    }

    void forgetDeletions() {
        recentlyDeleted.invalidateAll();
    }

    List<Seal> list(String prefix, String after, int limit) {
        var tail = after.compareTo(prefix) < 0 ? inNameOrder.tailMap(prefix, true) : inNameOrder.tailMap(after, false);
        List<Seal> seals = new ArrayList<>();
        for (Entry entry : tail.values()) {
            if (seals.size() == limit || !entry.stored.seal().name().startsWith(prefix)) {
                break;
            }
            seals.add(entry.stored.seal());
        }
        return seals;
    }

    /**
     * What arrived after a cursor, and long enough ago. A cursor from another run starts again from the beginning. It
     * takes the lock, or an object that was being rewritten could slip from before the end to after it.
     */
    synchronized Wire.Arrivals arrivals(Wire.Cursor cursor, long minAgeMillis, boolean partial) {
        long last = lastArrival;
        long reached = cursor.run() == run ? cursor.arrival() : 0;
        long now = System.nanoTime();
        List<Seal> seals = new ArrayList<>();
        Collection<Entry> entries = inArrivalOrder
                .subMap(Math.min(reached, last), false, last, true)
                .values();
        for (Entry entry : entries) {
            if (seals.size() == Wire.MAX_PAGE || now - entry.arrivedAtNanos < minAgeMillis * 1_000_000) {
                return new Wire.Arrivals(seals, new Wire.Cursor(run, reached), last, partial);
            }
            seals.add(entry.stored.seal());
            reached = entry.arrival;
        }
        return new Wire.Arrivals(seals, new Wire.Cursor(run, last), last, partial);
    }

    /** It looks at every object. */
    List<Stored.InLog> recordsIn(LogFile file) {
        List<Stored.InLog> records = new ArrayList<>();
        for (Entry entry : byName.values()) {
            if (entry.stored instanceof Stored.InLog record && record.file().equals(file)) {
                records.add(record);
            }
        }
        return records;
    }

    synchronized long lastArrival() {
        return lastArrival;
    }

    /** By the writers' clocks, of all that this process has held. */
    long latestPutMillis() {
        return latestPutMillis;
    }

    int objects() {
        return byName.size();
    }

    long largeBytes() {
        return largeBytes;
    }

    long largeFiles() {
        return largeFiles;
    }

    private @Nullable Stored forget(@Nullable Entry entry) {
        if (entry == null) {
            return null;
        }
        inArrivalOrder.remove(entry.arrival);
        ledger.remove(entry.slot);
        count(entry.stored, -1);
        return entry.stored;
    }

    private synchronized void count(Stored stored, long sign) {
        switch (stored) {
            case Stored.InLog record -> record.file().countLive(sign * LogFile.recordBytes(record.seal()));
            case Stored.InFile file -> {
                largeBytes += sign * file.seal().sealedBytes();
                largeFiles += sign;
            }
        }
    }
}
