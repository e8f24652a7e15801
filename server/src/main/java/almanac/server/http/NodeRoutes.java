package almanac.server.http;

import static almanac.server.http.Reply.fields;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import almanac.engine.AlmanacException;
import almanac.engine.Engine;
import almanac.engine.ErrorCode;
import io.vertx.core.http.HttpMethod;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Health, status and metrics. */
final class NodeRoutes {
    private final Engine engine;
    private final Operations operations;

    NodeRoutes(Engine engine, Operations operations) {
        this.engine = engine;
        this.operations = operations;
    }

    List<Route> routes() {
        return List.of(
                Route.of(HttpMethod.GET, "/health", Route.Guard.NONE, _ -> health()),
                Route.of(HttpMethod.GET, "/v1/status", Route.Guard.ADMIN, this::status),
                Route.of(HttpMethod.GET, "/metrics", Route.Guard.METRICS, this::metrics));
    }

    private CompletableFuture<Reply> health() {
        if (!operations.isReady()) {
            throw notCaughtUp();
        }
        return completedFuture(
                Reply.json(fields("status", "ready", "node", engine.node().id())));
    }

    private CompletableFuture<Reply> status(Exchange exchange) {
        return operations.status().thenApplyAsync(Reply::json, exchange.capacity.workers());
    }

    private CompletableFuture<Reply> metrics(Exchange exchange) {
        return CompletableFuture.supplyAsync(
                () -> Reply.of(
                        200,
                        "text/plain; version=0.0.4; charset=utf-8",
                        operations.metrics().getBytes(UTF_8)),
                exchange.capacity.workers());
    }

    static AlmanacException notCaughtUp() {
        return ErrorCode.UNAVAILABLE.because(
                "This node is still catching up, or is stopping. Try again, or ask another.");
    }
}
