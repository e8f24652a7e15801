package almanac.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import almanac.engine.core.Page;
import almanac.format.bytes.Encoder;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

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
    private final CompletableFuture<Reply> done = new CompletableFuture<>();
    private BooleanSupplier step = () -> false;
    private @Nullable Supplier<Items> rest;
    private boolean hasItems;

    private SlicedReply(Exchange exchange, Encoder out) {
        this.exchange = exchange;
        this.out = out;
    }

    /** {@code step} adds at most about a slice to {@code out}, and says whether more follows. Any thread. */
    static CompletableFuture<Reply> send(Exchange exchange, long expectedBytes, Encoder out, BooleanSupplier step) {
        SlicedReply reply = new SlicedReply(exchange, out);
        reply.step = step;
        return reply.start(expectedBytes);
    }

    /** Some of a list's items. {@code rest} is null at the end, and otherwise runs in a task. */
    record Items(Iterator<?> some, @Nullable Supplier<Items> rest) {}

    /** An object of some fields, and last a list. Its items are made as they are written. */
    static CompletableFuture<Reply> listing(Exchange exchange, Map<String, Object> fields, String name, Items items) {
        fields.put(name, new int[0]);
        Reply empty = Reply.json(fields);
        Encoder out = new Encoder().raw(empty.body(), 0, empty.length() - "]}".length());
        // What the items were read from is on the charge by now, and tells whether they are few.
        return new SlicedReply(exchange, out)
                .list(items)
                .start(exchange.charge().bytes());
    }

    static <T> CompletableFuture<Reply> page(
            Exchange exchange, Map<String, Object> fields, String name, Page<T> page, Function<T, ?> item) {
        fields.put("next_cursor", exchange.cursorTo(page.next()));
        return listing(
                exchange,
                fields,
                name,
                new Items(page.items().stream().map(item).iterator(), null));
    }

    private SlicedReply list(Items items) {
        step = () -> {
            if (items.some().hasNext()) {
                Reply item = Reply.json(items.some().next());
                out.raw(new byte[] {','}, 0, hasItems ? 1 : 0).raw(item.body(), 0, item.length());
                hasItems = true;
                return true;
            }
            rest = items.rest();
            out.raw(new byte[] {']', '}'}, 0, rest == null ? 2 : 0);
            return false;
        };
        return this;
    }

    private CompletableFuture<Reply> start(long expectedBytes) {
        return exchange.hold(COPIES * Math.min(expectedBytes, SLICE_BYTES)).thenCompose(_ -> {
            next();
            return done;
        });
    }

    private void next() {
        Supplier<Items> toRead = rest;
        rest = null;
        (toRead == null ? completedFuture(this) : exchange.capacity.run(toRead).thenApply(this::list))
                .thenApplyAsync(SlicedReply::render, exchange.capacity.workers())
                .thenComposeAsync(this::write, exchange::onLoop)
                .exceptionally(done::completeExceptionally);
    }

    private boolean render() {
        boolean more = true;
        while (more && out.size() < SLICE_BYTES) {
            more = step.getAsBoolean();
        }
        return more || rest != null;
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
