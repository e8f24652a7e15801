package almanac.format.cells;

import almanac.format.bytes.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * A range of IPv4 or IPv6 addresses, with the bits after its prefix cleared. An IPv4 address fills the top of {@code
 * high}. It is parsed here because the JDK's parser needs a string, throws on bad text, and takes "1" for an address.
 *
 * @param isAddress whether it was written without a length, so that a lookup goes on to shorter ranges
 */
public record IpRange(long high, long low, int length, boolean isV4, boolean isAddress) {
    static final int V4_BITS = 32;
    static final int V6_BITS = 128;

    /** {@code ::ffff:0:0/96}, whose addresses stand for those of IPv4. */
    public static final IpRange MAPPED = new IpRange(0, 0xffffL << V4_BITS, V6_BITS - V4_BITS, false, true);

    private static final int MAX_TEXT_BYTES = 43;
    private static final int GROUPS = 8;
    private static final byte[] DIGITS = {'0', '1', '2', '3', '4', '5', '6', '7', '8', '9', 'a', 'b', 'c', 'd', 'e', 'f'
    };

    /** Null unless it is an address or a range. One that lies strictly inside {@link #MAPPED} is taken as IPv4. */
    public static @Nullable IpRange parse(byte[] text, int from, int to) {
        int end = to;
        int length = -1;
        for (int at = to - 2; at >= Math.max(from, to - 4) && end == to; at--) {
            if (text[at] == '/') {
                end = at;
                length = decimal(text, at + 1, to);
            }
        }
        if (end < to && length < 0) {
            return null;
        }
        IpRange address = parseAddress(text, from, end);
        if (address == null || length > address.length) {
            return null;
        }
        return (length < 0 ? address : address.cutTo(length)).unmapped();
    }

    /** In the family that it is written in. */
    static @Nullable IpRange parseAddress(byte[] text, int from, int to) {
        long v4 = parseV4(text, from, to);
        return v4 >= 0 ? new IpRange(v4 << V4_BITS, 0, V4_BITS, true, true) : parseV6(text, from, to);
    }

    IpRange unmapped() {
        return length > MAPPED.length && high == 0 && low >>> V4_BITS == 0xffff
                ? new IpRange(low << V4_BITS, 0, length - MAPPED.length, true, isAddress)
                : this;
    }

    /** The range of that length which holds this one. */
    public IpRange cutTo(int bits) {
        return new IpRange(high & topBits(bits), low & topBits(bits - Long.SIZE), bits, isV4, false);
    }

    /** A mask of so many bits from the top, none if that is negative, and all from 64 on. */
    public static long topBits(int count) {
        return count <= 0 ? 0 : count >= Long.SIZE ? -1 : -1L << -count;
    }

    /** The stored form: RFC 5952's spelling in hexadecimal only, or dotted decimal, and always the length. */
    public void write(Encoder out) {
        byte[] text = out.reserve(MAX_TEXT_BYTES).array();
        int at = isV4 ? writeV4(text, out.size()) : writeV6(text, out.size());
        text[at] = '/';
        out.skip(writeDecimal(length, text, at + 1) - out.size());
    }

    private int writeV4(byte[] text, int start) {
        int at = start;
        for (int shift = 56; shift >= V4_BITS; shift -= 8) {
            at = writeDecimal((int) (high >>> shift) & 0xff, text, at);
            text[at++] = '.';
        }
        return at - 1;
    }

    private int writeV6(byte[] text, int start) {
        int gapStart = -1;
        int gapLength = 1;
        for (int group = 0, zeros = 0; group < GROUPS; group++) {
            zeros = group(group) == 0 ? zeros + 1 : 0;
            if (zeros > gapLength) {
                gapLength = zeros;
                gapStart = group + 1 - zeros;
            }
        }
        int at = start;
        for (int group = 0; group < GROUPS; group++) {
            if (group == gapStart) {
                text[at++] = ':';
                text[at++] = ':';
                group += gapLength - 1;
                continue;
            }
            if (at > start && text[at - 1] != ':') {
                text[at++] = ':';
            }
            int value = group(group);
            for (int shift = (31 - Integer.numberOfLeadingZeros(value | 1)) & ~3; shift >= 0; shift -= 4) {
                text[at++] = DIGITS[value >>> shift & 15];
            }
        }
        return at;
    }

    private int group(int index) {
        return (int) ((index < GROUPS / 2 ? high : low) >>> (48 - 16 * (index & 3))) & 0xffff;
    }

    private static int writeDecimal(int value, byte[] text, int start) {
        int at = start;
        text[at] = DIGITS[value / 100];
        at += value >= 100 ? 1 : 0;
        text[at] = DIGITS[value / 10 % 10];
        at += value >= 10 ? 1 : 0;
        text[at] = DIGITS[value % 10];
        return at + 1;
    }

    /** Negative unless it is four numbers up to 255. A leading zero is refused, since some tools read it as octal. */
    private static long parseV4(byte[] text, int from, int to) {
        long address = 0;
        int dots = 0;
        int number = -1;
        for (int at = from; at < to; at++) {
            int digit = text[at] - '0';
            if (digit >= 0 && digit <= 9 && number != 0 && number <= 25) {
                number = Math.max(number, 0) * 10 + digit;
            } else if (text[at] == '.' && number >= 0 && number <= 255) {
                address = address << 8 | number;
                number = -1;
                dots++;
            } else {
                return -1;
            }
        }
        return dots == 3 && number >= 0 && number <= 255 ? address << 8 | number : -1;
    }

    private static @Nullable IpRange parseV6(byte[] text, int from, int to) {
        int[] groups = new int[GROUPS];
        int count = 0;
        int gap = -1;
        int at = from;
        if (to - from >= 2 && text[at] == ':' && text[at + 1] == ':') {
            gap = 0;
            at += 2;
        }
        while (at < to) {
            int start = at;
            int value = 0;
            for (int digit; at < to && at < start + 4 && (digit = hexDigit(text[at])) >= 0; at++) {
                value = value << 4 | digit;
            }
            if (at < to && text[at] == '.') {
                long v4 = parseV4(text, start, to);
                if (v4 < 0 || count > GROUPS - 2) {
                    return null;
                }
                groups[count++] = (int) (v4 >>> 16);
                groups[count++] = (int) v4 & 0xffff;
                break;
            }
            if (at == start || count == GROUPS || (at < to && (text[at] != ':' || at + 1 == to))) {
                return null;
            }
            groups[count++] = value;
            if (++at < to && text[at] == ':' && gap < 0) {
                gap = count;
                at++;
            }
        }
        return (gap < 0) == (count == GROUPS) ? ofGroups(groups, count, gap) : null;
    }

    private static IpRange ofGroups(int[] groups, int count, int gap) {
        long high = 0;
        long low = 0;
        for (int index = 0; index < count; index++) {
            int place = index < gap ? index : index + GROUPS - count;
            long bits = (long) groups[index] << (48 - 16 * (place & 3));
            high |= place < GROUPS / 2 ? bits : 0;
            low |= place < GROUPS / 2 ? 0 : bits;
        }
        return new IpRange(high, low, V6_BITS, false, true);
    }

    private static int hexDigit(byte character) {
        return character < 0 ? -1 : Character.digit(character, 16);
    }

    /** Negative unless it is all digits. */
    private static int decimal(byte[] text, int from, int to) {
        int value = 0;
        for (int at = from; at < to; at++) {
            if (text[at] < '0' || text[at] > '9') {
                return -1;
            }
            value = value * 10 + text[at] - '0';
        }
        return value;
    }
}
