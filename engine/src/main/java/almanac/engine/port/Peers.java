package almanac.engine.port;

import java.util.concurrent.CompletableFuture;

/** Carries messages to the {@code Engine.receive} of other nodes. */
public interface Peers {
    /** Fails with {@code UNAVAILABLE}. A message that got no reply may have been handled, or may still be. */
    CompletableFuture<byte[]> send(String node, byte[] message, long timeoutMillis);

    /** As {@link #send}, for small and frequent calls. Any thread; on an event loop the reply comes on the same. */
    default CompletableFuture<byte[]> sendSmall(String node, byte[] message, long timeoutMillis) {
        return send(node, message, timeoutMillis);
    }
}
