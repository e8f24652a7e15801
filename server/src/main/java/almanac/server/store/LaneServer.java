package almanac.server.store;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.port.ObjectStore.Lane;
import almanac.format.bytes.CorruptFileException;
import almanac.server.disk.ObjectRules;
import almanac.server.disk.Seal;
import almanac.server.disk.Threads;
import almanac.server.net.PeerNetwork;
import io.vertx.core.Deployable;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.internal.ContextInternal;
import io.vertx.core.net.impl.ConnectionBase;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One lane of a store node: a port, with event loops and disk threads of its own. */
final class LaneServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LaneServer.class);
    static final int WRITERS = 32;
    private static final long MAX_SENDER_PAUSE_MILLIS = 15_000;

    /** What both lanes serve. A node takes puts and serves what it has, but vouches for no absence until it knows what it holds, and has compared itself with every peer. */
    record Node(
            LocalObjects objects,
            LocalReads reads,
            Puller puller,
            PeerDeletions deletions,
            Supplier<List<Replica>> peers,
            BooleanSupplier recovered,
            BooleanSupplier inDoubt,
            BooleanSupplier vouches,
            Supplier<Wire.State> state,
            Missed missed,
            LongSupplier fence,
            Supplier<Wire.RepairLag> lag) {}

    interface Puller {
        void pull(Wire.Pull pull) throws IOException;
    }

    private interface Step {
        void run() throws IOException;
    }

    private final Lane lane;
    private final Node node;
    private final PeerNetwork network;
    private final int loopCount;
    private final Vertx loops;
    private final ExecutorService readers;
    private final ExecutorService writers;

    LaneServer(Lane lane, Node node, PeerNetwork network) {
        String name = "store-" + lane.name().toLowerCase(Locale.ROOT);
        this.lane = lane;
        this.node = node;
        this.network = network;
        this.loopCount = Math.clamp(Runtime.getRuntime().availableProcessors() / (lane == Lane.BULK ? 4 : 8), 1, 8);
        this.loops = lane == Lane.BULK ? PeerNetwork.bulkEventLoops(loopCount) : PeerNetwork.eventLoops(loopCount);
        this.readers = pool(name + "-read", 8);
        this.writers = pool(name + "-write", WRITERS);
    }

    private ExecutorService pool(String name, int threads) {
        return lane == Lane.BULK ? Threads.pool(threads, Threads.bulk(name)) : Threads.pool(name, threads);
    }

    void listen(String host, int port) {
        HttpServerOptions options = network.serverOptions(host, port)
                .setHttp2ClearTextEnabled(false)
                .setMaxChunkSize(IncomingBody.CHUNK_BYTES);
        Supplier<Deployable> server = () -> context -> loops.createHttpServer(options)
                .connectionHandler(
                        connection -> IncomingBody.prepare(lane == Lane.BULK ? network.forBulk(connection) : connection)
                                .exceptionHandler(e -> LOG.debug("connection lost", e)))
                .requestHandler(request -> guarded(request, () -> route(request)))
                .listen();
        loops.deployVerticle(server, new DeploymentOptions().setInstances(loopCount))
                .await();
    }

    @Override
    public void close() {
        PeerNetwork.close(loops);
        readers.close();
        writers.close();
    }

    private void route(HttpServerRequest request) {
        if (!network.isFromNode(request)) {
            throw ErrorCode.UNAUTHORIZED.because("only nodes may call the store");
        }
        if (!node.recovered.getAsBoolean()) {
            throw ErrorCode.UNAVAILABLE.because("the node is starting");
        }
        String path = request.path();
        requireOwnEra(request);
        if (path.startsWith(Wire.OBJECT)) {
            String name = ObjectRules.checkName(path.substring(Wire.OBJECT.length()));
            if (request.method().equals(HttpMethod.PUT)) {
                put(request, name);
            } else {
                offload(readers, request, () -> send(request, name));
            }
        } else if (path.equals(Wire.STATE)) {
            reply(request, 200, Wire.NODE_STATE.encode(node.state.get()));
        } else if (contentLength(request) > Wire.MAX_REQUEST_BYTES) {
            throw ErrorCode.TOO_LARGE.because("split the request");
        } else if (path.equals(Wire.READ)) {
            request.body().onSuccess(body -> guarded(request, () -> read(request, Wire.RANGES.decode(body))));
        } else {
            // Freeing and copying files is slow, and mustn't hold up reads. And the readers of two starting nodes wait
            // for what each owes the other.
            ExecutorService pool = List.of(Wire.DELETE, Wire.VERIFY, Wire.CHECK, Wire.PULL, Wire.OWED)
                            .contains(path)
                    ? writers
                    : readers;
            request.body().onSuccess(body -> offload(pool, request, () -> reply(request, 200, answer(request, body))));
        }
    }

    /**
     * A caller that names no era, such as a backup, may only read. A store without a mark may stand in for one that isn't
     * mounted, so only such a caller, as in a recovery, may change it.
     */
    private void requireOwnEra(HttpServerRequest request) {
        Long own = network.era();
        Long callers = PeerNetwork.eraOf(request);
        boolean reads = request.method().equals(HttpMethod.GET)
                || List.of(Wire.STATE, Wire.LAG, Wire.READ, Wire.LIST, Wire.VERIFY, Wire.CHECK)
                        .contains(request.path());
        if (own == null
                && callers != null
                && !reads
                && !List.of(Wire.ARRIVALS, Wire.DROP).contains(request.path())) {
            throw ErrorCode.UNAVAILABLE.because("the store has yet to be found to be this cluster's");
        }
        if (own != null && (callers == null ? !reads : !callers.equals(own))) {
            throw ErrorCode.UNAVAILABLE.because("the store is in another era of history");
        }
        if (own != null && !reads && node.inDoubt.getAsBoolean()) {
            throw ErrorCode.UNAVAILABLE.because("the store's folder has yet to be found to be the right one");
        }
    }

    /** Whether what this node lacks proves anything. Without a mark it may stand in for the folder that the caller knew. */
    private boolean vouchesTo(HttpServerRequest request) {
        return (network.era() != null || !PeerNetwork.expectsMark(request))
                && !isFenced(request)
                && node.vouches.getAsBoolean();
    }

    private boolean isFenced(HttpServerRequest request) {
        return Long.parseLong(Objects.requireNonNullElse(request.getHeader(Wire.EPOCH), "0")) < node.fence.getAsLong();
    }

    /** Asked after the change, so that every put which succeeds in an old epoch was here before the fence. */
    private Buffer confirm(HttpServerRequest request) {
        if (isFenced(request)) {
            throw ErrorCode.UNAVAILABLE.because("the list of stores has changed");
        }
        return Buffer.buffer();
    }

    private Buffer answer(HttpServerRequest request, Buffer body) throws IOException {
        // Read first: a node that becomes ready in the middle of a request may have looked too early.
        boolean ready = vouchesTo(request);
        Catalog catalog = node.objects.catalog();
        return switch (request.path()) {
            case Wire.LIST -> {
                Wire.Query query = Wire.QUERY.decode(body);
                List<Seal> seals = node.missed.listWith(
                        catalog, query.prefix(), query.after(), Math.clamp(query.limit(), 1, Wire.MAX_PAGE));
                yield Wire.LISTING.encode(new Wire.Listing(ready, seals));
            }
            case Wire.ARRIVALS -> {
                Wire.Since since = Wire.SINCE.decode(body);
                node.deletions.askOnce(node.peers.get());
                // Read first: records that are found enter the catalog before the doubt ends.
                boolean partial = node.objects.hidden().areInDoubt();
                yield Wire.PAGE.encode(catalog.arrivals(since.cursor(), since.minAgeMillis(), partial));
            }
            case Wire.LAG -> {
                Wire.RepairLag lag = node.lag.get();
                yield Wire.REPAIR_LAG.encode(ready ? lag : new Wire.RepairLag(lag.fence(), Long.MAX_VALUE));
            }
            case Wire.DELETE -> {
                long branch = node.deletions.branch();
                // Again, so that the branch is the caller's however long the request has waited.
                requireOwnEra(request);
                node.objects.delete(
                        Wire.NAMES.decode(body), seals -> node.deletions.note(new Wire.Deleted(branch, seals)));
                yield confirm(request);
            }
            case Wire.DROP -> {
                node.deletions.drop(Wire.DELETED.decode(body));
                yield Buffer.buffer();
            }
            case Wire.OWED -> Wire.OWED_PAGE.encode(node.deletions.answer(Wire.OWED_TO.decode(body)));
            case Wire.PULL -> {
                node.puller.pull(Wire.PULLED.decode(body));
                yield confirm(request);
            }
            case Wire.VERIFY -> {
                Wire.NAMES.decode(body).forEach(name -> node.reads.verify(name, bytes -> {}));
                yield Buffer.buffer();
            }
            case Wire.CHECK -> {
                Wire.Range whole = Wire.RANGES.decode(body).getFirst();
                if (node.reads.verify(whole.name(), bytes -> {}) != whole.length()) {
                    throw ErrorCode.UNAVAILABLE.because("this node has no sound copy of that length");
                }
                yield Buffer.buffer();
            }
            default -> throw ErrorCode.INVALID_REQUEST.because("no such call, or none of that version");
        };
    }

    /** Answers on the event loop if all is in memory. From the first range that isn't, a disk thread takes over. */
    private void read(HttpServerRequest request, List<Wire.Range> ranges) {
        if (ranges.stream()
                        .mapToLong(range -> Integer.toUnsignedLong(range.length()))
                        .sum()
                > 2L * Wire.MAX_READ_BYTES) {
            throw ErrorCode.TOO_LARGE.because("split the read");
        }
        List<Wire.Answer> answers = new ArrayList<>(ranges.size());
        for (Wire.Range range : ranges) {
            ByteBuffer bytes = node.objects.fromMemory(range);
            if (bytes == null) {
                offload(readers, request, () -> readRest(request, ranges, answers));
                return;
            }
            answers.add(new Wire.Answer(Wire.Found.YES, bytes));
        }
        reply(request, 200, Wire.encode(answers));
    }

    private void readRest(HttpServerRequest request, List<Wire.Range> ranges, List<Wire.Answer> answers) {
        boolean ready = vouchesTo(request);
        long sealedBytes = 0;
        for (Wire.Range range : ranges.subList(answers.size(), ranges.size())) {
            boolean vouches = ready && !node.missed.has(range.name());
            ByteBuffer bytes = node.objects.fromMemory(range);
            Wire.Answer answer = bytes != null ? new Wire.Answer(Wire.Found.YES, bytes) : node.reads.range(range);
            sealedBytes += range.offset() == Wire.Range.SEALED ? answer.bytes().remaining() : 0;
            if (sealedBytes > Wire.MAX_READ_BYTES) {
                throw ErrorCode.TOO_LARGE.because("split the read");
            }
            boolean unsure = answer.found() == Wire.Found.NO && !vouches;
            answers.add(unsure ? new Wire.Answer(Wire.Found.UNSURE, answer.bytes()) : answer);
        }
        reply(request, 200, Wire.encode(answers));
    }

    private void put(HttpServerRequest request, String name) {
        Purpose purpose = Purpose.put(lane, request.getParam(Wire.RELIEF));
        if (contentLength(request) <= new Seal(name, Stored.MAX_SMALL_BYTES, 0, 0).sealedBytes()) {
            request.body()
                    .onSuccess(body -> guarded(
                            request,
                            () -> node.objects
                                    .saveSmall(name, Wire.view(body), purpose, old -> true)
                                    .whenComplete((done, failure) -> finishPut(request, failure))));
            return;
        }
        IncomingBody body = new IncomingBody(request.connection(), millis -> millis > MAX_SENDER_PAUSE_MILLIS);
        // Behind a stalled disk, a put that its sender has given up must not wait on with its buffers.
        AtomicBoolean queued = new AtomicBoolean(true);
        long timer = loops.setTimer(Patience.limitMillis(lane, contentLength(request)), id -> {
            if (queued.getAndSet(false)) {
                body.abort();
                finish(request, ErrorCode.UNAVAILABLE.because("the disk is behind; try again"));
            }
        });
        try {
            writers.execute(() -> guarded(request, () -> {
                if (!queued.getAndSet(false)) {
                    return;
                }
                loops.cancelTimer(timer);
                try (body) {
                    node.objects.saveLarge(name, body, purpose, old -> true);
                }
                finishPut(request, null);
            }));
        } catch (RejectedExecutionException e) {
            body.abort();
        }
    }

    /** A large object goes out unread, by sendfile. The receiver verifies it, and reports a corrupt one. */
    private void send(HttpServerRequest request, String name) throws IOException {
        boolean vouches = vouchesTo(request) && !node.missed.has(name);
        if (node.objects.catalog().find(name) instanceof Stored.InFile file
                && !file.seal().isUnreadable()) {
            FileChannel channel;
            try {
                channel = FileChannel.open(file.path());
            } catch (IOException e) {
                node.reads.verify(name, bytes -> {});
                if (e instanceof NoSuchFileException && node.reads.isCorrupt(file)) {
                    // A peer that is reconciling would otherwise wait for this file for ever.
                    reply(request, Wire.CORRUPT_STATUS, Buffer.buffer());
                    return;
                }
                throw ErrorCode.UNAVAILABLE.because("the object's file is gone");
            }
            onLoop(request, () -> FileAnswer.send(request, channel));
            return;
        }
        Wire.Answer answer = node.reads.range(new Wire.Range(name, Wire.Range.SEALED, 0));
        int status = switch (answer.found()) {
            case YES -> 200;
            case NO -> vouches ? ErrorCode.NOT_FOUND.status() : Wire.UNSURE_STATUS;
            case CORRUPT -> Wire.CORRUPT_STATUS;
            case UNSURE, OUTSIDE, UNREADABLE -> Wire.UNSURE_STATUS;
        };
        reply(request, status, Wire.wrap(answer.bytes()));
    }

    private static long contentLength(HttpServerRequest request) {
        String length = request.getHeader(HttpHeaders.CONTENT_LENGTH);
        if (length == null) {
            throw ErrorCode.INVALID_REQUEST.because("send a Content-Length");
        }
        return Long.parseLong(length);
    }

    private static void offload(ExecutorService pool, HttpServerRequest request, Step step) {
        guarded(request, () -> pool.execute(() -> guarded(request, step)));
    }

    private static void guarded(HttpServerRequest request, Step step) {
        try {
            step.run();
        } catch (IOException | RuntimeException | Error e) {
            finish(request, e);
        }
    }

    private void finishPut(HttpServerRequest request, @Nullable Throwable failure) {
        if (failure == null) {
            guarded(request, () -> reply(request, 200, confirm(request)));
        } else {
            finish(request, failure);
        }
    }

    private static void finish(HttpServerRequest request, Throwable failure) {
        reply(request, codeOf(AlmanacException.unwrap(failure)).status(), Buffer.buffer());
    }

    private static void reply(HttpServerRequest request, int status, Buffer body) {
        onLoop(request, () -> {
            if (!request.response().ended() && !request.response().closed()) {
                request.response().setStatusCode(status).end(body);
            }
        });
    }

    /**
     * Answers leave from the event loop. From another thread, the next request could arrive before Vert.x has noted the
     * answer, and would be buffered as a pipelined one, out of {@link IncomingBody}'s reach.
     */
    private static void onLoop(HttpServerRequest request, Runnable task) {
        ContextInternal context = ((ConnectionBase) request.connection()).context();
        if (!context.nettyEventLoop().isShuttingDown()) {
            context.emit(ignored -> task.run());
        }
    }

    private static ErrorCode codeOf(Throwable failure) {
        return switch (failure) {
            case AlmanacException expected -> expected.code();
            case IllegalArgumentException _, CorruptFileException _ -> ErrorCode.INVALID_REQUEST;
            case RejectedExecutionException _ -> ErrorCode.UNAVAILABLE;
            case IOException e when DiskSpace.isLackOfRoom(e) -> ErrorCode.STORAGE_FULL;
            default -> {
                LOG.warn("a store request failed: {}", failure.toString());
                yield ErrorCode.INTERNAL;
            }
        };
    }
}
