package almanac.format.rows;

import almanac.format.bytes.CorruptFileException;
import almanac.format.keyed.FileRef;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * The hashes of one row file's keys, each with the position of its group, bucketed by the hash's top bits. They are made
 * as the file arrives, so that the index needs no pass over the rows after the last. They never outlive the process.
 */
public final class RowHashes {
    static final int BUCKET_BITS = 12;
    static final int POSITION_BITS = 24;

    /** A pair is these bits of the hash above a position. */
    static final long HASH_MASK = -1L << POSITION_BITS;

    static final int BUCKETS = 1 << BUCKET_BITS;

    private final int[] starts;

    /** The pairs lie on a disk for a while, and a wrong one would hide a row. */
    private final int[] sums = new int[BUCKETS];

    RowHashes(int[] starts, byte[] sorted) {
        this.starts = starts;
        Arrays.setAll(sums, bucket -> sumOf(sorted, starts[bucket], count(bucket)));
    }

    public static long bytes(FileRef file) {
        return (long) Long.BYTES * file.rows();
    }

    static long pair(long keyHash, int groupOffset) {
        return keyHash << BUCKET_BITS & HASH_MASK | groupOffset >>> RowGroups.ALIGNMENT_BITS;
    }

    int count(int bucket) {
        return starts[bucket + 1] - starts[bucket];
    }

    /** Starts loading what {@link #read} will need, and returns a sum only so that the compiler keeps the loads. */
    int prefetch(MemorySegment written, int bucket) {
        return sums[bucket]
                + written.get(
                        ValueLayout.JAVA_BYTE, Math.min((long) Long.BYTES * starts[bucket], written.byteSize() - 1));
    }

    /** Copies a bucket's pairs, in the order of their rows, from what their {@link RowHasher} wrote. */
    void read(MemorySegment written, int bucket, byte[] target) {
        int count = count(bucket);
        MemorySegment.copy(
                written, ValueLayout.JAVA_BYTE, (long) Long.BYTES * starts[bucket], target, 0, Long.BYTES * count);
        if (sumOf(target, 0, count) != sums[bucket]) {
            throw new CorruptFileException("the hashes of a row file fail their check");
        }
    }

    private static int sumOf(byte[] pairs, int first, int count) {
        CRC32C crc = new CRC32C();
        crc.update(pairs, Long.BYTES * first, Long.BYTES * count);
        return (int) crc.getValue();
    }
}
