package almanac.format.codec;

import almanac.format.bytes.Encoder;
import java.util.Arrays;

/** For the column of a key that ignores case or is a range: most such cells are spelled as their stored form is. */
record SameAsKey() implements Form {
    static final int NUMBER = 2;

    /** Its length is then one byte. */
    static final int MAX_CELL_BYTES = 127;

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
        return MAX_CELL_BYTES;
    }

    @Override
    public void pack(Batch batch, int bit) {
        Chunk chunk = batch.chunk;
        byte[] text = chunk.text();
        for (int row = 0; row < batch.rows; row++) {
            int start = batch.starts[row];
            int length = batch.lengths[row];
            int inChunk = batch.firstRow + row;
            boolean fits = length <= MAX_CELL_BYTES
                    && Arrays.equals(text, start, start + length, text, chunk.start(inChunk, 0), chunk.end(inChunk, 0));
            batch.codes[row] = fits ? 1 : 0;
        }
    }

    /** Repeats the key, with its length, and returns the end. */
    static int unpack(byte[] key, int keyAt, byte[] out, int at) {
        int bytes = 1 + key[keyAt];
        System.arraycopy(key, keyAt, out, at, bytes);
        return at + bytes;
    }

    @Override
    public void encode(Encoder out) {
        out.number(NUMBER);
    }
}
