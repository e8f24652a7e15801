package almanac.readers.parquet;

import java.util.stream.LongStream;

/** Writes numbers eight digits at a time and without objects. */
final class Digits {
    static final int MAX_SCALE = 18;

    private static final long[] POWERS =
            LongStream.iterate(1, power -> 10 * power).limit(MAX_SCALE + 1).toArray();

    private static final int EIGHT_DIGITS = 100_000_000;

    private static final long ZEROS = 0x3030303030303030L;

    private Digits() {}

    static void whole(Spelling out, long number) {
        if (number == Long.MIN_VALUE) {
            out.append(Long.toString(number));
        } else {
            padded(out, afterSign(out, number), 1);
        }
    }

    /** With so many digits after the point. The number isn't the least of all. */
    static void decimal(Spelling out, long unscaled, int scale) {
        long size = afterSign(out, unscaled);
        padded(out, size / POWERS[scale], 1);
        if (scale > 0) {
            after('.', out, size % POWERS[scale], scale);
        }
    }

    /** A point and so many billionths, less the zeros at their end. One digit stays. */
    static void fraction(Spelling out, int billionths) {
        out.appendAscii('.', 1);
        long digits = eight(billionths / 10);
        if (billionths % 10 == 0) {
            out.appendAscii(digits | ZEROS, Long.BYTES - (Long.numberOfLeadingZeros(digits | 1) >>> 3));
        } else {
            out.appendAscii(digits | ZEROS, Long.BYTES);
            out.appendAscii('0' + billionths % 10, 1);
        }
    }

    static void after(char mark, Spelling out, long number, int leastDigits) {
        out.appendAscii(mark, 1);
        padded(out, number, leastDigits);
    }

    /** The number isn't negative. */
    static void padded(Spelling out, long number, int leastDigits) {
        if (number >= EIGHT_DIGITS || leastDigits > Long.BYTES) {
            long high = number / EIGHT_DIGITS;
            int highDigits = leastDigits - Long.BYTES;
            if (high >= EIGHT_DIGITS || highDigits > Long.BYTES) {
                upToEight(out, (int) (high / EIGHT_DIGITS), highDigits - Long.BYTES);
                high %= EIGHT_DIGITS;
                highDigits = Long.BYTES;
            }
            upToEight(out, (int) high, highDigits);
            number %= EIGHT_DIGITS;
            leastDigits = Long.BYTES;
        }
        upToEight(out, (int) number, leastDigits);
    }

    private static void upToEight(Spelling out, int number, int leastDigits) {
        long digits = eight(number);
        int length = Math.max(leastDigits, Long.BYTES - (Long.numberOfTrailingZeros(digits) >>> 3));
        out.appendAscii((digits | ZEROS) >>> -Byte.SIZE * length, length);
    }

    /** The values of eight digits, the first lowest. Each step divides all of a word's lanes at once, and halves their width. */
    private static long eight(int number) {
        long fours = number / 10_000 | (long) (number % 10_000) << 32;
        long hundreds = fours * 10_486 >>> 20 & 0x7f_0000007fL;
        long twos = hundreds | (fours - 100 * hundreds) << 16;
        long tens = twos * 103 >>> 10 & 0xf_000f_000f_000fL;
        return tens | (twos - 10 * tens) << 8;
    }

    /** Writes any sign, and returns the number without it. */
    static long afterSign(Spelling out, long number) {
        if (number < 0) {
            out.appendAscii('-', 1);
        }
        return Math.abs(number);
    }
}
