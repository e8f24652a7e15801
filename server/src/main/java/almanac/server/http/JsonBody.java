package almanac.server.http;

import almanac.engine.AlmanacException;
import almanac.engine.ErrorCode;
import almanac.engine.Limits;
import almanac.engine.port.Encoding;
import io.vertx.core.buffer.Buffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Gathers a JSON body, within limits on its size, on its pace and on the memory of all such bodies. */
final class JsonBody {
    /** A body must grow by this much in each stall timeout, so that a trickle can't hold its memory for ever. */
    private static final int LEAST_PROGRESS_BYTES = 16 << 10;

    private final Exchange exchange;
    private final CompletableFuture<byte[]> whole = new CompletableFuture<>();
    private final List<Buffer> chunks = new ArrayList<>(1);
    private int bytes;
    private int bytesAtLastCheck;
    private long heldBytes;
    private long timer;

    private JsonBody(Exchange exchange) {
        this.exchange = exchange;
    }

    static CompletableFuture<byte[]> read(Exchange exchange) {
        if (exchange.contentLength() > Limits.JSON_BYTES) {
            throw tooLarge();
        }
        if (CsvRequest.compression(exchange) != Encoding.Compression.NONE) {
            throw ErrorCode.INVALID_REQUEST.because("Only CSV may be compressed. Send JSON as it is.");
        }
        return new JsonBody(exchange).start();
    }

    private CompletableFuture<byte[]> start() {
        timer = exchange.context.owner().setPeriodic(exchange.capacity.stallMillis(), _ -> checkProgress());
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
        } else if (bytes <= Exchange.LIGHT_BYTES) {
            chunks.add(chunk);
        } else if (exchange.capacity.tryHoldBody(exchange.grant(), chunk.length())) {
            heldBytes += chunk.length();
            chunks.add(chunk);
        } else {
            whole.completeExceptionally(Capacity.busy());
        }
    }

    private void end() {
        if (whole.isDone()) {
            return;
        }
        byte[] body = new byte[bytes];
        int position = 0;
        for (Buffer chunk : chunks) {
            chunk.getBytes(body, position);
            position += chunk.length();
        }
        chunks.clear();
        whole.complete(body);
    }

    private void checkProgress() {
        if (bytes - bytesAtLastCheck < LEAST_PROGRESS_BYTES) {
            whole.completeExceptionally(StreamedBody.stalled(exchange));
        }
        bytesAtLastCheck = bytes;
    }

    private void release() {
        exchange.context.owner().cancelTimer(timer);
        chunks.clear();
        if (heldBytes > 0) {
            exchange.capacity.releaseBody(exchange.grant(), heldBytes);
        }
    }

    private static AlmanacException tooLarge() {
        return ErrorCode.TOO_LARGE.because(
                "A request has at most " + (Limits.JSON_BYTES >> 20) + " MiB of JSON. Split it into several.");
    }
}
