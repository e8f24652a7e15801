package almanac.server.identity;

import almanac.engine.port.PointerStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The store's record of whose it is. Each call gives the word of a bucket, or of a majority of the store nodes, or fails
 * with {@code UNAVAILABLE} or a {@link Refusal}.
 */
public interface StoreMarks {
    /** Before the check of a whole map, which may name store nodes that this node has yet to hear of. */
    default void glimpse(PointerStore.Changes map) {}

    CompletableFuture<List<Testimony>> read();

    /**
     * Completes once the store durably holds this point, or a later one of its era. It marks a store that has no mark,
     * so the caller must first have checked that this is the map's own.
     */
    CompletableFuture<?> advance(Point point);

    /** The same, but it refuses a store that has no mark, and leaves it so. */
    CompletableFuture<?> renew(Point point);
}
