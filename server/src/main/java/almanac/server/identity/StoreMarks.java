package almanac.server.identity;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The store's record of whose it is. Each call gives the word of a bucket, or of a majority of the store nodes, or fails
 * with {@code UNAVAILABLE} or a {@link Refusal}.
 */
public interface StoreMarks {
    CompletableFuture<List<Testimony>> read();

    /**
     * Completes once the store durably holds this point, or a later one of its era. It marks a store that has no mark,
     * so the caller must first have checked that this is the map's own.
     */
    CompletableFuture<?> advance(Point point);

    /** The same, but it refuses a store that has no mark, and leaves it so. */
    CompletableFuture<?> renew(Point point);
}
