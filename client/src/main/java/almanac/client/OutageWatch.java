package almanac.client;

import io.netty.channel.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Finds out within 50 ms that no node answers a lane at all, for a client that would then rather do without. Silence is counted in
 * ticks, so that a pause of this process isn't taken for it. Nodes that owe nothing are pinged, so that one slow lookup isn't either.
 * Only its lane's thread touches it, but for {@link #isOut}.
 */
final class OutageWatch {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final int TICKS_TO_PING = 2;
    private static final int TICKS_TO_OUTAGE = 6;
    private static final int TICKS_BETWEEN_CALLS = 10;

    /** Thousands of tables have taken 10 s to be followed again at a node that had just started. */
    private static final long RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** When the last outage was found. Any thread may read it. */
    volatile long outAtNanos;

    private final Lane lane;
    private final EventLoop loop;
    private boolean isOn;
    private boolean isTicking;
    private long silentTicks;
    private volatile boolean isOut;
    private volatile long recoveredAtNanos = System.nanoTime();

    OutageWatch(Lane lane, EventLoop loop) {
        this.lane = lane;
        this.loop = loop;
    }

    void turnOn() {
        isOn = true;
    }

    boolean isOn() {
        return isOn;
    }

    /** Whether no node has answered since lookups were last failed for that. */
    boolean isOut() {
        return isOut;
    }

    /** Or an outage has just ended: for as long as it lasted, up to a limit. Any thread. */
    boolean isOutOrRecovering() {
        return isOut || System.nanoTime() - recoveredAtNanos < 0;
    }

    void heard() {
        silentTicks = 0;
        if (isOut) {
            // A moment's silence makes no table stale, and mustn't hide that one is.
            long nowNanos = System.nanoTime();
            recoveredAtNanos = Math.max(recoveredAtNanos, nowNanos + Math.min(RECOVERY_NANOS, nowNanos - outAtNanos));
            isOut = false;
        }
    }

    /** For when lookups begin. It ticks only while some are pending, and through an outage. */
    void watch() {
        if (isOn && !isTicking) {
            isTicking = true;
            loop.schedule(this::tick, isOut ? TICKS_BETWEEN_CALLS * TICK_NANOS : TICK_NANOS, TimeUnit.NANOSECONDS);
        }
    }

    private void tick() {
        isTicking = false;
        if (!isOut && !lane.hasPendingLookups()) {
            silentTicks = 0;
            return;
        }
        if (++silentTicks >= TICKS_TO_PING) {
            lane.callNodes();
        }
        if (!isOut
                && silentTicks >= TICKS_TO_OUTAGE
                && silentTicks >= TICKS_TO_OUTAGE + lane.slowestAnswerNanos() / TICK_NANOS) {
            outAtNanos = System.nanoTime();
            isOut = true;
            lane.failAllForOutage();
        }
        watch();
    }
}
