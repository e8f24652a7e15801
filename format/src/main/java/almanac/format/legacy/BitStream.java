package almanac.format.legacy;

import almanac.format.bytes.LittleEndian;

/** Numbers of one width, of up to 56 bits, end to end and lowest bit first. */
final class BitStream {

    private BitStream() {}

    static int bytes(int count, int width) {
        return (count * width + 7) >>> 3;
    }

    /** A number in the lowest bits, with others above it. The array must go on for eight bytes after the stream. */
    static long read(byte[] source, int start, int width, int index) {
        int bit = index * width;
        return (long) LittleEndian.LONGS.get(source, start + (bit >>> 3)) >>> (bit & 7);
    }

    /** The mask of all numbers up to that. */
    static long maskFor(int largest) {
        return (1L << Integer.SIZE - Integer.numberOfLeadingZeros(largest)) - 1;
    }
}
