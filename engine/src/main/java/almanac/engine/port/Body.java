package almanac.engine.port;

import java.util.concurrent.CompletableFuture;

/** The bytes of an uploaded file as they arrive. They come no faster than they are asked for. */
public interface Body {
    /**
     * The next few megabytes at most, or an empty array at the end. One call at a time; nobody changes the array. Fails
     * with {@code AlmanacException} if the sender stalls or the connection is cut.
     */
    CompletableFuture<byte[]> next();
}
