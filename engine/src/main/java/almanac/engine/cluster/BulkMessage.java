package almanac.engine.cluster;

import almanac.engine.core.ErrorCode;
import almanac.engine.port.Peers;
import almanac.format.bytes.Spares;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;

/**
 * A message for {@link Peers#sendBulk}, in one of the {@link Spares}. It may be sent several times, and a call without a reply may still
 * read it. So the array is used again only if every call has had its reply. Any thread.
 */
@SuppressWarnings("ByteBufferBackingArray") // A message is the start of its array.
public final class BulkMessage {
    private static final int RELEASED = -1;

    private final ByteBuffer message;

    /** The calls without a reply, or {@link #RELEASED}. */
    private final AtomicInteger readers = new AtomicInteger();

    /** Takes the array over. */
    public BulkMessage(ByteBuffer message) {
        this.message = message;
    }

    /** Until the release. */
    public byte[] array() {
        return message.array();
    }

    /** The call gets the array and the length. A hedged one may come late, so one after the release fails. */
    public CompletableFuture<byte[]> send(BiFunction<byte[], Integer, CompletableFuture<byte[]>> call) {
        if (readers.getAndUpdate(count -> count == RELEASED ? count : count + 1) == RELEASED) {
            return CompletableFuture.failedFuture(ErrorCode.UNAVAILABLE.because("The call has been answered."));
        }
        return call.apply(message.array(), message.limit()).thenApply(reply -> {
            readers.decrementAndGet();
            return reply;
        });
    }

    public void release() {
        if (readers.compareAndSet(0, RELEASED)) {
            Spares.give(message.array());
        }
    }
}
