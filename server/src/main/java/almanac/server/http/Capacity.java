package almanac.server.http;

import almanac.engine.AlmanacException;
import almanac.engine.Engine;
import almanac.engine.ErrorCode;
import almanac.engine.Limits;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** What all the requests of a node share, and the bounds on it. Any thread. */
final class Capacity {
    private static final int MAX_TASKS = 50_000;

    private final AtomicInteger tasks = new AtomicInteger();
    private final AtomicLong freeBodyBytes =
            new AtomicLong(Math.max(2L * Limits.JSON_BYTES, Runtime.getRuntime().maxMemory() / 32));

    /** Its queue is bounded by the requests that are let in. */
    private final Executor workers = Executors.newFixedThreadPool(
            Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 4),
            Thread.ofPlatform().name("http-worker-", 1).daemon().factory());

    private final Engine engine;
    private final long stallMillis;

    Capacity(Engine engine, long stallMillis) {
        this.engine = engine;
        this.stallMillis = stallMillis;
    }

    /** Threads for parsing and rendering what is too large for an event loop. */
    Executor workers() {
        return workers;
    }

    /** How long a client may keep a request waiting for its body. */
    long stallMillis() {
        return stallMillis;
    }

    <T> CompletableFuture<T> run(Supplier<T> task) {
        if (tasks.incrementAndGet() > MAX_TASKS) {
            tasks.decrementAndGet();
            return CompletableFuture.failedFuture(busy());
        }
        return engine.run(() -> {
            try {
                return task.get();
            } finally {
                tasks.decrementAndGet();
            }
        });
    }

    boolean tryHoldBody(long bytes) {
        return freeBodyBytes.getAndUpdate(free -> free >= bytes ? free - bytes : free) >= bytes;
    }

    void releaseBody(long bytes) {
        freeBodyBytes.addAndGet(bytes);
    }

    static AlmanacException busy() {
        return ErrorCode.TOO_MANY_REQUESTS.because("This node has too many requests in hand. Try again shortly.");
    }
}
