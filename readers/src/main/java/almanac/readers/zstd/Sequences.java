package almanac.readers.zstd;

import static almanac.readers.zstd.CodeTable.extraBits;
import static almanac.readers.zstd.CodeTable.nextState;
import static almanac.readers.zstd.CodeTable.number;
import static almanac.readers.zstd.CodeTable.stateBits;
import static almanac.readers.zstd.Frame.require;
import static java.util.Objects.requireNonNull;

import almanac.format.bytes.Words;
import java.util.Arrays;

/**
 * A block's decoded sequences (RFC 8878, 3.1.1.3.2). Each takes some literals, and then copies a match from an offset back. It may repeat
 * one of the three offsets before it, or the last less one. Those from before the block have <em>stand-ins</em>, until they are known.
 */
final class Sequences {
    private static final int LENGTH_BITS = 18;

    /** The stand-ins are 2, 3 and 4 times this. Real offsets, even damaged ones, stay far below the first. */
    private static final int STAND_IN = 1 << 24;

    private final long[] all;

    /** That its runs of literals and its matches take, each rounded up. */
    final int words;

    /** What the block unzips to. */
    final int blockBytes;

    /** After the last sequence, the newest first. */
    private final int[] lastOffsets = {2 * STAND_IN, 3 * STAND_IN, 4 * STAND_IN};

    /** No later sequence has a stand-in. */
    private int lastUnknown = -1;

    Sequences(Block block) {
        all = new long[block.sequences];
        if (all.length > 0) {
            decode(block);
            undoRepeats();
        }
        long literals = 0;
        long matched = 0;
        int rounded = 0;
        for (long sequence : all) {
            literals += literalBytes(sequence);
            matched += matchBytes(sequence);
            rounded += wordsOf(literalBytes(sequence)) + wordsOf(matchBytes(sequence));
        }
        require(literals <= block.literals.count() && block.literals.count() + matched <= Block.MOST_BYTES);
        blockBytes = block.literals.count() + (int) matched;
        words = rounded + wordsOf(block.literals.count() - (int) literals);
    }

    static int wordsOf(int bytes) {
        return (bytes + Long.BYTES - 1) >> 3;
    }

    static int literalBytes(long sequence) {
        return (int) sequence & ~(-1 << LENGTH_BITS);
    }

    static int matchBytes(long sequence) {
        return literalBytes(sequence >>> LENGTH_BITS);
    }

    static int offset(long sequence) {
        return (int) (sequence >>> 2 * LENGTH_BITS);
    }

    /** All of them, given the three offsets before the block. */
    long[] following(int[] before) {
        for (int at = 0; at <= lastUnknown; at++) {
            all[at] = withOffset(all[at], known(offset(all[at]), before));
        }
        return all;
    }

    int[] offsetsAfter(int[] before) {
        return new int[] {known(lastOffsets[0], before), known(lastOffsets[1], before), known(lastOffsets[2], before)};
    }

    private static int known(int offset, int[] before) {
        int nearest = (offset + STAND_IN / 2) / STAND_IN;
        return nearest < 2 ? offset : Math.max(0, before[nearest - 2] + offset - nearest * STAND_IN);
    }

    private static long withOffset(long sequence, int offset) {
        return (sequence & ~(-1L << 2 * LENGTH_BITS)) | (long) offset << 2 * LENGTH_BITS;
    }

    /** The bits are read from the last one back. */
    private void decode(Block block) {
        byte[] bytes = Arrays.copyOfRange(block.bytes, block.bitsFrom, block.end + Long.BYTES);
        int end = block.end - block.bitsFrom;
        require(bytes[end - 1] != 0);
        int bit = Byte.SIZE * (end - 1) + Words.width(bytes[end - 1] & 0xff) - 1;
        long[] entries = new long[block.tables.length * CodeTable.MOST_STATES];
        long[] first = new long[block.tables.length];
        for (int kind = 0; kind < first.length; kind++) {
            int bits = requireNonNull(block.tables[kind]).fill(entries, kind * CodeTable.MOST_STATES);
            bit -= bits;
            first[kind] = entries[kind * CodeTable.MOST_STATES + ((int) Words.bitsFrom(bytes, 0, bit) & ~(-1 << bits))];
        }
        require(decode(bytes, bit, entries, first[0], first[1], first[2]) == 0);
    }

    /** From the entries of the first states on. Returns the last bit that it has read. */
    private int decode(byte[] bytes, int bit, long[] entries, long literal, long offset, long match) {
        long[] all = this.all;
        for (int at = 0; at < all.length; at++) {
            if (at > 0) {
                int lowerBits = stateBits(offset) + stateBits(match);
                bit -= lowerBits + stateBits(literal);
                long bits = Words.bitsFrom(bytes, 0, bit);
                literal = entries[nextState(literal, bits >>> lowerBits)];
                match = entries[nextState(match, bits >>> stateBits(offset))];
                offset = entries[nextState(offset, bits)];
            }
            int lengthsBits = extraBits(literal) + extraBits(match);
            bit -= lengthsBits + extraBits(offset);
            long bits = Words.bitsFrom(bytes, 0, bit);
            all[at] = number(literal, bits)
                    | (long) number(match, bits >>> extraBits(literal)) << LENGTH_BITS
                    | (long) number(offset, bits >>> lengthsBits) << 2 * LENGTH_BITS;
        }
        return bit;
    }

    /** As they are coded, 1 to 3 repeat an offset, and any other is 3 too large. */
    private void undoRepeats() {
        long[] all = this.all;
        int newest = lastOffsets[0];
        int second = lastOffsets[1];
        int third = lastOffsets[2];
        for (int at = 0; at < all.length; at++) {
            int offset = offset(all[at]) - 3;
            int age = 3;
            if (offset <= 0) {
                age = offset + (literalBytes(all[at]) == 0 ? 3 : 2);
                offset = age == 0 ? newest : age == 1 ? second : age == 2 ? third : Math.max(0, newest - 1);
                lastUnknown = offset > STAND_IN ? at : lastUnknown;
            }
            third = age > 1 ? second : third;
            second = age > 0 ? newest : second;
            newest = offset;
            all[at] = withOffset(all[at], offset);
        }
        lastOffsets[0] = newest;
        lastOffsets[1] = second;
        lastOffsets[2] = third;
    }
}
