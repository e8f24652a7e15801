package almanac.engine.copy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import almanac.engine.core.TableName;
import almanac.format.bytes.Words;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A {@code tenant/table} as it was sent, with zeros up to a whole number of blocks. Nearly every name has one block, which lies in four
 * fields, and is hashed and compared with no branch on its length. It can be given another name. One thread at a time.
 */
public class PaddedName {
    static final int BLOCK_BYTES = 4 * Long.BYTES;

    /** For each length up to a block's, the masks of its four words. */
    private static final long[] MASKS = IntStream.range(0, 4 * (BLOCK_BYTES + 1))
            .mapToLong(place -> Words.firstBytes(place / 4 - Long.BYTES * (place % 4)))
            .toArray();

    long word0;
    long word1;
    long word2;
    long word3;
    int length;

    /** All its blocks, if it has several. Otherwise it means nothing. */
    private byte @Nullable [] blocks;

    static PaddedName of(TableName table) {
        byte[] text = table.toString().getBytes(UTF_8);
        PaddedName name = new PaddedName();
        name.setName(text, 0, text.length);
        return name;
    }

    public final void setName(byte[] text, int from, int bytes) {
        length = bytes;
        if (bytes <= BLOCK_BYTES && from <= text.length - BLOCK_BYTES) {
            setWords(text, from, bytes);
        } else {
            setWords(pad(text, from, bytes), 0, BLOCK_BYTES);
        }
    }

    private void setWords(byte[] text, int from, int bytes) {
        word0 = Words.get(text, from) & MASKS[4 * bytes];
        word1 = Words.get(text, from + 8) & MASKS[4 * bytes + 1];
        word2 = Words.get(text, from + 16) & MASKS[4 * bytes + 2];
        word3 = Words.get(text, from + 24) & MASKS[4 * bytes + 3];
    }

    private byte[] pad(byte[] text, int from, int bytes) {
        int padded = Math.max(BLOCK_BYTES, (bytes + BLOCK_BYTES - 1) & -BLOCK_BYTES);
        byte[] all = blocks != null && blocks.length >= padded ? blocks : new byte[padded];
        System.arraycopy(text, from, all, 0, bytes);
        Arrays.fill(all, bytes, padded, (byte) 0);
        blocks = all;
        return all;
    }

    public final int nameLength() {
        return length;
    }

    /** A new array of just its length. */
    public final byte[] nameBytes() {
        if (length > BLOCK_BYTES) {
            return Arrays.copyOf(requireNonNull(blocks), length);
        }
        byte[] block = new byte[BLOCK_BYTES];
        Words.set(block, 0, word0);
        Words.set(block, 8, word1);
        Words.set(block, 16, word2);
        Words.set(block, 24, word3);
        return Arrays.copyOf(block, length);
    }

    public final boolean hasNameOf(PaddedName other) {
        long difference = (length ^ other.length)
                | (word0 ^ other.word0)
                | (word1 ^ other.word1)
                | (word2 ^ other.word2)
                | (word3 ^ other.word3);
        return difference == 0 && (length <= BLOCK_BYTES || isStartOf(requireNonNull(other.blocks)));
    }

    /** Only for a name of several blocks, and a text that is no shorter. */
    final boolean isStartOf(byte[] text) {
        return Arrays.equals(requireNonNull(blocks), 0, length, text, 0, length);
    }

    /** What it holds beside its fields. */
    public final int blockBytes() {
        return blocks == null ? 0 : blocks.length;
    }

    /** Tenants must not know the two seeds, or they could choose names that collide. */
    final long hash(long seed, long otherSeed) {
        long state = fold(word2 ^ fold(word0 ^ seed, word1 ^ otherSeed), word3 ^ otherSeed);
        return length <= BLOCK_BYTES ? state : hashRest(state, otherSeed);
    }

    private long hashRest(long ofFirstBlock, long otherSeed) {
        byte[] all = requireNonNull(blocks);
        long state = ofFirstBlock;
        for (int at = BLOCK_BYTES; at < length; at += 2 * Long.BYTES) {
            state = fold(Words.get(all, at) ^ state, Words.get(all, at + Long.BYTES) ^ otherSeed);
        }
        return state;
    }

    static long fold(long one, long other) {
        return (one * other) ^ Math.unsignedMultiplyHigh(one, other);
    }
}
