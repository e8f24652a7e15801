package almanac.server.node;

import almanac.engine.Engine;
import almanac.engine.admit.Budget;
import almanac.engine.admit.Charge;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Limits;
import almanac.engine.port.Peers;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import almanac.server.net.PeerNetwork;
import io.netty.buffer.Unpooled;
import io.vertx.core.Context;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.Http2Settings;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.internal.buffer.BufferInternal;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Carries the engine's calls between nodes, as HTTP/2 streams on one connection to each. Small ones and bulk ones go by {@link LoopLinks} of their own. */
final class HttpPeers implements Peers {
    static final String PATH = "/internal/call";
    private static final int WINDOW_BYTES = 16 << 20;
    private static final int MAX_WAITING = 20_000;
    /** A connection that has answered nothing for this long is replaced: after a cut, TCP can take minutes to recover. */
    private static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** Used only on the client's event loop. */
    private static final class Link {
        final NodeConfig node;
        long heardAtNanos = System.nanoTime();

        @Nullable
        HttpClient client;

        Link(NodeConfig node) {
            this.node = node;
        }
    }

    private final PeerNetwork network;
    private final Vertx vertx;
    private final Context context;
    private final LoopLinks smallLinks;
    private final LoopLinks bulkLinks;
    private final Map<String, Link> links = new ConcurrentHashMap<>();

    HttpPeers(ClusterConfig cluster, PeerNetwork network, Vertx vertx) {
        this.network = network;
        this.vertx = vertx;
        this.context = vertx.getOrCreateContext();
        this.smallLinks = new LoopLinks(network, context, /* isBulk= */ false);
        this.bulkLinks = new LoopLinks(network, context, /* isBulk= */ true);
        learn(cluster);
    }

    /** Takes in a new list of nodes. Any thread. */
    void learn(ClusterConfig cluster) {
        cluster.nodes().forEach(this::learn);
        links.values().removeIf(link -> !cluster.nodes().contains(link.node));
    }

    /** Takes in one more. Any thread. */
    void learn(NodeConfig node) {
        links.compute(node.id(), (_, known) -> known != null && known.node.equals(node) ? known : new Link(node));
    }

    /** Answers a call from another node. */
    static void serve(HttpServerRequest request, PeerNetwork network, Engine engine) {
        if (!network.isFromNode(request)) {
            request.response().setStatusCode(ErrorCode.UNAUTHORIZED.status()).end();
            return;
        }
        Context loop = Vertx.currentContext();
        bodyOf(request)
                .compose(body -> counting(
                        engine,
                        body.length,
                        () -> io.vertx.core.Future.fromCompletionStage(engine.receive(body), loop)))
                .onSuccess(reply ->
                        counting(engine, reply.length, () -> request.response().end(wrap(reply))))
                .onFailure(_ -> request.response()
                        .setStatusCode(ErrorCode.UNAVAILABLE.status())
                        .end());
    }

    /** Answers the calls of a link that another node opens. */
    static void serveLink(HttpServerRequest request, PeerNetwork network, Engine engine) {
        AnsweringLink.serve(request, network, message -> {
            CompletableFuture<byte[]> reply = engine.receive(message);
            if (message.length <= Limits.LIGHT_BYTES) {
                return reply;
            }
            Charge charge = charged(engine, message.length);
            return reply.whenComplete((_, _) -> charge.close());
        });
    }

    /** Vert.x would gather it in a buffer that grows, which copies it three times on a loop that also answers lookups. */
    private static io.vertx.core.Future<byte[]> bodyOf(HttpServerRequest request) {
        String declared = request.getHeader("content-length");
        long length = declared == null ? 0 : Long.parseLong(declared);
        if (length <= Limits.LIGHT_BYTES || length > WINDOW_BYTES) {
            return request.body().map(Buffer::getBytes);
        }
        // HTTP/2 ends a stream whose length is not the declared one.
        ByteBuffer body = ByteBuffer.allocate((int) length);
        request.handler(piece -> {
            piece.getBytes(0, piece.length(), body.array(), body.position());
            body.position(body.position() + piece.length());
        });
        return request.end().map(_ -> body.array());
    }

