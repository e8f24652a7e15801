package almanac.engine.catalog;

import almanac.engine.core.ErrorCode;
import almanac.engine.port.Scheduler;

/**
 * A time that all nodes share and no wrong clock moves: the {@link Horizon}'s, and what this node has seen pass since that
 * last moved. It loses the time in which no cleaner ran. Tasks only.
 */
public final class SteadyClock {
    /** How late a node may hear of a move, and still be in step. */
    private static final long SLACK_MILLIS = 3000;

    /** The cleaner moves the horizon more often than this. After longer, another node may have set the time back unheard. */
    private static final long LONGEST_ALONE_MILLIS = 60_000;

    private static final int ATTEMPTS = 20;

    private final Scheduler scheduler;
    private final Catalog catalog;
    private long elapsedMillis;
    private long seenAtMillis;
    private boolean inStep;

    public SteadyClock(Scheduler scheduler, Catalog catalog) {
        this.scheduler = scheduler;
        this.catalog = catalog;
        seenAtMillis = scheduler.monotonicMillis();
        String horizon = Horizon.FAMILY.key("");
        catalog.onChange(key -> {
            if (key.equals(horizon)) {
                long moved = Horizon.of(catalog).elapsedMillis();
                inStep &= millis() - moved <= SLACK_MILLIS;
                elapsedMillis = moved;
                seenAtMillis = scheduler.monotonicMillis();
            }
        });
    }

    /** It is behind other nodes' by however late this one heard of the last move, as after a restart. */
    public long millis() {
        return elapsedMillis + scheduler.monotonicMillis() - seenAtMillis;
    }

    /**
     * A time to date something with: no later reading, of any node, exceeds it by more than the time between them and a few
     * seconds. A node that may be behind first sets the horizon to its own time, so this may wait for a swap.
     */
    public long millisInStep() {
        for (int attempt = 0; !inStep || scheduler.monotonicMillis() - seenAtMillis > LONGEST_ALONE_MILLIS; attempt++) {
            if (attempt == ATTEMPTS) {
                throw ErrorCode.UNAVAILABLE.because("The pointer service answers too slowly. Try again.");
            }
            long askedAtMillis = scheduler.monotonicMillis();
            Horizon last = Horizon.of(catalog);
            Horizon own = new Horizon(millis(), last.history(), last.outcomes(), last.idleUploads(), last.relocation());
            // A conflict may be with this very swap.
            if (catalog.swap(new Transaction().replace(catalog.read(Horizon.FAMILY, ""), own))
                    || own.equals(Horizon.of(catalog))) {
                inStep = scheduler.monotonicMillis() - askedAtMillis <= SLACK_MILLIS;
            }
        }
        return millis();
    }
}
