package almanac.format.cells;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.format.bytes.Encoder;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Turns the other ways in which files write a range of addresses into prefixes, each in its stored form. */
public final class IpPrefixes {
    private static final Pattern NUMBER = Pattern.compile("\\d{1,39}");
    private static final Pattern LENGTH = Pattern.compile("/?\\d{1,3}");

    /** An address, and the bits of its family. */
    private record Point(BigInteger value, int bits) {}

    private IpPrefixes() {}

    /**
     * The fewest that hold just the addresses from the first to the last, in order. There are none unless those are two
     * addresses of one family, or two whole numbers, which stand for IPv4 if both fit that.
     */
    public static List<String> between(String first, String last) {
        if (isNumber(first) && isNumber(last)) {
            BigInteger end = new BigInteger(last);
            int bits = end.bitLength() <= IpRange.V4_BITS ? IpRange.V4_BITS : IpRange.V6_BITS;
            return end.bitLength() > bits ? List.of() : cover(new BigInteger(first), end, bits);
        }
        Point start = pointOf(first);
        Point end = pointOf(last);
        return start == null || end == null || start.bits != end.bits
                ? List.of()
                : cover(start.value, end.value, start.bits);
    }

    /** The one of a network and its length or netmask, or none if they are not that. */
    public static List<String> ofNetwork(String network, String lengthOrMask) {
        Point address = pointOf(network);
        int hostBits = address == null ? -1 : hostBits(lengthOrMask, address.bits);
        return address == null || hostBits < 0 ? List.of() : List.of(prefix(address.value, hostBits, address.bits));
    }

    /** A valid key, with the length that it has as a single address if it is written without one. */
    public static String withLength(String key) {
        return key.contains("/") ? key : key + (key.contains(":") ? "/128" : "/32");
    }

    public static boolean isAddress(String text) {
        return pointOf(text) != null;
    }

    public static boolean isNumber(String text) {
        return NUMBER.matcher(text).matches();
    }

    /** Negative unless it is a length or a netmask. */
    private static int hostBits(String lengthOrMask, int bits) {
        if (LENGTH.matcher(lengthOrMask).matches()) {
            return bits - Integer.parseInt(lengthOrMask.replace("/", ""));
        }
        Point mask = pointOf(lengthOrMask);
        if (mask == null || mask.bits != bits) {
            return -1;
        }
        BigInteger addresses = BigInteger.ONE.shiftLeft(bits).subtract(mask.value);
        return addresses.bitCount() == 1 ? addresses.getLowestSetBit() : -1;
    }

    private static List<String> cover(BigInteger first, BigInteger last, int bits) {
        List<String> prefixes = new ArrayList<>();
        for (BigInteger at = first; at.compareTo(last) <= 0; ) {
            int fitting = last.subtract(at).add(BigInteger.ONE).bitLength() - 1;
            int hostBits = at.signum() == 0 ? fitting : Math.min(fitting, at.getLowestSetBit());
            prefixes.add(prefix(at, hostBits, bits));
            at = at.add(BigInteger.ONE.shiftLeft(hostBits));
        }
        return prefixes;
    }

    private static String prefix(BigInteger address, int hostBits, int bits) {
        BigInteger all = address.shiftLeft(IpRange.V6_BITS - bits);
        Encoder text = new Encoder();
        new IpRange(all.shiftRight(Long.SIZE).longValue(), all.longValue(), bits, bits == IpRange.V4_BITS, false)
                .cutTo(bits - hostBits)
                .unmapped()
                .write(text);
        return new String(text.array(), 0, text.size(), UTF_8);
    }

    /** In the family that it is written in. Null unless it is an address. */
    private static @Nullable Point pointOf(String address) {
        byte[] text = address.getBytes(UTF_8);
        IpRange parsed = IpRange.parseAddress(text, 0, text.length);
        if (parsed == null) {
            return null;
        }
        byte[] all = ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(parsed.high())
                .putLong(parsed.low())
                .array();
        return new Point(new BigInteger(1, all).shiftRight(IpRange.V6_BITS - parsed.length()), parsed.length());
    }
}
