package almanac.format.keyed;

import almanac.format.bytes.Buffer;
import almanac.format.bytes.Encoder;
import almanac.format.bytes.Span;
import almanac.format.cells.KeyHash;
import almanac.format.cells.Projection;
import java.util.Arrays;

/** Walks records that lie end to end in an array: key length, value length, key, value. */
public final class Records {
    private final byte[] bytes;
    private final int limit;
    private int start;
    private int keyStart;
    private int valueStart;
    private int end;

    public Records(byte[] bytes, int from, int to) {
        this.bytes = bytes;
        this.end = from;
        this.limit = to;
    }

    public static Records of(byte[] bytes) {
        return new Records(bytes, 0, bytes.length);
    }

    public static Records of(Encoder written) {
        return new Records(written.array(), 0, written.size());
    }

    public static void write(byte[] key, byte[] value, Encoder out) {
        out.number(key.length).number(value.length).raw(key, 0, key.length).raw(value, 0, value.length);
    }

    /** Where the record at a position ends. */
    public static int endOf(byte[] bytes, int position) {
        long key = KeyedFile.varint(bytes, position);
        long value = KeyedFile.varint(bytes, Span.start(key));
        return Span.start(value) + Span.length(key) + Span.length(value);
    }

    public boolean next() {
        if (end >= limit) {
            return false;
        }
        start = end;
        long key = KeyedFile.varint(bytes, start);
        long value = KeyedFile.varint(bytes, Span.start(key));
        keyStart = Span.start(value);
        valueStart = keyStart + Span.length(key);
        end = valueStart + Span.length(value);
        return true;
    }

    public byte[] array() {
        return bytes;
    }

    public int start() {
        return start;
    }

    public int end() {
        return end;
    }

    /** Where the last record ends. */
    public int limit() {
        return limit;
    }

    public boolean hasKey(byte[] key) {
        return Arrays.equals(bytes, keyStart, valueStart, key, 0, key.length);
    }

    public boolean hasKey(byte[] keys, int from, int length) {
        return Arrays.equals(bytes, keyStart, valueStart, keys, from, from + length);
    }

    /** Whether two current records have the same key and value. */
    public boolean isLike(Records other) {
        return Arrays.equals(bytes, start, end, other.bytes, other.start, other.end);
    }

    public int length() {
        return end - start;
    }

    public long hash(KeyHash hash) {
        return hash.of(bytes, keyStart, valueStart - keyStart);
    }

    public byte[] key() {
        return Arrays.copyOfRange(bytes, keyStart, valueStart);
    }

    public byte[] value() {
        return Arrays.copyOfRange(bytes, valueStart, end);
    }

    /** Those that are left, as a table shows them. */
    public Records shown(Projection projection) {
        if (projection.isNone()) {
            return this;
        }
        Encoder out = new Encoder(limit - end);
        Buffer row = new Buffer(256);
        while (next()) {
            byte[] cells = row.reach(end - valueStart + projection.growthBytes());
            int length = projection.write(bytes, valueStart, end, cells, 0);
            out.number(keyLength())
                    .number(length)
                    .raw(bytes, keyStart, keyLength())
                    .raw(cells, 0, length);
        }
        return of(out);
    }

    public void copyTo(Encoder out) {
        out.raw(bytes, start, end - start);
    }

    public int keyStart() {
        return keyStart;
    }

    public int keyLength() {
        return valueStart - keyStart;
    }

    public int valueStart() {
        return valueStart;
    }
}
