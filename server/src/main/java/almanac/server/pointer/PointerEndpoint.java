package almanac.server.pointer;

import static java.util.Objects.requireNonNull;

import almanac.engine.core.AlmanacException;
import almanac.server.config.NodeConfig;
import almanac.server.net.PeerNetwork;
import io.vertx.core.Context;
import io.vertx.core.Deployable;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import java.io.IOException;
import java.util.UUID;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The HTTP side of a pointer node. */
final class PointerEndpoint implements AutoCloseable {
    /** Enough that a swap waits for only a part of a round of the feed. */
    private static final int EVENT_LOOPS = 4;

    private static final int PIECE_BYTES = 512 << 10;

    private static final int IDLE_CONNECTION_SECONDS = 120;

    private final PeerNetwork network;
    private final Member member;
    private final Feed feed;
    private final Vertx vertx = PeerNetwork.eventLoops(EVENT_LOOPS);
    private final ExecutorService imageThread = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(1024),
            Thread.ofPlatform().name("pointer-image").daemon().factory());
    private final Resyncs resyncs = new Resyncs();
    /** Apart from the member's own calls, which must not wait behind those of others. */
    private final MemberCalls onward;

    PointerEndpoint(PeerNetwork network, Member member, Feed feed) {
        this.network = network;
        this.member = member;
        this.feed = feed;
        this.onward = new MemberCalls(network);
    }

    void listen(NodeConfig node) {
        HttpServerOptions options = network.serverOptions(node.listenHost(), requireNonNull(node.pointerPort()))
                .setIdleTimeout(IDLE_CONNECTION_SECONDS);
        Supplier<Deployable> server = () -> _ -> vertx.createHttpServer(options)
                // Callers come and go; a broken connection is theirs to report.
                .connectionHandler(connection -> connection.exceptionHandler(_ -> {}))
                .requestHandler(this::admit)
                .listen();
        vertx.deployVerticle(server, new DeploymentOptions().setInstances(EVENT_LOOPS))
                .toCompletionStage()
                .toCompletableFuture()
                .join();
    }

    private void admit(HttpServerRequest request) {
        String length = request.getHeader(HttpHeaders.CONTENT_LENGTH);
        if (!network.isFromNode(request)) {
            refuse(request.response(), 401, "only nodes of this cluster may call");
        } else if (request.headers().contains(HttpHeaders.TRANSFER_ENCODING)
                || length != null && Long.parseLong(length) > Wire.MAX_ENTRY_BYTES) {
            refuse(request.response(), 413, "send a Content-Length of at most " + Wire.MAX_ENTRY_BYTES);
        } else {
            request.body().onSuccess(body -> {
                try {
                    route(request, body.getBytes());
                } catch (IOException e) {
                    refuse(request.response(), 503, e.toString());
                } catch (RuntimeException e) {
                    refuse(request.response(), 400, "malformed request: " + e);
                }
            });
        }
    }

    private void route(HttpServerRequest request, byte[] body) throws IOException {
        HttpServerResponse response = request.response();
        String path = request.path();
        RaftRun run = member.run();
        if (path.equals(Wire.REPORT) && member.isLost()) {
            refuse(response, 503, "its disk has failed");
        } else if (path.equals(Wire.REPORT)) {
            response.end(Buffer.buffer(member.report().toBytes()));
        } else if (path.equals(Wire.MEMBERS)) {
            response.end(Buffer.buffer(member.roll().toBytes()));
        } else if (path.equals(Wire.ONWARD)) {
            reply(response, onward.passOn(request, member.roll().members(), body));
        } else if (path.equals(Wire.RECLAIM)) {
            response.end(Buffer.buffer(member.deposits().handBack(body)));
        } else if (path.equals(Wire.LOG)) {
            member.waitingLog()
                    .ifPresentOrElse(
                            log -> sendImage(response, log::toBytes), () -> refuse(response, 503, "it is not waiting"));
        } else if (path.equals(Wire.WORD)) {
            reply(response, CompletableFuture.supplyAsync(() -> member.word().toBytes(), imageThread));
        } else if (path.equals(Wire.FORGET) && (run == null || !isOfAnotherEra(request, run))) {
            if (member.forget(Long.parseLong(request.getParam("through")))) {
                response.end();
            } else {
                refuse(response, 503, "it still has the old log");
            }
        } else if (run == null) {
            refuse(response, 503, "it is not in the group yet");
        } else if (path.equals(Wire.SILENCE)) {
            response.end(Buffer.buffer(run.silence().toBytes()));
        } else if (path.equals(Wire.KEEP)) {
            member.deposits().keep(body);
            response.end();
        } else if (path.equals(Wire.IMAGE)) {
            sendImage(response, () -> run.admission().toBytes());
        } else if (path.equals(Wire.RESYNC)) {
            resync(response, run.map(), Long.parseLong(request.getParam("least")), request.getParam("holder"));
        } else if (!path.equals(Wire.JOIN) && isOfAnotherEra(request, run)) {
            sendToResync(request, run);
        } else if (path.equals(Wire.CHANGES)
                && Long.toString(run.map().position().groupId()).equals(request.getParam("group"))) {
            sendChanges(request, run.map(), Long.parseLong(request.getParam("least")));
        } else if (!run.leads()) {
            refuse(response, 503, "it is not the leader");
        } else if (path.equals(Wire.ENTRY)) {
            // An entry that can't be read would stop every member that applies it.
            Wire.readEntry(body);
            UUID client = UUID.fromString(request.getParam("client"));
            reply(response, run.submit(client, Long.parseLong(request.getParam("call")), body));
        } else if (path.equals(Wire.CHANGES)) {
            sendChanges(request, run.map(), 0);
        } else if (path.equals(Wire.JOIN)) {
            sendImage(
                    response,
                    run.beginRunOf(request.getParam("member"), Long.parseLong(request.getParam("claim")))
                            .thenApplyAsync(_ -> run.admission().toBytes(), imageThread));
        } else {
            refuse(response, 404, "no such call");
        }
    }

    private static boolean isOfAnotherEra(HttpServerRequest request, RaftRun run) {
        Long era = PeerNetwork.eraOf(request);
        return era != null && era != run.map().position().groupId();
    }

    /** Revisions of two eras can't be compared, so such a caller must first load the whole map, and check it. */
    private void sendToResync(HttpServerRequest request, RaftRun run) {
        if (request.path().equals(Wire.CHANGES) && run.leads()) {
            reply(request.response(), feed.changesAfter(new Feed.Question(run.map(), 0, null), 0));
        } else {
            refuse(request.response(), 503, "this node has yet to check its map");
        }
    }

    private void sendChanges(HttpServerRequest request, PointerMap map, long leastRevision) {
        Feed.Question question =
                new Feed.Question(map, Long.parseLong(request.getParam("after")), request.getParam("holder"));
        reply(request.response(), feed.changesAfter(question, leastRevision));
    }

    private void resync(HttpServerResponse response, PointerMap map, long leastRevision, @Nullable String holder) {
        if (map.revision() < leastRevision) {
            refuse(response, 503, "it is behind");
        } else {
            sendImage(response, () -> {
                byte[] image = resyncs.image(map, leastRevision, holder);
                CompletableFuture.delayedExecutor(Resyncs.KEPT_NANOS, TimeUnit.NANOSECONDS, imageThread)
                        .execute(resyncs::forgetIfOld);
                return image;
            });
        }
    }

    private void sendImage(HttpServerResponse response, Supplier<byte[]> image) {
        sendImage(response, CompletableFuture.supplyAsync(image, imageThread));
    }

    /** The head goes out at once, so that the caller can tell a busy member from a frozen one. */
    private static void sendImage(HttpServerResponse response, CompletableFuture<byte[]> bytes) {
        response.setChunked(true).writeHead();
        onLoop(response, bytes).onSuccess(encoded -> sendFrom(response, encoded, 0));
    }

    private static void reply(HttpServerResponse response, CompletableFuture<byte[]> answer) {
        onLoop(response, answer).onSuccess(bytes -> {
            response.putHeader(HttpHeaders.CONTENT_LENGTH, Integer.toString(bytes.length));
            sendFrom(response, bytes, 0);
        });
    }

    /** One piece a millisecond, so that a large answer takes neither the event loop nor a copy for each reader. */
    private static void sendFrom(HttpServerResponse response, byte[] bytes, int offset) {
        int length = Math.min(PIECE_BYTES, bytes.length - offset);
        Buffer piece = Buffer.buffer(length).appendBytes(bytes, offset, length);
        if (offset + length == bytes.length) {
            response.end(piece);
        } else {
            Context context = requireNonNull(Vertx.currentContext());
            response.write(piece)
                    .onSuccess(_ -> context.owner().setTimer(1, _ -> sendFrom(response, bytes, offset + length)));
        }
    }

    private static Future<byte[]> onLoop(HttpServerResponse response, CompletableFuture<byte[]> work) {
        return Future.fromCompletionStage(work, requireNonNull(Vertx.currentContext()))
                .onFailure(failure -> refuse(
                        response,
                        503,
                        AlmanacException.unwrap(failure).getClass().getSimpleName()));
    }

    private static void refuse(HttpServerResponse response, int status, String reason) {
        if (response.headWritten()) {
            response.reset();
        } else {
            response.setStatusCode(status)
                    .putHeader(HttpHeaders.CONTENT_TYPE, "text/plain")
                    .end(reason);
        }
    }

    @Override
    public void close() {
        PeerNetwork.close(vertx);
        onward.close();
        imageThread.shutdownNow();
    }
}
