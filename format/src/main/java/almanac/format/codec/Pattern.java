package almanac.format.codec;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.bytes.Words;
import almanac.format.cells.KeyHash;
import org.jspecify.annotations.Nullable;

/**
 * For numbers, dates, codes and UUIDs: only the bits that vary between cells are kept. The code is the cell's length above
 * the shortest, plus one. Where a position holds hexadecimal digits, its letters are first moved down to follow '9'.
 */
final class Pattern implements Form {
    static final int NUMBER = 1;
    static final int MAX_CELL_BYTES = 72;

    /** One load reads so many, wherever they start. */
    static final int MAX_WORD_BITS = 57;

    /**
     * Eight bytes of a cell. They form a chain, since a counted loop costs more to enter than its one or two turns do.
     *
     * @param constant the bits that don't vary
     * @param hexadecimal a 1 in each such byte
     */
    record Word(
            long varying,
            long constant,
            long hexadecimal,
            @Nullable Word next) {
        int bits() {
            return Long.bitCount(varying);
        }
    }

    private final int shortest;
    private final int longest;
    private final int letterGap;
    private final @Nullable Word first;

    /** {@code letterGap} is how far 'a' or 'A' lies beyond the character after '9'. */
    Pattern(int shortest, int longest, int letterGap, @Nullable Word first) {
        this.shortest = shortest;
        this.longest = longest;
        this.letterGap = letterGap;
        this.first = first;
    }

    @Override
    public int codeBits() {
        return Words.width(longest - shortest + 1);
    }

    @Override
    public int bits() {
        int bits = codeBits();
        for (Word word = first; word != null; word = word.next()) {
            bits += word.bits();
        }
        return bits;
    }

    @Override
    public int longest() {
        return longest;
    }

    @Override
    public void pack(Batch batch, int bit) {
        codeLengths(batch.lengths, batch.codes, batch.rows);
        int offset = 0;
        for (Word word = first; word != null; word = word.next(), offset += Long.BYTES) {
            if (word.hexadecimal() == 0) {
                batch.squeeze(offset, word.constant(), word.varying());
            } else {
                batch.gather(offset, word.constant(), batch.values);
                lowerLetters(batch.values, batch.codes, batch.rows, word.hexadecimal(), letterGap);
                refuseMisfits(batch.values, batch.codes, batch.rows, ~word.varying(), word.constant());
                squeeze(batch.values, batch.rows, word.varying());
            }
            batch.put(batch.values, bit, word.bits());
            bit += word.bits();
        }
    }

    /** Writes the cell with its length, and returns the end. Its bits start so many after {@code head}. */
    int unpack(int code, byte[] row, int head, int bit, byte[] out, int at) {
        int length = shortest + code - 1;
        out[at] = (byte) length;
        int to = at + 1;
        for (Word word = first; word != null; word = word.next(), to += Long.BYTES) {
            long value = Long.expand(Words.bitsFrom(row, head, bit), word.varying()) | word.constant();
            Words.set(out, to, raiseLetters(value, word.hexadecimal(), letterGap));
            bit += word.bits();
        }
        return at + 1 + length;
    }

    /** Whether all its cells have one length. */
    boolean isEven() {
        return shortest == longest;
    }

    @Nullable
    Word firstWord() {
        return first;
    }

    /** Turns the varying bits of one word of many cells into its bytes. It leaves only those that are kept, and adds a mark. */
    void complete(Word word, long kept, long mark, long[] values, int rows) {
        long constant = word.constant();
        long hexadecimal = word.hexadecimal();
        long gap = letterGap;
        for (int row = 0; row < rows; row++) {
            long value = values[row] | constant;
            values[row] = ((value + aboveNine(value, hexadecimal) * gap) & kept) | mark;
        }
    }

    /** The room of each cell in {@link #unpackAll}. */
    int stride() {
        return Math.ceilDiv(longest, Long.BYTES) * Long.BYTES;
    }

    /** Writes the cells of many rows, whose codes start at that bit. One that is in its tail gets a negative length. */
    void unpackAll(byte[] rows, int[] heads, int count, int bit, byte[] out, int[] lengths) {
        unpackLengths(rows, heads, count, bit, lengths);
        bit += codeBits();
        int offset = 0;
        for (Word word = first; word != null; word = word.next(), offset += Long.BYTES) {
            unpackWord(word, rows, heads, count, bit, out, offset);
            bit += word.bits();
        }
    }

    /** Hashes the cells of many rows without writing them. False, with nothing to use, unless all are short and in their heads. */
    boolean hashAll(byte[] rows, int[] heads, int count, int bit, KeyHash hash, long[] hashes) {
        if (first == null || shortest == 0 || longest > KeyHash.MAX_SHORT_BYTES) {
            return false;
        }
        Word second = first.next() == null ? first : first.next();
        if ((first.hexadecimal() | second.hexadecimal()) != 0 || bit + bits() > Long.SIZE) {
            return false;
        }
        if (isEven()) {
            return hashEven(first, rows, heads, count, bit, hash, hashes);
        }
        int codeMask = ~(-1 << codeBits());
        int firstBit = bit + codeBits();
        int secondBit = firstBit + first.bits();
        long firstVarying = first.varying();
        long firstConstant = first.constant();
        long secondVarying = second.varying();
        long secondConstant = second.constant();
        int least = shortest;
        int any = 0;
        for (int row = 0; row < count; row++) {
            long head = Words.get(rows, heads[row]);
            int above = ((int) (head >>> bit) & codeMask) - 1;
            any |= above;
            hashes[row] = hash.ofShort(
                    Long.expand(head >>> firstBit, firstVarying) | firstConstant,
                    Long.expand(head >>> secondBit, secondVarying) | secondConstant,
                    least + above);
        }
        return any >= 0;
    }

