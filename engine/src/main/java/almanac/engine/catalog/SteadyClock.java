package almanac.engine.catalog;

import almanac.engine.port.Scheduler;

/**
 * A time that all nodes share and no wrong clock moves: the {@link Horizon}'s, and what this node has seen pass since that
 * last moved. It loses the time in which no cleaner ran, and starts over at a recovery. Tasks only.
 */
public final class SteadyClock {
    private final Scheduler scheduler;
    private final Catalog catalog;
    private long seenAtMillis;

    public SteadyClock(Scheduler scheduler, Catalog catalog) {
        this.scheduler = scheduler;
        this.catalog = catalog;
        seenAtMillis = scheduler.monotonicMillis();
        String horizon = Horizon.FAMILY.key("");
        catalog.onChange(key -> {
            if (key.equals(horizon)) {
                seenAtMillis = scheduler.monotonicMillis();
            }
        });
    }

    public long millis() {
        return Horizon.of(catalog).elapsedMillis() + scheduler.monotonicMillis() - seenAtMillis;
    }
}
