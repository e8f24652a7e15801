package almanac.format.codec;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.bytes.Words;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Compresses text so that each cell can be read alone: a byte stands for one of up to 255 symbols of 1 to 8 bytes. The
 * scheme is FSST (Boncz, Neumann and Leis, 2020). Immutable.
 */
final class Symbols {
    /** The byte after this code stands for itself. */
    static final int ESCAPE = 255;

    static final Symbols NONE = new Symbols(List.of());

    /** UTF-8 never has this byte. No symbol does either, so none reaches from a cell that it follows into the next. */
    static final byte SEPARATOR = -1;

    /** Unpacking writes so far beyond its end, if the array has room. */
    static final int OVERRUN_BYTES = Long.BYTES * Long.BYTES;

    private static final int SLOT_BITS = 12;
    private static final int PAIRS = 1 << 16;

    /** Its bytes are a word's first, and the others are 0. */
    record Symbol(long word, int length) {
        boolean isLong() {
            return length > 2;
        }
    }

    private final int count;

    // Filled up to a power of two, so that a mask can stand in for the check of a code's bounds.
    private final long[] words;
    private final byte[] lengths;

    /** Made when first needed, since a copy never packs. Threads may race to make it: its fields are final. */
    private @Nullable Matcher matcher;

    /** They pack best with the longest first. */
    Symbols(List<Symbol> symbols) {
        count = symbols.size();
        words = new long[1 << Words.width(count)];
        lengths = new byte[words.length];
        for (int code = 0; code < count; code++) {
            words[code] = symbols.get(code).word();
            lengths[code] = (byte) symbols.get(code).length();
        }
    }

    boolean isEmpty() {
        return count == 0;
    }

    Symbol symbol(int code) {
        return new Symbol(words[code], lengths[code]);
    }

    Matcher matcher() {
        Matcher made = matcher;
        if (made == null) {
            made = new Matcher(this);
            matcher = made;
        }
        return made;
    }

    /** Fills {@code out} between two offsets, and returns the end of the codes that it took. It takes eight at a time, since the end of a shorter loop can't be predicted. */
    int unpack(byte[] codes, int from, byte[] out, int at, int end) {
        long[] words = this.words;
        byte[] lengths = this.lengths;
        while (at < end) {
            long eight =
                    from <= codes.length - Long.BYTES && at <= out.length - OVERRUN_BYTES ? Words.get(codes, from) : -1;
            if (escapesIn(eight) == 0) {
                for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
                    int code = (int) (eight >>> shift);
                    from -= (at - end) >> 31;
                    Words.set(out, at, words[code & (words.length - 1)]);
                    at += lengths[code & (lengths.length - 1)];
                }
                continue;
            }
            int code;
            while (at < end && (code = codes[from++] & 0xff) != ESCAPE) {
                Words.set(out, at, words[code]);
                at += lengths[code];
            }
            if (at < end) {
                out[at++] = codes[from++];
            }
        }
        return from;
    }

    /** Sets the top bit of the first escape among eight codes, and of none before it. */
    static long escapesIn(long codes) {
        return (~codes - Words.ONES) & codes & Words.ONES << 7;
    }

    void encode(Encoder out) {
        out.number(count);
        byte[] bytes = new byte[Long.BYTES];
        for (int code = 0; code < count; code++) {
            Words.set(bytes, 0, words[code]);
            out.number(lengths[code]).raw(bytes, 0, lengths[code]);
        }
    }

    static Symbols decode(Decoder in) {
        return new Symbols(in.list(from -> {
            byte[] bytes = from.bytes();
            return new Symbol(Words.get(Arrays.copyOf(bytes, Long.BYTES), 0), bytes.length);
        }));
    }

    /**
     * Of a long symbol, by its first three bytes. A matcher finds only one in each slot, so a learner offers no second. Words that
     * differ only in their lowest 12 bits have different slots.
     */
    static int slot(long word) {
        return (int) word * (0x9e3001 << 8) >>> -SLOT_BITS;
    }

    /**
     * Finds the symbol with which a text goes on. It has no branch, since none could be predicted. A <em>match</em> is a code above
     * four bits of length.
     */
    static final class Matcher {
        private static final int SLOTS = 1 << SLOT_BITS;

        private static final int CODES = ESCAPE + 1;

        /** For each two bytes, the code of both or else of the first. */
        final byte[] pairs = new byte[PAIRS];

        /** Each slot's long symbol, with its match in place of the bits that the slot vouches for. Then each code's match. */
        final long[] table = new long[SLOTS + CODES];

        private Matcher(Symbols symbols) {
            Arrays.fill(pairs, (byte) ESCAPE);
            Arrays.fill(table, ESCAPE << 4 | 1);
            for (int code = symbols.count - 1; code >= 0; code--) {
                Symbol symbol = symbols.symbol(code);
                int match = code << 4 | symbol.length();
                table[SLOTS + code] = match;
                if (symbol.isLong()) {
                    table[slot(symbol.word())] = (symbol.word() & -SLOTS) | match;
                } else {
                    for (int pair = (int) symbol.word(); pair < PAIRS; pair += 1 << (Byte.SIZE * symbol.length())) {
                        pairs[pair] = (byte) code;
                    }
                }
            }
        }

        /** That of the longest symbol with which a word starts. */
        int code(long word) {
            return codeOf(match(pairs, table, word));
        }

        static int match(byte[] pairs, long[] table, long word) {
            long entry = table[slot(word)];
            int longer = (int) entry & (SLOTS - 1);
            // Modulo 64, that shift is 64 less the symbol's bits.
            long differs = ((word ^ entry) & -SLOTS) << (longer * 56);
            return Math.min(
                    Long.bitCount(differs) << SLOT_BITS | longer, (int) table[SLOTS + (pairs[(char) word] & 0xff)]);
        }

        static int codeOf(int match) {
            return match >> 4;
        }

        static int lengthOf(int match) {
            return match & 15;
        }
    }
}
