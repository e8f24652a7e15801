package almanac.client;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Decides, piece by piece, whether a client's files are packed on their way. Except to a loopback address they are at first, and stay so while the packers have time to spare. Otherwise it counts the file bytes that all its calls
 * get through, keeps to the way that was faster, and tries the other ever more seldom. Thread-safe.
 */
final class Packing {
    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(150);
    private static final int LEAST_WINDOW_PIECES = 4;
    private static final int TRIAL_WINDOWS = 3;
    private static final int STAY_GROWTH = 4;
    private static final int LONGEST_STAY_WINDOWS = 128;

    /** A change of way must win by more than noise. */
    private static final double MARGIN = 1.15;

    /** About what one thread unpacks. */
    private static final double FAST_BYTES_PER_NANO = 0.6;

    /** There a slow pace is mostly that of the cluster, whose cores packing would take. Less than this suggests a tunnel. */
    private static final double FAST_ON_LOOPBACK = 0.06;

    /** One thread packs faster than this, so a slower link gains whatever the bursts and pauses of a trial suggest. */
    private static final double SLOW_BYTES_PER_NANO = 0.2;

    /** While the packers are less busy than this, it is not they who set the pace. */
    private static final double BUSY_SHARE = 0.75;

    private enum Phase {
        STAYING,
        /** The buffers on the way still hold the other kind of piece, which would falsify the count. */
        SETTLING,
        /** A first look at plain pieces, which are dear on a slow link. */
        GLANCING,
        TRYING
    }

    private final LongSupplier nanoClock;
    private final LongSupplier packerClock;
    private final boolean toLoopback;
    private Phase phase = Phase.STAYING;
    private boolean packs;
    private boolean isFast;
    private int stayWindows = 1;
    private int windowsLeft = 1;
    private double rateToBeat;
    private double packedRate;
    private long packerNanos;
    private int calls;
    private long countedAtNanos;
    private long bytes;
    private long nanos;
    private long windowNanos;
    private int windowPieces;

    /** @param packerClock runs as fast as the share of the packers that are at work */
    Packing(LongSupplier nanoClock, LongSupplier packerClock, boolean toLoopback) {
        this.nanoClock = nanoClock;
        this.packerClock = packerClock;
        this.toLoopback = toLoopback;
        this.packs = !toLoopback;
        this.packerNanos = packerClock.getAsLong();
    }

    /** Whether plain pieces have lately gone too fast for packing to be worth a trial. */
    synchronized boolean isNeedless() {
        return isFast;
    }

    synchronized boolean packs() {
        return packs;
    }

    /** So many pieces of each call keep the packers busy. More would only outlive collections. */
    synchronized int piecesAhead() {
        return packs ? Math.max(2, ZstdFrames.THREADS / Math.max(1, calls)) : 1;
    }

    /** Time counts only between a call's beginning and its end. */
    synchronized void callBegan() {
        countTime();
        calls++;
    }

    synchronized void callEnded() {
        countTime();
        calls--;
    }

    /** Notes that a connection has taken so much more of a file. */
    synchronized void sent(int fileBytes) {
        countTime();
        bytes += fileBytes;
        if (++windowPieces >= LEAST_WINDOW_PIECES && windowNanos >= WINDOW_NANOS) {
            windowPieces = 0;
            windowNanos = 0;
            if (--windowsLeft == 0) {
                endPhase((double) bytes / nanos);
                bytes = 0;
                nanos = 0;
            }
        }
    }

    /** For a body that is sent as it is. It is told how far each attempt has come. */
    LongConsumer watching() {
        AtomicLong before = new AtomicLong();
        return position -> sent((int) Math.max(0, position - before.getAndSet(position)));
    }

    private void countTime() {
        long now = nanoClock.getAsLong();
        long passed = calls == 0 ? 0 : now - countedAtNanos;
        countedAtNanos = now;
        nanos += passed;
        windowNanos += passed;
    }

    /** Plain pieces that go so fast are not worth a trial. */
    private double fastRate() {
        return toLoopback ? FAST_ON_LOOPBACK : Math.max(FAST_BYTES_PER_NANO, packedRate);
    }

    private boolean isPackingBetter(double packed, double plain) {
        return toLoopback ? plain < FAST_ON_LOOPBACK : plain < SLOW_BYTES_PER_NANO || plain < MARGIN * packed;
    }

    /** Then plain pieces could gain nothing, and a trial of them is as likely to mislead. */
    private boolean hasPackersToSpare(double rate) {
        long before = packerNanos;
        packerNanos = packerClock.getAsLong();
        return packs && !toLoopback && packerNanos - before < BUSY_SHARE * nanos && rate < FAST_BYTES_PER_NANO * calls;
    }

    private void endPhase(double rate) {
        isFast = phase == Phase.STAYING && !packs && rate >= fastRate();
        boolean staysPacked = hasPackersToSpare(rate);
        packedRate = packs && phase != Phase.SETTLING ? rate : packedRate;
        windowsLeft = 1;
        boolean won = packs ? staysPacked || isPackingBetter(rate, rateToBeat) : !isPackingBetter(rateToBeat, rate);
        if (phase == Phase.SETTLING && !packs) {
            phase = Phase.GLANCING;
        } else if (phase == Phase.SETTLING || (phase == Phase.GLANCING && won)) {
            phase = Phase.TRYING;
            windowsLeft = TRIAL_WINDOWS;
        } else if (phase != Phase.STAYING) {
            packs = won == packs;
            stayWindows = won ? STAY_GROWTH : Math.min(STAY_GROWTH * stayWindows, LONGEST_STAY_WINDOWS);
            windowsLeft = stayWindows;
            phase = Phase.STAYING;
        } else if (packs ? !staysPacked : rate < fastRate()) {
            rateToBeat = rate;
            packs = !packs;
            phase = Phase.SETTLING;
        } else {
            windowsLeft = STAY_GROWTH;
        }
    }
}
