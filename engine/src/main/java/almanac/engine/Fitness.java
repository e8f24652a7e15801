package almanac.engine;

import almanac.engine.cluster.Members;
import almanac.engine.core.Role;
import almanac.engine.node.Node;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** What this node tells the others of its fitness for work. Tasks only. */
final class Fitness implements Members.Self {
    /** A new process has neither compiled code nor caches, so it asks for its tables bit by bit, over this long. */
    private static final long WARM_UP_MILLIS = 10_000;
    /** A committer that is stopping gives its tables up over this long, since the others have none of them cached. */
    private static final long HAND_OVER_MILLIS = 2000;

    private static final long HAND_OVER_STEP_MILLIS = 50;
    /** Longer than most elections, and short enough for another committer to step in within two seconds. */
    private static final long CUT_OFF_MILLIS = 1000;

    private final Node node;
    private final boolean commits;
    private final BooleanSupplier hasLoaded;
    private @Nullable Long fitSinceMillis;
    private long slowAtMillis = Long.MIN_VALUE;
    private int mostPercentage = Members.ALL;

    Fitness(Node node, boolean commits, BooleanSupplier hasLoaded) {
        this.node = node;
        this.commits = commits;
        this.hasLoaded = hasLoaded;
    }

    /** Any thread. */
    @Override
    public boolean hasStarted() {
        return node.catalog().hasSynced() || answersInACut();
    }

    /** The nodes of a remote zone go on working together while home is out of reach. */
    private boolean answersInACut() {
        return node.members().sides().isRemote() && node.catalog().servesLookups();
    }

    @Override
    public int percentage() {
        if (!node.catalog().isFollowing()) {
            fitSinceMillis = null;
            return answersInACut() ? Math.min(mostPercentage, Members.CUT_OFF) : 0;
        }
        if (node.catalog().silentMillis() > CUT_OFF_MILLIS
                || (savesFiles() && !node.store().seemsWritable())) {
            return Math.min(mostPercentage, Members.CUT_OFF);
        }
        if (fitSinceMillis == null || !hasLoaded.getAsBoolean()) {
            fitSinceMillis = node.nowMillis();
        }
        if (node.members().isSlow(node.id())) {
            slowAtMillis = node.nowMillis();
        }
        // The share grows with the square of the time, since the first seconds are by far the slowest.
        long fitMillis = Math.min(node.nowMillis() - Math.max(fitSinceMillis, slowAtMillis), WARM_UP_MILLIS);
        return Math.min(mostPercentage, share(fitMillis * fitMillis / WARM_UP_MILLIS, WARM_UP_MILLIS));
    }

    private boolean savesFiles() {
        return commits || node.members().with(Role.BUILD).contains(node.id());
    }

    boolean isWarmingUp() {
        return fitSinceMillis == null || node.nowMillis() - fitSinceMillis < WARM_UP_MILLIS;
    }

    /** Returns once the others send this node only the work that nobody else can take. */
    void leave() {
        long endMillis = node.nowMillis() + HAND_OVER_MILLIS;
        while (commits && node.nowMillis() < endMillis && node.members().isAnotherCommitterFitForAll(node.id())) {
            mostPercentage = share(endMillis - node.nowMillis(), HAND_OVER_MILLIS);
            node.scheduler().sleep(HAND_OVER_STEP_MILLIS);
        }
        mostPercentage = Members.LEAVING;
        node.members().announceLeaving(node.id());
    }

    private static int share(long millis, long ofMillis) {
        return Math.clamp(millis * Members.ALL / ofMillis, Members.CUT_OFF + 1, Members.ALL);
    }
}
