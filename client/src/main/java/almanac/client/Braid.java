package almanac.client;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Content as numbered records, so that more connections can help to carry one request's body. They are opened once the
 * first has proved slow. Each takes the next record whenever it has room, and the builder puts them back in order.
 */
final class Braid implements Content {
    static final String HEADER = "Almanac-Braid";

    /** Less than this fits into the buffers of the connections. */
    static final long LEAST_BYTES = 16 << 20;

    private static final int MORE_STRANDS = 7;
    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final double FAST_BYTES_PER_NANO = 0.4;

    /** A strand may fail because the file is refused, and then that reply is on its way. */
    private static final long REPLY_MILLIS = 1000;

    /** Sends one more request for an attempt. */
    interface Sender {
        /** Tells whether the builder took all of it. */
        CompletableFuture<Boolean> send(String braid, Payload records);
    }

    private final Content whole;
    private final LongConsumer progress;
    private volatile @Nullable Attempt latest;
    private volatile boolean staysSingle;

    Braid(Content whole, LongConsumer progress) {
        this.whole = whole;
        this.progress = progress;
    }

    /** Comes before each attempt's request is sent. */
    Attempt begin(Sender sender) {
        Attempt attempt = new Attempt(sender);
        latest = attempt;
        return attempt;
    }

    @Override
    public long length() {
        return -1;
    }

    @Override
    public OptionalInt crc32c() {
        return OptionalInt.empty();
    }

    @Override
    public Reading open() throws IOException {
        Attempt attempt = latest;
        if (attempt == null) {
            throw new IllegalStateException("No attempt has begun.");
        }
        return new Strand(new Records(whole.open(), attempt), true);
    }

    final class Attempt {
        final String id = UUID.randomUUID().toString();

        /** Completes if records may have been lost. The attempt can't end well then, and the next has one connection. */
        final CompletableFuture<Void> broken = new CompletableFuture<>();

        private final Sender sender;

        private Attempt(Sender sender) {
            this.sender = sender;
        }

        /** An empty strand goes first, since a proxy may hold the request back or refuse the path. */
        private void widen(Records records) {
            sender.send(id, new Payload(new MemoryContent(List.of()), sent -> {}))
                    .thenAccept(found -> {
                        for (int strand = 0; found && strand < MORE_STRANDS; strand++) {
                            addStrand(records);
                        }
                    });
        }

        private void addStrand(Records records) {
            Strand strand = new Strand(records, false);
            sender.send(id, new Payload(strand, sent -> {})).thenAccept(taken -> {
                if (strand.leave() && !taken) {
                    staysSingle = true;
                    broken.completeOnTimeout(null, REPLY_MILLIS, TimeUnit.MILLISECONDS);
                }
            });
        }
    }

    private record Numbered(int number, ByteBuffer bytes) {}

    /** One pass over the content, which an attempt's strands share. */
    private final class Records {
        private final Reading pieces;
        private final Attempt attempt;
        private @Nullable IOException failure;
        private boolean exhausted;
        private boolean widened = staysSingle;
        private int count;
        private long position;
        private long windowStartNanos = System.nanoTime();
        private long windowStartPosition;

        Records(Reading pieces, Attempt attempt) {
            this.pieces = pieces;
            this.attempt = attempt;
        }

        /** Only the first strand gets the empty record that ends the body, so its request knows that all was sent. */
        synchronized @Nullable Numbered next(boolean forFirst) throws IOException {
            ByteBuffer piece = exhausted ? null : read();
            exhausted = piece == null;
            if (piece == null) {
                return forFirst ? new Numbered(count, ByteBuffer.allocate(0)) : null;
            }
            widenIfSlow();
            return new Numbered(count++, piece);
        }

        private @Nullable ByteBuffer read() throws IOException {
            if (failure != null) {
                throw failure;
            }
            try {
                ByteBuffer piece = pieces.next();
                position += piece == null ? 0 : piece.remaining();
                progress.accept(position);
                return piece;
            } catch (IOException | RuntimeException | Error e) {
                IOException kept = e instanceof IOException checked ? checked : new IOException(e);
                failure = kept;
                throw kept;
            }
        }

        private void widenIfSlow() {
            long nanos = System.nanoTime() - windowStartNanos;
            if (!widened && nanos >= WINDOW_NANOS) {
                widened = position - windowStartPosition < FAST_BYTES_PER_NANO * nanos;
                windowStartNanos += nanos;
                windowStartPosition = position;
                if (widened) {
                    attempt.widen(this);
                }
            }
        }

        synchronized void close() throws IOException {
            failure = failure == null ? new IOException("The attempt is over.") : failure;
            pieces.close();
        }
    }

    /** One connection's share. */
    private static final class Strand implements Content, Reading {
        private final Records records;
        private final boolean isFirst;
        private @Nullable ByteBuffer afterHead;
        private boolean hasCarried;
        private boolean over;

        Strand(Records records, boolean isFirst) {
            this.records = records;
            this.isFirst = isFirst;
        }

        @Override
        public long length() {
            return -1;
        }

        @Override
        public OptionalInt crc32c() {
            return OptionalInt.empty();
        }

        @Override
        public synchronized Reading open() throws IOException {
            if (hasCarried) {
                throw new IOException("A strand can't be sent twice.");
            }
            return this;
        }

        @Override
        public synchronized @Nullable ByteBuffer next() throws IOException {
            ByteBuffer bytes = afterHead;
            afterHead = null;
            Numbered record = bytes != null || over ? null : records.next(isFirst);
            if (record == null) {
                return bytes;
            }
            hasCarried = true;
            over = !record.bytes().hasRemaining();
            afterHead = over ? null : record.bytes();
            return ByteBuffer.allocate(2 * Integer.BYTES)
                    .putInt(record.number())
                    .putInt(record.bytes().remaining())
                    .flip();
        }

        /** Takes no more records, and returns whether it took any. */
        synchronized boolean leave() {
            over = true;
            return hasCarried;
        }

        @Override
        public void close() throws IOException {
            if (isFirst) {
                records.close();
            }
        }
    }
}
