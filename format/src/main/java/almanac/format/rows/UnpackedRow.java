package almanac.format.rows;

import almanac.format.bytes.Buffer;
import almanac.format.bytes.Encoder;
import almanac.format.bytes.Span;
import almanac.format.bytes.Words;
import almanac.format.cells.KeyHash;
import almanac.format.codec.Codec;
import almanac.format.keyed.Found;
import java.util.Arrays;

/** Room for one row: its key and then its cells, each with its length. One thread at a time. */
public final class UnpackedRow {
    private final Buffer fields = new Buffer(64);

    public byte[] key() {
        int cells = cellsStart();
        return Arrays.copyOfRange(fields.bytes, cells - Words.number(fields.bytes, 0), cells);
    }

    /** In their stored form. */
    public byte[] cells() {
        return Arrays.copyOfRange(fields.bytes, cellsStart(), fields.size);
    }

    /** Copies its cells behind what has been found, and returns their span there. */
    long copyCells(Found found) {
        int cells = cellsStart();
        int length = fields.size - cells;
        System.arraycopy(fields.bytes, cells, found.reserve(found.size() + length), found.size(), length);
        return Span.of(found.size(), length);
    }

    public boolean hasKey(byte[] keys, int from, int to) {
        int length = to - from;
        return Words.number(fields.bytes, 0) == length
                && Words.areEqual(fields.bytes, Encoder.numberBytes(length), keys, from, length);
    }

    /** Takes the packed row at an offset. */
    public void unpack(Codec codec, byte[] rows, int offset) {
        codec.unpack(rows, offset, codec.fields(), cleared());
    }

    public long hash(KeyHash hash) {
        int length = Words.number(fields.bytes, 0);
        return hash.of(fields.bytes, Encoder.numberBytes(length), length);
    }

    public boolean isLike(UnpackedRow other) {
        return Arrays.equals(fields.bytes, 0, fields.size, other.fields.bytes, 0, other.fields.size);
    }

    public boolean hasKeyOf(UnpackedRow other) {
        return cellsStart() == other.cellsStart()
                && Words.areEqual(fields.bytes, 0, other.fields.bytes, 0, cellsStart());
    }

    Buffer cleared() {
        fields.size = 0;
        return fields;
    }

    private int cellsStart() {
        int keyBytes = Words.number(fields.bytes, 0);
        return Encoder.numberBytes(keyBytes) + keyBytes;
    }
}
