package almanac.server.http;

import static almanac.server.http.Reply.fields;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import almanac.engine.Engine;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.Caller;
import almanac.engine.core.ErrorCode;
import almanac.server.config.Roster;
import io.vertx.core.http.HttpMethod;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Signs of life, status and metrics. */
final class NodeRoutes {
    /** What even a node that refuses to work answers. */
    static final Set<String> DIAGNOSES = Set.of("/v1/status", "/metrics");

    static final String LIVE = "/live";

    private static final String TENANT_TOKENS = "tenant_tokens";

    private final Engine engine;
    private final Operations operations;

    NodeRoutes(Engine engine, Operations operations) {
        this.engine = engine;
        this.operations = operations;
    }

    List<Route> routes() {
        return List.of(
                Route.of(HttpMethod.GET, "/health", Route.Guard.NONE, this::health)
                        .taking(TENANT_TOKENS),
                Route.of(HttpMethod.GET, LIVE, Route.Guard.NONE, _ -> live()),
                Route.of(HttpMethod.GET, "/v1/in-hand", Route.Guard.ANY_TOKEN, this::inHand),
                Route.of(HttpMethod.GET, "/v1/status", Route.Guard.ADMIN, this::status),
                Route.of(HttpMethod.GET, "/metrics", Route.Guard.METRICS, this::metrics));
    }

    /** The engine's thread answers, so a process whose work is stuck doesn't. */
    private CompletableFuture<Reply> live() {
        return engine.run(
                () -> Reply.json(fields("status", "live", "node", engine.node().id())));
    }

    /**
     * A node past its lease still answers the tokens for all tenants, which must outlast any outage. So only a balancer that carries
     * tenants' own tokens asks after those.
     */
    private CompletableFuture<Reply> health(Exchange exchange) {
        requireWilling(operations);
        if (!operations.passesHealthCheck()) {
            throw notCaughtUp();
        }
        // Any other query is ignored, since some checkers add one to get past caches.
        if (requireNonNullElse(exchange.request.query(), "").contains(TENANT_TOKENS)) {
            exchange.readOptions();
        }
        if (exchange.options().flag(TENANT_TOKENS, false) && engine.tokens().hasLeaseEnded()) {
            throw ErrorCode.UNAVAILABLE.because(
                    "This node has been out of touch for longer than token_lease_seconds, so it refuses tenants' own tokens.");
        }
        return completedFuture(
                Reply.json(fields("status", "ready", "node", engine.node().id())));
    }

    private CompletableFuture<Reply> inHand(Exchange exchange) {
        Caller caller = exchange.caller();
        if (!caller.isKeyOwn()) {
            throw ErrorCode.INVALID_REQUEST.because("Send the Idempotency-Key of the write that you ask after.");
        }
        return exchange.run(() -> engine.writesInHand().isAnywhere(caller), has -> Reply.json(fields("in_hand", has)));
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

    static void requireWilling(Operations operations) {
        String refusal = operations.refusal();
        if (refusal != null) {
            AlmanacException unwilling =
                    ErrorCode.UNAVAILABLE.because(refusal + ".").with("needs_operator", true);
            throw refusal.equals(Roster.RETIRED) ? unwilling.with("stopping", true) : unwilling;
        }
    }

    static AlmanacException notCaughtUp() {
        return ErrorCode.UNAVAILABLE.because(
                "This node is still catching up, or is stopping. Try again, or ask another.");
    }
}
