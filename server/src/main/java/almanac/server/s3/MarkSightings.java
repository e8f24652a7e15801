package almanac.server.s3;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Looks for the bucket's mark beside prompt puts, so that an edit waits for one call and not for two. Any look counts that was sent after the put
 * was asked for. So a write that begins once the mark is gone, or is another era's, is never confirmed. Any thread.
 */
final class MarkSightings {
    private final Function<Runnable, CompletableFuture<?>> look;

    /** Those that no look has yet ended. */
    private final Set<CompletableFuture<Void>> awaited = ConcurrentHashMap.newKeySet();

    /** {@code look} runs its argument just before it sends the request, and fails unless the mark is there. */
    MarkSightings(Function<Runnable, CompletableFuture<?>> look) {
        this.look = look;
    }

    /**
     * Completes once the mark has been seen after this call, and fails if its own looks do. The slower of two calls takes much longer than one. So a
     * lone put gets two looks, while busy ones have each other's.
     */
    CompletableFuture<Void> next() {
        CompletableFuture<Void> seen = new CompletableFuture<>();
        awaited.add(seen);
        seen.whenComplete((_, _) -> awaited.removeIf(CompletableFuture::isDone));
        CompletableFuture<?>[] own = Stream.generate(this::lookOnce)
                .limit(awaited.size() > 2 ? 1 : 2)
                .toArray(CompletableFuture<?>[]::new);
        var _ = CompletableFuture.allOf(own).whenComplete((_, failure) -> {
            if (failure != null) {
                seen.completeExceptionally(failure);
            }
        });
        return seen;
    }

    private CompletableFuture<?> lookOnce() {
        List<CompletableFuture<Void>> earlier = new CopyOnWriteArrayList<>();
        return look.apply(() -> earlier.addAll(awaited)).thenRun(() -> earlier.forEach(seen -> seen.complete(null)));
    }
}
