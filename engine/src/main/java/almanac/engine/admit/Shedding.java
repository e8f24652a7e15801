package almanac.engine.admit;

import java.util.function.LongSupplier;

/**
 * Limits the requests of one kind that a node has in hand, once clients give up before their answers. Clients that send again
 * without a bound would otherwise keep it working for nobody, for good. Patient clients alone never meet the limit. Any thread.
 */
public final class Shedding {

    /** At this many times its narrowest, it is no limit. */
    private static final int WIDEST_FACTOR = 256;

    /** With the widening by answers, it settles at four times its narrowest where a tenth of the requests are given up. */
    private static final double NARROWING = 0.99;

    /** After so long in which none was given up, it opens wide. */
    private static final long CALM_MILLIS = 10_000;

    private final int narrowest;
    private final int widest;
    private final LongSupplier clockMillis;
    private final InHand inHand = new InHand();
    private double limit;
    private long givenUpAtMillis;

    public Shedding(int narrowest, LongSupplier clockMillis) {
        this.narrowest = narrowest;
        this.widest = narrowest * WIDEST_FACTOR;
        this.clockMillis = clockMillis;
        this.limit = widest;
    }

    /** Throws 429 if the node has enough in hand, and this tenant its share of that. Otherwise {@link #end} must follow. */
    public synchronized void begin(String tenant) {
        if (limit < widest && clockMillis.getAsLong() - givenUpAtMillis > CALM_MILLIS) {
            limit = widest;
        }
        inHand.add(tenant, limit < widest ? limit : Double.POSITIVE_INFINITY);
    }

    public synchronized void end(String tenant, boolean wasGivenUp) {
        inHand.remove(tenant);
        if (wasGivenUp) {
            givenUpAtMillis = clockMillis.getAsLong();
        }
        limit = Math.clamp(
                wasGivenUp ? limit * NARROWING : limit + (double) narrowest / WIDEST_FACTOR, narrowest, widest);
    }

    /** Whether it pays to look for each request's client, which delays the request. However many are in hand, it doesn't until one has been given up. */
    public synchronized boolean isStrained() {
        return (inHand.count() > narrowest && limit < widest) || limit < widest / 4.0;
    }
}
