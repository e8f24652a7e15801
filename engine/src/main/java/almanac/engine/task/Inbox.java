package almanac.engine.task;

import almanac.engine.port.Scheduler;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/** Lets work into the engine that is so frequent that a task each would count. One task begins all that has gathered. */
public final class Inbox {
    /** Other tasks get their turn after this many. */
    private static final int AT_ONCE = 512;

    private final Scheduler scheduler;
    private final Queue<Runnable> gathered = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isDue = new AtomicBoolean();

    public Inbox(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Any thread. {@code begin} runs in a task, and must not wait. The caller has charged for what it holds. */
    public <T> CompletableFuture<T> submit(Supplier<CompletableFuture<T>> begin) {
        CompletableFuture<T> result = new CompletableFuture<>();
        gathered.add(() -> {
            try {
                begin.get().whenComplete((value, failure) -> {
                    if (failure == null) {
                        result.complete(value);
                    } else {
                        result.completeExceptionally(failure);
                    }
                });
            } catch (RuntimeException | Error e) {
                result.completeExceptionally(e);
            }
        });
        wake();
        return result;
    }

    private void wake() {
        if (!gathered.isEmpty() && !isDue.get() && isDue.compareAndSet(false, true)) {
            scheduler.start("inbox", this::beginAll);
        }
    }

    private void beginAll() {
        Runnable next;
        for (int count = 0; count < AT_ONCE && (next = gathered.poll()) != null; count++) {
            next.run();
        }
        isDue.set(false);
        wake();
    }
}
