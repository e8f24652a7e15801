package almanac.server.http;

import static java.util.Objects.requireNonNullElse;

import almanac.engine.admit.Deadlines;
import almanac.engine.admit.OpenAttempt;
import almanac.engine.cluster.Members;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Role;
import io.vertx.core.Handler;
import io.vertx.core.MultiMap;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.streams.ReadStream;
import io.vertx.core.streams.WriteStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;

/**
 * Streams one request to a builder and its reply back, each no faster than it is read. A stream that is cut on one side
 * is cut on the other, never ended as if whole. The reply arrives on the forwarder's event loop, and all else on the exchange's.
 */
final class Relay {
    static final long CHECK_MILLIS = 250;

    /*
     * How long a builder may seem down while nothing moves. One that has died closes the connection, so a silent one may
     * be only slow. A read then goes to another builder, as will the retry of a part. Anything else would be lost, and waits: longest if a retry could
     * only come back to the same one.
     */
    private static final long MOVE_MILLIS = 1500;

    static final long GIVE_UP_MILLIS = 10_000;
    private static final long GIVE_UP_LAST_MILLIS = 60_000;

    /** The builder has failed a read before any reply, so that it may be sent again. */
    static final class Unanswered extends RuntimeException {
        private static final long serialVersionUID = 1;

        Unanswered() {
            super(null, null, false, false);
        }
    }

    private static final List<String> REQUEST_HEADERS = List.of(
            "Authorization",
            "Idempotency-Key",
            TenantCheck.HEADER,
            Conditions.CONFIRM,
            "Almanac-Actor",
            "If-Match",
            "If-None-Match",
            "Accept-Encoding",
            "Content-Length",
            "Content-Type",
            "Content-Encoding",
            "Expect",
            UploadRoutes.BYTES_HEADER);
    private static final List<String> REPLY_HEADERS = List.of(
            "Content-Length",
            "Content-Disposition",
            "Content-Encoding",
            "ETag",
            "Vary",
            "Almanac-Version",
            UploadRoutes.BUILDERS_HEADER,
            "Retry-After",
            "WWW-Authenticate");

    /** The most that a flow holds: what it has yet to send, and what its paused source has read. */
    private static final long FLOW_BYTES = 4 << 20;

    private final Exchange exchange;
    private final HttpClientRequest onward;
    private final String builder;
    private final Members members;
    private final CompletableFuture<Reply> done = new CompletableFuture<>();
    private final List<Flow> flows = new CopyOnWriteArrayList<>();
    private volatile boolean sentWhole;
    private volatile boolean receivedWhole;

    private volatile boolean hasReply;
    private long silentMillis;

    Relay(Exchange exchange, HttpClientRequest onward, String builder, Members members) {
        this.exchange = exchange;
        this.onward = onward;
        this.builder = builder;
        this.members = members;
    }

    static AlmanacException unavailable(String builder) {
        return ErrorCode.UNAVAILABLE.because(
                "The builder " + builder + " doesn't answer. Try again with the same idempotency key.");
    }

    CompletableFuture<Reply> start() {
        Vertx vertx = exchange.context.owner();
        long timer = vertx.setPeriodic(CHECK_MILLIS, _ -> check());
        Runnable end = () -> {
            vertx.cancelTimer(timer);
            if (hasReply) {
                exchange.setAnsweredElsewhere();
            }
            if (!sentWhole || !receivedWhole) {
                onward.connection().close();
            }
        };
        exchange.onReply(end);
        done.whenComplete((_, failure) -> {
            if (failure instanceof Unanswered) {
                exchange.onLoop(end);
            }
        });
        onward.exceptionHandler(_ -> {});
        onward.response().onSuccess(this::relayReply).onFailure(_ -> failForBuilder());
        relayRequest();
        return done;
    }

    private void relayRequest() {
        HttpServerRequest request = exchange.request;
        copy(REQUEST_HEADERS, request.headers(), onward.headers());
        copy(BodyDigests.HEADERS, request.headers(), onward.headers());
        onward.putHeader(AuditLog.CLIENT_HEADER, AuditLog.clientOf(request));
        if (exchange.deadlineMillis() != Deadlines.NONE) {
            onward.putHeader(Exchange.TIMEOUT_HEADER, Long.toString(exchange.leftMillis()));
        }
        if (isRead()) {
            sentWhole = true;
            onward.end();
            return;
        }
        // In HTTP/2, trailers may follow a body of declared length. The builder must not have its end before them.
        if (request.version() == HttpVersion.HTTP_2 || !request.headers().contains(HttpHeaders.CONTENT_LENGTH)) {
            onward.headers().remove(HttpHeaders.CONTENT_LENGTH);
            onward.setChunked(true);
        }
        onward.continueHandler(_ -> exchange.inviteBody());
        onward.writeHead();
        request.exceptionHandler(_ -> {
                    if (!sentWhole) {
                        done.completeExceptionally(StreamedBody.cut());
                    }
                })
                .handler(charged(paced(request, onward, () -> !request.isEnded())))
                .endHandler(_ -> {
                    AlmanacException refusal = Trailers.refusal(exchange);
                    if (refusal != null) {
                        done.completeExceptionally(refusal);
                    }
                    // Once it is done, chunks are dropped. An end after that would pass for a whole file, or give the
                    // pool a connection on which the builder still awaits the rest.
                    if (!done.isDone()) {
                        sentWhole = true;
                        onward.end();
                    }
                })
                .resume();
    }

