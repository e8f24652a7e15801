package almanac.format.block;

import almanac.format.KeyHash;
import java.util.Arrays;

/** Goes over a stripe's rows, a few at a time, and reads only their keys. One thread at a time. */
final class StripeKeys {
    static final int MAX_ROWS = 256;

    final long[] hashes = new long[MAX_ROWS];

    /** Where each row is in its stripe, in the frame's units. */
    final int[] places = new int[MAX_ROWS];

    int count;

    private final KeyHash hash;
    private final RowReader reader = new RowReader();
    private final Buffer keys = new Buffer(MAX_ROWS * Pattern.MAX_CELL_BYTES);
    private final int[] heads = new int[MAX_ROWS];
    private final int[] starts = new int[MAX_ROWS];
    private final int[] lengths = new int[MAX_ROWS];

    StripeKeys(KeyHash hash) {
        this.hash = hash;
    }

    /** Calls back whenever it has the next rows in hand. */
    void forEach(Shard.Placed placed, int slice, Runnable each) {
        Frame frame = placed.frame();
        int start = reader.load(placed, frame.start(slice), frame.end(slice));
        for (int left = frame.rows(slice), place = 0; left > 0; left -= count) {
            count = Math.min(left, MAX_ROWS);
            place = frame.unit() == 1 ? walk(frame.codec(), start, place) : step(frame.unit(), start, place);
            readKeys(frame.codec());
            hashKeys();
            each.run();
        }
    }

    boolean hasKey(int row, byte[] bytes, int from, int to) {
        return Arrays.equals(keys.bytes, starts[row], starts[row] + lengths[row], bytes, from, to);
    }

    private int step(int rowBytes, int start, int place) {
        for (int row = 0; row < count; row++) {
            places[row] = place + row;
            heads[row] = start + (place + row) * rowBytes;
        }
        return place + count;
    }

    private int walk(Codec codec, int start, int place) {
        byte[] rows = reader.bytes();
        for (int row = 0; row < count; row++) {
            places[row] = place;
            heads[row] = start + place;
            place += codec.rowBytes(rows, start + place);
        }
        return place;
    }

    private void readKeys(Codec codec) {
        keys.size = 0;
        if (codec.column(0).form() instanceof Pattern pattern) {
            pattern.unpackAll(reader.bytes(), heads, count, Codec.FIRST_BIT, keys.bytes, lengths);
            keys.size = count * pattern.stride();
            if (spaceEvenly(pattern.stride())) {
                return;
            }
        } else {
            Arrays.fill(lengths, -1);
        }
        for (int row = 0; row < count; row++) {
            if (lengths[row] < 0) {
                int at = keys.size;
                codec.unpack(reader.bytes(), heads[row], 1, keys);
                lengths[row] = Words.number(keys.bytes, at);
                starts[row] = keys.size - lengths[row];
            }
        }
    }

    /** Returns whether every key has been read. */
    private boolean spaceEvenly(int stride) {
        int any = 0;
        for (int row = 0; row < count; row++) {
            starts[row] = row * stride;
            any |= lengths[row];
        }
        return any >= 0;
    }

    private void hashKeys() {
        byte[] bytes = keys.bytes;
        int[] starts = this.starts;
        int[] lengths = this.lengths;
        long[] hashes = this.hashes;
        KeyHash hash = this.hash;
        for (int row = 0, rows = count; row < rows; row++) {
            hashes[row] = hash.of(bytes, starts[row], lengths[row]);
        }
    }
}
