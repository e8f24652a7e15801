package almanac.format.bytes;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** Reads what an {@link Encoder} wrote. */
public final class Decoder {
    private byte[] buffer;
    private int position;

    public Decoder(byte[] buffer) {
        this(buffer, 0);
    }

    public Decoder(byte[] buffer, int position) {
        this.buffer = buffer;
        this.position = position;
    }

    /** Goes on elsewhere, so that a loop over many values needs only one. */
    public Decoder moveTo(byte[] other, int offset) {
        buffer = other;
        position = offset;
        return this;
    }

    /** The number at a position. */
    public static long numberAt(byte[] bytes, int position) {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = bytes[position++];
            value |= (next & 0x7fL) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }

    /** Reads a format version, and refuses any but {@code known}. */
    public Decoder expectFormat(int known, String what) {
        long found = number();
        if (found != known) {
            throw new CorruptFileException(what + " has format version " + found + "; this release reads " + known);
        }
        return this;
    }

    public long number() {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = buffer[position++];
            value |= (next & 0x7fL) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }

    public int count() {
        return Math.toIntExact(number());
    }

    public boolean flag() {
        return number() != 0;
    }

    public String text() {
        int length = count();
        position += length;
        return new String(buffer, position - length, length, UTF_8);
    }

    public byte[] bytes() {
        int length = count();
        position += length;
        return Arrays.copyOfRange(buffer, position - length, position);
    }

    public int[] ints() {
        long span = span();
        IntBuffer numbers = ByteBuffer.wrap(buffer, Span.start(span), Span.length(span))
                .order(ByteOrder.LITTLE_ENDIAN)
                .asIntBuffer();
        int[] values = new int[numbers.remaining()];
        numbers.get(values);
        return values;
    }

    /** Passes over what {@link #bytes} would copy, and returns its span. */
    public long span() {
        int length = count();
        return Span.of(skip(length), length);
    }

    /** Passes over so many bytes, and returns where they start. */
    public int skip(int bytes) {
        position += bytes;
        return position - bytes;
    }

    public <T> List<T> list(Function<Decoder, T> element) {
        int count = count();
        if (count == 0 || count == 1) {
            // As are most of a snapshot's lists, of which each copy reads dozens for a commit.
            return count == 0 ? List.of() : List.of(element.apply(this));
        }
        List<T> values = new ArrayList<>(Math.min(count, 1024));
        for (int index = 0; index < count; index++) {
            values.add(element.apply(this));
        }
        return List.copyOf(values);
    }

    public byte[] array() {
        return buffer;
    }

    public int position() {
        return position;
    }

    public boolean hasMore() {
        return position < buffer.length;
    }
}
