package almanac.server.http;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import almanac.engine.Engine;
import almanac.engine.admit.Budget;
import almanac.engine.admit.Charge;
import almanac.engine.catalog.Draining;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Limits;
import almanac.engine.core.Problem;
import almanac.engine.protocol.EditRights;
import almanac.engine.tenant.Grant;
import almanac.engine.tenant.Grant.Access;
import almanac.readers.gzip.Inflaters;
import almanac.server.config.NodeConfig;
import almanac.server.config.Roster;
import almanac.server.net.IdleConnections;
import almanac.server.net.PeerNetwork;
import io.netty.handler.codec.TooLongFrameException;
import io.vertx.core.Deployable;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Vertx;
import io.vertx.core.http.Http2Settings;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpVersion;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's HTTP port. It checks the token, then the right, then the options, and hands the request to its route. */
public final class HttpApi {
    private static final Logger LOG = LoggerFactory.getLogger(HttpApi.class);
    /** The share of requests that aren't tenants' own, such as for the status. */
    private static final String OPERATOR = "(operator)";

    /** About what is read of a body while its token is checked. */
    private static final int PAUSED_BYTES = 256 << 10;

    private static final int MAX_LINE_BYTES = 16 << 10;
    private static final int MAX_HEADER_BYTES = 32 << 10;

    /** A connection is closed after this many stall timeouts without a request, or up to twice as many. */
    private static final int IDLE_STALLS = 3;

    private final NodeConfig self;
    private final PeerNetwork network;
    private final Engine engine;
    private final Operations operations;
    private final Capacity capacity;
    private final Forwarder forwarder;
    private final Routes routes;
    private final AuditLog audit;
    private final UsageRoutes usage;
    private final AtomicInteger requestsInHand = new AtomicInteger();
    private final AtomicInteger uploadsInHand = new AtomicInteger();
    private volatile boolean stopping;

    public HttpApi(
            Roster roster,
            NodeConfig self,
            PeerNetwork network,
            Engine engine,
            Operations operations,
            Inflaters inflaters) {
        this.self = self;
        this.network = network;
        this.engine = engine;
        this.operations = operations;
        capacity = new Capacity(engine, inflaters, 1000 * roster.atStart().setting("stall_seconds", 60));
        usage = new UsageRoutes(engine);
        audit = new AuditLog(engine.tokens(), network);
        forwarder = new Forwarder(roster, network, engine);
        routes = new Routes(routes(roster, engine, operations));
    }

    static List<Route> routes(Roster roster, Engine engine, Operations operations) {
        return Stream.of(
                        new LookupRoutes(engine).routes(),
                        new EditRoutes(roster, engine).routes(),
                        withWholeMap(new TableRoutes(roster, engine).routes()),
                        new UploadRoutes(roster, engine).routes(),
                        new ReviewRoutes(engine).routes(),
                        new HistoryRoutes(engine).routes(),
                        new AccessRoutes(engine).routes(),
                        withWholeMap(new QuotaRoutes(engine).routes()),
                        withWholeMap(new UsageRoutes(engine).routes()),
                        new NodeRoutes(engine, operations).routes(),
                        withWholeMap(new PlacementRoutes(roster, engine).routes()),
                        new StaticFiles().routes())
                .flatMap(List::stream)
                .toList();
    }

    private static List<Route> withWholeMap(List<Route> routes) {
        return routes.stream().map(Route::withWholeMap).toList();
    }

    /** Blocks until the node's url is bound, with one server on each of {@code loops} event loops. */
    public void listen(Vertx vertx, int loops, IdleConnections idle) {
        HttpServerOptions options = network.serverOptions(
                        self.listenHost(), self.url().getPort())
                .setAcceptBacklog(4096)
                .setTcpKeepAlive(true)
                .setMaxInitialLineLength(MAX_LINE_BYTES)
                .setMaxHeaderSize(MAX_HEADER_BYTES)
                .setMaxChunkSize(256 << 10)
                .setPerFrameWebSocketCompressionSupported(false)
                .setPerMessageWebSocketCompressionSupported(false)
                .setHttp2ClearTextEnabled(true)
                .setHttp2ConnectionWindowSize(64 << 20)
                // Nodes cancel the calls that they give up on, and that is no flood.
                .setHttp2RstFloodMaxRstFramePerWindow(1_000_000)
                .setInitialSettings(new Http2Settings()
                        .setMaxConcurrentStreams(10_000)
                        .setInitialWindowSize(8 << 20)
                        .setMaxHeaderListSize(MAX_LINE_BYTES + MAX_HEADER_BYTES));
        if (options.isSsl()) {
            // A client that offers both gets HTTP/1.1, as it would without TLS. Nodes offer only HTTP/2.
            // Vert.x serves only the versions in this list, and balancers' health checks speak HTTP/1.0.
            options.setUseAlpn(true)
                    .getSslOptions()
                    .setApplicationLayerProtocols(List.of("http/1.1", "h2", "http/1.0"));
        }
        Supplier<Deployable> server = () -> context -> {
            RequestAdmission admission = new RequestAdmission(engine.admission(), context);
            HttpServer handlers = vertx.createHttpServer(options)
                    .requestHandler(request -> handle(request, admission))
                    .invalidRequestHandler(request -> refuseMalformed(request, admission))
                    .exceptionHandler(failure -> LOG.debug("A connection failed", failure));
            return Http1Guard.listen(
                    vertx, handlers, options, IDLE_STALLS * capacity.stallMillis(), idle, engine.budget());
        };
        vertx.deployVerticle(server, new DeploymentOptions().setInstances(loops))
                .await();
    }

