package almanac.format.bytes;

import java.util.zip.CRC32C;

/** Sums bytes in pieces. A CRC-32C is a polynomial, whose constant term is its top bit. */
public final class Crcs {
    private static final int MODULUS = 0x82f63b78;
    private static final int X_TO_THE_EIGHTH = Integer.MIN_VALUE >>> Byte.SIZE;

    private Crcs() {}

    public static int of(byte[] bytes, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, 0, length);
        return (int) crc.getValue();
    }

    /** That of two pieces end to end. */
    public static int joined(int first, int second, long secondBytes) {
        int moved = first;
        int factor = X_TO_THE_EIGHTH;
        for (long left = secondBytes; left > 0; left >>= 1, factor = times(factor, factor)) {
            moved = left % 2 == 0 ? moved : times(moved, factor);
        }
        return moved ^ second;
    }

    private static int times(int one, int other) {
        int product = 0;
        for (int terms = one, multiple = other; terms != 0; terms <<= 1) {
            product ^= multiple & terms >> 31;
            multiple = multiple >>> 1 ^ (MODULUS & -(multiple & 1));
        }
        return product;
    }
}
