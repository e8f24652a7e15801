package almanac.format.codec;

import almanac.format.bytes.Buffer;
import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.bytes.Words;

/**
 * How one field is packed: by its form in the head, or else as text in the tail. There it is twice its length, plus one if
 * codes follow and not the bytes themselves.
 */
record Column(Form form, Symbols symbols) {
    /** Of a length, as a varint. */
    static final int MAX_LENGTH_BYTES = 5;

    /** Appends a tail's cell with its length, leaves so much room after it, and returns where the tail goes on. */
    int unpackText(byte[] row, int at, Buffer out, int room) {
        int number = Words.number(row, at);
        int from = at + Encoder.numberBytes(number);
        int length = number >>> 1;
        byte[] bytes = out.reach(out.size + MAX_LENGTH_BYTES + length + Math.max(room, Symbols.OVERRUN_BYTES));
        int start = Encoder.putNumber(bytes, out.size, length);
        out.size = start + length;
        if ((number & 1) != 0) {
            return symbols.unpack(row, from, bytes, start, start + length);
        }
        System.arraycopy(row, from, bytes, start, length);
        return from + length;
    }

    byte[] encode() {
        Encoder out = new Encoder();
        form.encode(out);
        symbols.encode(out);
        return out.toBytes();
    }

    static Column decode(byte[] bytes) {
        Decoder in = new Decoder(bytes);
        return new Column(Form.decode(in), Symbols.decode(in));
    }
}
