package almanac.engine.task;

import almanac.engine.core.AlmanacException;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.Scheduler;
import almanac.engine.port.Troubles;
import almanac.format.bytes.CorruptFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loops that run as tasks. */
public final class Tasks {
    private static final Logger LOG = LoggerFactory.getLogger(Tasks.class);

    private Tasks() {}

    /** Does the work for each index below {@code count}, some at a time. After a failure it drains, then throws it. */
    public static void forEach(Scheduler scheduler, int count, int parallelism, IntConsumer work) {
        scheduler.requireCurrent();
        int[] next = {0};
        List<Throwable> failures = new ArrayList<>();
        Supplier<Boolean> worker = () -> {
            while (next[0] < count && failures.isEmpty()) {
                try {
                    work.accept(next[0]++);
                } catch (RuntimeException | Error e) {
                    failures.add(e);
                }
            }
            return true;
        };
        List<CompletableFuture<Boolean>> others = new ArrayList<>();
        for (int index = 1; index < Math.min(count, parallelism); index++) {
            others.add(scheduler.spawn(worker));
        }
        var _ = worker.get();
        others.forEach(scheduler::await);
        if (!failures.isEmpty()) {
            if (failures.getFirst() instanceof Error error) {
                throw error;
            }
            throw (RuntimeException) failures.getFirst();
        }
    }

    /**
     * Does the work for each item as if in a task of its own, for work that seldom waits. One task goes through them all, and another
     * takes over the rest whenever one does wait. Any thread, which gives up the queue.
     */
    public static <T> void startEach(Scheduler scheduler, String name, Queue<T> items, Consumer<T> work) {
        scheduler.start(name, () -> {
            if (items.size() > 1) {
                startEach(scheduler, name, items, work);
            }
            for (T item = items.poll(); item != null; item = items.poll()) {
                work.accept(item);
            }
        });
    }

    /** Runs a step again and again with a pause between. A failed step is a {@link Troubles trouble}. */
    public static void repeat(Scheduler scheduler, String name, long pauseMillis, Runnable step) {
        scheduler.start(name, () -> {
            while (true) {
                scheduler.troubles().attempt(name, step);
                scheduler.sleep(pauseMillis);
            }
        });
    }

    /**
     * Runs a step that the caller can do without, and returns whether it succeeded. Only a bug is worth a warning. Work
     * that is tried until it succeeds goes through {@link Troubles#attempt}.
     */
    public static boolean attempt(String name, Runnable step) {
        try {
            step.run();
            return true;
        } catch (AlmanacException | MissingObjectException e) {
            LOG.debug("{} was put off: {}", name, e.getMessage());
        } catch (CorruptFileException e) {
            LOG.warn("{} met a damaged file: {}", name, e.getMessage());
        } catch (RuntimeException | Error e) {
            LOG.warn("{} failed", name, e);
        }
        return false;
    }
}
