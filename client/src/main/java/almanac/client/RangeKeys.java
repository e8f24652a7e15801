package almanac.client;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The keys under which a local table keeps ranges of addresses. The first byte is the range's <em>kind</em>: its length, plus {@link
 * #V4} for IPv4. The bytes of its prefix follow. It takes exactly the spellings that nodes take.
 */
final class RangeKeys {
    private static final int V4 = 160;
    private static final int V4_BITS = 32;
    private static final int V6_BITS = 128;
    private static final int MOST_CHARS = 49;

    /** {@code ::ffff:0:0/96}, whose addresses stand for those of IPv4. */
    private static final byte[] MAPPED = {96, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, -1, -1};

    private RangeKeys() {}

    /** Of a range as a node spells it. */
    static byte[] stored(byte[] bytes, int from, int length) {
        byte[] key = parse(new String(bytes, from, length, StandardCharsets.ISO_8859_1));
        RespCursor.check(key != null);
        return key == null ? LocalShape.NO_KEY : key;
    }

    /** For a range, its own key. For an address, that of the longest range which may hold it. */
    static byte[] first(String asked, BitSet kinds) {
        byte[] key = parseV4(asked, 0, asked.length());
        if (key == null && ((key = parse(asked)) == null || asked.indexOf('/') >= 0)) {
            return key == null ? LocalShape.NO_KEY : key;
        }
        byte[] longest = longest(asked, key, kindOf(key), kinds);
        return longest == null ? LocalShape.NO_KEY : longest;
    }

    /** That of the next shorter range which may hold the address. */
    static byte @Nullable [] next(String asked, byte[] missed, BitSet kinds) {
        return asked.indexOf('/') >= 0 ? null : longest(asked, missed, kindOf(missed) - 1, kinds);
    }

    /** An address of IPv4 that was written as one of IPv6 may also lie in a range of those. */
    private static byte @Nullable [] longest(String asked, byte[] key, int mostKind, BitSet kinds) {
        int kind = kinds.previousSetBit(mostKind);
        if (kindOf(key) >= V4 && kind < V4) {
            return asked.indexOf(':') >= 0 ? longest(asked, MAPPED, kindOf(MAPPED), kinds) : null;
        }
        return kind < 0 ? null : cut(key, kind);
    }

    private static int kindOf(byte[] key) {
        return key[0] & 0xFF;
    }

    private static byte[] cut(byte[] key, int kind) {
        int bits = kind >= V4 ? kind - V4 : kind;
        byte[] shorter = Arrays.copyOf(key, 1 + (bits + 7) / Byte.SIZE);
        shorter[shorter.length - 1] &= (byte) (0xFF << (-bits & 7));
        shorter[0] = (byte) kind;
        return shorter;
    }

    private static byte @Nullable [] parse(String text) {
        int slash = text.indexOf('/');
        int end = slash < 0 ? text.length() : slash;
        byte[] key =
                text.length() > MOST_CHARS ? null : text.indexOf(':') < 0 ? parseV4(text, 0, end) : parseV6(text, end);
        if (key != null && slash >= 0) {
            int bits = text.length() - slash > 4 ? -1 : decimal(text, slash + 1, text.length());
            int kind = kindOf(key) >= V4 ? V4 + bits : bits;
            key = bits < 0 || kind > kindOf(key) ? null : cut(key, kind);
        }
        if (key == null
                || kindOf(key) <= kindOf(MAPPED)
                || kindOf(key) >= V4
                || !Arrays.equals(key, 1, MAPPED.length, MAPPED, 1, MAPPED.length)) {
            return key;
        }
        byte[] unmapped = Arrays.copyOfRange(key, MAPPED.length - 1, key.length);
        unmapped[0] = (byte) (V4 + kindOf(key) - kindOf(MAPPED));
        return unmapped;
    }

    /** Four numbers up to 255, none with a leading zero. */
    private static byte @Nullable [] parseV4(String text, int from, int to) {
        byte[] key = {(byte) (V4 + V4_BITS), 0, 0, 0, 0};
        int part = 1;
        int value = -1;
        for (int at = from; at < to; at++) {
            char next = text.charAt(at);
            if (next == '.' && value >= 0 && part < key.length - 1) {
                key[part++] = (byte) value;
                value = -1;
            } else if (next < '0' || next > '9' || value == 0) {
                return null;
            } else if ((value = Math.max(value, 0) * 10 + next - '0') > 255) {
                return null;
            }
        }
        key[part] = (byte) value;
        return part == key.length - 1 && value >= 0 ? key : null;
    }

    private static byte @Nullable [] parseV6(String text, int end) {
        int gap = text.indexOf("::");
        boolean hasGap = gap >= 0 && gap < end;
        byte[] head = groups(text, 0, hasGap ? gap : end, /* mayEndInV4= */ !hasGap);
        byte[] tail = hasGap ? groups(text, gap + 2, end, /* mayEndInV4= */ true) : LocalShape.NO_KEY;
        int bytes = V6_BITS / Byte.SIZE;
        if (head == null || tail == null || (hasGap ? head.length + tail.length >= bytes : head.length != bytes)) {
            return null;
        }
        byte[] key = new byte[1 + bytes];
        key[0] = (byte) V6_BITS;
        System.arraycopy(head, 0, key, 1, head.length);
        System.arraycopy(tail, 0, key, key.length - tail.length, tail.length);
        return key;
    }

    /** The bytes of groups of up to four hexadecimal digits, with colons between them. */
    private static byte @Nullable [] groups(String text, int from, int to, boolean mayEndInV4) {
        byte[] bytes = new byte[MOST_CHARS + Integer.BYTES];
        int count = 0;
        for (int start = from; from < to && start <= to; count += 2) {
            int colon = text.indexOf(':', start);
            int end = colon < 0 || colon > to ? to : colon;
            byte[] v4 = mayEndInV4 && end == to ? parseV4(text, start, end) : null;
            if (v4 != null) {
                System.arraycopy(v4, 1, bytes, count, Integer.BYTES);
                return Arrays.copyOf(bytes, count + Integer.BYTES);
            }
            int value = end - start > 4 ? -1 : number(text, start, end, 16);
            if (value < 0) {
                return null;
            }
            bytes[count] = (byte) (value >>> Byte.SIZE);
            bytes[count + 1] = (byte) value;
            start = end + 1;
        }
        return Arrays.copyOf(bytes, count);
    }

    private static int decimal(String text, int from, int to) {
        return number(text, from, to, 10);
    }

    /** Negative unless it is one or more digits of ASCII. */
    private static int number(String text, int from, int to, int radix) {
        int value = from < to ? 0 : -1;
        for (int at = from; at < to; at++) {
            int digit = text.charAt(at) < 0x80 ? Character.digit(text.charAt(at), radix) : -1;
            if (digit < 0) {
                return -1;
            }
            value = value * radix + digit;
        }
        return value;
    }
}
