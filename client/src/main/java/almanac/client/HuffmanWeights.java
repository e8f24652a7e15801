package almanac.client;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Describes a Huffman code to zstd: its weights, in an FSE code that is always the same (RFC 8878, 4.2.1.2). */
final class HuffmanWeights {
    private static final int STATE_BITS = 6;
    private static final int STATES = 1 << STATE_BITS;
    private static final int MOST_BYTES = 127;

    /** How many states each weight has. */
    private static final int[] SHARES = {20, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4};

    /** Those shares, as 4.1.1 writes them. */
    private static final byte[] TABLE = {0x51, (byte) 0x95, 0x52, 0x4a, (byte) 0xa9, (byte) 0xaa, (byte) 0xea, 0x01};

    private static final int[][] STATES_OF_WEIGHT = spread();

    private final BitSet bits = new BitSet();
    private int bitCount;

    private HuffmanWeights() {}

    /** Null if there are too few for the format, or too many. */
    static byte @Nullable [] describe(int[] weights) {
        // The last value's weight is left out, since it follows from the others.
        int count = IntStream.range(0, weights.length)
                .filter(value -> weights[value] > 0)
                .max()
                .orElse(0);
        if (count < 2) {
            return null;
        }
        byte[] coded = new HuffmanWeights().code(weights, count);
        int length = TABLE.length + coded.length;
        return length > MOST_BYTES
                ? null
                : ByteBuffer.allocate(1 + length)
                        .put((byte) length)
                        .put(TABLE)
                        .put(coded)
                        .array();
    }

    /** Two states take turns, and the stream is read from its end. */
    private byte[] code(int[] weights, int count) {
        int[] states = new int[2];
        for (int value = count - 1; value >= 0; value--) {
            int[] candidates = STATES_OF_WEIGHT[weights[value]];
            int chosen = 0;
            if (value < count - 2) {
                int following = STATES + states[value % 2];
                int length = 0;
                while (following >> length >= 2 * candidates.length) {
                    length++;
                }
                add(following, length);
                chosen = (following >> length) - candidates.length;
            }
            states[value % 2] = candidates[chosen];
        }
        add(states[1], STATE_BITS);
        add(states[0], STATE_BITS);
        add(1, 1);
        return bits.toByteArray();
    }

    private void add(int number, int length) {
        for (int bit = 0; bit < length; bit++) {
            bits.set(bitCount++, (number >> bit & 1) == 1);
        }
    }

    private static int[][] spread() {
        int[][] states = new int[SHARES.length][];
        int state = 0;
        for (int weight = 0; weight < SHARES.length; weight++) {
            states[weight] = new int[SHARES[weight]];
            for (int share = 0; share < SHARES[weight]; share++) {
                states[weight][share] = state;
                state = (state + STATES / 2 + STATES / 8 + 3) % STATES;
            }
            Arrays.sort(states[weight]);
        }
        return states;
    }
}
