package almanac.format.codec;

import almanac.format.bytes.Buffer;
import almanac.format.bytes.Words;
import almanac.format.cells.KeyHash;
import java.util.Arrays;

/** Goes over packed rows, a few at a time, and reads only their keys' hashes. One thread at a time. */
public final class PackedKeys {
    public static final int MAX_ROWS = 256;

    private final KeyHash hash;
    private final EvenKeys even = new EvenKeys();
    private final Buffer keys = new Buffer(0);
    private final long[] hashes = new long[MAX_ROWS];
    private final int[] heads = new int[MAX_ROWS];
    private final int[] places = new int[MAX_ROWS];
    private final int[] starts = new int[MAX_ROWS];
    private final int[] lengths = new int[MAX_ROWS];
    private int count;

    public PackedKeys(KeyHash hash) {
        this.hash = hash;
    }

    /**
     * Takes the first of the rows between two offsets in hand, and returns where the others start.
     *
     * @param isEven whether no row has a tail
     */
    public int read(Codec codec, boolean isEven, byte[] rows, int from, int to) {
        int end = isEven ? step(codec.headBytes(), from, to) : walk(codec, rows, from, to);
        if (!(codec.column(0).form() instanceof Pattern pattern
                && (pattern.hashAll(rows, heads, count, Codec.FIRST_BIT, hash, hashes)
                        || even.hashAll(pattern, rows, heads, count, hash, hashes)))) {
            readKeys(codec, rows);
            hashKeys();
        }
        return end;
    }

    public int count() {
        return count;
    }

    public long[] hashes() {
        return hashes;
    }

    /** How far each row is beyond the first: in rows if none has a tail, and otherwise in bytes. */
    public int[] places() {
        return places;
    }

    private int step(int rowBytes, int from, int to) {
        count = Math.min(MAX_ROWS, (to - from) / rowBytes);
        for (int row = 0; row < count; row++) {
            heads[row] = from + row * rowBytes;
            places[row] = row;
        }
        return from + count * rowBytes;
    }

    private int walk(Codec codec, byte[] rows, int at, int to) {
        int row = 0;
        for (; row < MAX_ROWS && at < to; row++) {
            heads[row] = at;
            places[row] = at - heads[0];
            at += codec.rowBytes(rows, at);
        }
        count = row;
        return at;
    }

    private void readKeys(Codec codec, byte[] rows) {
        keys.size = 0;
        if (codec.column(0).form() instanceof Pattern pattern) {
            pattern.unpackAll(rows, heads, count, Codec.FIRST_BIT, keys.reach(count * pattern.stride()), lengths);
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
                codec.unpack(rows, heads[row], 1, keys);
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
