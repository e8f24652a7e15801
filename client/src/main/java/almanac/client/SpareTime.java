package almanac.client;

import java.util.concurrent.TimeUnit;

/**
 * Tells whether some threads have lately worked for under half of their time. Reading and sending need the other half of the cores.
 * This steers work and nothing else. Thread-safe.
 */
final class SpareTime {
    /** Longer than the bursts in which a connection takes its bytes. */
    private static final long MEMORY_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    private final int threads;

    /** When half of the threads would have done all the work so far. */
    private long doneAtNanos;

    SpareTime(int threads, long nowNanos) {
        this.threads = threads;
        this.doneAtNanos = nowNanos - MEMORY_NANOS;
    }

    synchronized boolean isLeft(long nowNanos) {
        return doneAtNanos - nowNanos < 0;
    }

    synchronized void worked(long startNanos, long endNanos) {
        long owedNanos = Math.max(doneAtNanos - endNanos, -MEMORY_NANOS) + 2 * (endNanos - startNanos) / threads;
        doneAtNanos = endNanos + Math.min(owedNanos, MEMORY_NANOS);
    }
}
