package almanac.format.cells;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.format.bytes.Words;
import org.jspecify.annotations.Nullable;

/**
 * A decimal number that is read where it is written, and compared exactly, in time that follows its length. One of these is
 * used again for cell after cell.
 */
public final class Decimal {
    /** An exponent counts as no larger than this. */
    private static final long MOST_EXPONENT = 1_000_000_000_000_000L;

    private byte[] text = new byte[0];

    /** Its digits from the first that isn't 0, with the point if that is among them. */
    private int first;

    private int end;

    private int sign;

    /** It is 0.DIGITS times ten to this. */
    private long exponent;

    private boolean isInteger;

    /** Null unless it is a number. */
    public static @Nullable Decimal of(String number) {
        byte[] bytes = number.getBytes(UTF_8);
        Decimal decimal = new Decimal();
        return decimal.read(bytes, 0, bytes.length) ? decimal : null;
    }

    /** Returns whether it is a number: a sign, digits with a point, and an exponent, of which only one digit must be there. */
    public boolean read(byte[] bytes, int from, int to) {
        text = bytes;
        int start = from < to && (bytes[from] == '-' || bytes[from] == '+') ? from + 1 : from;
        int point = digitsEnd(start, to);
        boolean hasPoint = point < to && bytes[point] == '.';
        end = hasPoint ? digitsEnd(point + 1, to) : point;
        if (end - start == (hasPoint ? 1 : 0)) {
            return false;
        }
        first = start;
        while (first < end && (bytes[first] == '0' || bytes[first] == '.')) {
            first++;
        }
        sign = first == end ? 0 : bytes[from] == '-' ? -1 : 1;
        exponent = first <= point ? point - first : point + 1 - first;
        isInteger = point == to;
        return end == to || readExponent(to);
    }

    /**
     * Whether it is up to 16 bytes of digits, with at most so many points among them. That is quicker to see than to {@link #read} it.
     * The array has 16 bytes from the start on.
     */
    public static boolean isShortAndUnsigned(byte[] bytes, int from, int to, int mostPoints) {
        int length = to - from;
        long first = Words.get(bytes, from);
        long second = Words.get(bytes, from + Long.BYTES);
        long othersOfFirst = nonDigits(first) & Words.firstBytes(length);
        long othersOfSecond = nonDigits(second) & Words.firstBytes(length - Long.BYTES);
        int others = Long.bitCount(othersOfFirst) + Long.bitCount(othersOfSecond);
        long points = '.' * Words.ONES;
        return (((first ^ points) & (othersOfFirst * 0xff)) | ((second ^ points) & (othersOfSecond * 0xff))) == 0
                && others <= mostPoints
                && others < length
                && length <= 2 * Long.BYTES;
    }

    /** A 1 in each such byte. */
    private static long nonDigits(long word) {
        long values = word ^ ('0' * Words.ONES);
        return ((((values & (0x7f * Words.ONES)) + (0x80 - 10) * Words.ONES) | values) >>> 7) & Words.ONES;
    }

    /** Whether it was written as a sign and digits alone. */
    public boolean isInteger() {
        return isInteger;
    }

    /** Whether its exponent is small enough that no other number compares as equal to it by mistake. */
    public boolean isModest() {
        return Math.abs(exponent) < Integer.MAX_VALUE / 2;
    }

    /** Below 0 if this is the smaller one. */
    public int against(Decimal other) {
        if (sign != other.sign || sign == 0) {
            return sign - other.sign;
        }
        if (exponent != other.exponent) {
            return exponent < other.exponent ? -sign : sign;
        }
        for (int mine = first, theirs = other.first; mine < end || theirs < other.end; mine++, theirs++) {
            mine += mine < end && text[mine] == '.' ? 1 : 0;
            theirs += theirs < other.end && other.text[theirs] == '.' ? 1 : 0;
            int difference = (mine < end ? text[mine] : '0') - (theirs < other.end ? other.text[theirs] : '0');
            if (difference != 0) {
                return sign * difference;
            }
        }
        return 0;
    }

    private boolean readExponent(int to) {
        if (text[end] != 'e' && text[end] != 'E') {
            return false;
        }
        int start = end + 1 < to && (text[end + 1] == '-' || text[end + 1] == '+') ? end + 2 : end + 1;
        if (start == to || digitsEnd(start, to) != to) {
            return false;
        }
        long written = 0;
        for (int at = start; at < to; at++) {
            written = Math.min(10 * written + text[at] - '0', MOST_EXPONENT);
        }
        exponent += text[end + 1] == '-' ? -written : written;
        return true;
    }

    private int digitsEnd(int from, int to) {
        int at = from;
        while (at < to && text[at] >= '0' && text[at] <= '9') {
            at++;
        }
        return at;
    }
}