    private static <T> io.vertx.core.Future<T> counting(
            Engine engine, int bytes, Supplier<io.vertx.core.Future<T>> work) {
        if (bytes <= Limits.LIGHT_BYTES) {
            return work.get();
        }
        Charge charge = charged(engine, bytes);
        return io.vertx.core.Future.succeededFuture().compose(_ -> work.get()).onComplete(_ -> charge.close());
    }

    /** A heavy message is in memory before anyone knows whose it is, and after. It leaves that much less room. */
    private static Charge charged(Engine engine, int bytes) {
        Charge charge = engine.budget().open(Budget.NODES);
        charge.force(bytes);
        return charge;
    }

    private static Buffer wrap(byte[] bytes) {
        return BufferInternal.buffer(Unpooled.wrappedBuffer(bytes));
    }

    @Override
    public CompletableFuture<byte[]> send(String node, byte[] message, long timeoutMillis) {
        CompletableFuture<byte[]> reply = new CompletableFuture<>();
        Link link = links.get(node);
        if (link == null) {
            fail(node, reply);
        } else {
            context.runOnContext(_ -> send(link, message, timeoutMillis, reply));
        }
        return reply;
    }

    @Override
    public CompletableFuture<byte[]> sendSmall(String node, byte[] message, long timeoutMillis) {
        return send(smallLinks, node, ByteBuffer.wrap(message), timeoutMillis);
    }

    @Override
    public CompletableFuture<byte[]> sendBulk(String node, byte[] array, int length, long timeoutMillis) {
        return send(bulkLinks, node, ByteBuffer.wrap(array, 0, length), timeoutMillis);
    }

    private CompletableFuture<byte[]> send(LoopLinks loopLinks, String node, ByteBuffer message, long timeoutMillis) {
        CompletableFuture<byte[]> reply = new CompletableFuture<>();
        Link link = links.get(node);
        if (link == null) {
            fail(node, reply);
        } else {
            loopLinks.send(link.node, message, timeoutMillis, reply);
        }
        return reply;
    }

    private void send(Link link, byte[] message, long timeoutMillis, CompletableFuture<byte[]> reply) {
        RequestOptions options = network.request(
                HttpMethod.POST, link.node.host(), link.node.url().getPort(), PATH);
        io.vertx.core.Future<HttpClientRequest> opening = network.open(clientOf(link), options);
        long timer = vertx.setTimer(Math.max(1, timeoutMillis), _ -> {
            fail(link.node.id(), reply);
            opening.onSuccess(HttpClientRequest::reset);
            dropIfSilent(link);
        });
        // Without a handler, Vert.x logs an error for a request that is cut before it is all sent.
        opening.compose(request -> request.exceptionHandler(_ -> {}).send(wrap(message)))
                .compose(response ->
                        response.body().map(body -> response.statusCode() == 200 && reply.complete(body.getBytes())))
                .onComplete(done -> {
                    vertx.cancelTimer(timer);
                    if (done.succeeded()) {
                        link.heardAtNanos = System.nanoTime();
                    }
                    fail(link.node.id(), reply);
                });
    }

    private HttpClient clientOf(Link link) {
        if (link.client == null) {
            link.heardAtNanos = System.nanoTime();
            link.client = vertx.createHttpClient(
                    network.clientOptions()
                            .setProtocolVersion(HttpVersion.HTTP_2)
                            .setHttp2ClearTextUpgrade(false)
                            .setUseAlpn(true)
                            .setAlpnVersions(List.of(HttpVersion.HTTP_2))
                            .setHttp2ConnectionWindowSize(WINDOW_BYTES)
                            .setInitialSettings(new Http2Settings().setInitialWindowSize(WINDOW_BYTES)),
                    new PoolOptions().setHttp2MaxSize(1).setMaxWaitQueueSize(MAX_WAITING));
        }
        return link.client;
    }

    /** The whole client goes, since Vert.x would wait for ever for the first frame of a connection that is new. */
    private static void dropIfSilent(Link link) {
        if (link.client != null && System.nanoTime() - link.heardAtNanos > SILENCE_NANOS) {
            link.client.close();
            link.client = null;
        }
    }

    private static void fail(String node, CompletableFuture<byte[]> reply) {
        if (!reply.isDone()) {
            reply.completeExceptionally(ErrorCode.UNAVAILABLE.because("Node " + node + " doesn't answer. Try again."));
        }
    }
}
