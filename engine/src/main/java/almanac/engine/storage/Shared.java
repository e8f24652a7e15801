package almanac.engine.storage;

import almanac.engine.port.Scheduler;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Things that take a while to open, each kept for as long as anyone uses it. Tasks only. */
final class Shared<K, V> {
    private static final class Open<V> {
        final CompletableFuture<V> value;
        int users;

        Open(CompletableFuture<V> value, int users) {
            this.value = value;
            this.users = users;
        }
    }

    private final Scheduler scheduler;
    private final BiConsumer<K, V> close;
    private final Map<K, Open<V>> open = new HashMap<>();

    /** An opening that fails cleans up after itself. */
    Shared(Scheduler scheduler, BiConsumer<K, V> close) {
        this.scheduler = scheduler;
        this.close = close;
    }

    /** Each call is matched by one {@link #release}, even if the future fails. */
    CompletableFuture<V> acquire(K key, Supplier<CompletableFuture<V>> opening) {
        Open<V> entry = open.get(key);
        if (entry == null || entry.value.isCompletedExceptionally()) {
            entry = new Open<>(opening.get(), entry == null ? 0 : entry.users);
            open.put(key, entry);
        }
        entry.users++;
        return entry.value;
    }

    /** Closes what may be damaged, so that the next user opens it anew. Its present users still release it. */
    void discard(K key) {
        Open<V> entry = open.get(key);
        if (entry != null && entry.value.state() == Future.State.SUCCESS) {
            open.put(key, new Open<>(CompletableFuture.failedFuture(new CancellationException()), entry.users));
            close.accept(key, entry.value.resultNow());
        }
    }

    /** Null unless it is open now. */
    @Nullable
    V peek(K key) {
        Open<V> entry = open.get(key);
        return entry != null && entry.value.state() == Future.State.SUCCESS ? entry.value.resultNow() : null;
    }

    /** All that are open now. */
    List<V> values() {
        return open.keySet().stream().map(this::peek).filter(Objects::nonNull).toList();
    }

    int size() {
        return open.size();
    }

    void release(K key) {
        Open<V> entry = open.get(key);
        if (entry == null || --entry.users > 0) {
            return;
        }
        if (entry.value.isDone()) {
            close(key, entry);
        } else {
            scheduler.start("release", () -> {
                scheduler.await(entry.value.handle((_, _) -> true));
                if (entry.users == 0 && entry.equals(open.get(key))) {
                    close(key, entry);
                }
            });
        }
    }

    private void close(K key, Open<V> entry) {
        open.remove(key);
        if (!entry.value.isCompletedExceptionally()) {
            close.accept(key, entry.value.resultNow());
        }
    }
}
