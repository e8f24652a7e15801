package almanac.format.rows;

/** The unit that a read {@link Checks checks}. A frame's rows are one stream of bytes, cut into blocks without regard to where rows end. */
final class Blocks {
    static final int BYTES = 128;
    static final int PAYLOAD_BYTES = BYTES - Integer.BYTES;

    private Blocks() {}

    /** The block that holds a byte of the stream. */
    static int of(int offset) {
        return offset / PAYLOAD_BYTES;
    }

    /** Copies the stream between two offsets, unchecked, and returns where it ends in the target. */
    static int copy(byte[] blocks, int from, int to, byte[] target, int at) {
        while (from < to) {
            int block = of(from);
            int length = Math.min(to, (block + 1) * PAYLOAD_BYTES) - from;
            System.arraycopy(blocks, from + block * Integer.BYTES, target, at, length);
            from += length;
            at += length;
        }
        return at;
    }

    /** How many blocks hold the stream up to an offset. */
    static int upTo(int end) {
        return of(end + PAYLOAD_BYTES - 1);
    }
}