    /** For a planned stop. Other nodes' calls are still answered. Any thread. */
    public void refuseNewRequests() {
        stopping = true;
    }

    /** Whether every request has been answered. Any thread. */
    public boolean isIdle() {
        return requestsInHand.get() == 0;
    }

    /** The writes for builders that it is receiving or passing on, but for any that came after its drain began, which may never cease. Any thread. */
    public int uploadsInHand() {
        return uploadsInHand.get();
    }

    private void handle(HttpServerRequest request, RequestAdmission admission) {
        String path = requireNonNullElse(request.path(), "");
        if (path.startsWith("/internal/") && operations.handleInternal(request)) {
            Backlog backlog = Backlog.of(request);
            if (backlog.isStranger() && network.isFromNode(request)) {
                backlog.belongsToNode();
            } else if (!backlog.isOfNode()) {
                backlog.holdWhileOpen(request);
            }
            return;
        }
        Trailers.watch(request);
        Exchange exchange = new Exchange(request, admission, capacity, Routes.split(path));
        Backlog backlog = Backlog.of(request);
        backlog.requestBegan();
        requestsInHand.incrementAndGet();
        CompletableFuture<Reply> reply;
        try {
            reply = authenticate(exchange);
        } catch (RuntimeException e) {
            reply = CompletableFuture.failedFuture(e);
        }
        reply.whenComplete((result, failure) -> exchange.onLoop(() -> {
            requestsInHand.decrementAndGet();
            backlog.requestEnded();
            finish(
                    exchange,
                    permitted(exchange, failure == null ? result : refuse(exchange, Failures.problemOf(failure))));
        }));
    }

    private Reply refuse(Exchange exchange, Problem problem) {
        usage.countIfThrottled(exchange, problem);
        return Reply.error(problem);
    }

    private static Reply permitted(Exchange exchange, Reply reply) {
        try {
            if (reply.status() != Reply.STREAMED.status()) {
                exchange.requireTokenIfRead();
                exchange.chargeIfRead(reply);
            }
            return reply;
        } catch (AlmanacException refusal) {
            return Reply.error(refusal.problem());
        }
    }

    private CompletableFuture<Reply> authenticate(Exchange exchange) {
        Routes.Entry entry = routes.find(exchange.request.method(), exchange.segments);
        if (entry != null) {
            exchange.setRoute(entry);
        }
        if (stopping && !NodeRoutes.LIVE.equals(exchange.request.path())) {
            throw ErrorCode.UNAVAILABLE
                    .because("This node is stopping. Ask another.")
                    .with("stopping", true);
        }
        if (entry != null && entry.route().guard() == Route.Guard.NONE) {
            return answerAnyone(exchange, entry.route());
        }
        if (entry == null || !NodeRoutes.DIAGNOSES.contains(entry.route().path())) {
            NodeRoutes.requireWilling(operations);
        }
        String token = exchange.token();
        if (token == null) {
            throw ErrorCode.UNAUTHORIZED.because("The request has no token. Send 'Authorization: Bearer TOKEN'.");
        }
        Grant known = engine.tokens().recognize(token);
        if (known != null) {
            return admit(exchange, entry, known);
        }
        Charge checking = engine.budget()
                .charge(Budget.STRANGERS, Drain.hasBody(exchange.request) ? PAUSED_BYTES : Exchange.REQUEST_BYTES);
        exchange.request.pause();
        // Once its client is gone, what a paused request has read is charged to nobody, so the check must not keep it.
        CompletableFuture<Grant> checked = new CompletableFuture<>();
        exchange.request.response().closeHandler(_ -> checked.completeExceptionally(StreamedBody.cut()));
        boolean looksUp = entry != null && LookupRoutes.include(entry.route());
        capacity.run(() -> looksUp
                        ? engine.elders().authenticate(token)
                        : engine.tokens().authenticate(token))
                .whenComplete((_, _) -> checking.close())
                .thenApply(checked::complete)
                .exceptionally(checked::completeExceptionally);
        return checked.thenComposeAsync(grant -> admit(exchange, entry, grant), exchange::onLoop);
    }

    /** Never refused for lack of room, so that health checks pass under any load. */
    private static CompletableFuture<Reply> answerAnyone(Exchange exchange, Route route) {
        Backlog backlog = Backlog.of(exchange.request);
        long bytes = Backlog.bytesOfHead(exchange.request.uri(), exchange.request.headers());
        backlog.hold(bytes);
        exchange.onReply(() -> backlog.hold(-bytes));
        return route.handler().apply(exchange);
    }

