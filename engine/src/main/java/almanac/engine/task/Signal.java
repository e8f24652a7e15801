package almanac.engine.task;

import almanac.engine.port.Scheduler;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Wakes the tasks that wait for some state to change. */
public final class Signal {
    /** Null while nobody waits, which is how most signals spend their lives. */
    private @Nullable Map<CompletableFuture<Boolean>, BooleanSupplier> waiting;

    /** Wakes those whose condition holds now. Conditions must be quick, and must not wait or throw. */
    public void raise() {
        if (waiting != null) {
            waiting.entrySet()
                    .removeIf(waiter ->
                            waiter.getValue().getAsBoolean() && waiter.getKey().complete(true));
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
            CompletableFuture<Boolean> woken = new CompletableFuture<>();
            if (waiting == null) {
                waiting = new LinkedHashMap<>();
            }
            waiting.put(woken, condition);
            scheduler.awaitDone(woken, left);
            if (waiting != null) {
                waiting.remove(woken);
                waiting = waiting.isEmpty() ? null : waiting;
            }
        }
        return true;
    }
}
