package almanac.engine.copy;

import almanac.engine.port.Scheduler;
import almanac.engine.task.Tasks;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Loads the copies that a node has at its start, hundreds to a task. Nearly all are small, and a task of their own would
 * cost them more than their files do. Their reads are sent together, so that they share requests to the store.
 */
final class FirstLoads {
    private static final int BATCHES_AT_ONCE = 6;

    private FirstLoads() {}

    /** Lookups are forwarded on the same thread meanwhile, so a batch gives way after each slice of time. */
    private static final class Pace {
        private static final long SLICE_MILLIS = 2;

        private final Scheduler scheduler;
        private long sinceMillis;

        Pace(Scheduler scheduler) {
            this.scheduler = scheduler;
            this.sinceMillis = scheduler.monotonicMillis();
        }

        void giveWayIfDue() {
            if (scheduler.monotonicMillis() - sinceMillis >= SLICE_MILLIS) {
                scheduler.sleep(1);
                sinceMillis = scheduler.monotonicMillis();
            }
        }
    }

    /** Each copy goes to {@code afterwards}, loaded if that took only small files and none of them failed. */
    static void run(
            Scheduler scheduler,
            Iterator<Copy> copies,
            int mostAtOnce,
            Runnable awaitRoom,
            Function<Copy, PropagationWorkflow> start,
            Consumer<Copy> afterwards) {
        Tasks.forEach(scheduler, BATCHES_AT_ONCE, BATCHES_AT_ONCE, _ -> {
            Pace pace = new Pace(scheduler);
            while (copies.hasNext()) {
                List<Copy> batch = new ArrayList<>();
                List<CompletableFuture<Optional<PropagationWorkflow>>> reads = new ArrayList<>();
                while (batch.size() < mostAtOnce / BATCHES_AT_ONCE && copies.hasNext()) {
                    batch.add(copies.next());
                    Tasks.attempt("propagate", () -> reads.add(readAhead(start.apply(batch.getLast()))));
                    pace.giveWayIfDue();
                }
                scheduler.await(CompletableFuture.allOf(reads.toArray(CompletableFuture[]::new)));
                for (CompletableFuture<Optional<PropagationWorkflow>> read : reads) {
                    pace.giveWayIfDue();
                    scheduler.await(read).ifPresent(workflow -> Tasks.attempt("propagate", workflow::run));
                }
                batch.forEach(afterwards);
                awaitRoom.run();
            }
        });
    }

    /** Empty if the copy needs a task of its own, which then meets and reports any failure again. */
    private static CompletableFuture<Optional<PropagationWorkflow>> readAhead(PropagationWorkflow workflow) {
        return workflow.readAhead()
                .exceptionally(_ -> false)
                .thenApply(complete -> complete ? Optional.of(workflow) : Optional.empty());
    }
}
