package almanac.server.http;

import io.vertx.core.Vertx;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpVersion;

/**
 * Discards what a client still sends after it has been answered. Closing the connection instead would lose the reply:
 * many clients read nothing until they have sent all.
 */
final class Drain {
    /** HTTP/2's INTERNAL_ERROR. Over HTTP/1.1 a reset closes the connection. */
    static final long ABORTED = 2;

    /** How many stall timeouts a client with a token may go on sending for. One without gets a single one. */
    private static final int MAX_PERIODS = 30;

    private final HttpServerRequest request;
    private int periodsLeft;
    private boolean moved;

    private Drain(HttpServerRequest request, int periods) {
        this.request = request;
        this.periodsLeft = periods;
    }

    static void restOf(Exchange exchange, boolean hasToken) {
        HttpServerRequest request = exchange.request;
        if (request.isEnded()) {
            return;
        }
        if (request.version() != HttpVersion.HTTP_2
                && hasBody(request)
                && !request.response().closed()) {
            new Drain(request, hasToken ? MAX_PERIODS : 1).start(exchange);
        } else {
            request.handler(null).endHandler(null);
        }
        request.resume();
    }

    /** Over HTTP/2 only the end of the stream tells. */
    static boolean hasBody(HttpServerRequest request) {
        return request.headers().contains(HttpHeaders.CONTENT_LENGTH)
                || request.headers().contains(HttpHeaders.TRANSFER_ENCODING);
    }

    private void start(Exchange exchange) {
        Vertx vertx = exchange.context.owner();
        long timer = vertx.setPeriodic(exchange.capacity.stallMillis(), self -> {
            if (!moved || --periodsLeft == 0) {
                vertx.cancelTimer(self);
                request.connection().close();
            }
            moved = false;
        });
        request.handler(_ -> moved = true).endHandler(_ -> vertx.cancelTimer(timer));
    }
}