    private CompletableFuture<Reply> admit(Exchange exchange, Routes.@Nullable Entry entry, Grant grant) {
        exchange.setGrant(grant);
        Backlog.of(exchange.request).belongsTo(requireNonNullElse(grant.tenant(), Budget.ALL_TENANTS));
        if (entry == null) {
            return completedFuture(routes.refusal(exchange.segments));
        }
        Route route = entry.route();
        switch (route.guard()) {
            case NONE, ANY_TOKEN -> {}
            case READ -> requireInPath(exchange, Access.READ);
            case EDIT -> requireInPath(exchange, Access.EDIT);
            case WRITE -> requireInPath(exchange, Access.WRITE);
            case MANAGE -> requireInPath(exchange, Access.MANAGE);
            // No tenant has an empty name, so only a token for all tenants passes.
            case METRICS -> grant.require("", Access.METRICS);
            case ADMIN -> grant.require("", Access.ADMIN);
        }
        String payer = switch (route.guard()) {
            case READ, EDIT, WRITE -> exchange.path("{tenant}");
            case MANAGE -> requireNonNullElse(grant.tenant(), OPERATOR);
            case ANY_TOKEN -> requireNonNullElse(grant.tenant(), Budget.ALL_TENANTS);
            default -> OPERATOR;
        };
        exchange.readDeadline();
        exchange.chargeTo(payer);
        exchange.readOptions();
        if (grant.access() == Access.EDIT && exchange.options().flag(Route.ABANDON_HISTORY, false)) {
            throw EditRights.lacking("pass " + Route.ABANDON_HISTORY);
        }
        HistoryRoutes.refuseUnframedExport(route, exchange.request);
        Conditions.refuseUnsupported(route, exchange.request.headers());
        Conditions.requireConfirmation(route, exchange);
        if (route.place().isBuilder() && exchange.request.version() == HttpVersion.HTTP_2) {
            // A relay doesn't pass this length on.
            Limits.checkUpload(/* rows= */ 0, exchange.contentLength());
        }
        String key = exchange.request.getHeader("Idempotency-Key");
        // A builder's reply is of no use once the node that forwarded the request has frozen, so only that one counts.
        if (key != null && !route.isRead() && !network.isFromNode(exchange.request)) {
            exchange.onReply(engine.writesInHand().take(grant.token(), key));
        }
        return exchange.admission.admit(
                exchange,
                payer,
                () -> TenantCheck.before(exchange, engine.node().catalog(), () -> dispatch(exchange, route)));
    }

    private static void requireInPath(Exchange exchange, Access wanted) {
        Grant grant = exchange.grant();
        if (grant.tables() != null && exchange.entry().segments().contains("{table}")) {
            grant.require(exchange.path("{tenant}"), exchange.path("{table}"), wanted);
        } else {
            grant.require(exchange.path("{tenant}"), wanted);
        }
    }

    private CompletableFuture<Reply> dispatch(Exchange exchange, Route route) {
        Supplier<CompletableFuture<Reply>> here = () -> {
            usage.countIfUpload(exchange, route);
            if (route.isRead() && route.place() != Route.Place.HERE) {
                exchange.endWithClient();
            }
            return route.handler().apply(exchange);
        };
        if (route.place().isBuilder()
                && !route.isRead()
                && !Draining.includes(engine.node().catalog(), self.id())) {
            uploadsInHand.incrementAndGet();
            exchange.onReply(uploadsInHand::decrementAndGet);
        }
        return switch (route.place()) {
            case HERE -> here.get();
            case WHOLE_MAP -> engine.node().catalog().isWhole() ? here.get() : forwarder.toWholeMap(exchange, here);
            case BUILDER, ANY_BUILDER ->
                engine.builder() != null && network.isFromNode(exchange.request)
                        ? here.get()
                        : forwarder.toBuilder(exchange, here);
        };
    }

    private void refuseMalformed(HttpServerRequest request, RequestAdmission admission) {
        AlmanacException refusal = request.decoderResult().cause() instanceof TooLongFrameException
                ? ErrorCode.TOO_LARGE.because("A request has at most " + MAX_LINE_BYTES + " bytes of URL and "
                        + MAX_HEADER_BYTES + " of headers, and a key at most " + Limits.KEY_BYTES + ".")
                : ErrorCode.INVALID_REQUEST.because(
                        "The request is not valid HTTP. Percent-encode its URL, and check its headers.");
        request.response().putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE);
        finish(new Exchange(request, admission, capacity, List.of()), Reply.error(refusal.problem()));
    }

    private void finish(Exchange exchange, Reply reply) {
        // A node that passes a request on, and then cuts it, has answered the client itself.
        boolean withdrawn = reply.status() >= 400
                && exchange.request.response().closed()
                && !exchange.request.isEnded()
                && network.isFromNode(exchange.request);
        int status = exchange.finish(reply);
        Backlog.of(exchange.request).holdWhileOpen(exchange.request);
        if (exchange.isAudited() && !withdrawn) {
            audit.note(exchange, reply);
        }
        operations.observe(exchange.routeName(), status, System.nanoTime() - exchange.startNanos);
    }
}
