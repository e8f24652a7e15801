package almanac.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import almanac.format.Encoder;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * JSON that may be far larger than what it is made from. Workers render it a slice at a time, as fast as the client reads.
 * A reply of one slice is sent like any other.
 */
final class SlicedReply {
    static final int SLICE_BYTES = 1 << 20;

    /** A slice is in a buffer that has grown, and in the socket's. */
    private static final int COPIES = 3;

    private final Exchange exchange;
    private final Encoder out;
    private final BooleanSupplier step;
    private final CompletableFuture<Reply> done = new CompletableFuture<>();

    private SlicedReply(Exchange exchange, Encoder out, BooleanSupplier step) {
        this.exchange = exchange;
        this.out = out;
        this.step = step;
    }

    /** {@code step} adds at most about a slice to {@code out}, and says whether more follows. Any thread. */
    static CompletableFuture<Reply> send(Exchange exchange, long expectedBytes, Encoder out, BooleanSupplier step) {
        return exchange.hold(COPIES * Math.min(expectedBytes, SLICE_BYTES)).thenCompose(_ -> {
            SlicedReply reply = new SlicedReply(exchange, out, step);
            reply.next();
            return reply.done;
        });
    }

    /** An object of some fields, and last a list. Its items are made as they are written. */
    static CompletableFuture<Reply> listing(
            Exchange exchange, long expectedBytes, Map<String, Object> fields, String name, Iterator<?> items) {
        Encoder out = new Encoder();
        boolean[] begun = {false};
        return send(exchange, expectedBytes, out, () -> {
            if (!begun[0]) {
                begun[0] = true;
                fields.put(name, new int[0]);
                Reply empty = Reply.json(fields);
                out.raw(empty.body(), 0, empty.length() - "]}".length());
            } else {
                Reply item = Reply.json(items.next());
                out.raw(item.body(), 0, item.length()).raw(new byte[] {','}, 0, items.hasNext() ? 1 : 0);
            }
            out.raw(new byte[] {']', '}'}, 0, items.hasNext() ? 0 : 2);
            return items.hasNext();
        });
    }

    private void next() {
        CompletableFuture.supplyAsync(this::render, exchange.capacity.workers())
                .thenComposeAsync(this::write, exchange::onLoop)
                .exceptionally(done::completeExceptionally);
    }

    private boolean render() {
        boolean more = true;
        while (more && out.size() < SLICE_BYTES) {
            more = step.getAsBoolean();
        }
        return more;
    }

    private CompletableFuture<Boolean> write(boolean more) {
        if (!exchange.request.response().headWritten()) {
            if (!more) {
                return completedFuture(
                        done.complete(new Reply(200, Reply.JSON_TYPE, Map.of(), out.array(), out.size())));
            }
            exchange.startReply(200, Reply.JSON_TYPE).setChunked(true);
        }
        // One row that is full of escapes can make a slice several times the usual size.
        long excess = (long) COPIES * Math.max(0, out.size() - 2 * SLICE_BYTES);
        exchange.charge().force(excess);
        return exchange.write(out.array(), out.size()).thenApply(_ -> {
            exchange.charge().giveBack(excess);
            if (more) {
                out.clear();
                next();
            } else {
                exchange.request.response().end();
                done.complete(Reply.STREAMED);
            }
            return more;
        });
    }
}
