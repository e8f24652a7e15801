package almanac.format.rows;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.cells.KeyHash;
import almanac.format.codec.Codec;
import almanac.format.codec.Stripes;

/**
 * Describes the packed rows of one chunk. They are one stream of bytes, which is cut into {@link Blocks}.
 *
 * <pre>
 * rows     the {@link Stripes}, end to end
 * marks    unless the rows {@link #isEven all have one length}, an int for each span of 512 of their bytes: how many rows start
 *          before it, and in the lowest 10 bits where in it the next does
 * stripes  a bit for each that has rows (32 bytes); where each of those ends (ints)
 * order    unless the rows came sorted, the stripe of each as they came (bytes). Only with it can a row's line be told
 * </pre>
 *
 * @param salt of its blocks' checks. It follows from their content
 * @param hashCheck see {@link #checkOf}
 * @param recordBytes what its rows take as {@link Records}
 * @param rowBytes what they take here
 */
public record Frame(
        Codec codec,
        int salt,
        int hashCheck,
        int rows,
        int recordBytes,
        int rowBytes,
        int longestRow,
        int stripes,
        boolean hasOrder) {
    static final int SPAN_BYTES = 512;
    static final int MARK_OFFSET_BITS = 10;
    static final int MAX_ROWS = -1 >>> MARK_OFFSET_BITS;
    static final int STRIPE_MAP_BYTES = Stripes.COUNT / Byte.SIZE;

    /** Tells by which hash the rows were sorted. Under another, keys would seem absent. */
    static int checkOf(KeyHash hash) {
        return (int) hash.of(new byte[0]);
    }

    boolean isEven() {
        return longestRow == codec.headBytes();
    }

    /** The bytes in which an index counts a row's place. */
    int unit() {
        return isEven() ? longestRow : 1;
    }

    int marks() {
        return isEven() ? 0 : Math.ceilDiv(rowBytes, SPAN_BYTES);
    }

    int markAt(int span) {
        return rowBytes + Integer.BYTES * span;
    }

    int stripesAt() {
        return markAt(marks());
    }

    int orderAt() {
        return stripesAt() + STRIPE_MAP_BYTES + Integer.BYTES * stripes;
    }

    int streamBytes() {
        return orderAt() + (hasOrder ? rows : 0);
    }

    int blockBytes() {
        return Blocks.upTo(streamBytes()) * Blocks.BYTES;
    }

    Frame salted(int newSalt) {
        return new Frame(codec, newSalt, hashCheck, rows, recordBytes, rowBytes, longestRow, stripes, hasOrder);
    }

    /** Without its codec. */
    void encode(Encoder out) {
        out.number(Integer.toUnsignedLong(salt)).number(Integer.toUnsignedLong(hashCheck));
        out.number(rows).number(recordBytes).number(rowBytes);
        out.number(longestRow).number(stripes).flag(hasOrder);
    }

    static Frame decode(Codec codec, Decoder in) {
        return new Frame(
                codec,
                (int) in.number(),
                (int) in.number(),
                in.count(),
                in.count(),
                in.count(),
                in.count(),
                in.count(),
                in.flag());
    }
}
