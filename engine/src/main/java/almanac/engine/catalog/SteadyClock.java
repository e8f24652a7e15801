package almanac.engine.catalog;

import almanac.engine.core.ErrorCode;
import almanac.engine.port.Scheduler;

/**
 * A time that all nodes share and no wrong clock moves: the {@link Horizon}'s, and what this node has seen pass since that
 * last moved. It loses the time in which no cleaner ran, or the pointer service was out of reach. The horizon's time never goes back, but what a node has seen pass is
 * lost when another node stores less. So judge a date only by a time that was read after the date was. Any task.
 */
public final class SteadyClock {
    /** A node that may be further behind than this sets the time before it dates anything. */
    private static final long MOST_DOUBT_MILLIS = 3000;

    /** The cleaner moves the horizon more often than this. After longer, another node may have set the time back unheard. */
    private static final long LONGEST_ALONE_MILLIS = 60_000;

    private static final int ATTEMPTS = 20;

    /** No later reading, of any node, exceeds {@code millis} by more than the time between them and {@code doubtMillis}. */
    public record Reading(long millis, long doubtMillis) {}

    private final Scheduler scheduler;
    private final Catalog catalog;
    private long elapsedMillis;
    private long seenAtMillis;
    private long earlierOutageMillis;

    /** All that this node's time has lost since it last set the horizon. Delays that are each small add up. */
    private long doubtMillis;

    private boolean hasSetHorizon;

    public SteadyClock(Scheduler scheduler, Catalog catalog) {
        this.scheduler = scheduler;
        this.catalog = catalog;
        seenAtMillis = scheduler.monotonicMillis();
        earlierOutageMillis = catalog.outageMillis();
        String horizon = Horizon.FAMILY.key("");
        catalog.onChange(key -> {
            if (key.equals(horizon)) {
                moveTo(Horizon.of(catalog).elapsedMillis());
            }
        });
    }

    private synchronized void moveTo(long moved) {
        doubtMillis = Math.max(0, doubt() + millis() - moved);
        elapsedMillis = moved;
        seenAtMillis = scheduler.monotonicMillis();
        earlierOutageMillis = catalog.outageMillis();
    }

    private long skippedMillis() {
        return catalog.outageMillis() - earlierOutageMillis;
    }

    /** Others have counted what this node skipped, if it alone was cut off. */
    private long doubt() {
        return doubtMillis + skippedMillis();
    }

    /** It is behind other nodes' by however late this one heard of the last move, as after a restart. */
    public synchronized long millis() {
        return elapsedMillis + scheduler.monotonicMillis() - seenAtMillis - skippedMillis();
    }

    /** A time to date something with. A node that may be far behind first sets the horizon, so this may wait for a swap. */
    public Reading read() {
        synchronized (this) {
            if (isInStep()) {
                return new Reading(millis(), doubt());
            }
        }
        return scheduler.call(this::setAndRead);
    }

    /** Only the main scheduler's tasks write the fields, so these read them without the lock. */
    private Reading setAndRead() {
        for (int attempt = 0; !isInStep(); attempt++) {
            if (attempt == ATTEMPTS) {
                throw ErrorCode.UNAVAILABLE.because("The pointer service answers too slowly. Try again.");
            }
            long askedAtMillis = scheduler.monotonicMillis();
            Horizon last = Horizon.of(catalog);
            Horizon own = new Horizon(
                    millis(), last.history(), last.outcomes(), last.idleUploads(), last.relocation(), last.undo());
            // A conflict may be with this very swap.
            if (catalog.swap(new Transaction().replace(catalog.read(Horizon.FAMILY, ""), own))
                    || own.equals(Horizon.of(catalog))) {
                synchronized (this) {
                    hasSetHorizon = true;
                    doubtMillis = scheduler.monotonicMillis() - askedAtMillis;
                }
            }
        }
        return new Reading(millis(), doubt());
    }

    private boolean isInStep() {
        return hasSetHorizon
                && doubt() <= MOST_DOUBT_MILLIS
                && scheduler.monotonicMillis() - seenAtMillis <= LONGEST_ALONE_MILLIS;
    }
}
