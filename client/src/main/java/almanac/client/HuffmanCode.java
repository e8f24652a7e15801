package almanac.client;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * A Huffman code for some bytes, in the form of zstd's literals (RFC 8878, 4.2). Coding them without a search for matches takes under
 * half the time, but zstd-jni has no way to ask for that. See journal/quick-packing.md.
 */
final class HuffmanCode {
    private static final int MOST_BITS = 11;
    private static final int VALUES = 256;
    private static final int STREAMS = 4;
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** What {@link #write} may need beyond its share of {@link #codedBytes}: the lengths, the streams' ends and a word's overhang. */
    static final int SPARE_BYTES = (STREAMS - 1) * Short.BYTES + STREAMS + Long.BYTES;

    /** Each value's code in the highest bits, and its length in the lowest. */
    private final long[] codes = new long[VALUES];

    private final byte[] description;
    private long codedBits;

    private HuffmanCode(int[] counts, int[] weights, int longest, byte[] description) {
        this.description = description;
        long next = 0;
        for (int weight = 1; weight <= longest; weight++) {
            int length = longest + 1 - weight;
            for (int value = 0; value < weights.length; value++) {
                if (weights[value] == weight) {
                    codes[value] = next | length;
                    next += 1L << -length;
                    codedBits += (long) counts[value] * length;
                }
            }
        }
    }

    /** Null if zstd can't describe one: if the bytes have only one value, or nearly every value. */
    static @Nullable HuffmanCode of(byte[] bytes, int from, int to) {
        int[] counts = count(bytes, from, to);
        int[] lengths = lengths(counts, (to - from) >> MOST_BITS);
        int longest = Arrays.stream(lengths).max().orElse(0);
        int[] weights = Arrays.stream(lengths)
                .map(length -> length == 0 ? 0 : longest + 1 - length)
                .toArray();
        byte[] description = HuffmanWeights.describe(weights);
        return description == null ? null : new HuffmanCode(counts, weights, longest, description);
    }

    byte[] description() {
        return description;
    }

    int codedBytes() {
        return (int) (codedBits / Byte.SIZE) + 1;
    }

    /** Adds a range of the bytes for which it was made, as four streams after three of their lengths. The buffer is little-endian. */
    void write(byte[] bytes, int from, int to, ByteBuffer into) {
        int lengths = into.position();
        int at = lengths + (STREAMS - 1) * Short.BYTES;
        int offset = into.arrayOffset();
        int share = (to - from + STREAMS - 1) / STREAMS;
        for (int stream = 0; stream < STREAMS; stream++, from += share) {
            int end = writeStream(bytes, from, Math.min(to, from + share), into.array(), offset + at) - offset;
            if (stream < STREAMS - 1) {
                into.putShort(lengths + stream * Short.BYTES, (short) (end - at));
            }
            at = end;
        }
        into.position(at);
    }

    /**
     * A stream holds the last byte first, and ends with a set bit. Codes enter a word at its top. The lengths that come along in its
     * lowest bits do no harm, since at most 51 bits are in use.
     */
    private int writeStream(byte[] bytes, int from, int to, byte[] into, int at) {
        long word = 0;
        int bits = 0;
        int next = to;
        for (; next >= from + 4; next -= 4) {
            long first = codes[bytes[next - 1] & 0xff];
            long second = codes[bytes[next - 2] & 0xff];
            long third = codes[bytes[next - 3] & 0xff];
            long fourth = codes[bytes[next - 4] & 0xff];
            word = (((word >>> first | first) >>> second | second) >>> third | third) >>> fourth | fourth;
            bits += (int) (first + second + third + fourth);
            LONGS.set(into, at, word >>> -bits);
            at += bits >>> 3;
            bits &= 7;
        }
        for (; next > from; next--) {
            long code = codes[bytes[next - 1] & 0xff];
            word = word >>> code | code;
            bits += (int) code;
        }
        LONGS.set(into, at, (word >>> 1 | Long.MIN_VALUE) >>> -(bits + 1));
        return at + bits / Byte.SIZE + 1;
    }

    /** In four tables, so that a run of one value doesn't wait for its own counter. */
    private static int[] count(byte[] bytes, int from, int to) {
        int[] counts = new int[4 * VALUES];
        int at = from;
        for (; at < to - 3; at += 4) {
            counts[bytes[at] & 0xff]++;
            counts[VALUES + (bytes[at + 1] & 0xff)]++;
            counts[2 * VALUES + (bytes[at + 2] & 0xff)]++;
            counts[3 * VALUES + (bytes[at + 3] & 0xff)]++;
        }
        for (; at < to; at++) {
            counts[bytes[at] & 0xff]++;
        }
        for (int entry = VALUES; entry < counts.length; entry++) {
            counts[entry % VALUES] += counts[entry];
        }
        return Arrays.copyOf(counts, VALUES);
    }

    /** Rare values count as {@code least}, which grows until no code is too long. */
    private static int[] lengths(int[] counts, int least) {
        // A tree's count, and below it the number of its root.
        PriorityQueue<Long> trees = new PriorityQueue<>();
        for (int value = 0; value < VALUES; value++) {
            if (counts[value] > 0) {
                trees.add((long) Math.max(least, counts[value]) << Integer.SIZE | value);
            }
        }
        int[] parents = new int[2 * VALUES];
        for (int root = VALUES; trees.size() > 1; root++) {
            long left = trees.remove();
            long right = trees.remove();
            parents[(int) left] = root;
            parents[(int) right] = root;
            trees.add(((left >> Integer.SIZE) + (right >> Integer.SIZE)) << Integer.SIZE | root);
        }
        int[] depths = new int[parents.length];
        for (int node = parents.length - 1; node >= 0; node--) {
            depths[node] = parents[node] == 0 ? 0 : depths[parents[node]] + 1;
            if (depths[node] > MOST_BITS) {
                return lengths(counts, 2 * least + 1);
            }
        }
        return Arrays.copyOf(depths, VALUES);
    }
}
