package almanac.format;

import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/**
 * Where things are in a keyed file. It follows from three numbers, so a reader can probe a stored file by ranged gets
 * without its header. All fixed-width numbers are little-endian.
 *
 * <pre>
 * header   'A', format version, partition bits, filtered (a byte each), rows (int)
 * filter   one long for every 4 rows, if filtered
 * index    buckets + 1 ints: the offset of each bucket's first record, then of the end
 * records  key length, value length (varints), key, value; in order of hash, then key (both unsigned)
 * trailer  CRC-32C of all the bytes before it (int)
 * </pre>
 */
public record FileLayout(int partitionBits, boolean filtered, int rows) {
    static final byte MAGIC = 'A';
    static final byte FORMAT_VERSION = 1;
    static final int HEADER_BYTES = 8;
    static final int TRAILER_BYTES = 4;
    static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    /** The five bits that a hash sets in its filter word. They come from the low bits, which order nothing. */
    public static long filterMask(long hash) {
        return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18) | 1L << (hash >>> 24);
    }

    public int buckets() {
        return (rows >>> 1) + 1;
    }

    public int bucket(long hash) {
        return scale(hash, buckets());
    }

    public int filterOffset(long hash) {
        return HEADER_BYTES + Long.BYTES * scale(hash, filterWords());
    }

    /** The offset of two ints: where the bucket's records start, and where they end. */
    public int indexOffset(int bucket) {
        return HEADER_BYTES + Long.BYTES * filterWords() + Integer.BYTES * bucket;
    }

    public int recordsOffset() {
        return indexOffset(buckets() + 1);
    }

    private int filterWords() {
        return filtered ? (rows >>> 2) + 1 : 0;
    }

    private int scale(long hash, int slots) {
        return (int) ((hash << partitionBits >>> 32) * slots >>> 32);
    }
}
