package almanac.server.http;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.port.Body;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * A file as the Java client of release 0.2.0 sends a large one. It is records: a number and a length (ints), then so many bytes. Numbers
 * count from 0, and a record of length 0 ends the file.
 */
final class RecordsBody implements Body {
    static final String HEADER = "Almanac-Braid";

    private final Body records;
    private final Executor workers;
    private final ByteBuffer head = ByteBuffer.allocate(2 * Integer.BYTES);
    private int dueNumber;
    private int leftBytes;
    private boolean hadLast;

    RecordsBody(Body records, Executor workers) {
        this.records = records;
        this.workers = workers;
    }

    @Override
    public CompletableFuture<byte[]> next() {
        CompletableFuture<byte[]> piece = new CompletableFuture<>();
        continueInto(piece);
        return piece;
    }

    /** Any number of pieces may hold none of the file, so this builds no chain of futures. */
    private void continueInto(CompletableFuture<byte[]> piece) {
        var _ = records.next()
                .thenAcceptAsync(
                        input -> {
                            if (input.length == 0 && !hadLast) {
                                throw StreamedBody.cut();
                            }
                            byte[] content = contentOf(ByteBuffer.wrap(input));
                            if (content.length > 0 || input.length == 0) {
                                piece.complete(content);
                            } else {
                                continueInto(piece);
                            }
                        },
                        workers)
                .exceptionally(failure -> {
                    piece.completeExceptionally(AlmanacException.unwrap(failure));
                    return null;
                });
    }

    private byte[] contentOf(ByteBuffer input) {
        byte[] content = new byte[input.remaining()];
        int length = 0;
        while (input.hasRemaining()) {
            if (hadLast) {
                throw malformed();
            }
            int taken = Math.min(leftBytes, input.remaining());
            input.get(content, length, taken);
            length += taken;
            leftBytes -= taken;
            if (taken == 0 && !head.put(input.get()).hasRemaining()) {
                leftBytes = head.getInt(Integer.BYTES);
                hadLast = leftBytes == 0;
                if (head.clear().getInt(0) != dueNumber++ || leftBytes < 0) {
                    throw malformed();
                }
            }
        }
        return Arrays.copyOf(content, length);
    }

    private static AlmanacException malformed() {
        return ErrorCode.INVALID_REQUEST
                .because("The body has a record that is repeated, out of order or after the last. Send the file again.")
                .with("broken_body", true);
    }
}
