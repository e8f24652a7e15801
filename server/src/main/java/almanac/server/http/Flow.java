package almanac.server.http;

import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.streams.ReadStream;
import io.vertx.core.streams.WriteStream;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/**
 * One direction of a relay, read no faster than it is written. It counts bytes itself, because between connections on
 * different event loops a queue's signals of being full and drained come late, or not at all.
 */
final class Flow {
    private static final int MAX_UNSENT_BYTES = 2 << 20;

    private final Executor loop;
    private final ReadStream<Buffer> from;
    private final WriteStream<Buffer> to;
    private final BooleanSupplier hasMore;
    /** Writes may come from another event loop than the one that counts them off. */
    private final AtomicInteger unsentBytes = new AtomicInteger();

    Flow(Executor loop, ReadStream<Buffer> from, WriteStream<Buffer> to, BooleanSupplier hasMore) {
        this.loop = loop;
        this.from = from;
        this.to = to;
        this.hasMore = hasMore;
    }

    Future<Void> write(Buffer chunk) {
        int bytes = chunk.length();
        if (unsentBytes.addAndGet(bytes) > MAX_UNSENT_BYTES) {
            from.pause();
        }
        return to.write(chunk)
                .onSuccess(_ -> loop.execute(() -> {
                    if (unsentBytes.getAndAdd(-bytes) > MAX_UNSENT_BYTES / 2) {
                        resumeIfDrained();
                    }
                }));
    }

    /** Harmless if the source is flowing already, so a timer may call it too. */
    void resumeIfDrained() {
        if (unsentBytes.get() <= MAX_UNSENT_BYTES / 2 && hasMore.getAsBoolean()) {
            from.resume();
        }
    }
}
