package almanac.engine.task;

import almanac.engine.port.Scheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Limits how many tasks do something at once. Owners take turns, and each one's tasks go in the order in which they came. */
public final class Permits {
    private final Scheduler scheduler;
    private final Rota<CompletableFuture<Boolean>> waiting = new Rota<>();
    private int free;

    public Permits(Scheduler scheduler, int count) {
        this.scheduler = scheduler;
        this.free = count;
    }

    /** Where all the work has one owner. */
    public <T> T with(Supplier<T> work) {
        return with("", work);
    }

    public <T> T with(String owner, Supplier<T> work) {
        scheduler.requireCurrent();
        if (free > 0) {
            free--;
        } else {
            CompletableFuture<Boolean> turn = new CompletableFuture<>();
            waiting.put(List.of(owner, turn), turn);
            scheduler.await(turn);
        }
        try {
            return work.get();
        } finally {
            if (waiting.isEmpty()) {
                free++;
            } else {
                waiting.next().complete(true);
            }
        }
    }
}