    private void relayReply(HttpClientResponse reply) {
        hasReply = true;
        reply.exceptionHandler(_ -> failForBuilder());
        if (done.isDone() || exchange.request.response().closed()) {
            done.completeExceptionally(StreamedBody.cut());
            return;
        }
        String length = reply.getHeader(HttpHeaders.CONTENT_LENGTH);
        long bytes = length == null ? FLOW_BYTES : Math.min(Long.parseLong(length), FLOW_BYTES);
        if (bytes > Exchange.REQUEST_BYTES && !exchange.charge().tryAdd(bytes)) {
            AlmanacException noRoom = exchange.capacity.budget().refusal();
            done.completeExceptionally(exchange.entry().route().isRead() ? noRoom : OpenAttempt.before(noRoom));
            return;
        }
        String contentType = requireNonNullElse(reply.getHeader(HttpHeaders.CONTENT_TYPE), Reply.JSON_TYPE);
        HttpServerResponse response = exchange.startReply(reply.statusCode(), contentType);
        copy(REPLY_HEADERS, reply.headers(), response.headers());
        response.setChunked(length == null && reply.statusCode() != 304);
        response.closeHandler(_ -> done.complete(Reply.STREAMED));
        response.writeHead();
        reply.handler(paced(reply, response, () -> !receivedWhole));
        reply.endHandler(_ -> {
            if (!done.isDone()) {
                receivedWhole = true;
                response.end();
                done.complete(Reply.STREAMED);
            }
        });
    }

    private Handler<Buffer> charged(Handler<Buffer> next) {
        StreamCharge charge = new StreamCharge(exchange.charge(), FLOW_BYTES);
        return chunk -> {
            if (!charge.pass(chunk.length())) {
                done.completeExceptionally(exchange.capacity.budget().refusal());
            }
            next.handle(chunk);
        };
    }

    private Handler<Buffer> paced(ReadStream<Buffer> from, WriteStream<Buffer> to, BooleanSupplier hasMore) {
        Flow flow = new Flow(exchange::onLoop, from, to, hasMore);
        flows.add(flow);
        return chunk -> {
            if (!done.isDone()) {
                flow.write(chunk).onSuccess(_ -> exchange.onLoop(() -> silentMillis = 0));
            }
        };
    }

    private void check() {
        if ((!sentWhole || exchange.entry().route().isRead())
                && exchange.request.response().closed()) {
            // A write that was sent whole goes on, and stays in hand here until it has its outcome.
            done.completeExceptionally(StreamedBody.cut());
        }
        flows.forEach(Flow::resumeIfDrained);
        silentMillis = members.isWorthWaitingFor(builder) ? 0 : silentMillis + CHECK_MILLIS;
        if (silentMillis > 0 && silentMillis >= patienceMillis()) {
            failForBuilder();
        }
    }

    private long patienceMillis() {
        if (members.with(Role.BUILD).stream().noneMatch(members::isLive)) {
            return GIVE_UP_LAST_MILLIS;
        }
        return canMove() || exchange.entry().route().place() == Route.Place.ANY_BUILDER ? MOVE_MILLIS : GIVE_UP_MILLIS;
    }

    private boolean isRead() {
        return exchange.request.method().equals(HttpMethod.GET)
                && (!Drain.hasBody(exchange.request) || exchange.contentLength() == 0);
    }

    private boolean canMove() {
        return isRead() && !hasReply && silentMillis < GIVE_UP_LAST_MILLIS;
    }

    private void failForBuilder() {
        done.completeExceptionally(canMove() ? new Unanswered() : unavailable(builder));
    }

    private static void copy(List<String> names, MultiMap from, MultiMap to) {
        for (String name : names) {
            if (from.contains(name)) {
                to.set(name, from.getAll(name));
            }
        }
    }
}
