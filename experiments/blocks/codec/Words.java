package almanac.format.block;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Reads and writes arrays eight bytes at a time, the lowest first. An array needs that much room after its last byte. */
final class Words {
    static final long ONES = 0x0101010101010101L;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle SHORTS = MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.LITTLE_ENDIAN);

    private Words() {}

    static long get(byte[] bytes, int at) {
        return (long) LONGS.get(bytes, at);
    }

    static void set(byte[] bytes, int at, long word) {
        LONGS.set(bytes, at, word);
    }

    static int getInt(byte[] bytes, int at) {
        return (int) INTS.get(bytes, at);
    }

    static void setInt(byte[] bytes, int at, int value) {
        INTS.set(bytes, at, value);
    }

    static void setShort(byte[] bytes, int at, short value) {
        SHORTS.set(bytes, at, value);
    }

    /** A mask of a word's first bytes: none for a count below 1, and all for one above 7. It has no branch. */
    static long firstBytes(int count) {
        return (~(-1L << (count << 3)) | (7 - count) >> 31) & ~(count >> 31);
    }

    /** At least 57 bits, from so many bits after an offset. */
    static long bitsFrom(byte[] bytes, int at, int bit) {
        return get(bytes, at + (bit >>> 3)) >>> (bit & 7);
    }

    /** The bits that the numbers from 0 to {@code greatest} need. */
    static int width(long greatest) {
        return Long.SIZE - Long.numberOfLeadingZeros(greatest);
    }

    /** The varint at an offset. It is in its shortest form, so its value tells its length. */
    static int number(byte[] bytes, int at) {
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
