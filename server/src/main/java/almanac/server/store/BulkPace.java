package almanac.server.store;

import java.util.concurrent.TimeUnit;

/**
 * The rate that bulk writes must keep to, learned from the prompt writes on the same disk. A cloud disk that is asked for
 * more than its allowance stops every write for a while, however few are in flight, so only a lower rate helps. There is
 * no limit until prompt writes stall. Then the rate is cut, and regained slowly at first, since each probe of the disk's
 * limit costs a stall. Thread-safe.
 */
final class BulkPace {
    private static final long SECOND = TimeUnit.SECONDS.toNanos(1);

    /** A write has stalled if it took this much longer than twice the usual. An edit makes several in a row. */
    private static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(35);

    /** Each thread that a prompt write passes may wake as late as a slice has. That is no stall of the disk. */
    private static final int WAKE_UPS = 4;

    private static final double CUT = 0.7;

    /** The rate is back where it was after four fifths of this, and 256 times as high after twice this. */
    private static final double DOUBLING_NANOS = 20.0 * SECOND;

    /** If the disk stalls again only once the rate has grown, it has a cap. The next probe is then so much later. */
    private static final int CAP_FACTOR = 16;

    /** A cap may fall, so the rate that the disk has shown counts for half after so much time in stalls. */
    private static final double DOUBTED_NANOS = 0.5 * SECOND;

    /** An upload must end even if something else keeps the disk busy. */
    private static final double LEAST_BYTES_PER_SECOND = 4 << 20;

    private static final long FORGOTTEN_NANOS = 2 * SECOND;
    private static final int SLICES_PER_SECOND = 100;

    private double cutRate = Double.POSITIVE_INFINITY;
    private boolean capped;

    /** The last stall came beside a mere trickle, so it tells of something else on the disk, and the limit ends with such stalls. */
    private boolean isForeign;

    private long cutNanos;
    private long stallEndNanos;
    private long bytesSinceStall;
    private double servedRate;
    private long nextSliceNanos;
    private long heldBackNanos;
    private long usualNanos;
    private double recentRate;
    private long recentAtNanos;
    private double worstLateNanos;
    private long wokeNanos;

    BulkPace(long nowNanos) {
        stallEndNanos = nowNanos - FORGOTTEN_NANOS;
        recentAtNanos = nowNanos;
        wokeNanos = nowNanos;
    }

    synchronized void promptWriteEnded(long startNanos, long nowNanos) {
        long tookNanos = nowNanos - startNanos;
        boolean stalled = tookNanos > STALL_NANOS + 2 * usualNanos + WAKE_UPS * lateNanos(nowNanos);
        double rate = recentRate(startNanos);
        if (rate < LEAST_BYTES_PER_SECOND / 2) {
            usualNanos += (tookNanos - usualNanos) / 64;
        } else if (stalled && startNanos - stallEndNanos >= 0) {
            double limit = limit(nowNanos);
            // Any disk has a hiccup now and then.
            if (Double.isFinite(limit) || startNanos - stallEndNanos < SECOND) {
                double stalledRate = Math.min(limit, rate);
                capped = stalledRate > 1.1 * cutRate;
                isForeign = stalledRate < 2 * LEAST_BYTES_PER_SECOND;
                noteServed(Double.isFinite(limit), tookNanos, nowNanos);
                cutRate = Math.max(LEAST_BYTES_PER_SECOND, Math.min(limit, CUT * Math.max(stalledRate, servedRate)));
                cutNanos = nowNanos;
                heldBackNanos = nowNanos;
                nextSliceNanos = nowNanos;
            }
            stallEndNanos = nowNanos;
            bytesSinceStall = 0;
        }
    }

    /** Books a slice, and returns how many nanoseconds it must wait. */
    synchronized long book(long bytes, long nowNanos) {
        bytesSinceStall += bytes;
        recentRate = recentRate(nowNanos) + 2.0 * bytes;
        recentAtNanos = nowNanos;
        double limit = limit(nowNanos);
        if (Double.isInfinite(limit)) {
            return 0;
        }
        long waitNanos = Math.max(0, nextSliceNanos - nowNanos);
        heldBackNanos = waitNanos > 0 ? nowNanos + waitNanos : heldBackNanos;
        nextSliceNanos = nowNanos + waitNanos + (long) (SECOND * (bytes / limit));
        return waitNanos;
    }

    /** A slice that had to wait has woken. */
    synchronized void woke(long dueNanos, long nowNanos) {
        worstLateNanos = Math.max(lateNanos(nowNanos), (double) (nowNanos - dueNanos));
        wokeNanos = nowNanos;
    }

    /** A slow disk must not have more than a moment's worth ahead of a prompt write either. */
    synchronized long mostSliceBytes(long nowNanos) {
        return (long) (limit(nowNanos) / SLICES_PER_SECOND);
    }

    /** A limit that has held nothing back for a while says nothing of the next upload, unless it is a cap. */
    private double limit(long nowNanos) {
        double doublings = Math.pow((nowNanos - cutNanos) / (DOUBLING_NANOS * (capped ? CAP_FACTOR : 1)), 3);
        if (Double.isInfinite(cutRate)
                || (isForeign && nowNanos - cutNanos > FORGOTTEN_NANOS)
                || (nowNanos - heldBackNanos > FORGOTTEN_NANOS && !(capped && doublings < 1))) {
            cutRate = Double.POSITIVE_INFINITY;
            return cutRate;
        }
        return cutRate * Math.pow(2, doublings);
    }

    /**
     * An allowance is spent at a stall, so what the disk takes until the next is within its cap. Stalls far below that rate have
     * another cause, and cutting for each would end at the floor.
     */
    private void noteServed(boolean wasLimited, long stalledNanos, long nowNanos) {
        double earlier = wasLimited ? servedRate * Math.pow(0.5, stalledNanos / DOUBTED_NANOS) : 0;
        servedRate = Math.max(earlier, (double) bytesSinceStall * SECOND / (nowNanos - stallEndNanos));
    }

    private double lateNanos(long nowNanos) {
        return worstLateNanos * Math.exp((double) (wokeNanos - nowNanos) / FORGOTTEN_NANOS);
    }

    /** Bytes a second, over about the last half second. */
    private double recentRate(long nowNanos) {
        return recentRate * Math.exp(-2.0 * Math.max(0, nowNanos - recentAtNanos) / SECOND);
    }
}
