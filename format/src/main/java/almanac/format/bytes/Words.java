package almanac.format.bytes;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Reads and writes arrays eight bytes at a time, the lowest first. An array needs that much room after its last byte. */
public final class Words {
    public static final long ONES = 0x0101010101010101L;

    private static final VarHandle SHORTS =
            MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.LITTLE_ENDIAN);

    private Words() {}

    public static long get(byte[] bytes, int at) {
        return (long) LittleEndian.LONGS.get(bytes, at);
    }

    public static void set(byte[] bytes, int at, long word) {
        LittleEndian.LONGS.set(bytes, at, word);
    }

    public static int getInt(byte[] bytes, int at) {
        return (int) LittleEndian.INTS.get(bytes, at);
    }

    public static void setInt(byte[] bytes, int at, int value) {
        LittleEndian.INTS.set(bytes, at, value);
    }

    public static char getChar(byte[] bytes, int at) {
        return (char) (short) SHORTS.get(bytes, at);
    }

    public static void setShort(byte[] bytes, int at, short value) {
        SHORTS.set(bytes, at, value);
    }

    /** A mask of a word's first bytes: none for a count below 1, and all for one above 7. It has no branch. */
    public static long firstBytes(int count) {
        return (~(-1L << (count << 3)) | (7 - count) >> 31) & ~(count >> 31);
    }

    /** Quicker than the library's call for a few bytes. It may write over 16 in any case. */
    public static void copy(byte[] source, int from, byte[] target, int to, int length) {
        if (length <= 2 * Long.BYTES && from <= source.length - 2 * Long.BYTES) {
            set(target, to, get(source, from));
            set(target, to + Long.BYTES, get(source, from + Long.BYTES));
        } else {
            System.arraycopy(source, from, target, to, length);
        }
    }

    /** Quicker than the library's call for a few bytes. */
    public static boolean areEqual(byte[] one, int at, byte[] other, int otherAt, int length) {
        if (length > 2 * Long.BYTES || at > one.length - 2 * Long.BYTES || otherAt > other.length - 2 * Long.BYTES) {
            return Arrays.equals(one, at, at + length, other, otherAt, otherAt + length);
        }
        long first = (get(one, at) ^ get(other, otherAt)) & firstBytes(length);
        long second = (get(one, at + Long.BYTES) ^ get(other, otherAt + Long.BYTES)) & firstBytes(length - Long.BYTES);
        return (first | second) == 0;
    }

    /** The last eight of some bytes, or all of them behind zeros. The array needs no room. */
    public static long last(byte[] bytes, int from, int length) {
        int end = from + length;
        return end >= Long.BYTES
                ? get(bytes, end - Long.BYTES) & ~firstBytes(Long.BYTES - length)
                : lastAtStart(bytes, from, end);
    }

    private static long lastAtStart(byte[] bytes, int from, int end) {
        long word = 0;
        for (int at = from; at < end; at++) {
            word = word >>> Byte.SIZE | (long) bytes[at] << (Long.SIZE - Byte.SIZE);
        }
        return word;
    }

    /** Sets the top bit of a word's first byte that has a value, and of none before it. */
    public static long marks(long word, byte value) {
        long difference = word ^ ONES * (value & 0xff);
        return (difference - ONES) & ~difference & ONES << 7;
    }

    /** The first place of a byte between two offsets, or else the second. */
    public static int indexOf(byte[] bytes, int from, int to, byte value) {
        int at = from;
        for (int last = Math.min(to, bytes.length - Long.BYTES); at < last; at += Long.BYTES) {
            long marks = marks(get(bytes, at), value);
            if (marks != 0) {
                return Math.min(to, at + (Long.numberOfTrailingZeros(marks) >>> 3));
            }
        }
        while (at < to && bytes[at] != value) {
            at++;
        }
        return Math.min(at, to);
    }

    /** It has no branch, so that the compiler makes vector instructions of it. */
    public static boolean contains(byte[] bytes, int from, int to, byte value) {
        long repeated = ONES * (value & 0xff);
        long marks = 0;
        int at = from;
        for (; at <= to - Long.BYTES; at += Long.BYTES) {
            long difference = get(bytes, at) ^ repeated;
            marks |= (difference - ONES) & ~difference;
        }
        for (; at < to; at++) {
            marks |= bytes[at] == value ? -1 : 0;
        }
        return (marks & ONES << 7) != 0;
    }

    /** At least 57 bits, from so many bits after an offset. */
    public static long bitsFrom(byte[] bytes, int at, int bit) {
        return get(bytes, at + (bit >>> 3)) >>> (bit & 7);
    }

    /** The bits that the numbers from 0 to {@code greatest} need. */
    public static int width(long greatest) {
        return Long.SIZE - Long.numberOfLeadingZeros(greatest);
    }

    /** The varint at an offset. It is in its shortest form, so its value tells its length. */
    public static int number(byte[] bytes, int at) {
        int value = bytes[at];
        if (value >= 0) {
            return value;
        }
        value &= 0x7f;
        for (int shift = 7; ; shift += 7) {
            byte next = bytes[++at];
            value |= (next & 0x7f) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }
}
