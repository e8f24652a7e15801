package almanac.format.keyed;

import almanac.format.bytes.Encoder;
import almanac.format.cells.Key;
import almanac.format.cells.Keys;
import java.util.Arrays;
import java.util.List;

/** Many keys in key order, with their hashes, in a few arrays. One thread at a time. */
public final class KeyBatch {
    private final Encoder bytes;
    private int[] ends;
    private long[] hashes;
    private int count;

    public KeyBatch(int expected) {
        bytes = new Encoder(16 * expected);
        ends = new int[expected];
        hashes = new long[expected];
    }

    public static KeyBatch of(List<Key> keys) {
        KeyBatch batch = new KeyBatch(keys.size());
        keys.forEach(key -> batch.add(key.hash(), key.bytes(), 0, key.bytes().length));
        return batch;
    }

    public int count() {
        return count;
    }

    public long heapBytes() {
        return array().length + (long) (Integer.BYTES + Long.BYTES) * ends.length;
    }

    public long hash(int index) {
        return hashes[index];
    }

    public Key key(int index) {
        return new Key(hashes[index], Arrays.copyOfRange(array(), start(index), ends[index]));
    }

    public int length(int index) {
        return ends[index] - start(index);
    }

    public void add(KeyBatch other, int index) {
        add(other.hashes[index], other.array(), other.start(index), other.length(index));
    }

    /** Some of them, for a lookup. */
    public Keys keys(int from, int to) {
        int offset = start(from);
        int[] some = new int[to - from];
        Arrays.setAll(some, index -> ends[from + index] - offset);
        return new Keys(Arrays.copyOfRange(array(), offset, start(to)), some);
    }

    /** The place of a key, or -1. */
    public int indexOf(long hash, byte[] key, int from, int length) {
        int index = 0;
        for (int high = count; index < high; ) {
            int middle = (index + high) >>> 1;
            if (Long.compareUnsigned(hashes[middle], hash) < 0) {
                index = middle + 1;
            } else {
                high = middle;
            }
        }
        for (; index < count && hashes[index] == hash; index++) {
            if (Arrays.equals(array(), start(index), ends[index], key, from, from + length)) {
                return index;
            }
        }
        return -1;
    }

    /** The first key from one on that lies beyond the slice. */
    public int endOf(Slice slice, int from) {
        int low = from;
        for (int high = count; low < high; ) {
            int middle = (low + high) >>> 1;
            if (Long.compareUnsigned(hashes[middle], slice.lastHash()) <= 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    void add(long hash, byte[] source, int offset, int length) {
        if (count == ends.length) {
            ends = Arrays.copyOf(ends, 2 * count + 1);
            hashes = Arrays.copyOf(hashes, ends.length);
        }
        hashes[count] = hash;
        ends[count++] = bytes.raw(source, offset, length).size();
    }

    byte[] array() {
        return bytes.array();
    }

    int start(int index) {
        return index == 0 ? 0 : ends[index - 1];
    }
}
