package almanac.server.http;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.Encoding;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Limits;
import io.vertx.core.buffer.Buffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Gathers a JSON body, within limits on its size and its pace. It is charged before it is read. */
final class JsonBody {
    /** A body must grow by this much in each stall timeout, so that a trickle can't hold its memory for ever. */
    private static final int LEAST_PROGRESS_BYTES = 16 << 10;

    /** Until its values are counted, a body is taken to need this many times its size. */
    private static final int USUAL_GROWTH = 12;

    private static final int PAUSED_BYTES = 4 << 20;

    private final Exchange exchange;
    private final CompletableFuture<JsonBody> whole = new CompletableFuture<>();
    private final List<Buffer> chunks = new ArrayList<>(1);
    private int bytes;
    private int bytesAtLastCheck;
    private long chargedBytes;
    private @Nullable Long timer;
    private boolean released;

    private JsonBody(Exchange exchange) {
        this.exchange = exchange;
    }

    static CompletableFuture<JsonBody> read(Exchange exchange) {
        if (exchange.contentLength() > Limits.JSON_BYTES) {
            throw tooLarge();
        }
        if (CsvRequest.compression(exchange) != Encoding.Compression.NONE) {
            throw ErrorCode.INVALID_REQUEST.because("Only CSV may be compressed. Send JSON as it is.");
        }
        JsonBody body = new JsonBody(exchange);
        body.chargedBytes = body.estimate(Math.max(0, exchange.contentLength()));
        if (body.chargedBytes == 0 || exchange.charge().tryAdd(body.chargedBytes)) {
            return body.start();
        }
        // A paused request still reads on for a while, so it may wait only if that much fits now.
        long early = Math.min(exchange.contentLength(), Math.min(body.chargedBytes, PAUSED_BYTES));
        exchange.charge().add(early);
        exchange.request.pause();
        return exchange.hold(body.chargedBytes - early).thenCompose(_ -> body.start());
    }

    int length() {
        return bytes;
    }

    long chargedBytes() {
        return chargedBytes;
    }

    /** Once, on any thread. */
    byte[] join() {
        byte[] body = new byte[bytes];
        int position = 0;
        for (Buffer chunk : chunks) {
            chunk.getBytes(body, position);
            position += chunk.length();
        }
        chunks.clear();
        return body;
    }

    private long estimate(long length) {
        return Math.min(USUAL_GROWTH * length, exchange.capacity.budget().bytes() / 2);
    }

    private CompletableFuture<JsonBody> start() {
        // Most bodies came with their head, and have been read by then. A timer would cost more than parsing them.
        exchange.context.runOnContext(_ -> watchProgress());
        exchange.onReply(this::release);
        exchange.inviteBody();
        exchange.request
                .handler(this::add)
                .exceptionHandler(_ -> whole.completeExceptionally(StreamedBody.cut()))
                .endHandler(_ -> end())
                .resume();
        return whole;
    }

    private void add(Buffer chunk) {
        if (whole.isDone()) {
            return;
        }
        bytes += chunk.length();
        if (bytes > Limits.JSON_BYTES) {
            whole.completeExceptionally(tooLarge());
            return;
        }
        // Only a body of undeclared length grows past its charge.
        long more = estimate(bytes) - chargedBytes;
        if (more > 0 && !exchange.charge().tryAdd(more)) {
            whole.completeExceptionally(exchange.capacity.budget().refusal());
            return;
        }
        chargedBytes += Math.max(0, more);
        chunks.add(chunk);
    }

    private void end() {
        AlmanacException refusal = Trailers.refusal(exchange);
        if (refusal != null) {
            whole.completeExceptionally(refusal);
        } else {
            whole.complete(this);
        }
    }

    private void watchProgress() {
        if (!whole.isDone() && !released) {
            timer = exchange.context.owner().setPeriodic(exchange.capacity.stallMillis(), _ -> checkProgress());
        }
    }

    private void checkProgress() {
        if (bytes - bytesAtLastCheck < LEAST_PROGRESS_BYTES) {
            whole.completeExceptionally(StreamedBody.stalled(exchange));
        }
        bytesAtLastCheck = bytes;
    }

    private void release() {
        released = true;
        if (timer != null) {
            exchange.context.owner().cancelTimer(timer);
        }
        chunks.clear();
    }

    private static AlmanacException tooLarge() {
        return ErrorCode.TOO_LARGE.because(
                "A request has at most " + (Limits.JSON_BYTES >> 20) + " MiB of JSON. Split it into several.");
    }
}
