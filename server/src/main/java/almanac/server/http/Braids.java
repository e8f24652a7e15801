package almanac.server.http;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.TableName;
import almanac.engine.port.Body;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Where the further strands of a {@link Braid} find its request. */
final class Braids {
    static final String HEADER = "Almanac-Braid";

    /** A record waits until the piece around it is full, and with it all other strands. So pieces are small. */
    private static final int PIECE_BYTES = 1 << 20;

    private record Key(TableName table, String token, String id) {}

    private final Map<Key, Braid> open = new ConcurrentHashMap<>();

    /** The request's body, which is braided if it has the header. */
    Body bodyOf(Exchange exchange) {
        String id = exchange.request.getHeader(HEADER);
        if (id == null) {
            return new StreamedBody(exchange);
        }
        Key key = new Key(exchange.table(), exchange.grant().token(), id);
        Braid braid = new Braid(new StreamedBody(exchange, PIECE_BYTES), exchange.capacity.workers());
        if (open.putIfAbsent(key, braid) != null) {
            throw ErrorCode.INVALID_REQUEST.because("This braid is under way. Give each attempt a new " + HEADER + ".");
        }
        exchange.onReply(() -> {
            open.remove(key);
            braid.close();
        });
        // A record may be on a strand that never comes.
        return () -> braid.next()
                .orTimeout(exchange.capacity.stallMillis(), TimeUnit.MILLISECONDS)
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        AlmanacException.unwrap(failure) instanceof TimeoutException
                                ? StreamedBody.stalled(exchange)
                                : failure));
    }

    CompletableFuture<Reply> addStrand(Exchange exchange) {
        String id = exchange.path("{braid}");
        Braid braid = open.get(new Key(exchange.table(), exchange.grant().token(), id));
        if (braid == null) {
            throw ErrorCode.NOT_FOUND.because("No request of this token with that " + HEADER + " is under way here.");
        }
        BodyDigests digests = BodyDigests.of(exchange.request.headers());
        exchange.charge().add(StreamedBody.LEAST_HELD_BYTES);
        return braid.join(CheckedBody.of(new StreamedBody(exchange, PIECE_BYTES), digests, exchange.capacity.workers()))
                .thenApplyAsync(_ -> Reply.json(Map.of("braid", id)), exchange::onLoop);
    }
}
