package almanac.format.block;

import java.util.Arrays;

/** A few rows of a chunk while their heads are made, one column at a time, within a core's cache. One thread at a time. */
final class Batch {
    static final int MAX_ROWS = 512;

    /** Of the column in hand. */
    final int[] starts = new int[MAX_ROWS];

    final int[] lengths = new int[MAX_ROWS];
    final long[] codes = new long[MAX_ROWS];

    /** A form's own, until it returns. */
    final long[] values = new long[MAX_ROWS];

    final Chunk chunk;

    /** For each 64 bits of a head, those of every row. */
    final long[][] heads;

    int firstRow;
    int rows;

    Batch(Chunk chunk, Codec codec) {
        this.chunk = chunk;
        heads = new long[Math.ceilDiv(codec.headBytes(), Long.BYTES)][MAX_ROWS];
    }

    void moveTo(int row) {
        firstRow = row;
        rows = Math.min(MAX_ROWS, chunk.rows() - row);
        for (long[] lane : heads) {
            Arrays.fill(lane, 0);
        }
    }

    /** Takes a column in hand, and returns the bytes of its cells. */
    int take(int field) {
        int[] bounds = chunk.bounds();
        int[] starts = this.starts;
        int[] lengths = this.lengths;
        int step = 2 * chunk.fields();
        int bytes = 0;
        for (int row = 0, count = rows, at = firstRow * step + 2 * field; row < count; row++, at += step) {
            int start = bounds[at];
            int length = bounds[at + 1] - start;
            starts[row] = start;
            lengths[row] = length;
            bytes += length;
        }
        return bytes;
    }

    /** Puts a number of that width into each row's head. */
    void put(long[] numbers, int bit, int width) {
        if (width == 0) {
            return;
        }
        int count = rows;
        int shift = bit & 63;
        long[] lane = heads[bit >>> 6];
        for (int row = 0; row < count; row++) {
            lane[row] |= numbers[row] << shift;
        }
        if (shift + width > Long.SIZE) {
            long[] next = heads[(bit >>> 6) + 1];
            for (int row = 0; row < count; row++) {
                next[row] |= numbers[row] >>> (Long.SIZE - shift);
            }
        }
    }
}
