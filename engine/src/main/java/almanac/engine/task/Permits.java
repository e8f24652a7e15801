package almanac.engine.task;

import almanac.engine.port.Scheduler;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Limits how many tasks do something at once. They take turns in the order in which they came. */
public final class Permits {
    private final Scheduler scheduler;
    private final Deque<CompletableFuture<Boolean>> waiting = new ArrayDeque<>();
    private int free;

    public Permits(Scheduler scheduler, int count) {
        this.scheduler = scheduler;
        this.free = count;
    }

    public <T> T with(Supplier<T> work) {
        scheduler.requireCurrent();
        if (free > 0) {
            free--;
        } else {
            CompletableFuture<Boolean> turn = new CompletableFuture<>();
            waiting.add(turn);
            scheduler.await(turn);
        }
        try {
            return work.get();
        } finally {
            CompletableFuture<Boolean> next = waiting.poll();
            if (next == null) {
                free++;
            } else {
                next.complete(true);
            }
        }
    }
}
