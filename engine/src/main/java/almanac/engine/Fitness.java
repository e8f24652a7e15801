package almanac.engine;

import almanac.engine.catalog.Catalog;
import almanac.engine.cluster.Members;
import almanac.engine.port.Scheduler;
import org.jspecify.annotations.Nullable;

/** What this node tells the others of its fitness for work. Tasks only. */
final class Fitness implements Members.Self {
    /** A new process has neither compiled code nor caches, so it asks for its tables bit by bit, over this long. */
    private static final long WARM_UP_MILLIS = 10_000;
    /** Longer than most elections, and short enough for another committer to step in within two seconds. */
    private static final long CUT_OFF_MILLIS = 1000;

    private final Scheduler scheduler;
    private final Catalog catalog;
    private @Nullable Long fitSinceMillis;

    Fitness(Scheduler scheduler, Catalog catalog) {
        this.scheduler = scheduler;
        this.catalog = catalog;
    }

    @Override
    public boolean hasStarted() {
        return catalog.hasSynced();
    }

    @Override
    public int percentage() {
        if (!catalog.isFollowing()) {
            fitSinceMillis = null;
            return 0;
        }
        if (catalog.silentMillis() > CUT_OFF_MILLIS) {
            return Members.CUT_OFF;
        }
        if (fitSinceMillis == null) {
            fitSinceMillis = scheduler.monotonicMillis();
        }
        long fitMillis = scheduler.monotonicMillis() - fitSinceMillis;
        return Math.clamp(fitMillis * Members.ALL / WARM_UP_MILLIS, Members.CUT_OFF + 1, Members.ALL);
    }
}
