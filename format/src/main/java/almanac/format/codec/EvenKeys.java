package almanac.format.codec;

import almanac.format.bytes.Words;
import almanac.format.cells.KeyHash;
import almanac.format.codec.Pattern.Word;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Hashes packed keys that all have one length, such as UUIDs, two words of each at a time and without writing them out. One thread at a time. */
final class EvenKeys {
    private final long[] firsts = new long[PackedKeys.MAX_ROWS];
    private final long[] seconds = new long[PackedKeys.MAX_ROWS];
    private final long[] others = new long[PackedKeys.MAX_ROWS];

    /** False, with nothing to use, unless the keys are such and all are in their heads. */
    boolean hashAll(Pattern pattern, byte[] rows, int[] heads, int count, KeyHash hash, long[] hashes) {
        int length = pattern.longest();
        if (!pattern.isEven() || length == 0 || length > KeyHash.MAX_PAIRED_BYTES || !areInHeads(rows, heads, count)) {
            return false;
        }
        hash.begin(hashes, others, count);
        int bit = Codec.FIRST_BIT + pattern.codeBits();
        @Nullable Word word = pattern.firstWord();
        for (int offset = 0; offset < (length | (2 * Long.BYTES - 1)); offset += Long.BYTES) {
            boolean endsPair = offset % (2 * Long.BYTES) != 0;
            long[] words = endsPair ? seconds : firsts;
            long mark = offset == (length & -Long.BYTES) ? 1L << (length << 3) : 0;
            if (word == null) {
                Arrays.fill(words, 0, count, mark);
            } else {
                expand(rows, heads, count, bit, word.varying(), words);
                pattern.complete(word, Words.firstBytes(length - offset), mark, words, count);
                bit += word.bits();
                word = word.next();
            }
            if (endsPair) {
                KeyHash.addPairs(firsts, seconds, hashes, others, count);
            }
        }
        KeyHash.end(hashes, others, count);
        return true;
    }

    private static boolean areInHeads(byte[] rows, int[] heads, int count) {
        int all = -1;
        for (int row = 0; row < count; row++) {
            all &= rows[heads[row]];
        }
        return (all >>> Codec.FIRST_BIT & 1) != 0;
    }

    private static void expand(byte[] rows, int[] heads, int count, int bit, long varying, long[] words) {
        for (int row = 0; row < count; row++) {
            words[row] = Long.expand(Words.bitsFrom(rows, heads[row], bit), varying);
        }
    }
}
