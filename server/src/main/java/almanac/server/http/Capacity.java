package almanac.server.http;

import almanac.engine.AlmanacException;
import almanac.engine.Engine;
import almanac.engine.ErrorCode;
import almanac.engine.Limits;
import almanac.engine.access.Grant;
import almanac.engine.quota.Shares;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** What all the requests of a node share, and the bounds on it. Any thread. */
final class Capacity {
    private static final int MAX_TASKS = 50_000;

    private final AtomicInteger tasks = new AtomicInteger();
    private final Shares bodyBytes =
            new Shares(Math.max(2L * Limits.JSON_BYTES, Runtime.getRuntime().maxMemory() / 32));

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

    /** A tenant's token gets a share. The operator's, which stand for all tenants, may use all that is free. */
    synchronized boolean tryHoldBody(Grant grant, long bytes) {
        boolean fits = bodyBytes.free() >= bytes && (grant.tenant() == null || bodyBytes.hasRoomFor(holder(grant)));
        if (fits) {
            bodyBytes.take(holder(grant), bytes);
        }
        return fits;
    }

    synchronized void releaseBody(Grant grant, long bytes) {
        bodyBytes.giveBack(holder(grant), bytes);
    }

    private static String holder(Grant grant) {
        return Objects.requireNonNullElse(grant.tenant(), "");
    }

    static AlmanacException busy() {
        return ErrorCode.TOO_MANY_REQUESTS.because("This node has too many requests in hand. Try again shortly.");
    }
}
