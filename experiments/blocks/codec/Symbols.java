package almanac.format.block;

import almanac.format.Decoder;
import almanac.format.Encoder;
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

    private static final int SLOT_BITS = 12;
    private static final int PAIRS = 1 << 16;

    /** Its bytes are a word's first, and the others are 0. */
    record Symbol(long word, int length) {
        boolean isLong() {
            return length > 2;
        }
    }

    private final long[] words;
    private final byte[] lengths;

    /** Made when first needed, since a copy never packs. Threads may race to make it: its fields are final. */
    private @Nullable Matcher matcher;

    /** They pack best with the longest first. */
    Symbols(List<Symbol> symbols) {
        words = new long[symbols.size()];
        lengths = new byte[symbols.size()];
        for (int code = 0; code < words.length; code++) {
            words[code] = symbols.get(code).word();
            lengths[code] = (byte) symbols.get(code).length();
        }
    }

    boolean isEmpty() {
        return words.length == 0;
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

    /** Fills {@code out} between two offsets, and returns the end of the codes that it took. */
    int unpack(byte[] codes, int from, byte[] out, int at, int end) {
        long[] words = this.words;
        byte[] lengths = this.lengths;
        while (at < end) {
            int code = codes[from++] & 0xff;
            if (code == ESCAPE) {
                out[at++] = codes[from++];
            } else {
                Words.set(out, at, words[code]);
                at += lengths[code];
            }
        }
        return from;
    }

    void encode(Encoder out) {
        out.number(words.length);
        byte[] bytes = new byte[Long.BYTES];
        for (int code = 0; code < words.length; code++) {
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

    /** Of a long symbol, by its first three bytes. A matcher finds only one in each slot, so a learner offers no second. */
    static int slot(long word) {
        return (int) word * (0x9e3779b1 << 8) >>> -SLOT_BITS;
    }

    /**
     * Turns text into codes. A step has no branch, since none could be predicted, but must wait for the step before it. So
     * several stretches of the text are coded side by side.
     */
    static final class Matcher {
        static final int STRETCHES = 8;

        private static final int LONGS_PER_CODE = 4;

        /** For each two bytes, the code of both or else of the first. Then for each slot, that of its long symbol. */
        private final byte[] codes = new byte[PAIRS + (1 << SLOT_BITS)];

        /** For each code its word, the mask of that, and what it adds to a cursor. */
        private final long[] table = new long[LONGS_PER_CODE * (ESCAPE + 1)];

        private Matcher(Symbols symbols) {
            Arrays.fill(codes, (byte) ESCAPE);
            table[LONGS_PER_CODE * ESCAPE + 2] = cursor(1);
            for (int code = symbols.words.length - 1; code >= 0; code--) {
                Symbol symbol = symbols.symbol(code);
                table[LONGS_PER_CODE * code] = symbol.word();
                table[LONGS_PER_CODE * code + 1] = Words.firstBytes(symbol.length());
                table[LONGS_PER_CODE * code + 2] = 1L << 32 | symbol.length();
                if (symbol.isLong()) {
                    codes[PAIRS + slot(symbol.word())] = (byte) code;
                } else {
                    for (int pair = (int) symbol.word(); pair < PAIRS; pair += 1 << (Byte.SIZE * symbol.length())) {
                        codes[pair] = (byte) code;
                    }
                }
            }
        }

        /** That of the longest symbol with which a word starts. */
        int code(long word) {
            return code(codes, table, word);
        }

        /**
         * Codes the stretches between some bounds, each of which ends with a separator. {@code out} has twice the text's
         * room from {@code first} on. For each offset at which a symbol starts, {@code offsets} is told where its code is.
         */
        void pack(byte[] text, int[] bounds, byte[] out, int first, int[] offsets) {
            long[] cursors = new long[STRETCHES];
            Arrays.setAll(cursors, stretch -> cursor(bounds[stretch]) + ((long) first << 32));
            for (int steps = safeSteps(cursors, bounds); steps > 0; steps = safeSteps(cursors, bounds)) {
                stepAll(text, cursors, steps, out, offsets);
            }
            for (int stretch = 0; stretch < STRETCHES; stretch++) {
                for (long cursor = cursors[stretch]; (int) cursor < bounds[stretch + 1]; ) {
                    cursor = step(codes, table, text, cursor, out, offsets);
                }
            }
        }

        private static int safeSteps(long[] cursors, int[] bounds) {
            int least = Integer.MAX_VALUE;
            for (int stretch = 0; stretch < STRETCHES; stretch++) {
                least = Math.min(least, bounds[stretch + 1] - (int) cursors[stretch]);
            }
            return Math.ceilDiv(least, Long.BYTES);
        }

        private void stepAll(byte[] text, long[] cursors, int steps, byte[] out, int[] offsets) {
            byte[] codes = this.codes;
            long[] table = this.table;
            for (int turn = 0; turn < STRETCHES * steps; turn++) {
                int stretch = turn & (STRETCHES - 1);
                cursors[stretch] = step(codes, table, text, cursors[stretch], out, offsets);
            }
        }

        private static long step(byte[] codes, long[] table, byte[] text, long cursor, byte[] out, int[] offsets) {
            long word = Words.get(text, (int) cursor);
            int code = code(codes, table, word);
            int at = (int) (cursor >>> 32);
            offsets[(int) cursor] = at;
            Words.setShort(out, at, (short) (code | word << 8));
            return cursor + table[LONGS_PER_CODE * code + 2];
        }

        private static int code(byte[] codes, long[] table, long word) {
            int longer = codes[PAIRS + slot(word)] & 0xff;
            long differs = (word & table[LONGS_PER_CODE * longer + 1]) ^ table[LONGS_PER_CODE * longer];
            return Math.min(Long.bitCount(differs) << 8 | longer, codes[(char) word] & 0xff);
        }

        /** An offset in the text, and above it one in the codes. */
        private static long cursor(int offset) {
            return (2L * offset) << 32 | offset;
        }
    }
}
