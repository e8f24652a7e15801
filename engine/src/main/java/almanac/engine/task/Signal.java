package almanac.engine.task;

import almanac.engine.port.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Wakes the tasks that wait for some state to change. */
public final class Signal {
    private @Nullable CompletableFuture<Boolean> next;

    public void raise() {
        CompletableFuture<Boolean> waiting = next;
        if (waiting != null) {
            next = null;
            waiting.complete(true);
        }
    }

    /** Waits until the condition holds or the time is up, and returns whether it holds. */
    public boolean awaitUntil(Scheduler scheduler, BooleanSupplier condition, long millis) {
        long deadline = scheduler.monotonicMillis() + millis;
        while (!condition.getAsBoolean()) {
            long left = deadline - scheduler.monotonicMillis();
            if (left <= 0) {
                return false;
            }
            if (next == null) {
                next = new CompletableFuture<>();
            }
            scheduler.awaitDone(next, left);
        }
        return true;
    }
}
