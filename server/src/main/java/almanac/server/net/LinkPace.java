package almanac.server.net;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * The rate at which this node sends bulk bytes to one host, learned from how long they wait on the way. Left alone, TCP
 * fills a slow link's queue, and every edit and lookup waits behind it. As in LEDBAT (RFC 6817), the rate rises while the
 * queue is shorter than a target, and falls while it is longer. See journal/link-pace.md. Thread-safe.
 */
final class LinkPace {
    private static final double SECOND = TimeUnit.SECONDS.toNanos(1);

    /** An edit crosses a store node's link several times in its 100 ms. A tick and a segment come on top of this. */
    private static final long TARGET_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

    /** On a path with this round trip, the rate moves half as fast. */
    private static final double LONG_PATH_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** An upload must end whatever else fills the link. */
    static final double LEAST_BYTES_PER_SECOND = 3e6;

    private static final double FIRST_BYTES_PER_SECOND = 50e6;

    /** With no queue the rate grows by this power of e in a second, and with twice the target it falls so. */
    private static final double GAIN = 2;

    /** A queue that stays so long at the least rate is someone else's. It is excused until a shorter one is seen. */
    private static final long HELPLESS_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Through a queue, acknowledgements keep coming. If so many segments' are overdue, one of the machines is held up instead. */
    private static final int OVERDUE_SEGMENTS = 4;

    /** Such hold-ups are averaged over this long. */
    private static final double HOLD_UP_SECONDS = 0.5;

    /** A machine that is held up half the time has been silent, on average, for this part of a hold-up. */
    private static final int HOLD_UP_PART = 4;

    /** A longer queue would itself keep connections silent, and so excuse itself. */
    private static final double MOST_HOLD_UP_NANOS = TimeUnit.MILLISECONDS.toNanos(12);

    private static final double RECENT_SECONDS = 0.05;

    /** What the kernel knows of a connection. The counts of bytes run from its start. */
    record Progress(long sentBytes, long acknowledgedBytes, int segmentBytes, long leastRoundTripNanos) {}

    private record Mark(long nanos, long sentBytes) {}

    private final double mostHoldUpNanos;
    private double rate = FIRST_BYTES_PER_SECOND;
    private long usualQueueNanos;
    private long excusedNanos;
    private double usualSilenceNanos;
    private long helplessSinceNanos;
    private boolean helpless;
    private int flows;

    LinkPace() {
        this(0);
    }

    private LinkPace(double mostHoldUpNanos) {
        this.mostHoldUpNanos = mostHoldUpNanos;
    }

    /**
     * It lets a queue stand that is about as long as the machines' hold-ups, since a replace waits for its slowest copy. On a
     * store node's links that gains nothing, and delays every edit: see journal/cluster-limits.md.
     */
    static LinkPace betweenCopies() {
        return new LinkPace(MOST_HOLD_UP_NANOS);
    }

    /** One connection while it has bytes to send. All share the host's rate. */
    final class Flow {
        private final ArrayDeque<Mark> unacknowledged = new ArrayDeque<>();
        private Mark last;
        private double recentBytes;
        private double recentSeconds;
        private long acknowledgedBytes;
        private long heardAtNanos;

        private Flow(long sentBytes, long nowNanos) {
            last = new Mark(nowNanos, sentBytes);
            acknowledgedBytes = sentBytes;
            heardAtNanos = nowNanos;
        }

