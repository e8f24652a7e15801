package almanac.server.s3;

import almanac.server.disk.ObjectRules;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Lets gets of one object that are made close together share a request. A serving node asks for every table's part of a
 * pack at once, so it makes a request for each pack, and not for each commit. Any thread.
 */
final class JoinedGets {
    private static final int MAX_SPAN_BYTES = 1 << 20;

    interface Requests {
        /** The bytes of a range, or as many of them as the object has. It must neither block nor throw. */
        CompletableFuture<byte[]> upTo(String name, long offset, int length);
    }

    /** Its ends change only while it is gathering. */
    private static final class Span {
        final CompletableFuture<byte[]> bytes = new CompletableFuture<>();
        long start = Long.MAX_VALUE;
        long end;

        boolean hasRoomFor(long offset, int length) {
            return Math.max(end, offset + length) - Math.min(start, offset) <= MAX_SPAN_BYTES;
        }
    }

    private final Executor afterGathering;
    private final Requests requests;
    private final Map<String, Span> gathering = new HashMap<>();

    /** {@code afterGathering} runs a task a moment later. */
    JoinedGets(Executor afterGathering, Requests requests) {
        this.afterGathering = afterGathering;
        this.requests = requests;
    }

    CompletableFuture<byte[]> get(String name, long offset, int length) {
        Span span = join(name, offset, length);
        return span.bytes.thenApply(bytes -> {
            int from = (int) (offset - span.start);
            if (bytes.length - from < length) {
                throw ObjectRules.outside(name, offset, length);
            }
            return bytes.length == length ? bytes : Arrays.copyOfRange(bytes, from, from + length);
        });
    }

    private synchronized Span join(String name, long offset, int length) {
        Span open = gathering.get(name);
        Span span = open != null && open.hasRoomFor(offset, length) ? open : begin(name);
        span.start = Math.min(span.start, offset);
        span.end = Math.max(span.end, offset + length);
        return span;
    }

    private Span begin(String name) {
        Span span = new Span();
        gathering.put(name, span);
        CompletableFuture.runAsync(() -> close(name, span), afterGathering)
                .thenCompose(_ -> requests.upTo(name, span.start, (int) (span.end - span.start)))
                .handle((bytes, failure) ->
                        failure == null ? span.bytes.complete(bytes) : span.bytes.completeExceptionally(failure));
        return span;
    }

    private synchronized void close(String name, Span span) {
        gathering.remove(name, span);
    }
}
