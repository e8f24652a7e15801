package almanac.server.sort;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.port.RowSorter.Duplicates;
import java.util.Arrays;

/** Orders a bucket's records by hash, then key, and leaves one for each key. */
final class BucketSorter {
    /** Takes records in order. */
    interface Output {
        void add(long hash, byte[] source, int offset, int length);
    }

    private final int sharedBits;
    private final Duplicates duplicates;
    /** For each row, the next 31 bits of its hash above its number. */
    private long[] order = new long[0];

    private int[] counts = new int[0];
    private int keptRows;

    /** The hashes of a bucket share their top {@code sharedBits}. */
    BucketSorter(int sharedBits, Duplicates duplicates) {
        this.sharedBits = sharedBits;
        this.duplicates = duplicates;
    }

    void sort(Bucket bucket, Output output) {
        distribute(bucket);
        keptRows = 0;
        for (int next = 0; next < bucket.rows(); next++) {
            insert(bucket, order[next]);
        }
        bucket.warm();
        for (int next = 0; next < keptRows; next++) {
            int row = (int) order[next];
            output.add(bucket.hash(row), bucket.records(), bucket.start(row), bucket.length(row));
        }
    }

    /** A stable counting sort with more cells than rows, which leaves {@link #insert} little to do. */
    private void distribute(Bucket bucket) {
        int rows = bucket.rows();
        int bits = Integer.SIZE + 1 - Integer.numberOfLeadingZeros(rows | 1);
        int cells = 1 << bits;
        if (counts.length <= cells) {
            counts = new int[cells + 1];
            order = new long[cells / 2];
        }
        Arrays.fill(counts, 0, cells + 1, 0);
        for (int row = 0; row < rows; row++) {
            counts[(int) (bucket.hash(row) << sharedBits >>> (Long.SIZE - bits)) + 1]++;
        }
        int sum = 0;
        for (int cell = 1; cell < cells; cell++) {
            sum += counts[cell];
            counts[cell] = sum;
        }
        for (int row = 0; row < rows; row++) {
            long rest = bucket.hash(row) << sharedBits;
            order[counts[(int) (rest >>> (Long.SIZE - bits))]++] = rest >>> 33 << 32 | row;
        }
    }

    /** One step of an insertion sort. Duplicates never enter the sorted part, so they can't make it slow. */
    private void insert(Bucket bucket, long entry) {
        int place = keptRows;
        while (place > 0 && order[place - 1] >>> 32 >= entry >>> 32) {
            if (order[place - 1] >>> 32 == entry >>> 32) {
                int comparison = compare(bucket, (int) order[place - 1], (int) entry);
                if (comparison == 0) {
                    order[place - 1] = choose(bucket, order[place - 1], entry);
                    System.arraycopy(order, place + 1, order, place, keptRows - place);
                    return;
                }
                if (comparison < 0) {
                    break;
                }
            }
            order[place] = order[place - 1];
            place--;
        }
        order[place] = entry;
        keptRows++;
    }

    private static int compare(Bucket bucket, int first, int second) {
        int byHash = Long.compareUnsigned(bucket.hash(first), bucket.hash(second));
        if (byHash != 0 || bucket.identical(first, second)) {
            return byHash;
        }
        return Arrays.compareUnsigned(bucket.key(first), bucket.key(second));
    }

    private long choose(Bucket bucket, long earlier, long later) {
        if (duplicates == Duplicates.REFUSE && !bucket.identical((int) earlier, (int) later)) {
            throw DuplicateLines.refusal(new String(bucket.key((int) earlier), UTF_8));
        }
        return duplicates == Duplicates.LAST ? later : earlier;
    }
}
