package almanac.server.http;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.port.Body;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One body that comes over several connections, its strands. Each carries records: a number and a length (ints), then so
 * many bytes. Numbers count from 0 across all strands, and rise within each. A record of length 0 ends the body. A strand
 * is read only as far as its turn, so nothing piles up here. Any thread.
 */
final class Braid implements Body, AutoCloseable {
    static final int MOST_STRANDS = 16;

    private static final int HEAD_BYTES = 2 * Integer.BYTES;
    private static final int GATHERED_BYTES = 1 << 20;
    private static final int GATHERED_SLICES = 1024;

    private static final class Strand {
        final Body body;
        final CompletableFuture<Void> done = new CompletableFuture<>();
        final ByteBuffer head = ByteBuffer.allocate(HEAD_BYTES);
        ByteBuffer input = ByteBuffer.allocate(0);
        int takenBytes;
        boolean asking;
        boolean ended;

        Strand(Body body) {
            this.body = body;
        }
    }

    private final Executor workers;
    private final List<Strand> strands = new ArrayList<>();
    private @Nullable CompletableFuture<byte[]> reader;
    private @Nullable Throwable failure;
    private int dueNumber;
    private boolean hadLast;

    Braid(Body first, Executor workers) {
        this.workers = workers;
        strands.add(new Strand(first));
    }

    /** Completes once the strand has been read, or is no longer wanted. The first strand's request tells the outcome. */
    synchronized CompletableFuture<Void> join(Body body) {
        if (strands.size() == MOST_STRANDS) {
            throw ErrorCode.INVALID_REQUEST.because("A braid has at most " + MOST_STRANDS + " strands at once.");
        }
        Strand strand = new Strand(body);
        if (failure == null) {
            strands.add(strand);
            workers.execute(this::advance);
        } else {
            strand.done.complete(null);
        }
        return strand.done;
    }

    @Override
    public synchronized CompletableFuture<byte[]> next() {
        CompletableFuture<byte[]> piece = new CompletableFuture<>();
        reader = piece;
        workers.execute(this::advance);
        return piece;
    }

    @Override
    public void close() {
        fail(StreamedBody.cut());
    }

    private synchronized void fail(Throwable cause) {
        failure = failure == null ? cause : failure;
        strands.forEach(strand -> strand.done.complete(null));
        strands.clear();
        workers.execute(this::advance);
    }

    private void advance() {
        CompletableFuture<byte[]> waiting;
        Throwable failed;
        List<ByteBuffer> slices = new ArrayList<>();
        synchronized (this) {
            waiting = reader;
            if (waiting == null) {
                return;
            }
            try {
                gather(slices);
            } catch (AlmanacException e) {
                fail(e);
            }
            failed = failure;
            if (failed == null && slices.isEmpty() && !(hadLast && strands.isEmpty())) {
                return;
            }
            reader = null;
        }
        if (failed != null) {
            waiting.completeExceptionally(failed);
            return;
        }
        ByteBuffer piece = ByteBuffer.allocate(
                slices.stream().mapToInt(ByteBuffer::remaining).sum());
        slices.forEach(piece::put);
        waiting.complete(piece.array());
    }

    private void gather(List<ByteBuffer> slices) {
        int bytes = 0;
        for (Strand due; (due = due()) != null && bytes < GATHERED_BYTES && slices.size() < GATHERED_SLICES; ) {
            int length = due.head.getInt(Integer.BYTES);
            int taken = Math.min(length - due.takenBytes, due.input.remaining());
            if (taken > 0) {
                slices.add(due.input.slice(due.input.position(), taken));
                due.input.position(due.input.position() + taken);
                bytes += taken;
            }
            due.takenBytes += taken;
            if (due.takenBytes == length) {
                due.takenBytes = 0;
                due.head.clear();
                dueNumber++;
                hadLast = length == 0;
            }
        }
    }

    /** The strand that can give the next bytes now. Those that have run dry are asked for more. */
    private @Nullable Strand due() {
        Strand due = null;
        int claims = 0;
        for (Strand strand : List.copyOf(strands)) {
            while (strand.head.hasRemaining() && strand.input.hasRemaining()) {
                strand.head.put(strand.input.get());
            }
            boolean ready = strand.input.hasRemaining();
            if (!strand.head.hasRemaining()) {
                int number = strand.head.getInt(0);
                int length = strand.head.getInt(Integer.BYTES);
                if (hadLast || number < dueNumber || length < 0) {
                    throw malformed();
                }
                ready |= length == 0;
                if (number == dueNumber && claims++ > 0) {
                    throw malformed();
                }
                due = number == dueNumber && ready ? strand : due;
            }
            if (!ready) {
                askOrEnd(strand);
            }
        }
        if (strands.isEmpty() && !hadLast) {
            throw StreamedBody.cut();
        }
        return due;
    }

    private void askOrEnd(Strand strand) {
        if (strand.ended && strand.head.position() > 0) {
            throw StreamedBody.cut();
        } else if (strand.ended) {
            strands.remove(strand);
            strand.done.complete(null);
        } else if (!strand.asking) {
            strand.asking = true;
            strand.body.next().whenCompleteAsync((piece, cause) -> arrived(strand, piece, cause), workers);
        }
    }

    private void arrived(Strand strand, byte[] piece, @Nullable Throwable cause) {
        if (cause != null) {
            fail(AlmanacException.unwrap(cause));
            return;
        }
        synchronized (this) {
            strand.asking = false;
            strand.ended = piece.length == 0;
            strand.input = ByteBuffer.wrap(piece);
        }
        advance();
    }

    private static AlmanacException malformed() {
        return ErrorCode.INVALID_REQUEST
                .because(
                        "The braid has a record that is repeated, out of order or after the last. Send the file again.")
                .with("broken_body", true);
    }
}
