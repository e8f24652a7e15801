package almanac.engine.admit;

import almanac.engine.port.Scheduler;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The memory for the steps of work that has been admitted, or that nobody asked for: a sort, a partition of a rebase, a
 * row file that is read whole. Such a step can't be refused, so it waits. Owners take turns, and each gets at most half.
 * A step must not enter the workspace again, nor wait for work that does. Tasks only.
 */
public final class Workspace {
    /** The owner of steps that only read row files, and end soon. */
    public static final String ROW_FILES = "(row files)";

    private record Step(long bytes, CompletableFuture<Boolean> begun) {}

    private final Scheduler scheduler;
    private final long ownerBytes;
    private final SequencedMap<String, Deque<Step>> waiting = new LinkedHashMap<>();
    private final Map<String, Long> held = new HashMap<>();
    private long freeBytes;

    public Workspace(Scheduler scheduler, long bytes) {
        this.scheduler = scheduler;
        this.ownerBytes = bytes / 2;
        this.freeBytes = bytes;
    }

    /**
     * @param owner a tenant, or a name that no tenant can have
     * @param bytes about the most that the work holds. One that needs more than an owner's half gets that half
     */
    public <T> T with(String owner, long bytes, Supplier<T> work) {
        Step step = new Step(Math.min(bytes, ownerBytes), new CompletableFuture<>());
        waiting.computeIfAbsent(owner, _ -> new ArrayDeque<>()).add(step);
        admit();
        if (!step.begun().isDone()) {
            scheduler.await(step.begun());
        }
        try {
            return work.get();
        } finally {
            note(owner, -step.bytes());
            admit();
        }
    }

    public void run(String owner, long bytes, Runnable work) {
        with(owner, bytes, () -> {
            work.run();
            return true;
        });
    }

    /** The owner whose turn it is keeps it until its step fits, so that small steps can't starve a large one. */
    private void admit() {
        for (Map.Entry<String, Deque<Step>> next = next();
                next != null && next.getValue().element().bytes() <= freeBytes;
                next = next()) {
            String owner = next.getKey();
            Deque<Step> steps = next.getValue();
            Step step = steps.remove();
            waiting.remove(owner);
            if (!steps.isEmpty()) {
                waiting.putLast(owner, steps);
            }
            note(owner, step.bytes());
            step.begun().complete(true);
        }
    }

    private Map.@Nullable Entry<String, Deque<Step>> next() {
        return waiting.entrySet().stream()
                .filter(line -> held.getOrDefault(line.getKey(), 0L)
                                + line.getValue().element().bytes()
                        <= ownerBytes)
                .findFirst()
                .orElse(null);
    }

    private void note(String owner, long bytes) {
        freeBytes -= bytes;
        held.compute(owner, (_, was) -> {
            long now = (was == null ? 0 : was) + bytes;
            return now == 0 ? null : now;
        });
    }
}
