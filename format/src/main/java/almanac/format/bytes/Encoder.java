package almanac.format.bytes;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/** A growing byte array, written front to back. Numbers are unsigned LEB128 varints. */
public final class Encoder {
    private byte[] buffer;
    private int size;

    public Encoder() {
        this(128);
    }

    public Encoder(int capacity) {
        buffer = new byte[capacity];
    }

    public static int numberBytes(long value) {
        return value >>> 7 == 0 ? 1 : (70 - Long.numberOfLeadingZeros(value | 1)) / 7;
    }

    /** Writes a varint at {@code position} and returns the position after it. */
    public static int putNumber(byte[] target, int position, long value) {
        while ((value & ~0x7fL) != 0) {
            target[position++] = (byte) (value | 0x80);
            value >>>= 7;
        }
        target[position] = (byte) value;
        return position + 1;
    }

    public Encoder number(long value) {
        reserve(10);
        size = putNumber(buffer, size, value);
        return this;
    }

    public Encoder flag(boolean value) {
        return number(value ? 1 : 0);
    }

    public Encoder text(String value) {
        return bytes(value.getBytes(UTF_8));
    }

    /** Writes the length, then the bytes. */
    public Encoder bytes(byte[] value) {
        return number(value.length).raw(value, 0, value.length);
    }

    /** As {@link #bytes}, with four for each number. */
    public Encoder ints(int[] values) {
        int length = Math.multiplyExact(Integer.BYTES, values.length);
        number(length).reserve(length);
        ByteBuffer.wrap(buffer, size, length)
                .order(ByteOrder.LITTLE_ENDIAN)
                .asIntBuffer()
                .put(values);
        return skip(length);
    }

    public Encoder raw(byte[] source, int offset, int length) {
        reserve(length);
        System.arraycopy(source, offset, buffer, size, length);
        size += length;
        return this;
    }

    public <T> Encoder list(List<T> values, BiConsumer<T, Encoder> element) {
        number(values.size());
        for (int index = 0; index < values.size(); index++) {
            element.accept(values.get(index), this);
        }
        return this;
    }

    public int size() {
        return size;
    }

    /** The backing array, valid up to {@link #size} and until the next write. */
    public byte[] array() {
        return buffer;
    }

    /** Forgets what was written from a position on. */
    public Encoder truncate(int position) {
        size = position;
        return this;
    }

    public void clear() {
        Reused.spoil(buffer, size);
        size = 0;
    }

    public byte[] toBytes() {
        return Arrays.copyOf(buffer, size);
    }

    /** Eight bytes, the lowest first. */
    public Encoder word(long value) {
        LittleEndian.LONGS.set(reserve(Long.BYTES).buffer, size, value);
        return skip(Long.BYTES);
    }

    /** Takes back all but the first so many bytes. */
    public Encoder cutTo(int bytes) {
        size = bytes;
        return this;
    }

    /** Makes room in {@link #array} for so many more bytes. */
    public Encoder reserve(int more) {
        if (more > buffer.length - size) {
            buffer = Arrays.copyOf(buffer, Math.max(Math.addExact(size, more), size + (size >> 1)));
        }
        return this;
    }

    /** Counts so many bytes of {@link #array} as written. */
    public Encoder skip(int bytes) {
        reserve(bytes).size += bytes;
        return this;
    }
}
