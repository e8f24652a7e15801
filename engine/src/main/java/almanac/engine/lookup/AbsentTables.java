package almanac.engine.lookup;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Directory;
import almanac.engine.catalog.Pointer;
import almanac.engine.catalog.Whereabouts;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Problem;
import almanac.engine.core.TableName;
import almanac.engine.port.Scheduler;
import almanac.engine.task.Signal;
import almanac.format.cells.KeyHash;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * Tells lookups that a table doesn't exist. The first lookup of a name passes a barrier, so a table that was just made is
 * found. After that, or while the node is cut off, lookups without a token are answered from what the node knows, and
 * labelled. Tasks only, unless a method says otherwise.
 */
final class AbsentTables {
    /** A node counts as cut off once a barrier has been unanswered, or the feed silent, for this long. */
    private static final long PATIENCE_MILLIS = 1000;

    private static final long STALE_MILLIS = 5000;
    private static final long RETRY_MILLIS = 200;
    private static final long NEVER = Long.MAX_VALUE / 2;
    private static final int WAYS = 8;
    private static final Map<String, Object> STALE = Map.of("stale", true);
    private static final Map<String, Object> FRESH = Map.of("stale", false);

    private final Scheduler scheduler;
    private final Catalog catalog;
    private final Directory directory;
    private final KeyHash hash = new KeyHash(0);
    private final int slots;
    private final Signal passed = new Signal();
    private final AtomicBoolean renewing = new AtomicBoolean();

    /** The hashes of the names that were absent after a barrier. One that loses its slot only costs another barrier. */
    private volatile @Nullable AtomicLongArray sure;

    /** When the last barrier that passed was asked for, and when the first one after it was. */
    private volatile long asOfMillis = -NEVER;

    private volatile long unansweredSinceMillis = NEVER;

    /** Barriers are numbered. Lookups that come while one is on its way share the next. */
    private long lastAsked;

    private long lastPassed;
    private long lastWanted;
    private boolean asking;

    AbsentTables(Scheduler scheduler, Catalog catalog, Directory directory, long mostBytes) {
        this.scheduler = scheduler;
        this.catalog = catalog;
        this.directory = directory;
        this.slots = Integer.highestOneBit(Math.clamp(mostBytes / Long.BYTES, WAYS, 1 << 22));
    }

    void start() {
        String prefix = Pointer.FAMILY.prefix();
        catalog.onChange(key -> {
            AtomicLongArray names = sure;
            int slot = names != null && key.startsWith(prefix) ? find(hashOf(key.substring(prefix.length()))) : -1;
            if (names != null && slot >= 0) {
                names.set(slot, 0);
            }
        });
    }

    /** The error for a lookup without a token, if that needs no waiting. Any thread. */
    @Nullable
    Problem known(TableName table) {
        long labelMillis = asOfMillis;
        Whereabouts whereabouts = catalog.servesLookups() ? directory.known(table) : null;
        return whereabouts != null && !whereabouts.exists() && needsNoBarrier(table)
                ? notFound(table, labelMillis)
                : null;
    }

    /** Throws unless the table exists. A token may be of a write that the mirror lacks, so it always takes a barrier. */
    void require(TableName table, boolean hasToken, Deadline deadline) {
        if (directory.find(table, deadline.endMillis()).exists()) {
            return;
        }
        boolean certain = hasToken;
        if (hasToken) {
            passBarrier(deadline);
        } else if (!needsNoBarrier(table)) {
            long barrier = askForBarrier();
            long waitedMillis = Math.max(0, scheduler.monotonicMillis() - unansweredSinceMillis);
            long millis = Math.min(PATIENCE_MILLIS - waitedMillis, deadline.endMillis() - scheduler.monotonicMillis());
            certain = passed.awaitUntil(scheduler, () -> lastPassed >= barrier, millis);
        }
        long labelMillis = asOfMillis;
        if (!directory.find(table, deadline.endMillis()).exists()) {
            if (certain) {
                remember(table);
            }
            throw new AlmanacException(hasToken ? table.notFound(FRESH) : notFound(table, labelMillis));
        }
    }

    /** Throws unless the mirror has all that was committed before this call, in time. */
    void passBarrier(Deadline deadline) {
        long barrier = askForBarrier();
        long millis = deadline.barrierEndMillis() - scheduler.monotonicMillis();
        if (!passed.awaitUntil(scheduler, () -> lastPassed >= barrier, millis)) {
            throw ErrorCode.UNAVAILABLE.because("The pointer service didn't answer in time. Try again.");
        }
    }

    /** While names are being asked for, it keeps their label fresh in the background. Any thread. */
    private boolean needsNoBarrier(TableName table) {
        long now = scheduler.monotonicMillis();
        if (now - asOfMillis > PATIENCE_MILLIS && !renewing.get() && renewing.compareAndSet(false, true)) {
            scheduler.start("absent tables", this::askForBarrier);
        }
        boolean cutOff = now - unansweredSinceMillis >= PATIENCE_MILLIS || catalog.silentMillis() >= PATIENCE_MILLIS;
        return cutOff || (now - asOfMillis < STALE_MILLIS - PATIENCE_MILLIS && find(hashOf(table.toString())) >= 0);
    }

    /** {@code labelMillis} was read before the directory was. */
    private Problem notFound(TableName table, long labelMillis) {
        return table.notFound(scheduler.monotonicMillis() - labelMillis > STALE_MILLIS ? STALE : FRESH);
    }

    /** Returns its number. */
    private long askForBarrier() {
        lastWanted = lastAsked + 1;
        if (!asking) {
            asking = true;
            scheduler.start("absent tables", this::passBarriers);
        }
        return lastWanted;
    }

    private void passBarriers() {
        try {
            while (lastPassed < lastWanted) {
                long number = ++lastAsked;
                long askedAtMillis = scheduler.monotonicMillis();
                unansweredSinceMillis = Math.min(unansweredSinceMillis, askedAtMillis);
                try {
                    catalog.sync();
                    asOfMillis = askedAtMillis;
                    unansweredSinceMillis = NEVER;
                    lastPassed = number;
                    passed.raise();
                } catch (AlmanacException _) {
                    // The label tells of it, and so does the mirror's own report.
                    scheduler.sleep(RETRY_MILLIS);
                }
            }
        } finally {
            asking = false;
            renewing.set(false);
        }
    }

    private void remember(TableName table) {
        AtomicLongArray names = sure;
        if (names == null) {
            names = new AtomicLongArray(slots);
            sure = names;
        }
        long name = hashOf(table.toString());
        if (find(name) < 0) {
            int first = firstSlot(name);
            int slot = first + (int) (scheduler.random() & WAYS - 1);
            for (int way = first; way < first + WAYS; way++) {
                slot = names.get(way) == 0 ? way : slot;
            }
            names.set(slot, name);
        }
    }

    private int find(long name) {
        AtomicLongArray names = sure;
        for (int slot = firstSlot(name), end = slot + WAYS; names != null && slot < end; slot++) {
            if (names.get(slot) == name) {
                return slot;
            }
        }
        return -1;
    }

    private int firstSlot(long name) {
        return (int) (name >>> Integer.SIZE) & (slots - WAYS);
    }

    /** Never 0, which is an empty slot. */
    private long hashOf(String name) {
        return hash.of(name.getBytes(UTF_8)) | 1;
    }
}
