package almanac.server.http;

import static java.util.Objects.requireNonNullElse;

import almanac.engine.AlmanacException;
import almanac.engine.ErrorCode;
import io.vertx.core.MultiMap;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Streams one request to a builder and its reply back, each no faster than it is read. A stream that is cut on one side
 * is cut on the other, never ended as if whole. State is the event loop's.
 */
final class Relay {
    private static final long CHECK_MILLIS = 250;
    private static final int MAX_UNSENT_BYTES = 2 << 20;

    /** A builder is given up when it has seemed down, and nothing has moved, for this many checks in a row. */
    private static final int CHECKS_UNTIL_DEAD = 6;

    private static final List<String> REQUEST_HEADERS =
            List.of("Authorization", "Idempotency-Key", "Content-Length", "Content-Encoding", "Expect");
    private static final List<String> REPLY_HEADERS =
            List.of("Content-Length", "Content-Disposition", "Almanac-Version", "Retry-After", "WWW-Authenticate");

    private final Exchange exchange;
    private final HttpClientRequest onward;
    private final String builder;
    private final BooleanSupplier builderIsLive;
    private final CompletableFuture<Reply> done = new CompletableFuture<>();
    private boolean sentWhole;
    private boolean receivedWhole;
    private int unsentBytes;
    private int silentChecks;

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
                .handler(this::send)
                .endHandler(_ -> {
                    sentWhole = true;
                    onward.end();
                })
                .resume();
    }

    /** Counts bytes itself, since a connection on another event loop can't say in time whether its queue is full. */
    private void send(Buffer chunk) {
        int bytes = chunk.length();
        unsentBytes += bytes;
        if (unsentBytes > MAX_UNSENT_BYTES) {
            exchange.request.pause();
        }
        onward.write(chunk)
                .onSuccess(_ -> exchange.onLoop(() -> {
                    silentChecks = 0;
                    unsentBytes -= bytes;
                    boolean drained = unsentBytes <= MAX_UNSENT_BYTES / 2 && unsentBytes + bytes > MAX_UNSENT_BYTES / 2;
                    if (drained && !exchange.request.isEnded()) {
                        exchange.request.resume();
                    }
                }));
    }

    private void relayReply(HttpClientResponse reply) {
        reply.exceptionHandler(_ -> failForBuilder());
        if (done.isDone() || exchange.request.response().closed()) {
            done.completeExceptionally(StreamedBody.cut());
            return;
        }
        String contentType = requireNonNullElse(reply.getHeader(HttpHeaders.CONTENT_TYPE), Reply.JSON_TYPE);
        HttpServerResponse response = exchange.startReply(reply.statusCode(), contentType);
        copy(REPLY_HEADERS, reply.headers(), response.headers());
        response.setChunked(!reply.headers().contains(HttpHeaders.CONTENT_LENGTH));
        response.drainHandler(_ -> reply.resume()).closeHandler(_ -> done.complete(Reply.STREAMED));
        response.writeHead();
        reply.handler(chunk -> {
            silentChecks = 0;
            if (!done.isDone()) {
                response.write(chunk);
                if (response.writeQueueFull()) {
                    reply.pause();
                }
            }
        });
        reply.endHandler(_ -> {
            if (!done.isDone()) {
                receivedWhole = true;
                response.end();
                done.complete(Reply.STREAMED);
            }
        });
    }

    private void check() {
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
            String value = from.get(name);
            if (value != null) {
                to.set(name, value);
            }
        }
    }
}
