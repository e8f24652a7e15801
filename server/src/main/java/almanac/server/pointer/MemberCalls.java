package almanac.server.pointer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import almanac.server.config.NodeConfig;
import almanac.server.net.PeerNetwork;
import almanac.server.net.Sockets;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.PoolOptions;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** HTTP calls to pointer nodes, on an event loop of their own. */
final class MemberCalls implements AutoCloseable {
    static final long ANSWER_MILLIS = 500;
    private static final long BODY_CHECK_MILLIS = 1000;
    private static final long IMAGE_CHECK_MILLIS = 5000;
    private static final long DOWNLOAD_LIMIT_SECONDS = 120;
    static final byte[] EMPTY = {};

    private final PeerNetwork network;
    private final Vertx vertx = PeerNetwork.eventLoops(1);
    private final Context context = vertx.getOrCreateContext();
    private final HttpClient client;
    private volatile boolean closed;

    MemberCalls(PeerNetwork network) {
        this.network = network;
        this.client = vertx.httpClientBuilder()
                .with(network.clientOptions())
                .with(new PoolOptions().setHttp1MaxSize(32).setMaxWaitQueueSize(256))
                // A broken connection fails its call, which says enough.
                .withConnectHandler(connection -> connection.exceptionHandler(_ -> {}))
                .build();
    }

    Context context() {
        return context;
    }

    boolean isClosed() {
        return closed;
    }

    Sockets sockets() {
        return network.sockets();
    }

    /** Fails on any status but 200, and when the member has been silent for the time given. */
    Future<byte[]> post(NodeConfig member, String uri, byte[] body, long silenceMillis) {
        return open(member, uri, silenceMillis).compose(request -> send(member, request, body));
    }

    /** As {@link #post}, by way of another member. */
    Future<byte[]> postThrough(NodeConfig way, NodeConfig member, String uri, byte[] body, long silenceMillis) {
        String onward = "%s?to=%s&uri=%s&silence=%s"
                .formatted(
                        Wire.ONWARD,
                        URLEncoder.encode(member.id(), UTF_8),
                        URLEncoder.encode(uri, UTF_8),
                        silenceMillis);
        return post(way, onward, body, silenceMillis);
    }

    /** Makes the call that {@link #postThrough} has asked for. Any thread. */
    CompletableFuture<byte[]> passOn(HttpServerRequest caller, List<NodeConfig> members, byte[] body) {
        NodeConfig member = members.stream()
                .filter(listed -> listed.id().equals(caller.getParam("to")))
                .findFirst()
                .orElseThrow();
        String uri = requireNonNull(caller.getParam("uri"));
        long silenceMillis = Long.parseLong(caller.getParam("silence"));
        CompletableFuture<byte[]> result = new CompletableFuture<>();
        context.runOnContext(_ -> open(member, uri, silenceMillis)
                .compose(request -> send(member, PeerNetwork.inEraOf(caller, request), body))
                .onComplete(result::complete, result::completeExceptionally));
        return result;
    }

    private Future<byte[]> send(NodeConfig member, HttpClientRequest request, byte[] body) {
        return request.send(Buffer.buffer(body)).compose(response -> read(member, response, BODY_CHECK_MILLIS));
    }

    /** Null if the member doesn't answer soon. */
    CompletableFuture<@Nullable Report> report(NodeConfig member) {
        CompletableFuture<@Nullable Report> result = new CompletableFuture<>();
        context.runOnContext(_ -> post(member, Wire.REPORT, EMPTY, ANSWER_MILLIS)
                .map(Report::read)
                .onComplete(answer -> result.complete(answer.result())));
        return result.completeOnTimeout(null, 2 * ANSWER_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Of those that give one soon. Blocks. */
    List<Word> words(List<NodeConfig> members) {
        return members.stream()
                .map(member -> ask(member, Wire.WORD, Word::read)
                        .thenApply(Optional::of)
                        .exceptionally(_ -> Optional.empty()))
                .toList()
                .stream()
                .flatMap(answer -> answer.join().stream())
                .toList();
    }

    CompletableFuture<Silence> silence(NodeConfig member) {
        return ask(member, Wire.SILENCE, Silence::read);
    }

    private <T> CompletableFuture<T> ask(NodeConfig member, String path, Function<byte[], T> reader) {
        return tell(member, path, EMPTY, ANSWER_MILLIS).thenApply(reader);
    }

    /** As {@link #post}, for any thread. */
    CompletableFuture<byte[]> tell(NodeConfig member, String path, byte[] body, long silenceMillis) {
        CompletableFuture<byte[]> result = new CompletableFuture<>();
        context.runOnContext(_ ->
                post(member, path, body, silenceMillis).onComplete(result::complete, result::completeExceptionally));
        return result;
    }

    /** Fetches an image. The member must accept soon, but may then take a while to commit a barrier and to encode it. */
    CompletableFuture<byte[]> download(NodeConfig member, String uri) {
        CompletableFuture<byte[]> result = new CompletableFuture<>();
        context.runOnContext(_ -> open(member, uri, ANSWER_MILLIS)
                .compose(request -> request.send().compose(response -> read(member, response, IMAGE_CHECK_MILLIS)))
                .onComplete(result::complete, result::completeExceptionally));
        return result.orTimeout(DOWNLOAD_LIMIT_SECONDS, TimeUnit.SECONDS);
    }

    private Future<HttpClientRequest> open(NodeConfig member, String uri, long silenceMillis) {
        try {
            return network.open(
                            client,
                            network.request(HttpMethod.POST, member.host(), requireNonNull(member.pointerPort()), uri)
                                    .setConnectTimeout(network.allowing(ANSWER_MILLIS))
                                    .setIdleTimeout(silenceMillis))
                    // Without a handler, Vert.x logs an error for a request that is cut before it is all sent.
                    .map(request -> request.exceptionHandler(_ -> {}));
        } catch (IllegalStateException closedClient) {
            return Future.failedFuture(closedClient);
        }
    }

    private Future<byte[]> read(NodeConfig member, HttpClientResponse response, long checkMillis) {
        List<byte[]> pieces = new ArrayList<>();
        int[] piecesAtLastCheck = {-1};
        // Vert.x's idle timeout ends with the response's head.
        long watch = vertx.setPeriodic(checkMillis, _ -> {
            if (pieces.size() == piecesAtLastCheck[0]) {
                response.request().reset();
            }
            piecesAtLastCheck[0] = pieces.size();
        });
        return response.handler(piece -> pieces.add(piece.getBytes()))
                .end()
                .onComplete(_ -> vertx.cancelTimer(watch))
                .map(_ -> drain(pieces))
                .compose(body -> response.statusCode() == 200
                        ? Future.succeededFuture(body)
                        : Future.failedFuture(new IOException(
                                member.id() + " answered " + response.statusCode() + ": " + new String(body, UTF_8))));
    }

    /** The connection keeps its last response's handler, which must not keep a whole map. */
    private static byte[] drain(List<byte[]> pieces) {
        ByteBuffer all = ByteBuffer.allocate(
                pieces.stream().mapToInt(piece -> piece.length).sum());
        pieces.forEach(all::put);
        pieces.clear();
        return all.array();
    }

    @Override
    public void close() {
        closed = true;
        vertx.close();
    }
}
