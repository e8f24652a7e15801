package almanac.readers.zstd;

import static almanac.readers.zstd.Frame.require;

import almanac.format.bytes.Words;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** How one of the three numbers of a block's sequences is coded, by finite state entropy (RFC 8878, 4.1). Immutable. */
final class CodeTable {
    static final int SHORTEST_MATCH = 3;
    static final int MOST_STATES = 512;

    /** In the order of a block's tables. */
    @SuppressWarnings("ImmutableEnumChecker")
    enum Kind {
        LITERAL_LENGTH(
                9,
                0,
                16,
                "1 1 1 1 2 2 3 3 4 6 7 8 9 10 11 12 13 14 15 16",
                "4 3" + " 2".repeat(11) + " 1 1 1" + " 2".repeat(9) + " 3 2" + " 1".repeat(5) + " -1".repeat(4)),
        /** Any offset beyond the largest window is damage, so the bits of the longest needn't be read. */
        OFFSET(
                8,
                1,
                1,
                "1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23" + " 0".repeat(8),
                "1 1 1 1 1 1 2 2 2" + " 1".repeat(15) + " -1".repeat(5)),
        MATCH_LENGTH(
                9,
                SHORTEST_MATCH,
                32,
                "1 1 1 1 2 2 3 3 4 4 5 7 8 9 10 11 12 13 14 15 16",
                "1 4 3" + " 2".repeat(6) + " 1".repeat(37) + " -1".repeat(7));

        private final int mostStateBits;

        // For each symbol: the least number that it stands for, and the bits of what is added to that.
        private final int[] bases;
        private final int[] extraBits;

        private final int[] usualShares;

        Kind(int mostStateBits, int least, int exactSymbols, String otherExtraBits, String usualShares) {
            this.mostStateBits = mostStateBits;
            this.usualShares = numbers(usualShares).toArray();
            extraBits = IntStream.concat(IntStream.of(new int[exactSymbols]), numbers(otherExtraBits))
                    .toArray();
            bases = new int[extraBits.length];
            for (int symbol = 0; symbol < bases.length; symbol++) {
                bases[symbol] = symbol == 0 ? least : bases[symbol - 1] + (1 << extraBits[symbol - 1]);
            }
        }

        private static IntStream numbers(String list) {
            return Arrays.stream(list.split(" ")).mapToInt(Integer::parseInt);
        }
    }

    private final Kind kind;

    /** How many states each symbol has. One with -1 is rarer than that, and has one of the last. */
    private final int[] shares;

    private CodeTable(Kind kind, int[] shares) {
        this.kind = kind;
        this.shares = shares;
    }

    static CodeTable read(Kind kind, int mode, ByteBuffer from, @Nullable CodeTable before) {
        if (mode == 3 && before != null) {
            return before;
        }
        int[] shares = mode == 0 ? kind.usualShares : new int[kind.bases.length];
        switch (mode) {
            case 0 -> {}
            case 1 -> shares[from.get() & 0xff] = 1;
            case 2 -> readShares(from, kind.mostStateBits, shares);
            default -> throw Frame.damaged();
        }
        return new CodeTable(kind, shares);
    }

    /** Writes an entry for each state from an index on, which is then the first state's number. Returns the bits of a state. */
    int fill(long[] entries, int first) {
        int states = 0;
        for (int share : shares) {
            states += Math.abs(share);
        }
        int[] turns = new int[shares.length];
        int rare = states;
        for (int symbol = 0; symbol < shares.length; symbol++) {
            turns[symbol] = Math.abs(shares[symbol]);
            if (shares[symbol] < 0) {
                entries[first + --rare] = symbol;
            }
        }
        for (int symbol = 0, state = 0; symbol < shares.length; symbol++) {
            for (int left = shares[symbol]; left > 0; left--) {
                entries[first + state] = symbol;
                do {
                    state = (state + states / 2 + states / 8 + 3) & (states - 1);
                } while (state >= rare);
            }
        }
        for (int state = first; state < first + states; state++) {
            int symbol = (int) entries[state];
            int turn = turns[symbol]++;
            int bits = Words.width(states) - Words.width(turn);
            long next = (long) first + (turn << bits) - states;
            entries[state] = (long) kind.bases[symbol] << 32 | next << 16 | kind.extraBits[symbol] << 8 | bits;
        }
        return Integer.numberOfTrailingZeros(states);
    }

    static int extraBits(long entry) {
        return (int) entry >> 8 & 0xff;
    }

    static int number(long entry, long bits) {
        return (int) (entry >>> 32) + ((int) bits & ~(-1 << extraBits(entry)));
    }

    static int stateBits(long entry) {
        return (int) entry & 0xff;
    }

    static int nextState(long entry, long bits) {
        return ((int) entry >>> 16) + ((int) bits & ~(-1 << (int) entry));
    }

    @SuppressWarnings("ByteBufferBackingArray") // It wraps a whole array.
    private static void readShares(ByteBuffer from, int mostStateBits, int[] shares) {
        byte[] bytes = from.array();
        int start = from.position();
        int stateBits = 5 + (bytes[start] & 15);
        require(stateBits <= mostStateBits);
        int bit = 4;
        for (int symbol = 0, left = 1 << stateBits; left > 0; ) {
            // The values up to one more than what is left need so many bits. The lowest make do with one less.
            int width = Words.width(left + 1L);
            int half = 1 << (width - 1);
            int shortValues = 2 * half - 2 - left;
            int value = (int) Words.bitsFrom(bytes, start, bit) & (2 * half - 1);
            boolean isShort = value % half < shortValues;
            bit += isShort ? width - 1 : width;
            int share = (isShort || value < half ? value % half : value - shortValues) - 1;
            shares[symbol++] = share;
            left -= Math.abs(share);
            for (int zeros = 3; share == 0 && zeros == 3; bit += 2) {
                zeros = (int) Words.bitsFrom(bytes, start, bit) & 3;
                symbol += zeros;
            }
        }
        require(Math.ceilDiv(bit, Byte.SIZE) <= from.remaining());
        from.position(start + Math.ceilDiv(bit, Byte.SIZE));
    }
}
