package almanac.server.http;

import static java.util.Objects.requireNonNull;

import almanac.engine.admit.Admission;
import almanac.engine.admit.Charge;
import almanac.engine.admit.Deadlines;
import almanac.engine.admit.NodeLimit;
import almanac.engine.admit.Ticket;
import almanac.engine.admit.Work;
import almanac.engine.catalog.Ids;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.Caller;
import almanac.engine.core.Cbor;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Page;
import almanac.engine.core.Sha256;
import almanac.engine.core.TableName;
import almanac.engine.history.RowQuery;
import almanac.engine.tenant.Grant;
import almanac.readers.options.Fields;
import almanac.readers.options.StrictText;
import io.netty.buffer.Unpooled;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.internal.buffer.BufferInternal;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One request, from its head to its reply. It belongs to the connection's event loop, on which a route's handler is
 * called; other threads may read its path, options and grant.
 */
final class Exchange {
    /** About what a request and its task hold, apart from its body and its answer. */
    static final int REQUEST_BYTES = 8 << 10;

    /** Parsing this much holds an event loop up for well under a millisecond. */
    private static final int LIGHT_JSON_BYTES = 64 << 10;
    /** A slice of a stream is megabytes, so its reader gets this many stall timeouts. */
    private static final int STALLS_PER_SLICE = 10;

    static final String TIMEOUT_HEADER = "Almanac-Timeout-Ms";

    private static final CharSequence TIMEOUT = HttpHeaders.createOptimized("almanac-timeout-ms");
    private static final String BEARER = "Bearer ";
    private static final CharSequence IDEMPOTENCY_KEY = HttpHeaders.createOptimized("idempotency-key");
    private static final CharSequence ACTOR = HttpHeaders.createOptimized("almanac-actor");
    private static final CharSequence TYPE_OPTIONS = HttpHeaders.createOptimized("x-content-type-options");
    private static final CharSequence NO_SNIFFING = HttpHeaders.createOptimized("nosniff");
    private static final CharSequence NO_STORE = HttpHeaders.createOptimized("no-store");

    final HttpServerRequest request;
    final Context context;
    final RequestAdmission admission;
    final Capacity capacity;
    final List<String> segments;
    final long startNanos = System.nanoTime();

    private final Thread loop = Thread.currentThread();
    private Routes.@Nullable Entry entry;
    private @Nullable Grant grant;
    private @Nullable Charge charge;
    private volatile byte @Nullable [] asSent;
    private Fields options = Fields.NONE;
    private Runnable cleanUp = () -> {};
    private long deadlineMillis = Deadlines.NONE;
    private boolean bodyInvited;
    private boolean answeredElsewhere;

    Exchange(HttpServerRequest request, RequestAdmission admission, Capacity capacity, List<String> segments) {
        this.request = request;
        this.admission = admission;
        this.context = admission.context;
        this.capacity = capacity;
        this.segments = segments;
    }

    void setRoute(Routes.Entry found) {
        entry = found;
    }

    void setGrant(Grant found) {
        grant = found;
    }

    /** Takes the client's timeout, which counts from when the head was read. Throws 503 if it has run out. */
    void readDeadline() {
        String timeout = request.getHeader(TIMEOUT);
        if (timeout != null) {
            long millis = StrictText.number(TIMEOUT_HEADER, timeout, 0, Long.MAX_VALUE);
            deadlineMillis = Deadlines.after(startNanos / 1_000_000, millis);
            requireTime();
        }
    }

    /** See {@link Deadlines}. */
    long deadlineMillis() {
        return deadlineMillis;
    }

    /** How much longer the client waits. */
    long leftMillis() {
        return deadlineMillis == Deadlines.NONE
                ? Deadlines.LONGEST_MILLIS
                : Math.max(0, deadlineMillis - System.nanoTime() / 1_000_000);
    }

    private void requireTime() {
        if (leftMillis() == 0) {
            throw Deadlines.missed();
        }
    }

    /** Throws 429 unless the tenant's share has room for one more request. */
    void chargeTo(String tenant) {
        charge = capacity.budget().charge(tenant, REQUEST_BYTES);
    }

    /** All that the request holds, until its reply has left. */
    Charge charge() {
        return requireNonNull(charge);
    }

    /** Has a read's work end soon after its client has gone. */
    void endWithClient() {
        CompletableFuture<Boolean> gone = new CompletableFuture<>();
        charge().abandonAt(gone);
        if (hasClientGone()) {
            gone.complete(true);
        } else {
            request.response().closeHandler(_ -> gone.complete(true));
        }
    }

