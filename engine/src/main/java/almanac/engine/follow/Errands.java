package almanac.engine.follow;

import almanac.engine.task.Rota;
import almanac.engine.task.Tasks;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs what followers need of the engine a few tasks at a time, so that a thousand which start at once hold up no edit. Tenants take
 * turns, and so do each one's followers, and each follower's tables and lists. So thousands of errands hold up no others.
 */
final class Errands {
    /** A start that takes longer waits for something, such as the pointer service or a copy. It goes on, and gives up its place. */
    private static final long START_MILLIS = 100;

    private record Errand(BooleanSupplier isNeeded, Runnable task) {}

    private final Feeds feeds;
    private final Rota<Errand> waiting = new Rota<>();
    private int free;

    Errands(Feeds feeds, int atOnce) {
        this.feeds = feeds;
        this.free = atOnce;
    }

    /** {@code then} runs on the followers' thread, with null if the task failed. */
    <T> void run(Topic asker, Supplier<T> task, Consumer<@Nullable T> then) {
        add(List.of(asker.charge.tenant(), asker, new Object()), () -> true, task, then);
    }

    /** Unless it has been started or closed by that follower's turn. */
    void start(Subscriber asker, Feed feed) {
        Supplier<Boolean> task = () -> {
            CompletableFuture<Boolean> started = new CompletableFuture<>();
            feeds.scheduler.start("start a feed", () -> {
                feed.start();
                started.complete(true);
            });
            return feeds.scheduler.awaitDone(started, START_MILLIS);
        };
        add(placeOf(asker, feed), feed::claimStart, task, _ -> {});
    }

    void cancelStart(Subscriber asker, Feed feed) {
        waiting.remove(placeOf(asker, feed));
    }

    private static List<Object> placeOf(Subscriber asker, Feed feed) {
        return List.of(asker.payer(), asker, feed instanceof TenantFeed, feed);
    }

    private <T> void add(List<Object> place, BooleanSupplier isNeeded, Supplier<T> task, Consumer<@Nullable T> then) {
        waiting.put(place, new Errand(isNeeded, () -> {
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
            Errand errand = waiting.next();
            if (errand.isNeeded().getAsBoolean()) {
                free--;
                feeds.scheduler.start("read for a follower", errand.task());
            }
        }
    }
}
