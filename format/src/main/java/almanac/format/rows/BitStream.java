package almanac.format.rows;

import almanac.format.bytes.Encoder;
import almanac.format.bytes.LittleEndian;

/** Numbers of one width, of up to 56 bits, end to end and lowest bit first. */
final class BitStream {
    static final int MAX_WIDTH = 56;

    private BitStream() {}

    static int bytes(int count, int width) {
        return (count * width + 7) >>> 3;
    }

    /** Writes, of each word, the bits that the mask has. */
    static void write(long[] words, int count, long mask, Encoder out) {
        int width = Long.bitCount(mask);
        byte[] target = out.reserve(bytes(count, width) + Long.BYTES).array();
        int at = out.size();
        long pending = 0;
        int bits = 0;
        for (int index = 0; index < count; index++) {
            pending |= Long.compress(words[index], mask) << bits;
            LittleEndian.LONGS.set(target, at, pending);
            bits += width;
            at += bits >>> 3;
            pending >>>= bits & ~7;
            bits &= 7;
        }
        out.skip(bytes(count, width));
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
