package almanac.server.node;

import almanac.engine.Engine;
import almanac.server.http.HttpApi;
import almanac.server.net.PeerNetwork;
import almanac.server.pointer.PointerService;
import io.vertx.core.Vertx;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A planned stop. The node lets its balancers notice, gives its work to the others, ends what it has in hand, and closes its clients' connections,
 * which a process that is exiting would leave silent. Nothing's safety rests on any step, and each has a time limit.
 */
record Departure(
        Door door,
        Engine engine,
        @Nullable PointerService pointer,
        HttpApi http,
        Vertx httpLoops,
        @Nullable Vertx respLoops)
        implements AutoCloseable {
    private static final Duration LAST_REQUESTS = Duration.ofSeconds(4);
    private static final Duration LAST_BYTES = Duration.ofMillis(500);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    @Override
    public void close() throws InterruptedException {
        Thread.sleep(door.close());
        var handedOver = engine.leave();
        if (pointer != null) {
            pointer.handOver();
        }
        handedOver
                .completeOnTimeout(false, LAST_REQUESTS.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        if (respLoops != null) {
            PeerNetwork.close(respLoops, LAST_BYTES);
        }
        http.refuseNewRequests();
        long deadlineNanos = System.nanoTime() + LAST_REQUESTS.toNanos();
        while (!(http.isIdle() && engine.isIdle()) && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(POLL_INTERVAL);
        }
        PeerNetwork.close(httpLoops, LAST_BYTES);
    }
}
