package almanac.engine.admit;

import org.jspecify.annotations.Nullable;

/**
 * The admission of one connection whose commands are answered in order. Its queue is its unread input, so all that can be decided is
 * whether to refuse the command at its head.
 *
 * <p>The measure is the input's <em>span</em>: how long the client went on sending after that command. A client that sends a batch and
 * waits for the replies limits itself, and is never refused. Nor is one with which the node is catching up, as after a pause or while
 * its code is being compiled. One that leaves the node ever further behind for over a second is overloading it.
 * Its commands are then refused while the span is over a few milliseconds, the sooner the more their tenant has lately been
 * served. So the newest input is always there to be worked on, and a quiet tenant on the same connection hardly waits.
 * It belongs to the connection's thread.
 */
public final class Pipeline {
    /** A connection that hasn't run dry for so long is behind. It should then read on, or the span would lie unseen in the socket. */
    private static final long BEHIND_MILLIS = 100;

    private static final long LONG_SPAN_MICROS = 250_000;

    /** Answers that are so late must come sooner with time, even if the client's own limit keeps them from coming later. */
    private static final long USELESS_SPAN_MICROS = 1000 * Work.LOOKUP.patienceMillis;

    private static final long GRACE_MILLIS = 1500;

    /** The bounds of the span at which a tenant with the typical share is refused. */
    private static final long LEAST_TARGET_MICROS = 2000;

    private static final long MOST_TARGET_MICROS = 16_000;

    /** The refusals end after such a period in which they were under a tenth of the input. */
    private static final long REVIEW_MILLIS = 500;

    /** For so long after that, there is no grace. */
    private static final long RELAPSE_MILLIS = 3000;

    private final Runnable onRefusals;
    private long dryAtMillis;

    /** When the grace began, and the span then and halfway through it. */
    private long graceAtMillis;

    private long firstSpanMicros;
    private long middleSpanMicros;
    private boolean wasDry = true;
    private boolean isBehind;

    /** Null unless it is overloaded. */
    private @Nullable RecentShares shares;

    private long reviewedAtMillis = Long.MIN_VALUE / 2;
    private long targetMicros = MOST_TARGET_MICROS;
    private boolean hasIdled;
    private long servedBytes;
    private long refusedBytes;

    Pipeline(Runnable onRefusals) {
        this.onRefusals = onRefusals;
    }

    /** After a turn that left no input waiting, or none that waits for the node. This is all that most turns cost. */
    public void ranDry() {
        wasDry = true;
        hasIdled = true;
        isBehind = false;
    }

    /**
     * After any other turn.
     *
     * @param hasUnseen whether it has read all that it may hold, so that the span is longer than it seems
     */
    public void leftInput(long nowMillis, long lastArrivalMillis, long spanMicros, boolean hasUnseen) {
        dryAtMillis = wasDry ? nowMillis : dryAtMillis;
        boolean isSending = 1000 * (nowMillis - lastArrivalMillis) < LONG_SPAN_MICROS;
        boolean isLong = isBehind && isSending && (hasUnseen || spanMicros > LONG_SPAN_MICROS);
        wasDry = false;
        isBehind = nowMillis - dryAtMillis >= BEHIND_MILLIS;
        boolean isGraceOver = nowMillis - graceAtMillis >= GRACE_MILLIS;
        if (shares == null
                && isLong
                && ((isGraceOver && (hasUnseen || isLosing(spanMicros)))
                        || nowMillis - reviewedAtMillis < RELAPSE_MILLIS)) {
            beginRefusing(nowMillis);
        }
        if (!isLong || isGraceOver || shares != null) {
            graceAtMillis = nowMillis;
            firstSpanMicros = spanMicros;
        }
        middleSpanMicros = nowMillis - graceAtMillis <= GRACE_MILLIS / 2 ? spanMicros : middleSpanMicros;
    }

    /** In a surge the span grows evenly. On cold code it grows ever more slowly, and then shrinks. */
    private boolean isLosing(long spanMicros) {
        long earlierGrowth = middleSpanMicros - firstSpanMicros;
        long laterGrowth = spanMicros - middleSpanMicros;
        return spanMicros >= USELESS_SPAN_MICROS
                ? laterGrowth > -LONG_SPAN_MICROS / 2
                : spanMicros > firstSpanMicros && laterGrowth > 0 && 3 * laterGrowth > 2 * earlierGrowth;
    }

    private void beginRefusing(long nowMillis) {
        shares = new RecentShares();
        reviewedAtMillis = nowMillis;
    }

    /** Whether it should read further ahead than usual. */
    public boolean isBehind() {
        return isBehind || shares != null;
    }

    /** Whether {@link #refuses} must be asked for each command. */
    public boolean isOverloaded() {
        return shares != null;
    }

    /** Before each turn of an overloaded connection. Returns whether a period has ended. */
    public boolean review(long nowMillis) {
        if (nowMillis - reviewedAtMillis < REVIEW_MILLIS) {
            return false;
        }
        boolean wasSilent = nowMillis - reviewedAtMillis > RELAPSE_MILLIS;
        if (9 * refusedBytes <= servedBytes || wasSilent) {
            shares = null;
        } else {
            onRefusals.run();
        }
        // A client that sends in bursts needs more kept in store, or the node idles between them.
        targetMicros =
                Math.clamp(hasIdled ? 2 * targetMicros : targetMicros / 2, LEAST_TARGET_MICROS, MOST_TARGET_MICROS);
        hasIdled = false;
        reviewedAtMillis = wasSilent ? reviewedAtMillis : nowMillis;
        servedBytes = 0;
        refusedBytes = 0;
        return true;
    }

    /** Unless it refuses, {@link #served} must follow. */
    public boolean refuses(int tenantHash, int commandBytes, long spanMicros, boolean hasUnseen) {
        long micros = Math.max(spanMicros, hasUnseen ? 4 * targetMicros : 0);
        boolean refuses = shares != null && shares.refuseAbove(tenantHash, commandBytes, targetMicros, micros);
        refusedBytes += refuses ? commandBytes : 0;
        return refuses;
    }

    /** A command's timeout has run out. On a connection that is behind, a grace would only leave each later one too little time. */
    public void missed(long nowMillis, int commandBytes) {
        if (shares == null && isBehind) {
            beginRefusing(nowMillis);
        }
        refusedBytes += shares == null ? 0 : commandBytes;
    }

    public void served(int tenantHash, int commandBytes) {
        if (shares != null) {
            shares.add(tenantHash, commandBytes);
            servedBytes += commandBytes;
        }
    }
}
