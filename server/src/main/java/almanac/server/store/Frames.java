package almanac.server.store;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import almanac.format.bytes.CorruptFileException;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The table of a compressed object. Each block of the plain bytes is a Zstandard frame of its own, so that any range can
 * be read. Numbers are little-endian.
 *
 * <pre>
 * header  'Z', format version (a byte each), plain length (int)
 * table   an int for each block: the offset at which its frame ends
 * check   CRC-32C of the header and the table (int)
 * frames
 * </pre>
 */
public final class Frames {
    public static final int HEADER_BYTES = 6;
    /** Larger blocks compress no better, and cost a small read more. */
    public static final int BLOCK_BYTES = 32 << 10;
    /** Zstandard stores a block that it can't shrink, behind a few bytes of header. */
    public static final int MAX_FRAME_BYTES = BLOCK_BYTES + 1024;

    /** Stands for an object that isn't compressed. */
    public static final Frames NONE = new Frames(0, new int[1]);

    public static final byte MAGIC = 'Z';
    private static final byte FORMAT_VERSION = 1;

    private static final int CACHE_BYTES = 16 << 20;
    private static final int CACHE_ENTRY_BYTES = 256;

    private final int plainBytes;
    /** Where each frame starts, and then where the last one ends. */
    private final int[] offsets;

    private Frames(int plainBytes, int[] offsets) {
        this.plainBytes = plainBytes;
        this.offsets = offsets;
    }

    public static <K> Cache<K, Frames> newCache() {
        return Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(CACHE_BYTES)
                .<K, Frames>weigher((_, frames) -> CACHE_ENTRY_BYTES + Integer.BYTES * frames.blocks())
                .build();
    }

    /** Returns {@code plain} itself unless an eighth of it can be saved. */
    public static byte[] compress(byte[] plain) {
        List<byte[]> frames = new ArrayList<>();
        byte[] frame = new byte[MAX_FRAME_BYTES];
        long end = prefixBytes(plain.length);
        ByteBuffer prefix = ByteBuffer.allocate((int) end).order(LITTLE_ENDIAN);
        prefix.put(MAGIC).put(FORMAT_VERSION).putInt(plain.length);
        try (ZstdCompressCtx zstd = new ZstdCompressCtx()) {
            // Rows in hash order repeat little. Looking only for long matches is half as costly, and no larger.
            zstd.setLevel(1).setMinMatch(7).setHashLog(8);
            for (int from = 0; from < plain.length; from += BLOCK_BYTES) {
                int length = Math.min(BLOCK_BYTES, plain.length - from);
                frames.add(Arrays.copyOf(frame, zstd.compressByteArray(frame, 0, frame.length, plain, from, length)));
                end += frames.getLast().length;
                prefix.putInt((int) end);
            }
        }
        if (end > plain.length - plain.length / 8) {
            return plain;
        }
        ByteBuffer whole = ByteBuffer.allocate((int) end)
                .put(prefix.putInt(checksum(prefix.array())).flip());
        frames.forEach(whole::put);
        return whole.array();
    }

    /** Given an object's first {@link #HEADER_BYTES}, how many {@link #read} needs; 0 if it isn't compressed. */
    public static int prefixBytes(byte[] header) {
        if (header[0] != MAGIC) {
            return 0;
        }
        int plainBytes = ByteBuffer.wrap(header).order(LITTLE_ENDIAN).getInt(2);
        if (header[1] != FORMAT_VERSION || plainBytes < 0) {
            throw new CorruptFileException("a compressed file's header is corrupt, or from a newer release");
        }
        return prefixBytes(plainBytes);
    }

    public static Frames read(byte[] prefix) {
        ByteBuffer bytes = ByteBuffer.wrap(prefix).order(LITTLE_ENDIAN);
        if (bytes.getInt(prefix.length - Integer.BYTES) != checksum(prefix)) {
            throw new CorruptFileException("a compressed file's table fails its checksum");
        }
        int[] offsets = new int[(prefix.length - HEADER_BYTES) / Integer.BYTES];
        Arrays.setAll(
                offsets,
                block -> block == 0 ? prefix.length : bytes.getInt(HEADER_BYTES + Integer.BYTES * (block - 1)));
        return new Frames(bytes.getInt(2), offsets);
    }

    public int plainBytes() {
        return plainBytes;
    }

    public int blocks() {
        return offsets.length - 1;
    }

    /** Where a block's frame starts; for {@link #blocks}, the size of the object. */
    public int offset(int block) {
        return offsets[block];
    }

    /** Where the frame that holds a plain byte starts. */
    public int start(int from) {
        return offsets[from / BLOCK_BYTES];
    }

    /** Where the frames that hold the bytes before a plain offset end. */
    public int end(int to) {
        return offsets[Math.ceilDiv(to, BLOCK_BYTES)];
    }

    int plainBytes(int block) {
        return Math.min(BLOCK_BYTES, plainBytes - block * BLOCK_BYTES);
    }

    /** A range of the plain bytes. {@code frames} starts with the frame that holds the range's first byte. */
    public byte[] range(byte[] frames, int from, int length) {
        byte[] range = new byte[length];
        byte[] plain = new byte[BLOCK_BYTES];
        int first = from / BLOCK_BYTES;
        try (ZstdDecompressCtx zstd = new ZstdDecompressCtx()) {
            for (int block = first, done = 0; done < length; block++) {
                int start = offsets[block] - offsets[first];
                int frameBytes = offsets[block + 1] - offsets[block];
                check(block, zstd.decompressByteArray(plain, 0, plain.length, frames, start, frameBytes));
                int skipped = (from + done) % BLOCK_BYTES;
                int part = Math.min(BLOCK_BYTES - skipped, length - done);
                System.arraycopy(plain, skipped, range, done, part);
                done += part;
            }
        } catch (ZstdException e) {
            throw corrupt(e);
        }
        return range;
    }

    public void check(int block, int unpackedBytes) {
        if (unpackedBytes != plainBytes(block)) {
            throw new CorruptFileException("block " + block + " of a compressed file has the wrong size");
        }
    }

    public static CorruptFileException corrupt(ZstdException cause) {
        return new CorruptFileException("a compressed file is corrupt: " + cause.getMessage());
    }

    public static int prefixBytes(int plainBytes) {
        return HEADER_BYTES + Integer.BYTES * (Math.ceilDiv(plainBytes, BLOCK_BYTES) + 1);
    }

    private static int checksum(byte[] prefix) {
        CRC32C crc = new CRC32C();
        crc.update(prefix, 0, prefix.length - Integer.BYTES);
        return (int) crc.getValue();
    }
}
