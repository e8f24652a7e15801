package almanac.format.block;

import almanac.format.Encoder;
import java.util.Arrays;

/** A frame's stripes while they grow, all in one array. One that outgrows its room moves to the end. One thread at a time. */
final class Stripes {
    private static final int CACHE_LINE_BYTES = 64;
    private static final long ONE_ROW = 1L << 32;

    private final Buffer all = new Buffer(0);
    private final Checks checks = new Checks();
    private final int[] starts = new int[Slices.COUNT];

    /** For each stripe its rows, and below them its end. */
    private final long[] cursors = new long[Slices.COUNT];

    /** A word may be written beyond these. */
    private final int[] limits = new int[Slices.COUNT];

    /** For each row of a batch its length, and later its start. */
    private final int[] places = new int[Batch.MAX_ROWS];

    private int headBytes;
    private int longestRow;

    /** Empties them, and gives each a quarter more room than they took on average. */
    void clear(Codec codec) {
        headBytes = codec.headBytes();
        longestRow = headBytes;
        // An odd number of cache lines, so that the stripes' ends don't compete for one set of the cache.
        int room = ((bytes() / Slices.COUNT * 5 / 4 / CACHE_LINE_BYTES + 2) | 1) * CACHE_LINE_BYTES;
        for (int slice = 0; slice < Slices.COUNT; slice++) {
            starts[slice] = slice * room;
            cursors[slice] = starts[slice];
            limits[slice] = starts[slice] + room - Long.BYTES;
        }
        all.size = Slices.COUNT * room;
        all.reach(all.size);
    }

    /** {@code order} has the slice of each row of the batch's chunk. */
    void add(Batch batch, Tails tails, byte[] order) {
        Arrays.fill(places, headBytes);
        if (!tails.isEmpty()) {
            addLengths(tails.bytes, batch.rows);
        }
        place(order, batch.firstRow, batch.rows);
        for (int slice = overgrown(0); slice < Slices.COUNT; slice = overgrown(slice)) {
            move(slice, batch, order);
        }
        // A head's last word reaches into what follows, so it is written first.
        for (int lane = batch.heads.length - 1; lane >= 0; lane--) {
            scatter(batch.heads[lane], places, batch.rows, all.bytes, lane * Long.BYTES);
        }
        if (!tails.isEmpty()) {
            tails.write(batch, places, headBytes, all.bytes);
        }
    }

    /** Writes them end to end as checked blocks. */
    Frame seal(Codec codec, long salt, Buffer blocks) {
        int count = Blocks.upTo(bytes());
        blocks.size = count * Blocks.BYTES;
        byte[] out = blocks.reach(blocks.size);
        Arrays.fill(out, blocks.size - Blocks.BYTES, blocks.size, (byte) 0);
        int[] offsets = new int[Slices.COUNT + 1];
        for (int slice = 0, offset = 0; slice < Slices.COUNT; slice++) {
            for (int from = starts[slice], end = (int) cursors[slice]; from < end; ) {
                int block = Blocks.of(offset);
                int length = Math.min(end - from, (block + 1) * Blocks.PAYLOAD_BYTES - offset);
                System.arraycopy(all.bytes, from, out, offset + block * Integer.BYTES, length);
                from += length;
                offset += length;
            }
            offsets[slice + 1] = offset;
        }
        for (int block = 0; block < count; block++) {
            checks.seal(out, block * Blocks.BYTES, Blocks.PAYLOAD_BYTES, salt, block);
        }
        int[] rows = Arrays.stream(cursors).mapToInt(cursor -> (int) (cursor / ONE_ROW)).toArray();
        return new Frame(codec, salt, longestRow, 0, offsets, rows);
    }

    private int bytes() {
        int bytes = 0;
        for (int slice = 0; slice < Slices.COUNT; slice++) {
            bytes += (int) cursors[slice] - starts[slice];
        }
        return bytes;
    }

    private void addLengths(int[] tailBytes, int rows) {
        for (int row = 0; row < rows; row++) {
            places[row] += tailBytes[row] + Math.min(tailBytes[row], Encoder.numberBytes(tailBytes[row]));
            longestRow = Math.max(longestRow, places[row]);
        }
    }

    private void place(byte[] order, int firstRow, int rows) {
        long[] cursors = this.cursors;
        int[] places = this.places;
        for (int row = 0; row < rows; row++) {
            int slice = order[firstRow + row] & 0xff;
            long cursor = cursors[slice];
            cursors[slice] = cursor + ONE_ROW + places[row];
            places[row] = (int) cursor;
        }
    }

    /** The first stripe from that one on whose end is beyond its room. */
    private int overgrown(int first) {
        int slice = first;
        while (slice < Slices.COUNT && (int) cursors[slice] <= limits[slice]) {
            slice++;
        }
        return slice;
    }

    private void move(int slice, Batch batch, byte[] order) {
        int start = all.size;
        int distance = start - starts[slice];
        all.size = Math.addExact(start, 2 * ((int) cursors[slice] - starts[slice]) + Long.BYTES);
        byte[] bytes = all.reach(all.size);
        System.arraycopy(bytes, starts[slice], bytes, start, limits[slice] - starts[slice]);
        starts[slice] = start;
        cursors[slice] += distance;
        limits[slice] = all.size - Long.BYTES;
        for (int row = 0; row < batch.rows; row++) {
            places[row] += order[batch.firstRow + row] == (byte) slice ? distance : 0;
        }
    }

    private static void scatter(long[] words, int[] rowStarts, int rows, byte[] out, int offset) {
        for (int row = 0; row < rows; row++) {
            Words.set(out, rowStarts[row] + offset, words[row]);
        }
    }
}
