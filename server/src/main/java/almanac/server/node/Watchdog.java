package almanac.server.node;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Notices that a scheduler is wedged: a task waits for its turn, and for a minute none has got one.
 *
 * <p>The minute is not the clock's. A look counts for a second at most, so a pause of the whole process counts as one look. While the
 * task that has the turn is running, only its processor time counts, so neither a busy machine nor a slow disk does. One thread.
 */
final class Watchdog {
    static final long LOOK_MILLIS = 1000;
    static final int WEDGED_LOOKS = 60;

    private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(LOOK_MILLIS);

    private final TaskScheduler scheduler;
    private final Consumer<Throwable> onWedged;
    private CompletableFuture<Boolean> probe = CompletableFuture.completedFuture(true);
    private long turns;
    private long stuckNanos;

    /** At the last look, or the greatest number if that found progress. */
    private long cpuNanos = Long.MAX_VALUE;

    Watchdog(TaskScheduler scheduler, Consumer<Throwable> onWedged) {
        this.scheduler = scheduler;
        this.onWedged = onWedged;
    }

    void look() {
        long turnsNow = scheduler.turns();
        if (probe.isDone() || turnsNow != turns) {
            turns = turnsNow;
            stuckNanos = 0;
            cpuNanos = Long.MAX_VALUE;
            probe = probe.isDone() ? scheduler.spawn(() -> true) : probe;
            return;
        }
        Thread holder = scheduler.holder();
        long cpuNanosNow = scheduler.carrier().cpuNanos().getAsLong();
        boolean runs = holder != null && holder.getState() == Thread.State.RUNNABLE;
        stuckNanos += runs ? Math.clamp(cpuNanosNow - Math.min(cpuNanos, cpuNanosNow), 0, LOOK_NANOS) : LOOK_NANOS;
        cpuNanos = cpuNanosNow;
        if (stuckNanos >= WEDGED_LOOKS * LOOK_NANOS) {
            Throwable wedge = new IllegalStateException(
                    "The thread " + scheduler.carrier().name() + " has begun no task for a minute");
            if (holder != null) {
                wedge.setStackTrace(holder.getStackTrace());
            }
            onWedged.accept(wedge);
        }
    }
}
