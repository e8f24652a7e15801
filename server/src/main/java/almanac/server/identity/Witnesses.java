package almanac.server.identity;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.Cbor;
import almanac.server.config.NodeConfig;
import almanac.server.net.PeerNetwork;
import almanac.server.net.Versions;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Calls to other nodes' witnesses. They need neither a map nor a store. Any thread. */
public final class Witnesses {
    static final String PATH = "/internal/identity/";
    /** Has no effect. */
    static final String ASK = "ask";
    /** Brings a point for a store node to hold. */
    static final String MARK = "mark";
    /** The same, for one that has a mark already. */
    static final String RENEW = "renew";
    /** Brings a point for a pointer node to compare its map with. */
    static final String SHOW = "show";
    /** The same, from a node to which the group has since given a lower revision of the same era. */
    static final String DISPUTE = "dispute";
    /** Brings a node's id, and gets the answer of whoever has that name for the one who is called. */
    static final String RELAY = "relay";

    private static final long ASK_MILLIS = 1000;
    /** A mark waits for a sync, and nodes that are starting on busy cores take seconds over any call. */
    private static final long PATIENT_MILLIS = 5000;

    private final PeerNetwork network;
    private final Context context;
    private final HttpClient client;
    private volatile boolean hasMetOtherRelease;

    public Witnesses(PeerNetwork network, Vertx loop) {
        this.network = network;
        this.context = loop.getOrCreateContext();
        this.client = loop.httpClientBuilder()
                .with(network.clientOptions().setKeepAliveTimeout(20))
                .withConnectHandler(connection -> connection.exceptionHandler(_ -> {}))
                .build();
    }

    /** The word of those that answer soon. */
    public CompletableFuture<List<Testimony>> askAll(List<NodeConfig> nodes) {
        List<CompletableFuture<@Nullable Testimony>> answers = nodes.stream()
                .map(node -> call(node, ASK, null).exceptionally(refusal -> objectionOf(node, refusal)))
                .toList();
        return CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
                .thenApply(_ -> answers.stream()
                        .map(CompletableFuture::join)
                        .filter(Objects::nonNull)
                        .toList());
    }

    /** Whether a node has turned a call away for its {@link Versions}. */
    public boolean hasMetOtherRelease() {
        return hasMetOtherRelease;
    }

    private static Testimony objectionOf(NodeConfig node, Throwable refusal) {
        return new Testimony(
                "node " + node.id(),
                null,
                false,
                AlmanacException.unwrap(refusal).getMessage());
    }

    /** Null without an answer in time. Fails with a {@link Refusal} if the node can't work with this one. */
    CompletableFuture<@Nullable Testimony> call(NodeConfig node, String verb, @Nullable Point point) {

        return send(node, verb, point == null ? new byte[0] : point.toBytes(), network.allowing(ASK_MILLIS));
    }

    /** The same, for a caller that goes on once a majority has answered, and so can afford to wait for slow nodes. */
    CompletableFuture<@Nullable Testimony> callPatiently(NodeConfig node, String verb, @Nullable Point point) {
        return send(node, verb, point == null ? new byte[0] : point.toBytes(), PATIENT_MILLIS);
    }

    /** The same, for the word of the node that the peer reaches under that id. */
    CompletableFuture<@Nullable Testimony> askThrough(NodeConfig peer, String id) {
        return send(peer, RELAY, id.getBytes(UTF_8), 2 * ASK_MILLIS);
    }

    /** Empty if one of the nodes lets this process in, or if none can be reached. */
    public CompletableFuture<Optional<Rebuff>> rebuffBy(List<NodeConfig> nodes) {
        List<Rebuff> rebuffs = new CopyOnWriteArrayList<>();
        List<CompletableFuture<Boolean>> answers = nodes.stream()
                .map(node -> exchange(node, ASK, new byte[0], PATIENT_MILLIS).handle((word, failure) -> {
                    if (failure != null) {
                        Rebuff.of(node, failure).ifPresent(rebuffs::add);
                    }
                    return word != null;
                }))
                .toList();
        return CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
                .thenApply(_ -> answers.stream().anyMatch(CompletableFuture::join)
                        ? Optional.empty()
                        : rebuffs.stream().max(Comparator.comparing(Rebuff::isSure)));
    }

    private CompletableFuture<@Nullable Testimony> send(NodeConfig node, String verb, byte[] body, long millis) {
        CompletableFuture<@Nullable Testimony> answer = new CompletableFuture<>();
        var _ = exchange(node, verb, body, millis).whenComplete((word, failure) -> {
            if (failure instanceof Refusal) {
                answer.completeExceptionally(failure);
            } else {
                answer.complete(word);
            }
        });
        return answer;
    }

    private CompletableFuture<@Nullable Testimony> exchange(NodeConfig node, String verb, byte[] body, long millis) {
        CompletableFuture<@Nullable Testimony> answer = new CompletableFuture<>();
        context.runOnContext(_ -> network.open(
                        client,
                        network.request(HttpMethod.POST, node.host(), node.url().getPort(), PATH + verb)
                                .setTimeout(millis))
                .compose(request -> request.exceptionHandler(_ -> {})
                        .send(Buffer.buffer(body))
                        .compose(response -> read(node, response)))
                .onComplete(answer::complete, answer::completeExceptionally));
        return answer.completeOnTimeout(null, millis, TimeUnit.MILLISECONDS);
    }

    private Future<Testimony> read(NodeConfig node, HttpClientResponse response) {
        String versions = response.getHeader(Versions.HEADER);
        if (response.statusCode() != 401) {
            return response.statusCode() == 200
                    ? response.body().map(body -> Cbor.decode(body.getBytes(), 0, Testimony.class))
                    : Future.failedFuture(response.statusMessage());
        }
        if (!network.versions().workWith(versions)) {
            hasMetOtherRelease = true;
            return Future.failedFuture(new Refusal(network.versions().mismatch("Node " + node.id(), versions)));
        }
        return Future.failedFuture(new Refusal("Node " + node.id()
                + " has another cluster.secret, or another node has its address. Give every node the same files"));
    }
}
