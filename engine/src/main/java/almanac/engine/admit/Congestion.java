package almanac.engine.admit;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Limits the edits that wait for their commits, once they come faster than they are saved: in three seconds running, more waited than half
 * a second saves. From then on only so many are let in, until a second passes in which none is turned away. A burst, or an election, is
 * over sooner. Any thread.
 */
public final class Congestion {
    /** More than one Java client has under way. */
    private static final int NARROWEST = 1536;

    private static final long SECOND_MILLIS = 1000;
    private static final int CROWDED_SECONDS = 3;

    private final LongSupplier clockMillis;
    private final InHand inHand = new InHand();
    private long secondStartMillis;
    private long ended;
    private long lastRate;
    private int mostInHand;
    private int crowdedSeconds;
    private int limit = Integer.MAX_VALUE;

    public Congestion(LongSupplier clockMillis) {
        this.clockMillis = clockMillis;
        this.secondStartMillis = clockMillis.getAsLong();
    }

    /** Throws 429, or else starts the commit. */
    public <T> CompletableFuture<T> admit(String tenant, Supplier<CompletableFuture<T>> commit) {
        begin(tenant);
        try {
            return commit.get().whenComplete((_, _) -> end(tenant));
        } catch (RuntimeException e) {
            end(tenant);
            throw e;
        }
    }

    synchronized void begin(String tenant) {
        long passedMillis = clockMillis.getAsLong() - secondStartMillis;
        if (passedMillis >= SECOND_MILLIS) {
            secondStartMillis += passedMillis;
            review(ended * SECOND_MILLIS / passedMillis);
        }
        mostInHand = Math.max(mostInHand, inHand.count());
        inHand.add(tenant, limit);
    }

    synchronized void end(String tenant) {
        inHand.remove(tenant);
        ended++;
    }

    private void review(long rate) {
        boolean wasCrowded = mostInHand >= Math.clamp(Math.max(rate, lastRate) / 2, NARROWEST, limit);
        crowdedSeconds = wasCrowded ? Math.min(crowdedSeconds + 1, CROWDED_SECONDS) : 0;
        limit = crowdedSeconds == CROWDED_SECONDS
                ? Math.clamp(rate / 2, NARROWEST, Integer.MAX_VALUE)
                : Integer.MAX_VALUE;
        lastRate = rate;
        ended = 0;
        mostInHand = 0;
    }
}