    boolean hasClientGone() {
        return request.response().closed() || Backlog.of(request).isClosed();
    }

    /** Once nothing of the body is in memory any more. Any thread. */
    void releaseBody() {
        charge().giveBack(Math.max(0, charge().bytes() - REQUEST_BYTES));
    }

    /** Adds to the charge, waiting a little if there is no room. After a wait it completes on the loop. Any thread. */
    CompletableFuture<Boolean> hold(long bytes) {
        if (charge().tryAdd(bytes)) {
            return CompletableFuture.completedFuture(true);
        }
        return capacity.run(() -> {
                    charge().awaitInTurn(bytes);
                    return true;
                })
                .whenCompleteAsync((_, _) -> {}, this::onLoop);
    }

    /**
     * Begins a write of edits once it is {@linkplain Admission admitted}, which is on the loop if it had to wait. Or fails with 429 or 503, having begun
     * nothing. Any thread.
     *
     * @param bytes about the size of what it asks for
     */
    <T> CompletableFuture<T> admitEdits(
            String tenant, long bytes, boolean readsRows, Supplier<CompletableFuture<T>> begin) {
        return admission.during(this, new Ticket(tenant, Work.EDIT, bytes, deadlineMillis, readsRows), begin);
    }

    /** Runs a task in its turn among the tenant's heavy work. Any thread. */
    <T> CompletableFuture<T> inTurn(Supplier<T> task) {
        return capacity.run(() -> capacity.budget().inTurn(charge().tenant(), task));
    }

    void readOptions() {
        options = Fields.ofQuery(request.query(), requireNonNull(entry).route().options());
    }

    /** The node to which it was passed has replied, whether or not that reached the client. */
    void setAnsweredElsewhere() {
        answeredElsewhere = true;
    }

    boolean isAudited() {
        return entry != null && entry.isAudited() && !answeredElsewhere;
    }

    /** Null if the request has none. */
    @Nullable
    String token() {
        String header = request.getHeader(HttpHeaders.AUTHORIZATION);
        return header != null && header.regionMatches(true, 0, BEARER, 0, BEARER.length())
                ? header.substring(BEARER.length()).strip()
                : null;
    }

    /** Also of a request that was turned away before its token was checked. Null unless that is known to be valid. */
    @Nullable
    Grant knownGrant() {
        String token = token();
        return grant != null || token == null ? grant : capacity.tokens().recognize(token);
    }

    Routes.Entry entry() {
        return requireNonNull(entry);
    }

    String routeName() {
        return entry == null ? "unknown" : entry.name();
    }

    Fields options() {
        return options;
    }

    /** The place in this listing that the request's cursor names, or null for the first page. */
    @Nullable
    String cursor() {
        return cursors().open(options.text("cursor"));
    }

    /** The cursor that leads to a place in this listing. */
    @Nullable
    String cursorTo(@Nullable String place) {
        return cursors().seal(place);
    }

    <T> Reply page(String name, Page<T> page, Function<T, ?> item) {
        return Reply.json(
                Reply.fields(name, page.items().stream().map(item).toList(), "next_cursor", cursorTo(page.next())));
    }

    private Cursors cursors() {
        RowQuery query = ExportSelection.queryOf(options);
        return new Cursors(decodedPath() + " " + options.flag("clashes", false)
                + (query.equals(RowQuery.ALL) ? "" : query) + (options.flag("dropped", false) ? " dropped" : "")
                + (options.flag("all", false) ? " all" : ""));
    }

    private List<String> decodedPath() {
        return segments.stream().map(StrictText::percentDecoded).toList();
    }

    Grant grant() {
        return requireNonNull(grant);
    }

    /** Throws 401 if the token has been revoked or replaced since the head came. Never after a write. Any thread. */
    void requireToken() {
        capacity.tokens().requireStillHolds(grant());
    }

    /** What a read has found may be newer than the end of its token. A write's outcome is told whatever came since. */
    void requireTokenIfRead() {
        if (grant != null && entry != null && entry.route().isRead()) {
            requireToken();
        }
    }

    /** Throws 429 unless there is room to hold a read's reply until it has left. A write's outcome is always told. */
    void chargeIfRead(Reply reply) {
        if (charge != null && entry != null && entry.route().isRead() && reply.length() > charge.bytes()) {
            charge.add(reply.length() - charge.bytes());
        }
    }

