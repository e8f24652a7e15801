package almanac.format.keyed;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import java.util.Arrays;

/**
 * The rows of a key that has several in one file.
 *
 * @param differs whether any two of them differ
 */
public record Duplicate(byte[] first, byte[] last, boolean differs, long count) {
    public static Duplicate of(byte[] cells) {
        return new Duplicate(cells, cells, false, 1);
    }

    public Duplicate and(byte[] next) {
        return new Duplicate(first, next, differs || !Arrays.equals(first, next), count + 1);
    }

    public byte[] encode() {
        Encoder out = new Encoder().flag(differs).bytes(first);
        return (differs ? out.bytes(last) : out).number(count).toBytes();
    }

    public static Duplicate decode(byte[] value) {
        Decoder in = new Decoder(value);
        boolean differs = in.flag();
        byte[] first = in.bytes();
        return new Duplicate(first, differs ? in.bytes() : first, differs, in.number());
    }
}
