package almanac.client;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Content as zstd frames, which are packed only while that is faster. Attempts differ in their bytes, not in what those unpack to. */
final class PackedContent implements Content {
    private record Frame(int fileBytes, CompletableFuture<ByteBuffer> bytes) {}

    private final Content plain;
    private final Packing packing;
    private final LongConsumer progress;

    /** @param progress is told positions in the plain content */
    PackedContent(Content plain, Packing packing, LongConsumer progress) {
        this.plain = plain;
        this.packing = packing;
        this.progress = progress;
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
        Reading pieces = plain.open();
        return new Reading() {
            private final Queue<Frame> ahead = new ArrayDeque<>();
            private boolean ended;
            private long position;

            @Override
            public @Nullable ByteBuffer next() throws IOException {
                readAhead(packing.packs());
                Frame frame = ahead.poll();
                if (frame == null) {
                    return null;
                }
                ByteBuffer bytes = frame.bytes().join();
                packing.sent(frame.fileBytes());
                position += frame.fileBytes();
                progress.accept(position);
                return bytes;
            }

            private void readAhead(boolean packs) throws IOException {
                // A stream may be slow to give its next piece, so each call adds at most one to those that wait.
                for (int read = 0; !ended && read < 2 && ahead.size() < packing.piecesAhead(); read++) {
                    ByteBuffer piece = pieces.next();
                    if (piece == null) {
                        ended = true;
                    } else {
                        ahead.add(new Frame(
                                piece.remaining(),
                                packs
                                        ? ZstdFrames.packed(piece)
                                        : CompletableFuture.completedFuture(ZstdFrames.stored(piece))));
                    }
                }
            }

            @Override
            public void close() throws IOException {
                pieces.close();
            }
        };
    }
}