    /** The decoded segment of the path that stands where the route has {@code variable}, braces included. */
    String path(String variable) {
        return StrictText.percentDecoded(
                segments.get(requireNonNull(entry).segments().indexOf(variable)));
    }

    String tenant() {
        String tenant = path("{tenant}");
        TableName.check("tenant", tenant);
        return tenant;
    }

    TableName table() {
        return new TableName(path("{tenant}"), path("{table}"));
    }

    /** Ask once any JSON of the request has been read, since a retry may be known by those bytes. Any thread. */
    Caller caller() {
        String actor = request.getHeader(ACTOR);
        return keyedCaller()
                .provenBy(grant().credential())
                .named(capacity.tokens().nameOr(grant().token(), ""))
                .inTenant(TenantCheck.idIn(request))
                .actingFor(actor == null ? "" : StrictText.percentDecoded(actor))
                .abandoningHistory(options.flag(Route.ABANDON_HISTORY, false));
    }

    private Caller keyedCaller() {
        String key = request.getHeader(IDEMPOTENCY_KEY);
        if (key != null) {
            return new Caller(grant().token(), key).sentAs(asSent);
        }
        ThreadLocalRandom random = ThreadLocalRandom.current();
        String given = Ids.text(random.nextLong()) + Ids.text(random.nextLong() ^ startNanos);
        return new Caller(grant().token(), given, /* isKeyOwn= */ false);
    }

    /** The declared length of the body, or -1. */
    long contentLength() {
        String length = request.getHeader(HttpHeaders.CONTENT_LENGTH);
        return length == null ? -1 : StrictText.number("Content-Length", length, 0, Long.MAX_VALUE);
    }

    /** Tells a client that sent {@code Expect: 100-continue} to go ahead. */
    void inviteBody() {
        if (awaitsInvitation() && !request.response().headWritten()) {
            bodyInvited = true;
            request.response().writeContinue();
        }
    }

    /** Reads the body as JSON. {@code handler} runs on the event loop if the body is small, and else on a worker. */
    CompletableFuture<Reply> withJson(Function<@Nullable Object, CompletableFuture<Reply>> handler) {
        BodyDigests digests = BodyDigests.of(request.headers());
        Function<@Nullable Object, CompletableFuture<Reply>> checked = json -> {
            requireToken();
            requireTime();
            return handler.apply(json);
        };
        return JsonBody.read(this)
                .thenCompose(body -> body.length() <= LIGHT_JSON_BYTES
                        ? checked.apply(StrictJson.parse(digests.checked(body.join())))
                        : capacity.run(() -> parseHeavy(body, digests, checked)).thenCompose(reply -> reply));
    }

    private CompletableFuture<Reply> parseHeavy(
            JsonBody body, BodyDigests digests, Function<@Nullable Object, CompletableFuture<Reply>> handler) {
        byte[] bytes = capacity.compute(() -> digests.checked(body.join()));
        if (!entry().route().isRead() && request.headers().contains(IDEMPOTENCY_KEY)) {
            asSent = capacity.compute(() -> digestWith(bytes));
        }
        long more = capacity.compute(() -> StrictJson.bytesToHold(bytes)) - body.chargedBytes();
        if (more > 0) {
            try {
                charge().await(more);
            } catch (AlmanacException e) {
                throw NodeLimit.isCauseOf(e) ? tooLargeToRead(e) : e;
            }
        } else {
            charge().giveBack(-more);
        }
        return capacity.compute(() -> handler.apply(StrictJson.parse(bytes)));
    }

    /** Of all that a write with this JSON says. */
    private byte[] digestWith(byte[] json) {
        MessageDigest digest = Sha256.start();
        digest.update(Cbor.canonical(Arrays.asList(
                request.method().name(),
                decodedPath(),
                request.query(),
                request.headers().getAll(HttpHeaders.IF_MATCH),
                request.headers().getAll(HttpHeaders.IF_NONE_MATCH))));
        return digest.digest(json);
    }

    /** Only a table saves a refusal under a key. Tasks only. */
    private AlmanacException tooLargeToRead(AlmanacException limit) {
        Caller caller = caller();
        if (entry().route().isRead() || !caller.isKeyOwn()) {
            return limit;
        }
        return entry().segments().contains("{table}")
                ? capacity.tables().refuseUnread(table(), caller, limit)
                : NodeLimit.toldTo(caller, limit);
    }

