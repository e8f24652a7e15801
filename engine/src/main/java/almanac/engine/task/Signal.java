package almanac.engine.task;

import almanac.engine.port.Scheduler;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Wakes the tasks that wait for some state to change. */
public final class Signal {
    private record Waiter(BooleanSupplier condition, CompletableFuture<Boolean> woken) {}

    /** Null while nobody waits, which is how most signals spend their lives. */
    private @Nullable Set<Waiter> waiting;

    /** Wakes those whose condition holds now. Conditions must be quick, and must not wait or throw. */
    public void raise() {
        if (waiting != null) {
            waiting.removeIf(waiter ->
                    waiter.condition().getAsBoolean() && waiter.woken().complete(true));
        }
    }

    public boolean hasWaiters() {
        return waiting != null;
    }

    /** Waits until the condition holds or the time is up, and returns whether it holds. */
    public boolean awaitUntil(Scheduler scheduler, BooleanSupplier condition, long millis) {
        return awaitUntil(scheduler, condition, millis, _ -> {});
    }

    /** The same for a condition that may also come true unannounced. {@code waker} is given what wakes this waiter alone, on any thread. */
    public boolean awaitUntil(Scheduler scheduler, BooleanSupplier condition, long millis, Consumer<Runnable> waker) {
        scheduler.requireCurrent();
        long deadline = scheduler.monotonicMillis() + millis;
        while (!condition.getAsBoolean()) {
            long left = deadline - scheduler.monotonicMillis();
            if (left <= 0) {
                return false;
            }
            Waiter waiter = new Waiter(condition, new CompletableFuture<>());
            if (waiting == null) {
                waiting = new LinkedHashSet<>();
            }
            waiting.add(waiter);
            waker.accept(() -> waiter.woken().complete(true));
            scheduler.awaitDone(waiter.woken(), left);
            if (waiting != null) {
                waiting.remove(waiter);
                waiting = waiting.isEmpty() ? null : waiting;
            }
        }
        return true;
    }
}
