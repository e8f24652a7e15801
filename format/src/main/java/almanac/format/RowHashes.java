package almanac.format;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The hashes of one row file's keys, each with the position of its group, bucketed by the hash's top bits. They are made
 * as the file arrives, so that the index needs no pass over the rows after the last. They never outlive the process.
 */
public final class RowHashes {
    static final int BUCKET_BITS = 12;
    static final int POSITION_BITS = 24;

    /** A pair is these bits of the hash above a position. */
    static final long HASH_MASK = -1L << POSITION_BITS;

    private static final int BUCKETS = 1 << BUCKET_BITS;
    private static final int PAIRS_PER_WRITE = 32 << 10;

    private final int[] starts = new int[BUCKETS + 1];

    /** The pairs lie on a disk for a while, and a wrong one would hide a row. */
    private final long[] sums = new long[BUCKETS];

    /** Arrays that one thread uses for file after file. */
    public static final class Scratch {
        private long[] pairs = new long[0];
        private short[] buckets = new short[0];
        private long[] sorted = new long[0];
    }

    public static long bytes(FileRef file) {
        return (long) Long.BYTES * file.rows();
    }

    /** Call once. */
    public void write(RowGroups groups, KeyHash hash, Scratch scratch, Output output) {
        int rows = groups.rows();
        if (scratch.pairs.length < rows) {
            scratch.pairs = new long[rows + rows / 8];
            scratch.sorted = new long[scratch.pairs.length];
            scratch.buckets = new short[scratch.pairs.length];
        }
        long[] pairs = scratch.pairs;
        short[] buckets = scratch.buckets;
        for (RowGroups.Cursor at = groups.from(0); at.next(); ) {
            long keyHash = at.record().hash(hash);
            int bucket = KeyHash.partition(keyHash, BUCKET_BITS);
            long pair = keyHash << BUCKET_BITS & HASH_MASK | at.offset() >>> RowGroups.ALIGNMENT_BITS;
            pairs[at.row()] = pair;
            buckets[at.row()] = (short) bucket;
            starts[bucket + 1]++;
            sums[bucket] += scrambled(pair);
        }
        for (int bucket = 0; bucket < BUCKETS; bucket++) {
            starts[bucket + 1] += starts[bucket];
        }
        int[] next = starts.clone();
        long[] sorted = scratch.sorted;
        for (int row = 0; row < rows; row++) {
            sorted[next[buckets[row]]++] = pairs[row];
        }
        ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES * Math.min(rows, PAIRS_PER_WRITE))
                .order(ByteOrder.LITTLE_ENDIAN);
        for (int row = 0; row < rows; row += PAIRS_PER_WRITE) {
            int count = Math.min(PAIRS_PER_WRITE, rows - row);
            bytes.asLongBuffer().put(sorted, row, count);
            output.write(bytes.array(), Long.BYTES * count);
        }
    }

    int count(int bucket) {
        return starts[bucket + 1] - starts[bucket];
    }

    /** Copies a bucket's pairs, in the order of their rows, from what {@link #write} wrote. */
    void read(MemorySegment written, int bucket, long[] target) {
        int count = count(bucket);
        MemorySegment.copy(written, FileLayout.LONG, (long) Long.BYTES * starts[bucket], target, 0, count);
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += scrambled(target[index]);
        }
        if (sum != sums[bucket]) {
            throw new CorruptFileException("the hashes of a row file fail their check");
        }
    }

    private static long scrambled(long pair) {
        return (pair ^ pair >>> 32) * 0x9e3779b97f4a7c15L;
    }
}