    @Override
    public void encode(Encoder out) {
        out.number(NUMBER).number(shortest).number(longest).number(letterGap);
        for (Word word = first; word != null; word = word.next()) {
            out.number(word.varying()).number(word.constant()).number(word.hexadecimal());
        }
    }

    static Pattern decode(Decoder in) {
        int shortest = in.count();
        int longest = in.count();
        return new Pattern(shortest, longest, in.count(), decodeWords(in, longest));
    }

    private static @Nullable Word decodeWords(Decoder in, int bytes) {
        return bytes <= 0 ? null : new Word(in.number(), in.number(), in.number(), decodeWords(in, bytes - Long.BYTES));
    }

    private boolean hashEven(Word first, byte[] rows, int[] heads, int count, int bit, KeyHash hash, long[] hashes) {
        long all = -1;
        for (int row = 0; row < count; row++) {
            long head = Words.get(rows, heads[row]) >>> bit;
            all &= head;
            hashes[row] = head >>> 1;
        }
        Word second = first.next();
        long mark = 1L << (longest << 3);
        long firstVarying = first.varying();
        long firstConstant = marked(first.constant(), longest, mark);
        long secondVarying = second == null ? 0 : second.varying();
        long secondConstant = marked(second == null ? 0 : second.constant(), longest - Long.BYTES, mark);
        int firstBits = first.bits();
        firstVarying &= Words.firstBytes(longest);
        secondVarying &= Words.firstBytes(longest - Long.BYTES);
        for (int row = 0; row < count; row++) {
            hashes[row] = hash.ofMarked(
                    Long.expand(hashes[row], firstVarying) | firstConstant,
                    Long.expand(hashes[row] >>> firstBits, secondVarying) | secondConstant);
        }
        return (all & 1) != 0;
    }

    /** A word of a key of which so many bytes are left, with the mark if it falls there. */
    private static long marked(long word, int bytesLeft, long mark) {
        return (word & Words.firstBytes(bytesLeft)) | (bytesLeft >= 0 && bytesLeft < Long.BYTES ? mark : 0);
    }

    private void unpackLengths(byte[] rows, int[] heads, int count, int bit, int[] lengths) {
        int mask = ~(-1 << codeBits());
        int least = shortest;
        for (int row = 0; row < count; row++) {
            int above = ((int) Words.bitsFrom(rows, heads[row], bit) & mask) - 1;
            lengths[row] = (least + above) | above >> 31;
        }
    }

    private void unpackWord(Word word, byte[] rows, int[] heads, int count, int bit, byte[] out, int offset) {
        long varying = word.varying();
        long constant = word.constant();
        long hexadecimal = word.hexadecimal();
        for (int row = 0, at = offset, stride = stride(), gap = letterGap; row < count; row++, at += stride) {
            long value = Long.expand(Words.bitsFrom(rows, heads[row], bit), varying) | constant;
            Words.set(out, at, raiseLetters(value, hexadecimal, gap));
        }
    }

    // Each step is a loop of its own and has no branch, so that the compiler turns most of them into vector code.

    private void codeLengths(int[] lengths, long[] codes, int rows) {
        int least = shortest;
        int most = longest;
        for (int row = 0; row < rows; row++) {
            int above = lengths[row] - least;
            int code = (above + 1) & ~((above | (most - lengths[row])) >> 31);
            codes[row] = code;
        }
    }

    private static void lowerLetters(long[] values, long[] codes, int rows, long hexadecimal, long gap) {
        for (int row = 0; row < rows; row++) {
            long letters = (values[row] >>> 6) & hexadecimal;
            long lowered = values[row] - letters * gap;
            values[row] = lowered;
            codes[row] &= allIfZero(letters ^ aboveNine(lowered, hexadecimal));
        }
    }

    private static void refuseMisfits(long[] values, long[] codes, int rows, long fixed, long constant) {
        for (int row = 0; row < rows; row++) {
            codes[row] &= allIfZero((values[row] & fixed) ^ constant);
        }
    }

    private static void squeeze(long[] values, int rows, long varying) {
        for (int row = 0; row < rows; row++) {
            values[row] = Long.compress(values[row], varying);
        }
    }

    private static long raiseLetters(long word, long hexadecimal, int gap) {
        return hexadecimal == 0 ? word : word + aboveNine(word, hexadecimal) * gap;
    }

    private static long aboveNine(long word, long hexadecimal) {
        return (((word & 15 * Words.ONES) + 6 * Words.ONES) >>> 4) & hexadecimal;
    }

    private static long allIfZero(long value) {
        return ((value - 1) & ~value) >> 63;
    }
}
