package almanac.readers.gzip;

/**
 * Some of the gzip data, at the start of an array.
 *
 * @param start its offset in the data
 */
record Piece(byte[] bytes, long start, int length) {
    static final Piece NONE = new Piece(new byte[Long.BYTES], 0, 0);

    long end() {
        return start + length;
    }

    /** A word can be read from any bit up to this one. */
    int endBit() {
        return Math.multiplyExact(Byte.SIZE, Math.min(length, bytes.length - Long.BYTES));
    }
}
