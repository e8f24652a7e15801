package almanac.client;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/** Writes the numbers and texts of {@code BATCH}, and of a row's cells, as {@link BinaryReader} reads them. */
final class BinaryWriter {
    private static final int MOST_NUMBER_BYTES = 10;

    private byte[] bytes;
    private int length;

    BinaryWriter(int expectedBytes) {
        bytes = new byte[expectedBytes];
    }

    int length() {
        return length;
    }

    /** Valid up to {@link #length()}, and until the next write. */
    byte[] array() {
        return bytes;
    }

    byte[] toBytes() {
        return Arrays.copyOf(bytes, length);
    }

    void cutTo(int shorter) {
        length = shorter;
    }

    void writeTo(ByteBuf out) {
        out.writeBytes(bytes, 0, length);
    }

    void number(long value) {
        reserve(MOST_NUMBER_BYTES);
        long rest = value;
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
            bytes[length++] = (byte) (rest | 0x80);
        }
        bytes[length++] = (byte) rest;
    }

    void digest(long value) {
        reserve(Long.BYTES);
        BinaryReader.LONGS.set(bytes, length, value);
        length += Long.BYTES;
    }

    void text(byte[] utf8) {
        text(utf8, 0, utf8.length);
    }

    void text(byte[] utf8, int from, int count) {
        number(count);
        raw(utf8, from, count);
    }

    void key(String key) {
        int start = length;
        number(key.length());
        if (!rawIfAscii(key)) {
            length = start;
            text(Query.keyBytes(key));
        }
    }

    /** Most keys are short and ASCII, and need no array of their own. Otherwise it writes nothing, and returns false. */
    boolean rawIfAscii(String key) {
        int count = key.length();
        if (count >= 0x80) {
            return false;
        }
        reserve(count);
        byte[] into = bytes;
        int first = length;
        int bits = 0;
        for (int at = 0; at < count; at++) {
            char next = key.charAt(at);
            bits |= next;
            into[first + at] = (byte) next;
        }
        length = bits < 0x80 ? first + count : first;
        return bits < 0x80;
    }

    void raw(byte[] source, int from, int count) {
        reserve(count);
        System.arraycopy(source, from, bytes, length, count);
        length += count;
    }

    private void reserve(int more) {
        if (more > bytes.length - length) {
            bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(length, more), length + length / 2 + more));
        }
    }
}
