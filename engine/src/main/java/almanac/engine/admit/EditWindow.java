package almanac.engine.admit;

import java.util.function.LongSupplier;

/**
 * The bytes of edits that one tenant may have under way at a committer. A share of memory doesn't share time, so this
 * narrows while quiet tenants' edits are slow. Otherwise it widens, and a tenant that harms nobody has the whole committer.
 */
final class EditWindow implements Lines.Width {
    /** About 50 edits of one row. */
    private static final long LEAST_BYTES = 64 << 10;

    /** More of one tenant's edits than this would wait in tables' queues for longer than they may. */
    private static final long WIDEST_BYTES = 64 << 20;

    /** A mean above this puts the tail near the 100 ms in which an edit should be visible. */
    private static final long SLOW_MILLIS = 30;

    /** Where even the fastest edit is slow, as with a distant store, it takes this many times as long to count. */
    private static final int SLOW_FACTOR = 3;

    private static final long FASTEST_SPAN_MILLIS = 30_000;

    /** After so long without harm it opens wide, or it would hold back the backlog of the next election. */
    private static final long CALM_MILLIS = 5000;

    /** About 2,000 edits. */
    private static final double RECENT_BYTES = 2 << 20;

    /** Of the recent edits, those of tenants that were not quiet. */
    private double busyShare;

    private long bytes = WIDEST_BYTES;
    private long narrowedAtMillis = Long.MIN_VALUE;
    private double meanMillis;
    private long fastestMillis = Integer.MAX_VALUE;
    private long fastestBeforeMillis = Integer.MAX_VALUE;
    private long spanEndMillis = Long.MIN_VALUE;

    @Override
    public long at(long nowMillis) {
        if (nowMillis - CALM_MILLIS > narrowedAtMillis) {
            bytes = WIDEST_BYTES;
        }
        return bytes;
    }

    @Override
    public long quiet() {
        return LEAST_BYTES;
    }

    /** An eighth wider for each window that passes. */
    @Override
    public void passed(long editBytes) {
        bytes = Math.min(WIDEST_BYTES, bytes + editBytes / 8);
    }

    @Override
    public void ended(long editBytes, boolean wasQuiet) {
        busyShare += ((wasQuiet ? 0 : 1) - busyShare) * Math.min(1, editBytes / RECENT_BYTES);
    }

    /** An edit that began before the last narrowing says nothing new. */
    @Override
    public void observe(long startMillis, long endMillis, LongSupplier busiest) {
        long millis = endMillis - startMillis;
        long slowMillis = Math.max(SLOW_MILLIS, SLOW_FACTOR * fastest(endMillis, millis));
        if (startMillis <= narrowedAtMillis) {
            return;
        }
        // Capped, so that one edit that is slow for a reason of its own changes nothing.
        meanMillis += (Math.min(millis, 4 * slowMillis) - meanMillis) / 8;
        if (meanMillis > slowMillis) {
            long mostBytes = busiest.getAsLong();
            if (mostBytes > LEAST_BYTES) {
                long fittingBytes = Math.min(mostBytes, bytes) * slowMillis / Math.max(millis, slowMillis);
                bytes = Math.max(leastBytes(millis, slowMillis), fittingBytes * 3 / 4);
            }
            narrowedAtMillis = endMillis;
            meanMillis = slowMillis;
        }
    }

    /**
     * While most edits are quiet tenants', the cause may well be another, such as a slow node. A fixed window would then let fewer edits
     * pass the slower they are, so it keeps room for about 3,000 a second.
     */
    private long leastBytes(long millis, long slowMillis) {
        return busyShare > 0.5
                ? LEAST_BYTES
                : Math.min(WIDEST_BYTES, 2 * LEAST_BYTES * Math.max(millis, slowMillis) / slowMillis);
    }

    /** The fastest quiet edit of this span and the one before. */
    private long fastest(long nowMillis, long millis) {
        if (nowMillis > spanEndMillis) {
            spanEndMillis = nowMillis + FASTEST_SPAN_MILLIS;
            fastestBeforeMillis = fastestMillis;
            fastestMillis = millis;
        }
        fastestMillis = Math.min(fastestMillis, millis);
        return Math.min(fastestMillis, fastestBeforeMillis);
    }
}
