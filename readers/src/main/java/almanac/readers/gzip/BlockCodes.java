package almanac.readers.gzip;

import almanac.format.bytes.Words;
import java.util.Arrays;
import java.util.stream.IntStream;

/** The two codes of a deflate block (RFC 1951), as its header states them. One thread at a time. */
final class BlockCodes {
    static final int LENGTH_BITS = 11;
    static final int DISTANCE_BITS = 10;
    static final int DISTANCES_AT = 1 << LENGTH_BITS;

    /** An entry of a length is at least this. One of a byte is negative, and one between ends the block. */
    static final int LEAST_LENGTH_ENTRY = 3 << 16;

    /** A header is wrong, or needs more input. */
    static final int FLAWED = -1;

    static final int CUT = -2;

    private static final int END_OF_BLOCK = 256;
    private static final int MAX_LENGTH_SYMBOLS = 286;
    private static final int MAX_DISTANCE_SYMBOLS = 30;
    private static final int COUNTS_BITS = 14;
    private static final int HEADER_CODE_BITS = 7;
    private static final int[] HEADER_ORDER = {16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15};
    private static final int[] LENGTHS =
            IntStream.range(0, 288).map(BlockCodes::lengthMeaning).toArray();
    private static final int[] DISTANCES =
            IntStream.range(0, 32).map(BlockCodes::distanceMeaning).toArray();

    /** The symbol is in the value's upper byte, and how often it counts in the lower. */
    private static final int[] HEADER_SYMBOLS = IntStream.range(0, HEADER_ORDER.length)
            .map(symbol -> symbol << 24
                    | switch (symbol) {
                        case 16 -> 3 << 16 | 2;
                        case 17 -> 3 << 16 | 3;
                        case 18 -> 11 << 16 | 7;
                        default -> 1 << 16;
                    })
            .toArray();

    /** For four lengths of three bits each, how many of the header's 128 codes they use up. */
    private static final short[] USED_CODES = new short[1 << 12];

    static {
        for (int four = 1; four < USED_CODES.length; four++) {
            USED_CODES[four] = (short) (USED_CODES[four >> 3] + ((128 >> (four & 7)) & 127));
        }
    }

    /** Nobody reads a header into it. */
    static final BlockCodes FIXED = fixed();

    /** Of both codes, since the decoder's loop has no registers for two. */
    final int[] table = new int[DISTANCES_AT + (1 << DISTANCE_BITS)];

    final PrefixCode lengths = new PrefixCode(LENGTHS, table, 0, LENGTH_BITS);
    final PrefixCode distances = new PrefixCode(DISTANCES, table, DISTANCES_AT, DISTANCE_BITS);

    private final PrefixCode ofHeader = new PrefixCode(HEADER_SYMBOLS, table, 0, HEADER_CODE_BITS);
    private final byte[] codeBits = new byte[LENGTHS.length + DISTANCES.length];

    /** Reads what follows a block's type, and returns the bit after it, or else {@link #FLAWED} or {@link #CUT}. */
    int read(byte[] input, int bit, int endBit) {
        int counts = (int) Words.bitsFrom(input, 0, bit);
        int lengthSymbols = 257 + (counts & 31);
        int distanceSymbols = 1 + (counts >> 5 & 31);
        int at = bit + COUNTS_BITS + 3 * headerSymbols(counts);
        if (at > endBit) {
            return CUT;
        }
        long stated = headerLengths(input, bit, counts);
        if (lengthSymbols > MAX_LENGTH_SYMBOLS || distanceSymbols > MAX_DISTANCE_SYMBOLS || !isComplete(stated)) {
            return FLAWED;
        }
        for (int place = 0; place < HEADER_ORDER.length; place++) {
            codeBits[HEADER_ORDER[place]] = (byte) (stated >>> 3 * place & 7);
        }
        ofHeader.build(codeBits, 0, HEADER_ORDER.length);
        at = readCodeBits(input, at, endBit, lengthSymbols + distanceSymbols);
        return at < 0
                        || (codeBits[END_OF_BLOCK] > 0
                                && lengths.build(codeBits, 0, lengthSymbols)
                                && distances.build(codeBits, lengthSymbols, distanceSymbols))
                ? at
                : FLAWED;
    }

