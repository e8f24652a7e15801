package almanac.format.codec;

import almanac.format.bytes.Encoder;
import almanac.format.bytes.Words;

/** For columns in which most cells are empty. Its one bit says so, and neighbouring ones are read together. */
record Blank() implements Form {
    static final int NUMBER = 3;

    /** One step unpacks at most so many columns. */
    static final int MAX_RUN = 2 * Long.BYTES;

    @Override
    public int codeBits() {
        return 1;
    }

    @Override
    public int bits() {
        return 1;
    }

    @Override
    public int longest() {
        return 0;
    }

    @Override
    public void pack(Batch batch, int bit) {
        int[] lengths = batch.lengths;
        long[] codes = batch.codes;
        for (int row = 0, rows = batch.rows; row < rows; row++) {
            codes[row] = (lengths[row] - 1L) >>> 63;
        }
    }

    /** Writes a whole run of empty cells, of which the caller keeps some. */
    static void unpack(byte[] out, int at) {
        Words.set(out, at, 0);
        Words.set(out, at + Long.BYTES, 0);
    }

    @Override
    public void encode(Encoder out) {
        out.number(NUMBER);
    }
}
