package almanac.readers.parquet;

import almanac.readers.csv.RowText;
import java.util.stream.LongStream;

/** Writes numbers into a row, eight digits at a time and without objects. */
final class Digits {
    static final int MAX_SCALE = 18;

    private static final long[] POWERS =
            LongStream.iterate(1, power -> 10 * power).limit(MAX_SCALE + 1).toArray();

    private static final int EIGHT_DIGITS = 100_000_000;

    private Digits() {}

    static void whole(RowText row, long number) {
        if (number == Long.MIN_VALUE) {
            row.append(Long.toString(number));
        } else {
            padded(row, afterSign(row, number), 1);
        }
    }

    /** With so many digits after the point. The number isn't the least of all. */
    static void decimal(RowText row, long unscaled, int scale) {
        long size = afterSign(row, unscaled);
        padded(row, size / POWERS[scale], 1);
        if (scale > 0) {
            after('.', row, size % POWERS[scale], scale);
        }
    }

    /** A point and so many digits, less the zeros at their end. One digit stays. */
    static void fraction(RowText row, int number, int digits) {
        for (; digits > 1 && number % 10 == 0; digits--) {
            number /= 10;
        }
        after('.', row, number, digits);
    }

    static void after(char mark, RowText row, long number, int leastDigits) {
        row.appendAscii(mark, 1);
        padded(row, number, leastDigits);
    }

    /** The number isn't negative. */
    static void padded(RowText row, long number, int leastDigits) {
        if (number >= EIGHT_DIGITS || leastDigits > Long.BYTES) {
            padded(row, number / EIGHT_DIGITS, leastDigits - Long.BYTES);
            number %= EIGHT_DIGITS;
            leastDigits = Long.BYTES;
        }
        // Each step divides all of a word's lanes at once, and halves their width.
        long fours = number / 10_000 | number % 10_000 << 32;
        long hundreds = fours * 10_486 >>> 20 & 0x7f_0000007fL;
        long twos = hundreds | (fours - 100 * hundreds) << 16;
        long tens = twos * 103 >>> 10 & 0xf_000f_000f_000fL;
        long digits = tens | (twos - 10 * tens) << 8;
        int length = Math.max(leastDigits, Long.BYTES - Long.numberOfTrailingZeros(digits) / Byte.SIZE);
        row.appendAscii((digits | 0x3030303030303030L) >>> -Byte.SIZE * length, length);
    }

    /** Writes any sign, and returns the number without it. */
    static long afterSign(RowText row, long number) {
        if (number < 0) {
            row.appendAscii('-', 1);
        }
        return Math.abs(number);
    }
}