    /**
     * The first bit between two at which a block with codes of its own seems to start, or -1. Other data seldom looks like that.
     */
    int search(byte[] input, int fromBit, int toBit, int endBit) {
        int step = 40;
        for (int first = fromBit; first < Math.min(toBit, endBit - 2 * Long.SIZE); first += step) {
            long bits = Words.bitsFrom(input, 0, first);
            long fourOnes = bits & bits >>> 1 & bits >>> 2 & bits >>> 3;
            // The type is 2, and neither count is 30 or 31.
            long starts = ~bits >>> 1 & bits >>> 2 & ~(fourOnes >>> 4 | fourOnes >>> 9) & ~(-1L << step);
            for (; starts != 0; starts &= starts - 1) {
                int header = Long.numberOfTrailingZeros(starts) + Inflation.TYPE_BITS;
                if (isComplete(headerLengths(input, first + header, (int) (bits >>> header)))
                        && read(input, first + header, endBit) >= 0) {
                    return first + header - Inflation.TYPE_BITS;
                }
            }
        }
        return -1;
    }

    private int readCodeBits(byte[] input, int bit, int endBit, int symbols) {
        for (int symbol = 0; symbol < symbols; ) {
            long bits = Words.bitsFrom(input, 0, bit);
            int entry = table[(int) bits & ~(-1 << HEADER_CODE_BITS)];
            bit += PrefixCode.bitsOf(entry);
            if (bit > endBit) {
                return CUT;
            }
            int kind = entry >>> 24;
            int end = symbol + (PrefixCode.valueOf(entry, bits) & 0xff);
            if (end > symbols || (kind == 16 && symbol == 0)) {
                return FLAWED;
            }
            byte length = kind < 16 ? (byte) kind : kind == 16 ? codeBits[symbol - 1] : 0;
            while (symbol < end) {
                codeBits[symbol++] = length;
            }
        }
        return bit;
    }

    private static int headerSymbols(int counts) {
        return 4 + (counts >> 10 & 15);
    }

    private static long headerLengths(byte[] input, int bit, int counts) {
        return Words.bitsFrom(input, 0, bit + COUNTS_BITS) & ~(-1L << 3 * headerSymbols(counts));
    }

    private static boolean isComplete(long lengths) {
        return USED_CODES[(int) lengths & 0xfff]
                        + USED_CODES[(int) (lengths >>> 12) & 0xfff]
                        + USED_CODES[(int) (lengths >>> 24) & 0xfff]
                        + USED_CODES[(int) (lengths >>> 36) & 0xfff]
                        + USED_CODES[(int) (lengths >>> 48) & 0xfff]
                == 128;
    }

    private static int lengthMeaning(int symbol) {
        if (symbol <= END_OF_BLOCK) {
            return (symbol < END_OF_BLOCK ? Stretch.WINDOW + symbol : 1) << 16;
        }
        int rank = symbol - END_OF_BLOCK - 1;
        int extra = rank / 4 - 1;
        if (rank >= 28) {
            return rank == 28 ? Stretch.LONGEST_COPY << 16 : 0;
        }
        return extra <= 0 ? (3 + rank) << 16 : (3 + ((4 + rank % 4) << extra)) << 16 | extra;
    }

    private static int distanceMeaning(int symbol) {
        if (symbol >= MAX_DISTANCE_SYMBOLS) {
            return 0;
        }
        int extra = symbol / 2 - 1;
        return extra <= 0 ? (1 + symbol) << 16 : (1 + ((2 + symbol % 2) << extra)) << 16 | extra;
    }

    private static BlockCodes fixed() {
        BlockCodes codes = new BlockCodes();
        Arrays.fill(codes.codeBits, (byte) 5);
        Arrays.fill(codes.codeBits, 0, LENGTHS.length, (byte) 8);
        Arrays.fill(codes.codeBits, 144, 256, (byte) 9);
        Arrays.fill(codes.codeBits, 256, 280, (byte) 7);
        codes.lengths.build(codes.codeBits, 0, LENGTHS.length);
        codes.distances.build(codes.codeBits, LENGTHS.length, DISTANCES.length);
        return codes;
    }
}
