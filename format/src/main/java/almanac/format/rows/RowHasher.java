package almanac.format.rows;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import almanac.format.bytes.LittleEndian;
import almanac.format.bytes.Output;
import almanac.format.cells.KeyHash;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.Records;
import java.util.Arrays;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Makes one row file's {@link RowHashes}, if it can in the pass that unpacks the file. One thread at a time. */
public final class RowHasher implements RowGroups.RowVisitor {
    /** Arrays that serve file after file. */
    public static final class Scratch {
        private long[] pairs = new long[0];
        private short[] buckets = new short[0];
        private byte[] sorted = new byte[0];
    }

    private final KeyHash hash;
    private final int rows;
    private final Queue<Scratch> spares;
    private final int[] counts = new int[RowHashes.BUCKETS];
    private @Nullable Scratch scratch;
    private long[] pairs = new long[0];
    private short[] buckets = new short[0];
    private int added;

    public RowHasher(FileRef file, KeyHash hash, Queue<Scratch> spares) {
        this.hash = hash;
        this.rows = file.rows();
        this.spares = spares;
    }

    @Override
    public void start() {
        Scratch arrays = scratch != null ? scratch : requireNonNullElseGet(spares.poll(), Scratch::new);
        if (arrays.pairs.length < rows) {
            arrays.pairs = new long[rows + rows / 8];
            arrays.buckets = new short[arrays.pairs.length];
            arrays.sorted = new byte[Long.BYTES * arrays.pairs.length];
        }
        scratch = arrays;
        pairs = arrays.pairs;
        buckets = arrays.buckets;
        added = 0;
        Arrays.fill(counts, 0);
    }

    @Override
    public void visit(Records row, int groupOffset) {
        long keyHash = row.hash(hash);
        int bucket = KeyHash.partition(keyHash, RowHashes.BUCKET_BITS);
        pairs[added] = RowHashes.pair(keyHash, groupOffset);
        buckets[added++] = (short) bucket;
        counts[bucket]++;
    }

    /** Writes the pairs. It goes over the groups unless it has seen all their rows. Call once. */
    public RowHashes finish(RowGroups groups, Output output) {
        if (added < rows) {
            groups.forEachRow(this);
        }
        int[] starts = new int[counts.length + 1];
        for (int bucket = 0; bucket < counts.length; bucket++) {
            starts[bucket + 1] = starts[bucket] + counts[bucket];
        }
        Scratch arrays = requireNonNull(scratch);
        scatter(pairs, buckets, rows, starts.clone(), arrays.sorted);
        RowHashes hashes = new RowHashes(starts, arrays.sorted);
        output.write(arrays.sorted, Long.BYTES * rows);
        spares.add(arrays);
        return hashes;
    }

    private static void scatter(long[] pairs, short[] buckets, int rows, int[] next, byte[] sorted) {
        for (int row = 0; row < rows; row++) {
            LittleEndian.LONGS.set(sorted, Long.BYTES * next[buckets[row]]++, pairs[row]);
        }
    }
}
