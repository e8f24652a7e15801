package almanac.engine.catalog;

import almanac.engine.port.Scheduler;
import org.jspecify.annotations.Nullable;

/** Adds up the times in which the feed failed. Silence alone is none, since the node itself may have been paused. Any thread. */
final class Outages {
    /** An election is no outage. */
    private static final long GRACE_MILLIS = 3000;

    private final Scheduler scheduler;
    private long endedMillis;
    private @Nullable Long sinceMillis;

    Outages(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    synchronized void begin() {
        if (sinceMillis == null) {
            sinceMillis = scheduler.monotonicMillis() + GRACE_MILLIS;
        }
    }

    synchronized void end() {
        endedMillis = millis();
        sinceMillis = null;
    }

    synchronized long millis() {
        return endedMillis + (sinceMillis == null ? 0 : Math.max(0, scheduler.monotonicMillis() - sinceMillis));
    }
}
