package almanac.server.http;

import static java.util.Objects.requireNonNullElse;

import almanac.engine.AlmanacException;
import almanac.engine.ErrorCode;
import io.vertx.core.Handler;
import io.vertx.core.MultiMap;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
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
    private static final long CHECK_MILLIS = 250;

    /** A builder is given up when it has seemed down, and nothing has moved, for this many checks in a row. */
    private static final int CHECKS_UNTIL_DEAD = 6;

    private static final List<String> REQUEST_HEADERS = List.of(
            "Authorization",
            "Idempotency-Key",
            "Content-Length",
            "Content-Type",
            "Content-Encoding",
            "Expect",
            Braids.HEADER);
    private static final List<String> REPLY_HEADERS =
            List.of("Content-Length", "Content-Disposition", "Almanac-Version", "Retry-After", "WWW-Authenticate");

    /** The most that a flow holds: what it has yet to send, and what its paused source has read. */
    private static final long FLOW_BYTES = 4 << 20;

    private final Exchange exchange;
    private final HttpClientRequest onward;
    private final String builder;
    private final BooleanSupplier builderIsLive;
    private final CompletableFuture<Reply> done = new CompletableFuture<>();
    private final List<Flow> flows = new CopyOnWriteArrayList<>();
    private volatile boolean sentWhole;
    private volatile boolean receivedWhole;

    private int silentChecks;
    private long chargedBytes;

    Relay(Exchange exchange, HttpClientRequest onward, String builder, BooleanSupplier builderIsLive) {
        this.exchange = exchange;
        this.onward = onward;
        this.builder = builder;
        this.builderIsLive = builderIsLive;
    }

    static AlmanacException unavailable(String builder) {
        return ErrorCode.UNAVAILABLE.because(
                "The builder " + builder + " doesn't answer. Try again with the same idempotency key.");
    }

    CompletableFuture<Reply> start() {
        Vertx vertx = exchange.context.owner();
        long timer = vertx.setPeriodic(CHECK_MILLIS, _ -> check());
        exchange.onReply(() -> {
            vertx.cancelTimer(timer);
            if (!sentWhole || !receivedWhole) {
                onward.connection().close();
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
        if (!request.headers().contains(HttpHeaders.CONTENT_LENGTH)) {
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
        reply.exceptionHandler(_ -> failForBuilder());
        if (done.isDone() || exchange.request.response().closed()) {
            done.completeExceptionally(StreamedBody.cut());
            return;
        }
        String length = reply.getHeader(HttpHeaders.CONTENT_LENGTH);
        long bytes = length == null ? FLOW_BYTES : Math.min(Long.parseLong(length), FLOW_BYTES);
        if (bytes > Exchange.REQUEST_BYTES && !exchange.charge().tryAdd(bytes)) {
            done.completeExceptionally(exchange.capacity.budget().refusal());
            return;
        }
        String contentType = requireNonNullElse(reply.getHeader(HttpHeaders.CONTENT_TYPE), Reply.JSON_TYPE);
        HttpServerResponse response = exchange.startReply(reply.statusCode(), contentType);
        copy(REPLY_HEADERS, reply.headers(), response.headers());
        response.setChunked(!reply.headers().contains(HttpHeaders.CONTENT_LENGTH));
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

    /** A body's length may be unknown, so it is charged as it begins to pass. */
    private Handler<Buffer> charged(Handler<Buffer> next) {
        return chunk -> {
            long more = Math.min(chunk.length(), FLOW_BYTES - chargedBytes);
            chargedBytes += more;
            if (more > 0 && !exchange.charge().tryAdd(more)) {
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
                flow.write(chunk).onSuccess(_ -> exchange.onLoop(() -> silentChecks = 0));
            }
        };
    }

    private void check() {
        flows.forEach(Flow::resumeIfDrained);
        silentChecks = builderIsLive.getAsBoolean() ? 0 : silentChecks + 1;
        if (silentChecks >= CHECKS_UNTIL_DEAD) {
            failForBuilder();
        }
    }

    private void failForBuilder() {
        done.completeExceptionally(unavailable(builder));
    }

    private static void copy(List<String> names, MultiMap from, MultiMap to) {
        for (String name : names) {
            if (from.contains(name)) {
                to.set(name, from.getAll(name));
            }
        }
    }
}
