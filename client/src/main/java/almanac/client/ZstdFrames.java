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

/** Makes a zstd frame (RFC 8878) of a piece. Frames of all kinds may follow each other in one body. */
final class ZstdFrames {
    static final int THREADS = Math.min(8, Runtime.getRuntime().availableProcessors());

    private static final int LEVEL = 1;

    /** Shorter matches gain next to nothing in rows, and in digits finding them takes a third of the time. */
    private static final int LEAST_MATCH_BYTES = 7;

    private static final int MAGIC = 0xFD2FB528;
    private static final int BLOCK_BYTES = 128 << 10;
    private static final int BLOCK_HEADER_BYTES = 3;

    private static final int STORED_BLOCK = 0;
    private static final int COMPRESSED_BLOCK = 2;
    private static final int LITERALS_HEADER_BYTES = 5;

    /** Literals with a new Huffman code and with the last one, each in four streams and with sizes of 18 bits. */
    private static final int NEW_CODE = 2 | 3 << 2;

    private static final int LAST_CODE = 3 | 3 << 2;
    private static final int LEAST_CODED_BYTES = 1 << 10;

    /** No optional field, and a window of one block. */
    private static final byte[] FRAME_HEADER = {0, 7 << 3};

    private static final ThreadPoolExecutor PACKERS =
            new ThreadPoolExecutor(THREADS, THREADS, 10, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), work -> {
                Thread thread = new Thread(work, "almanac-packer");
                thread.setDaemon(true);
                return thread;
            });

    private static final LongAdder BUSY_NANOS = new LongAdder();
    private static final SpareTime SPARE_TIME = new SpareTime(THREADS, System.nanoTime());

    static {
        PACKERS.allowCoreThreadTimeOut(true);
    }

    private ZstdFrames() {}

    /** Holds the bytes as they are. The library has no level that only copies. */
    static ByteBuffer stored(ByteBuffer piece) {
        ByteBuffer frame = begin(piece.remaining() + blocksOf(piece) * BLOCK_HEADER_BYTES);
        for (int at = piece.position(), length; at < piece.limit(); at += length) {
            length = Math.min(BLOCK_BYTES, piece.limit() - at);
            putBlockHeader(frame, STORED_BLOCK, length, at + length == piece.limit());
            frame.put(piece.slice(at, length));
        }
        return frame.flip();
    }

    /**
     * Matches are sought only in spare time, since they cost more than all else that a sender does.
     *
     * @param hasDigest false for a stream. Only the library's frames have a checksum, so it always gets those
     */
    static CompletableFuture<ByteBuffer> packed(ByteBuffer piece, boolean hasDigest) {
        return CompletableFuture.supplyAsync(
                () -> {
                    long startNanos = System.nanoTime();
                    boolean hasTime = hasDigest && SPARE_TIME.isLeft(startNanos);
                    ByteBuffer frame = hasTime || !hasDigest ? matched(piece) : coded(piece);
                    long endNanos = System.nanoTime();
                    SPARE_TIME.worked(startNanos, endNanos);
                    BUSY_NANOS.add(hasTime ? 0 : endNanos - startNanos);
                    return frame;
                },
                PACKERS);
    }

    /** How long a packer has been at work so far, on average, but for its spare time. */
    static long busyNanos() {
        return BUSY_NANOS.sum() / THREADS;
    }

    /** Has a Huffman code, and no matches. For rows it is about a quarter larger than the library's. */
    static ByteBuffer coded(ByteBuffer piece) {
        ByteBuffer source = withArray(piece);
        int from = source.arrayOffset() + source.position();
        int length = source.remaining();
        HuffmanCode code = length < LEAST_CODED_BYTES ? null : HuffmanCode.of(source.array(), from, from + length);
        if (code == null) {
            return stored(piece);
        }
        int blocks = blocksOf(piece);
        int spareBytes = BLOCK_HEADER_BYTES + LITERALS_HEADER_BYTES + HuffmanCode.SPARE_BYTES + 1;
        ByteBuffer frame = begin(code.description().length + code.codedBytes() + blocks * spareBytes);
        for (int block = 0; block < blocks; block++) {
            int blockFrom = from + (int) ((long) length * block / blocks);
            int blockTo = from + (int) ((long) length * (block + 1) / blocks);
            int headerAt = frame.position();
            int literalsAt = headerAt + BLOCK_HEADER_BYTES + LITERALS_HEADER_BYTES;
            frame.position(literalsAt);
            if (block == 0) {
                frame.put(code.description());
            }
            code.write(source.array(), blockFrom, blockTo, frame);
            long sizes = (long) (frame.position() - literalsAt) << 22 | (long) (blockTo - blockFrom) << 4;
            // The number of sequences.
            int end = frame.put((byte) 0).position();
            int blockBytes = end - headerAt - BLOCK_HEADER_BYTES;
            if (blockBytes >= blockTo - blockFrom) {
                return stored(piece);
            }
            putBlockHeader(frame.position(headerAt), COMPRESSED_BLOCK, blockBytes, block == blocks - 1);
            frame.putInt((int) sizes | (block == 0 ? NEW_CODE : LAST_CODE))
                    .put((byte) (sizes >>> Integer.SIZE))
                    .position(end);
        }
        return frame.flip();
    }

    private static int blocksOf(ByteBuffer piece) {
        return (piece.remaining() + BLOCK_BYTES - 1) / BLOCK_BYTES;
    }

    private static ByteBuffer begin(int blocksBytes) {
        return ByteBuffer.allocate(Integer.BYTES + FRAME_HEADER.length + blocksBytes)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(MAGIC)
                .put(FRAME_HEADER);
    }

    private static void putBlockHeader(ByteBuffer frame, int type, int length, boolean isLast) {
        int header = length << 3 | type << 1 | (isLast ? 1 : 0);
        frame.putShort((short) header).put((byte) (header >>> Short.SIZE));
    }

    private static ByteBuffer withArray(ByteBuffer piece) {
        return piece.hasArray()
                ? piece
                : ByteBuffer.allocate(piece.remaining()).put(piece.duplicate()).flip();
    }

    private static void skipShortMatches(ZstdCompressCtx zstd) {
        try {
            zstd.setMinMatch(LEAST_MATCH_BYTES);
        } catch (NoSuchMethodError olderLibrary) {
            // As beside Spark, which brings its own.
        }
    }

    private static ByteBuffer matched(ByteBuffer piece) {
        int length = piece.remaining();
        ByteBuffer source = withArray(piece);
        try (ZstdCompressCtx zstd = new ZstdCompressCtx().setLevel(LEVEL).setChecksum(true)) {
            skipShortMatches(zstd);
            byte[] frame = new byte[(int) Zstd.compressBound(length)];
            int from = source.arrayOffset() + source.position();
            return ByteBuffer.wrap(
                    frame, 0, zstd.compressByteArray(frame, 0, frame.length, source.array(), from, length));
        } catch (LinkageError noNativeLibrary) {
            // Such a client sends it as it is.
            return stored(piece);
        }
    }
}
