package almanac.engine.lookup;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Directory;
import almanac.engine.catalog.Placement;
import almanac.engine.catalog.Pointer;
import almanac.engine.catalog.Whereabouts;
import almanac.engine.copy.Floors;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Problem;
import almanac.engine.core.TableName;
import almanac.engine.port.Scheduler;
import almanac.engine.task.Signal;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Tells lookups that a table doesn't exist. The first lookup of a name passes a barrier, so a table that was just made is
 * found. After that, lookups without a token are answered from what the node knows, and labelled. So they are while it is cut off, and a name
 * that no barrier has checked is then stale at once. Tasks only, unless a method says otherwise.
 */
final class AbsentTables {
    /** A node counts as cut off once a barrier has been unanswered, or the feed silent, for this long. */
    private static final long PATIENCE_MILLIS = 1000;

    private static final long STALE_MILLIS = 5000;
    private static final long RETRY_MILLIS = 200;
    private static final long NEVER = Long.MAX_VALUE / 2;
    /** In place of a {@link Whereabouts#droppedAt} that is null. */
    private static final long UNTOLD = -1;

    private final Scheduler scheduler;
    private final Catalog catalog;
    private final Directory directory;
    private final Floors floors;
    private final long mostBytes;
    private final Signal passed = new Signal();
    private final AtomicBoolean renewing = new AtomicBoolean();

    /**
     * The names that were absent after a barrier, and of which the feed has said nothing since. One that is forgotten only costs
     * another barrier. Each has its {@link Whereabouts#droppedAt}.
     */
    private volatile @Nullable AbsentNames sure;

    /** When the last barrier that passed was asked for, and when the first one after it was. */
    private volatile long asOfMillis = -NEVER;

    private volatile long unansweredSinceMillis = NEVER;

    /** Barriers are numbered. Lookups that come while one is on its way share the next. */
    private long lastAsked;

    private long lastPassed;
    private long lastWanted;
    private boolean asking;

    AbsentTables(Scheduler scheduler, Catalog catalog, Directory directory, Floors floors, long mostBytes) {
        this.floors = floors;
        this.scheduler = scheduler;
        this.catalog = catalog;
        this.directory = directory;
        this.mostBytes = mostBytes;
    }

    /** It forgets a name whenever the {@link Directory} would. */
    void start() {
        catalog.onChange(key -> {
            AbsentNames names = sure;
            if (names != null
                    && (key.startsWith(Pointer.FAMILY.prefix()) || key.startsWith(Placement.FAMILY.prefix()))) {
                names.remove(key.substring(key.indexOf('/') + 1));
            }
        });
        catalog.onReload(() -> sure = null);
    }

    /** The error for a lookup without a token, if that needs no waiting. Any thread. */
    @Nullable
    Problem known(TableName table) {
        long labelMillis = asOfMillis;
        long now = scheduler.monotonicMillis();
        long droppedAt = surelyDroppedAt(table, now);
        boolean isChecked = droppedAt != AbsentNames.NONE;
        return floors.maySurelyDeny(table)
                        && (isChecked || (catalog.servesLookups() && isCutOff(now) && seemsAbsent(table)))
                ? notFound(table, droppedAt, isChecked ? labelMillis : -NEVER, now)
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
        } else if (!isSure(table, scheduler.monotonicMillis()) && !isCutOff(scheduler.monotonicMillis())) {
            long barrier = askForBarrier();
            long waitedMillis = Math.max(0, scheduler.monotonicMillis() - unansweredSinceMillis);
            long millis = Math.min(PATIENCE_MILLIS - waitedMillis, deadline.endMillis() - scheduler.monotonicMillis());
            certain = passed.awaitUntil(scheduler, () -> lastPassed >= barrier, millis);
        }
        long labelMillis = certain || isSure(table, scheduler.monotonicMillis()) ? asOfMillis : -NEVER;
        Whereabouts found = directory.find(table, deadline.endMillis());
        if (!found.exists()) {
            if (!certain && !floors.mayDeny(table)) {
                throw ErrorCode.UNAVAILABLE.because(
                        "This node's map is too old to tell whether " + table + " exists. Ask another node.");
            }
            // The directory keeps no answer that a change has overtaken.
            Whereabouts kept = directory.known(table);
            if (certain && kept != null && !kept.exists()) {
                remember(table, droppedAt(kept));
            }
            floors.noteAbsent(table, directory.revision());
            throw new AlmanacException(
                    hasToken
                            ? fresh(table, droppedAt(found))
                            : notFound(table, droppedAt(found), labelMillis, scheduler.monotonicMillis()));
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

    private boolean isSure(TableName table, long now) {
        return surelyDroppedAt(table, now) != AbsentNames.NONE;
    }

    private long surelyDroppedAt(TableName table, long now) {
        AbsentNames names = sure;
        return names != null && now - asOfMillis < STALE_MILLIS - PATIENCE_MILLIS
                ? names.numberOf(table.toString())
                : AbsentNames.NONE;
    }

    private static long droppedAt(Whereabouts missing) {
        return Objects.requireNonNullElse(missing.droppedAt(), UNTOLD);
    }

    private boolean isCutOff(long now) {
        return now - unansweredSinceMillis >= PATIENCE_MILLIS || catalog.silentMillis() >= PATIENCE_MILLIS;
    }

    private boolean seemsAbsent(TableName table) {
        Whereabouts whereabouts = directory.known(table);
        return whereabouts != null && !whereabouts.exists();
    }

    /** {@code labelMillis} was read before the name was looked for. While names are asked for, it is kept fresh in the background. Any thread. */
    private Problem notFound(TableName table, long droppedAt, long labelMillis, long now) {
        if (now - labelMillis > PATIENCE_MILLIS && !renewing.get() && renewing.compareAndSet(false, true)) {
            scheduler.start("absent tables", this::askForBarrier);
        }
        return now - labelMillis > STALE_MILLIS ? table.notFound(Map.of("stale", true)) : fresh(table, droppedAt);
    }

    private static Problem fresh(TableName table, long droppedAt) {
        return table.notFound(
                droppedAt < 0 ? Map.of("stale", false) : Map.of("stale", false, TableName.DROPPED_AT, droppedAt));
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

    private void remember(TableName table, long droppedAt) {
        AbsentNames names = sure;
        if (names == null) {
            names = new AbsentNames(mostBytes, scheduler.random());
            sure = names;
        }
        names.add(table.toString(), droppedAt);
    }
}