    /** Reads a body that is a JSON object, whose fields are among {@code known}. */
    CompletableFuture<Reply> withFields(List<String> known, Function<Fields, CompletableFuture<Reply>> handler) {
        return withJson(
                json -> handler.apply(Fields.ofObject(json, "The body", known).and(options)));
    }

    /** For a write that takes no body: one that has fields, such as a misplaced option, is refused. */
    CompletableFuture<Reply> withoutFields(Supplier<CompletableFuture<Reply>> handler) {
        return withJson(json -> {
            if (json != null) {
                Fields.ofObject(json, "The body", List.of());
            }
            return handler.get();
        });
    }

    /** Runs a task in the engine, and renders its result on a worker. Any thread. */
    <T> CompletableFuture<Reply> run(Supplier<T> task, Function<T, Reply> render) {
        return capacity.run(task).thenApplyAsync(render, capacity.workers());
    }

    /** Runs a task that returns the version that it committed. Any thread. */
    CompletableFuture<Reply> commit(Supplier<Long> task) {
        return capacity.run(task).thenApplyAsync(Reply::version, this::onLoop);
    }

    /** Any thread. */
    void onLoop(Runnable action) {
        if (Thread.currentThread().equals(loop)) {
            action.run();
        } else {
            context.runOnContext(_ -> action.run());
        }
    }

    /** Adds to what frees the body's resources when the reply is sent. */
    void onReply(Runnable action) {
        Runnable earlier = cleanUp;
        cleanUp = () -> {
            earlier.run();
            action.run();
        };
    }

    /** Sets the headers that every reply has. */
    HttpServerResponse startReply(int status, String contentType) {
        HttpServerResponse response = request.response().setStatusCode(status);
        response.headers()
                .set(HttpHeaders.CONTENT_TYPE, contentType)
                .set(HttpHeaders.CACHE_CONTROL, NO_STORE)
                .set(TYPE_OPTIONS, NO_SNIFFING);
        if (awaitsInvitation() && !request.isEnded() && request.version() != HttpVersion.HTTP_2) {
            // The client may or may not send its body now, so nothing more can be read from this connection.
            response.putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE);
        }
        return response;
    }

    /** Sends a slice of a streamed reply, and completes on the loop once the socket has taken it. */
    CompletableFuture<Void> write(byte[] bytes, int length) {
        requireToken();
        CompletableFuture<Void> written = new CompletableFuture<>();
        Future.succeededFuture()
                .compose(_ -> request.response().write(wrap(bytes, length)))
                .timeout(STALLS_PER_SLICE * capacity.stallMillis(), TimeUnit.MILLISECONDS)
                .onSuccess(_ -> onLoop(() -> written.complete(null)))
                .onFailure(_ -> written.completeExceptionally(
                        ErrorCode.REQUEST_TIMEOUT.because("The reply was not read. Ask for it again.")));
        return written;
    }

    /** Ends the exchange, and returns its status. An error after a stream has begun aborts the stream. */
    int finish(Reply reply) {
        cleanUp.run();
        HttpServerResponse response = request.response();
        boolean streamed = reply.status() == Reply.STREAMED.status();
        if (charge != null && (streamed || response.headWritten() || response.closed())) {
            charge.close();
        }
        if (!streamed && response.headWritten()) {
            response.reset(Drain.ABORTED);
            return reply.status();
        }
        if (!streamed && !response.closed()) {
            startReply(reply.status(), reply.contentType());
            reply.headers().forEach(response::putHeader);
            keepChargedUntil(response.end(wrap(reply.body(), reply.length())), reply.length());
        }
        Drain.restOf(this, grant != null);
        return streamed ? response.getStatusCode() : reply.status();
    }

    private void keepChargedUntil(Future<Void> sent, int replyBytes) {
        Charge held = charge;
        if (held != null) {
            if (replyBytes > REQUEST_BYTES || held.bytes() > 2 * REQUEST_BYTES) {
                held.force(replyBytes - held.bytes());
            }
            sent.onComplete((_, _) -> held.close());
        }
    }

    /** A buffer over the array itself, not a copy. */
    static Buffer wrap(byte[] bytes, int length) {
        return BufferInternal.buffer(Unpooled.wrappedBuffer(bytes, 0, length));
    }

    boolean awaitsInvitation() {
        return !bodyInvited && "100-continue".equalsIgnoreCase(request.getHeader(HttpHeaders.EXPECT));
    }
}
