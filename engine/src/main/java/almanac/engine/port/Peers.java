package almanac.engine.port;

import java.util.Arrays;
import java.util.concurrent.CompletableFuture;

/** Carries messages to the {@code Engine.receive} of other nodes. */
public interface Peers {
    /** Fails with {@code UNAVAILABLE}. A message that got no reply may have been handled, or may still be. */
    CompletableFuture<byte[]> send(String node, byte[] message, long timeoutMillis);

    /** As {@link #send}, for small and frequent calls. Any thread; on an event loop the reply comes on the same. */
    default CompletableFuture<byte[]> sendSmall(String node, byte[] message, long timeoutMillis) {
        return send(node, message, timeoutMillis);
    }

    /**
     * As {@link #send}, for calls that carry gigabytes between them. The message is the array's first so many bytes, and is no longer
     * read once the reply has come. Its handler may get it in a longer array, and must not read that after its reply.
     */
    default CompletableFuture<byte[]> sendBulk(String node, byte[] array, int length, long timeoutMillis) {
        return send(node, Arrays.copyOf(array, length), timeoutMillis);
    }
}
