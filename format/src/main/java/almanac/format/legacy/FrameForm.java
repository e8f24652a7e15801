package almanac.format.legacy;

/**
 * How the records of a {@link LegacyRowFile}'s frame are packed. Short rows are taken apart into columns, the key first.
 *
 * <pre>
 * frame       0, then one Zstandard frame of the records; or the number of rows and of columns, the columns, and 8 zeros
 * column      its form (a byte), then:
 * BITS        its least and greatest length; for each 8 bytes of that a mask of the bits that vary and the other bits (longs);
 *             a stream of the lengths above the least; for each mask a stream of those bits
 * DICTIONARY  the number of distinct cells; those as text; a stream of each row's number among them
 * TEXT        plain length, packed length (ints); one Zstandard frame of the cells' lengths (a byte each), then the cells
 * </pre>
 */
enum FrameForm {
    BITS,
    DICTIONARY,
    TEXT;

    /** In a frame of columns every length takes one byte. */
    static final int MAX_LENGTH = 127;

    /** Cells are read and written in whole words, however short they are. */
    static final int PADDING_BYTES = MAX_LENGTH + 1 + Long.BYTES;

    private static final long[] FIRST_BYTES = new long[2 * (MAX_LENGTH + 1)];

    static {
        for (int bytes = 1; bytes <= MAX_LENGTH; bytes++) {
            FIRST_BYTES[bytes] = bytes >= Long.BYTES ? -1 : (1L << Byte.SIZE * bytes) - 1;
        }
    }

    /** The mask of a word's first so many bytes. The count may be negative, or more than a word has. */
    static long firstBytes(int count) {
        return FIRST_BYTES[count & FIRST_BYTES.length - 1];
    }

    static int words(int length) {
        return Math.ceilDiv(length, Long.BYTES);
    }
}
