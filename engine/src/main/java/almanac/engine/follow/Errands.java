package almanac.engine.follow;

import almanac.engine.task.Tasks;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs what followers need of the engine a few tasks at a time, so that a thousand which start at once hold up no edit. Those who ask
 * take turns, so that one with thousands of errands holds up no other.
 */
final class Errands {
    private record Errand(BooleanSupplier isNeeded, Runnable task) {}

    private final Feeds feeds;
    private final SequencedMap<Object, Deque<Errand>> waiting = new LinkedHashMap<>();
    private int free;

    Errands(Feeds feeds, int atOnce) {
        this.feeds = feeds;
        this.free = atOnce;
    }

    /** {@code then} runs on the followers' thread, with null if the task failed. */
    <T> void run(Topic asker, Supplier<T> task, Consumer<@Nullable T> then) {
        add(asker, () -> true, task, then);
    }

    /** Unless it has been started or closed by that follower's turn. */
    void start(Subscriber asker, Feed feed) {
        Supplier<Feed> task = () -> {
            feed.start();
            return feed;
        };
        add(asker, feed::claimStart, task, _ -> {});
    }

    private <T> void add(Object asker, BooleanSupplier isNeeded, Supplier<T> task, Consumer<@Nullable T> then) {
        waiting.computeIfAbsent(asker, _ -> new ArrayDeque<>(1)).add(new Errand(isNeeded, () -> {
            List<T> result = new ArrayList<>(1);
            Tasks.attempt("read for a follower", () -> result.add(task.get()));
            feeds.post(() -> {
                free++;
                then.accept(result.isEmpty() ? null : result.getFirst());
                startNext();
            });
        }));
        startNext();
    }

    private void startNext() {
        while (free > 0 && !waiting.isEmpty()) {
            Map.Entry<Object, Deque<Errand>> first = waiting.pollFirstEntry();
            Errand errand = first.getValue().remove();
            if (!first.getValue().isEmpty()) {
                waiting.put(first.getKey(), first.getValue());
            }
            if (errand.isNeeded().getAsBoolean()) {
                free--;
                feeds.scheduler.start("read for a follower", errand.task());
            }
        }
    }
}
