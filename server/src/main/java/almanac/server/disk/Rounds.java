package almanac.server.disk;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import almanac.engine.port.Troubles;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Repeats work outside the engine's tasks. An executor by itself would end a schedule at its first failure, and tell nobody. Here a
 * failed round is a {@linkplain Troubles trouble}, and the next round follows.
 */
public final class Rounds {
    /** For work that has no node's troubles at hand. Its failures go to the log alone. */
    private static final Troubles LOGGED = new Troubles(() -> System.nanoTime() / 1_000_000);

    private Rounds() {}

    /** One daemon thread. A task that fails on it is logged. */
    public static ScheduledThreadPoolExecutor timer(String name) {
        return timer(name, 1);
    }

    public static ScheduledThreadPoolExecutor timer(String name, int threads) {
        return timer(threads, Thread.ofPlatform().daemon().name(name).factory());
    }

    public static ScheduledThreadPoolExecutor timer(int threads, ThreadFactory factory) {
        return new ScheduledThreadPoolExecutor(threads, factory) {
            @Override
            protected void afterExecute(Runnable task, @Nullable Throwable unused) {
                if (task instanceof Future<?> ended && ended.state() == Future.State.FAILED && !isShutdown()) {
                    LOGGED.failed("run a task", Thread.currentThread().getName(), ended.exceptionNow());
                }
            }
        };
    }

    /** Until the result is cancelled, or the timer is shut down. The first round comes after one pause. */
    public static Future<?> repeat(ScheduledExecutorService timer, String work, long pauseMillis, Runnable round) {
        return repeat(timer, LOGGED, work, pauseMillis, pauseMillis, round);
    }

    public static Future<?> repeat(
            ScheduledExecutorService timer,
            Troubles troubles,
            String work,
            long firstMillis,
            long pauseMillis,
            Runnable round) {
        return timer.scheduleWithFixedDelay(
                () -> troubles.attempt(work, round), firstMillis, pauseMillis, MILLISECONDS);
    }

    /** With a pause that is chosen after each round, until the timer is shut down. */
    public static void repeat(
            ScheduledExecutorService timer,
            Troubles troubles,
            String work,
            long firstMillis,
            LongSupplier pauseMillis,
            Runnable round) {
        Runnable step = () -> {
            troubles.attempt(work, round);
            repeat(timer, troubles, work, pauseMillis.getAsLong(), pauseMillis, round);
        };
        try {
            var _ = timer.schedule(step, firstMillis, MILLISECONDS);
        } catch (RejectedExecutionException _) {
            // Its owner has been closed.
        }
    }
}
