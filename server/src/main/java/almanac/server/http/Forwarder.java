package almanac.server.http;

import almanac.engine.Engine;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Limits;
import almanac.engine.core.TableName;
import almanac.server.config.NodeConfig;
import almanac.server.config.Roster;
import almanac.server.net.PeerNetwork;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.PoolOptions;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/** Gets a request to the node that can answer it. These connections have event loops of their own. */
final class Forwarder {
    /** In a reply: the URL of the node that got the request. A client that used that very URL has no proxy in between. */
    private static final String NODE_HEADER = "Almanac-Node";

    /** In a part's request: the client has chosen this builder. */
    private static final String DIRECT_HEADER = "Almanac-Direct";

    /** Fewer than a machine has ports for. Each costs that part of the budget, so tenants share them as they do memory. */
    private static final int MAX_CONNECTIONS = 16_384;

    private static final int CONNECTION_BYTES = 16 << 10;
    private static final int CONNECT_ATTEMPTS = 8;
    private static final long RECONNECT_MILLIS = 250;

    private final Roster roster;
    private final PeerNetwork network;
    private final Engine engine;
    private final HttpClientAgent client;

    /** Thousands of long polls would take all the connections that are kept, and uploads would wait behind theirs for new ones. */
    private final HttpClientAgent pollClient;

    private final PartTurns partTurns = new PartTurns();

    Forwarder(Roster roster, PeerNetwork network, Engine engine) {
        this.roster = roster;
        this.network = network;
        this.engine = engine;
        // Shorter than a node keeps an idle connection, or a request could leave on one just as it is closed.
        int keptSeconds = (int) Math.min(20, roster.atStart().setting("stall_seconds", 60));
        Vertx loops = PeerNetwork.eventLoops(2);
        Supplier<HttpClientAgent> pool = () -> loops.createHttpClient(
                network.clientOptions().setMaxChunkSize(256 << 10).setKeepAliveTimeout(keptSeconds),
                new PoolOptions().setHttp1MaxSize(MAX_CONNECTIONS).setMaxWaitQueueSize(MAX_CONNECTIONS));
        client = pool.get();
        pollClient = pool.get();
    }

    /** {@code here} answers the request if this node turns out to be the builder. */
    CompletableFuture<Reply> toBuilder(Exchange exchange, Supplier<CompletableFuture<Reply>> here) {
        Supplier<CompletableFuture<Reply>> watched = exchange.entry().route().isRead()
                ? here
                : () -> CutOffWatch.over(
                        here.get(),
                        exchange,
                        engine.node().members(),
                        engine.node().id());
        exchange.request
                .response()
                .putHeader(NODE_HEADER, roster.urlOf(engine.node().id()));
        return forward(
                exchange,
                exchange.entry().route().place() == Route.Place.ANY_BUILDER
                        ? forPart(exchange)
                        : _ -> engine.builderFor(exchange.table()),
                watched);
    }

    private IntFunction<String> forPart(Exchange exchange) {
        TableName table = exchange.table();
        PartTurns.Turn turn = partTurns.of(UploadRoutes.partNumber(exchange));
        exchange.onReply(turn::close);
        boolean isDirect = "true".equals(exchange.request.getHeader(DIRECT_HEADER));
        String self = engine.node().id();
        return _ -> {
            List<String> builders = engine.buildersFor(table);
            return turn.moveToOneOf(isDirect && builders.contains(self) ? List.of(self) : builders);
        };
    }

    /** For a node that only serves or stores. Each attempt goes to the next node. */
    CompletableFuture<Reply> toWholeMap(Exchange exchange, Supplier<CompletableFuture<Reply>> here) {
        List<String> nodes = engine.node().members().withWholeMap(exchange.request.path());
        return forward(exchange, attempt -> nodes.get(attempt % nodes.size()), here);
    }

    /** {@code choice} names the node for each attempt, counted from 0. */
    private CompletableFuture<Reply> forward(
            Exchange exchange, IntFunction<String> choice, Supplier<CompletableFuture<Reply>> here) {
        if (network.isFromNode(exchange.request)) {
            throw ErrorCode.UNAVAILABLE.because(
                    "Nodes disagree about their roles. Give them all the same cluster.json.");
        }
        exchange.charge()
                .add(Math.clamp(
                        engine.budget().bytes() / MAX_CONNECTIONS,
                        CONNECTION_BYTES,
                        Limits.LIGHT_BYTES - Exchange.REQUEST_BYTES));
        exchange.request.pause();
        return attempt(exchange, choice, here, CONNECT_ATTEMPTS);
    }

    /** Until a connection is made nothing has been sent, and a read may be sent twice. So those cost only a wait. */
    private CompletableFuture<Reply> attempt(
            Exchange exchange, IntFunction<String> choice, Supplier<CompletableFuture<Reply>> here, int attemptsLeft) {
        String target = choice.apply(CONNECT_ATTEMPTS - attemptsLeft);
        if (target.equals(engine.node().id())) {
            return here.get();
        }
        return relay(exchange, target).exceptionallyCompose(failure -> {
            if (!(AlmanacException.unwrap(failure) instanceof Relay.Unanswered)) {
                return CompletableFuture.failedFuture(failure);
            }
            if (attemptsLeft == 1 || exchange.request.response().closed()) {
                throw Relay.unavailable(target);
            }
            CompletableFuture<Void> paused = new CompletableFuture<>();
            exchange.context.owner().setTimer(RECONNECT_MILLIS, _ -> exchange.onLoop(() -> paused.complete(null)));
            return paused.thenCompose(_ -> attempt(exchange, choice, here, attemptsLeft - 1));
        });
    }

    private CompletableFuture<Reply> relay(Exchange exchange, String target) {
        List<NodeConfig> named = roster.current().named(List.of(target));
        if (named.isEmpty()) {
            // It has just been removed, which the engine hears a moment later.
            return CompletableFuture.failedFuture(new Relay.Unanswered());
        }
        NodeConfig node = named.getFirst();
        HttpServerRequest request = exchange.request;
        String uri = request.query() == null ? request.path() : request.path() + "?" + request.query();
        return network.open(
                        exchange.entry().route().path().endsWith("/changes") ? pollClient : client,
                        network.request(
                                request.method(), node.host(), node.url().getPort(), ascii(uri)))
                .toCompletionStage()
                .toCompletableFuture()
                .handleAsync(
                        (onward, failure) -> failure == null
                                ? new Relay(
                                                exchange,
                                                onward,
                                                target,
                                                engine.node().members())
                                        .start()
                                : CompletableFuture.<Reply>failedFuture(new Relay.Unanswered()),
                        exchange::onLoop)
                .thenCompose(reply -> reply);
    }

    /** Escapes the bytes that a client sent unescaped, which would otherwise be encoded a second time. */
    private static String ascii(String uri) {
        StringBuilder escaped = new StringBuilder();
        for (int at = 0; at < uri.length(); at++) {
            char next = uri.charAt(at);
            if (next > ' ' && next < 127) {
                escaped.append(next);
            } else {
                escaped.append('%').append(HexFormat.of().toHexDigits((byte) next));
            }
        }
        return escaped.toString();
    }
}