        /** Call it every few milliseconds. Returns the most bytes a second that the connection may send until the next call. */
        double pace(Progress progress, long nowNanos) {
            // A thread that was held up has seen nothing of the time between.
            double seconds = Math.min((nowNanos - last.nanos) / SECOND, RECENT_SECONDS);
            double kept = 1 - seconds / RECENT_SECONDS;
            recentBytes = kept * recentBytes + (progress.sentBytes - last.sentBytes);
            recentSeconds = kept * recentSeconds + seconds;
            Mark now = new Mark(nowNanos, progress.sentBytes);
            if (now.sentBytes > last.sentBytes) {
                unacknowledged.add(now);
            }
            last = now;
            heardAtNanos = progress.acknowledgedBytes > acknowledgedBytes ? nowNanos : heardAtNanos;
            acknowledgedBytes = progress.acknowledgedBytes;
            long queueNanos = Math.max(0, waitNanos(progress) - progress.leastRoundTripNanos);
            // On a long path the news comes late, and a tight target or quick steps would make the rate swing.
            return adjust(
                    nowNanos - heardAtNanos,
                    progress.segmentBytes,
                    queueNanos,
                    TARGET_NANOS + progress.leastRoundTripNanos / 2,
                    recentSeconds > 0 ? recentBytes / recentSeconds : 0,
                    seconds / (1 + progress.leastRoundTripNanos / LONG_PATH_NANOS));
        }

        /** The age of the oldest byte on the way. The kernel's smoothed round trip tells of a queue some 100 ms later. */
        private long waitNanos(Progress progress) {

            // A receiver waits up to 40 ms for a second segment before it acknowledges one, so a lone one tells
            // nothing.
            long excusedBytes = progress.acknowledgedBytes + progress.segmentBytes;
            while (!unacknowledged.isEmpty() && unacknowledged.getFirst().sentBytes <= excusedBytes) {
                Mark oldest = unacknowledged.removeFirst();
                if (oldest.sentBytes <= progress.acknowledgedBytes) {
                    noteQueue(last.nanos - oldest.nanos - progress.leastRoundTripNanos, last.nanos);
                }
            }
            return unacknowledged.isEmpty() ? 0 : last.nanos - unacknowledged.getFirst().nanos;
        }

        void end() {
            synchronized (LinkPace.this) {
                flows--;
            }
        }
    }

    synchronized Flow begin(long sentBytes, long nowNanos) {
        flows++;
        return new Flow(sentBytes, nowNanos);
    }

    /** Takes the wait of bytes that have arrived. */
    private synchronized void noteQueue(long queueNanos, long nowNanos) {
        if (!helpless) {
            helplessSinceNanos = nowNanos;
        }
        usualQueueNanos += (queueNanos - usualQueueNanos) / 8;
        helpless = rate < 1.5 * LEAST_BYTES_PER_SECOND && usualQueueNanos > excusedNanos + TARGET_NANOS;
        boolean foreign = helpless && nowNanos - helplessSinceNanos > HELPLESS_NANOS;
        excusedNanos = foreign ? usualQueueNanos : Math.clamp(usualQueueNanos, 0, excusedNanos);
    }

    private synchronized double adjust(
            long silentNanos,
            int segmentBytes,
            long queueNanos,
            long targetNanos,
            double flowRate,
            double flowSeconds) {
        double seconds = flowSeconds / flows;
        boolean isHeldUp = silentNanos / SECOND * rate / flows >= OVERDUE_SEGMENTS * (double) segmentBytes;
        usualSilenceNanos +=
                ((isHeldUp ? Math.min(silentNanos, queueNanos) : 0) - usualSilenceNanos) * seconds / HOLD_UP_SECONDS;

        // Someone else's queue varies, so it widens the target too.
        double fullness = Math.max(0, queueNanos - excusedNanos)
                / (targetNanos + excusedNanos / 2.0 + Math.min(mostHoldUpNanos, HOLD_UP_PART * usualSilenceNanos));

        // A rate that isn't used isn't tested, so it must not grow.
        if (fullness > 1 ? !isHeldUp : flowRate > rate / flows / 2) {
            // The constant part favours the slower of two senders, until they are level.
            rate += seconds * (GAIN * rate * Math.max(1 - fullness, -2) + LEAST_BYTES_PER_SECOND);
        }
        rate = Math.max(rate, LEAST_BYTES_PER_SECOND);
        // This acts at once and leaves no trace, so a short stall of either machine costs little.
        double brake = Math.clamp(fullness * fullness, 1, 16);
        return Math.max(rate / brake, LEAST_BYTES_PER_SECOND) / flows;
    }
}
