package almanac.client;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/** Makes a zstd frame (RFC 8878) of a piece. Frames of both kinds may follow each other in one body. */
final class ZstdFrames {
    static final int THREADS = Math.min(8, Runtime.getRuntime().availableProcessors());

    private static final int LEVEL = 1;

    /** Shorter matches gain next to nothing in rows, and in digits finding them takes a third of the time. */
    private static final int LEAST_MATCH_BYTES = 7;

    private static final int MAGIC = 0xFD2FB528;
    private static final int BLOCK_BYTES = 128 << 10;
    private static final int BLOCK_HEADER_BYTES = 3;

    /** No optional field, and a window of one block. */
    private static final byte[] STORED_HEADER = {0, 7 << 3};

    private static final ThreadPoolExecutor PACKERS =
            new ThreadPoolExecutor(THREADS, THREADS, 10, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), work -> {
                Thread thread = new Thread(work, "almanac-packer");
                thread.setDaemon(true);
                return thread;
            });

    private static final LongAdder BUSY_NANOS = new LongAdder();

    static {
        PACKERS.allowCoreThreadTimeOut(true);
    }

    private ZstdFrames() {}

    /** Holds the bytes as they are. The library has no level that only copies. */
    static ByteBuffer stored(ByteBuffer piece) {
        int headerBytes =
                Integer.BYTES + STORED_HEADER.length + (piece.remaining() / BLOCK_BYTES + 1) * BLOCK_HEADER_BYTES;
        ByteBuffer frame = ByteBuffer.allocate(headerBytes + piece.remaining()).order(ByteOrder.LITTLE_ENDIAN);
        frame.putInt(MAGIC).put(STORED_HEADER);
        for (int at = piece.position(), length; at < piece.limit(); at += length) {
            length = Math.min(BLOCK_BYTES, piece.limit() - at);
            int header = length << 3 | (at + length == piece.limit() ? 1 : 0);
            frame.putShort((short) header).put((byte) (header >>> Short.SIZE)).put(piece.slice(at, length));
        }
        return frame.flip();
    }

    static CompletableFuture<ByteBuffer> packed(ByteBuffer piece) {
        return CompletableFuture.supplyAsync(
                () -> {
                    long startNanos = System.nanoTime();
                    ByteBuffer frame = pack(piece);
                    BUSY_NANOS.add(System.nanoTime() - startNanos);
                    return frame;
                },
                PACKERS);
    }

    /** How long a packer has been at work so far, on average. */
    static long busyNanos() {
        return BUSY_NANOS.sum() / THREADS;
    }

    private static void skipShortMatches(ZstdCompressCtx zstd) {
        try {
            zstd.setMinMatch(LEAST_MATCH_BYTES);
        } catch (NoSuchMethodError olderLibrary) {
            // As beside Spark, which brings its own.
        }
    }

    private static ByteBuffer pack(ByteBuffer piece) {
        int length = piece.remaining();
        ByteBuffer source = piece.hasArray()
                ? piece
                : ByteBuffer.allocate(length).put(piece.duplicate()).flip();
        try (ZstdCompressCtx zstd = new ZstdCompressCtx().setLevel(LEVEL).setChecksum(true)) {

            skipShortMatches(zstd);
            byte[] frame = new byte[(int) Zstd.compressBound(length)];
            int from = source.arrayOffset() + source.position();
            return ByteBuffer.wrap(
                    frame, 0, zstd.compressByteArray(frame, 0, frame.length, source.array(), from, length));
        } catch (LinkageError noNativeLibrary) {
            // Such a client sends all as it is.
            return stored(piece);
        }
    }
}
