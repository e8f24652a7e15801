package almanac.client;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Repeats some work on a thread of its own. Unlike an executor's, that needs no memory between two rounds, and so outlives any error. */
final class Rounds {
    private Rounds() {}

    /**
     * The caller starts the thread.
     *
     * @param round returns whether to go on. It must be able to follow one that was cut short anywhere
     */
    static Thread every(long millis, String name, BooleanSupplier round) {
        long nanos = TimeUnit.MILLISECONDS.toNanos(millis);
        Thread thread = new Thread(() -> repeat(nanos, round), name);
        thread.setDaemon(true);
        return thread;
    }

    private static void repeat(long nanos, BooleanSupplier round) {
        for (boolean hasFailed = false; ; ) {
            try {
                try {
                    LockSupport.parkNanos(hasFailed ? nanos : 0);
                    while (round.getAsBoolean()) {
                        hasFailed = false;
                        LockSupport.parkNanos(nanos);
                    }
                    return;
                } catch (Throwable failure) {
                    System.Logger.Level level = hasFailed ? System.Logger.Level.DEBUG : System.Logger.Level.WARNING;
                    System.getLogger(Rounds.class.getName())
                            .log(level, Thread.currentThread().getName() + " met a failure, and goes on", failure);
                }
            } catch (Throwable whileLogging) {
                // Memory is still short.
            }
            hasFailed = true;
        }
    }
}
