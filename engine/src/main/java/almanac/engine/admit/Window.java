package almanac.engine.admit;

import java.util.function.BooleanSupplier;

/**
 * How much work of one class may be in hand: the rate at which it has lately ended, times the time that each may take. That is what it
 * takes on an idle cluster, and a little delay. So the window grows until more of it brings no more throughput, wherever the
 * bottleneck is, and the rest of a flood waits in the {@link FairQueue}, where others can pass it. Its queue's lock guards it.
 */
final class Window implements FairQueue.Limit {
    /** A tenant with less than this in hand waits only in a crowd, or under overload. */
    static final long QUIET = 32;

    private static final long NARROWEST = 4 * QUIET;

    /** Where work is slow even when idle, as on a distant store, the window has room for this much in a millisecond from the start. */
    private static final double LEAST_RATE = 5;

    private static final long REVIEW_MILLIS = 100;

    /** Commits end in bursts, so one review's rate can be half or twice the next one's. It is averaged over about so long. */
    private static final double RATE_MILLIS = 600;

    /** A tenant that has been alone for so long delays nobody else, and may take {@link #LONE_DELAYS} times the delay. */
    private static final long ALONE_MILLIS = 2000;

    private static final int LONE_DELAYS = 10;

    private final long delayMillis;
    private final StandingQueue overload;
    private final BooleanSupplier mustYield;

    private long width = NARROWEST;

    /** The time for which the width was chosen. */
    private double mayTakeMillis;

    /** Weight for each millisecond, lately and at its recent best. */
    private double rate;

    private double bestRate;

    /** The best of about half a minute, or since the window was last widened for a loss. */
    private double earlierRate;

    /** What work takes when little is in hand. */
    private double idleMillis;

    private int idleSamples;

    /** What it took when the window cost throughput, so that it was slow for another reason than its own queue. It fades. */
    private double slowMillis;

    private String lastTenant = "";
    private long sharedAtMillis = Long.MIN_VALUE / 2;

    private long reviewedAtMillis;
    private long endedWeight;
    private long endedCount;
    private long takenMillis;
    private boolean hasHeldBack;
    private int lossesInARow;
    private int narrowestInARow;

    Window(long delayMillis, StandingQueue overload, BooleanSupplier mustYield) {
        this.delayMillis = delayMillis;
        this.overload = overload;
        this.mustYield = mustYield;
    }

    /**
     * The tenants that wait share the window. In a burst the quiet ones come on top of it, since many of them with
     * work in hand mean that the cluster is slow for all. Once a crowd has lasted, only a tenant below its equal share may go past the window.
     * So work that is stuck shuts out only its own tenant.
     */
    @Override
    public boolean admits(FairQueue.Load load, long held, long weight) {
        // With this much in hand all get equal shares. Otherwise a flood of hundreds of tenants would never wait.
        long crowd = Math.max(StandingQueue.CROWD, 2 * width) + 3L * load.tenants();
        boolean admits;
        if (load.inHand() < width) {
            admits = true;
        } else if (overload.isCrowded()) {
            admits = held * Math.max(1, load.waitingTenants()) < width && load.inHand() < 2 * width;
        } else if (load.inHand() >= crowd) {
            admits = held * load.tenants() < crowd;
        } else {
            admits = held < QUIET || held * Math.max(1, load.waitingTenants()) < width + load.tenants();
        }
        hasHeldBack |= !admits;
        return admits;
    }

    /** Long enough that work which merely queues is never overtaken, and that what passes this way is under half of the window's rate. */
    @Override
    public long leadMillis() {
        return Math.max(LONE_DELAYS * delayMillis, (long) (2 * mayTakeMillis));
    }

    @Override
    public void ended(FairQueue.Place place, long inHand, long nowMillis) {
        long millis = nowMillis - place.startMillis;
        if (place.inHandAtStart < QUIET && (inHand < QUIET || idleSamples == 0)) {
            idleSamples = Math.min(idleSamples + 1, 32);
            idleMillis += (millis - idleMillis) / idleSamples;
        }
        if (!place.tenant().equals(lastTenant)) {
            lastTenant = place.tenant();
            sharedAtMillis = nowMillis;
        }
        if (endedCount == 0 && nowMillis - reviewedAtMillis > millis + REVIEW_MILLIS) {
            // Time in which there was no work says nothing of the rate.
            reviewedAtMillis = place.startMillis;
        }
        endedWeight += place.weight;
        endedCount++;
        takenMillis += millis;
        if (nowMillis - reviewedAtMillis >= Math.max(REVIEW_MILLIS, takenMillis / endedCount)) {
            review(nowMillis);
        }
    }

    private void review(long nowMillis) {
        long spanMillis = nowMillis - reviewedAtMillis;
        double lastRate = (double) endedWeight / spanMillis;
        double meanMillis = (double) takenMillis / endedCount;
        boolean yields = mustYield.getAsBoolean();
        boolean wasLimit = hasHeldBack && !yields;
        rate += (lastRate - rate) * Math.min(0.5, spanMillis / RATE_MILLIS);
        earlierRate = Math.max(rate, 0.997 * earlierRate);
        // With far more in hand than its width, the window can't be why the rate fell.
        boolean wasTight = wasLimit && lastRate * meanMillis <= 2.5 * width;
        boolean fell = Math.max(rate, lastRate) < 0.6 * earlierRate && !overload.isStarved(nowMillis);
        learnTimes(meanMillis, wasTight && fell, wasTight && width == NARROWEST);

        long mayQueueMillis = nowMillis - sharedAtMillis > ALONE_MILLIS ? LONE_DELAYS * delayMillis : delayMillis;
        mayTakeMillis = mayQueueMillis + 1.5 * Math.max(idleMillis, slowMillis);
        // The average lags while the window opens.
        boolean opens = wasLimit && meanMillis < 0.7 * mayTakeMillis;
        rate = opens ? Math.max(rate, lastRate) : rate;
        bestRate = Math.max(rate, 0.98 * bestRate);
        long fitting = Math.max((long) (bestRate * mayTakeMillis), opens ? 2 * width : NARROWEST);
        fitting = Math.max(fitting, (long) (LEAST_RATE * idleMillis));
        width = yields ? NARROWEST : fitting;

        reviewedAtMillis = nowMillis;
        endedWeight = 0;
        endedCount = 0;
        takenMillis = 0;
        hasHeldBack = false;
    }

    /** Either sign means that work is slow for another reason than its own queue, unless it passes as a pause does. */
    private void learnTimes(double meanMillis, boolean lostThroughput, boolean wasNarrowest) {
        lossesInARow = lostThroughput ? lossesInARow + 1 : 0;
        narrowestInARow = wasNarrowest ? narrowestInARow + 1 : 0;
        if (lossesInARow >= 3) {
            slowMillis = meanMillis;
            earlierRate = rate;
        } else {
            // If the wider window has only lengthened the queue, work now takes far longer than that.
            slowMillis = Math.min(meanMillis > 1.2 * slowMillis ? 0.93 * slowMillis : slowMillis, meanMillis);
        }
        if (narrowestInARow >= 5) {
            idleMillis = meanMillis;
        } else if (endedCount >= NARROWEST) {
            idleMillis = Math.min(idleMillis, meanMillis);
        }
    }
}
