package almanac.format.block;

import almanac.format.Decoder;
import almanac.format.Encoder;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** For columns in which some cells are common. The code is the cell's number, from 1. */
final class Dictionary implements Form {
    static final int NUMBER = 0;
    static final int MAX_CODE_BITS = 12;

    /** Its length is then one byte. */
    static final int MAX_CELL_BYTES = 127;

    /** Takes no bits, and leaves every cell to the tail: the form of free text. */
    static final Dictionary EMPTY = new Dictionary(List.of());

    private static final int SHORT_BYTES = 2 * Long.BYTES - 1;
    private static final Hasher64 LONG_CELL_HASH = Hashing.komihash5_0();

    /** Each with its length. */
    private final byte[] cells;

    /** By code, and then the end. */
    private final int[] starts;

    private final int longest;

    /** Made when first needed, since a copy never packs. Threads may race to make it: its fields are final. */
    private @Nullable Codes codes;

    Dictionary(List<byte[]> entries) {
        Encoder all = new Encoder();
        starts = new int[entries.size() + 2];
        for (int entry = 0; entry < entries.size(); entry++) {
            starts[entry + 2] = all.bytes(entries.get(entry)).size();
        }
        cells = Arrays.copyOf(all.array(), all.size() + 2 * Long.BYTES);
        longest = entries.stream().mapToInt(cell -> cell.length).max().orElse(0);
    }

    @Override
    public int codeBits() {
        return Words.width(size());
    }

    @Override
    public int bits() {
        return codeBits();
    }

    @Override
    public int longest() {
        return longest;
    }

    @Override
    public void pack(Batch batch, int bit) {
        if (size() == 0) {
            Arrays.fill(batch.codes, 0);
            return;
        }
        Codes known = codes;
        if (known == null) {
            known = new Codes();
            codes = known;
        }
        known.find(batch.chunk.text(), batch.starts, batch.lengths, batch.codes, batch.rows);
    }

    /** Writes the cell with its length, and returns the end. It may write over 16 bytes in any case. */
    int unpack(int code, byte[] out, int at) {
        byte[] cells = this.cells;
        int from = starts[code];
        long first = Words.get(cells, from);
        int bytes = 1 + (byte) first;
        Words.set(out, at, first);
        Words.set(out, at + Long.BYTES, Words.get(cells, from + Long.BYTES));
        if (bytes > 2 * Long.BYTES) {
            System.arraycopy(cells, from, out, at, bytes);
        }
        return at + bytes;
    }

    @Override
    public void encode(Encoder out) {
        out.number(NUMBER).number(size()).raw(cells, 0, starts[size() + 1]);
    }

    static Dictionary decode(Decoder in) {
        return new Dictionary(in.list(Decoder::bytes));
    }

    private int size() {
        return starts.length - 2;
    }

    /** A hash table of the cells. Two words hold all of a short cell and its length, and nothing equals those of a long one. */
    private final class Codes {
        private static final int SPARE_BITS = 5;

        /** For each length up to that of a long cell, the masks of the two words. */
        private static final long[] MASKS = new long[2 * (SHORT_BYTES + 2)];

        static {
            Arrays.setAll(MASKS, at -> Words.firstBytes(Math.min(at / 2, SHORT_BYTES) - at % 2 * Long.BYTES));
        }

        private final int slotBits = codeBits() + SPARE_BITS;
        private final char[] slots = new char[1 << slotBits];
        private final long[] words = new long[2 * (size() + 1)];

        Codes() {
            for (int code = 1; code <= size(); code++) {
                int start = starts[code] + 1;
                int length = cells[start - 1];
                boolean isLong = length > SHORT_BYTES;
                words[2 * code] = isLong ? -1 : first(cells, start, length);
                words[2 * code + 1] = isLong ? -1 : second(cells, start, length);
                int slot = isLong ? longSlot(cells, start, length) : slot(words[2 * code], words[2 * code + 1]);
                while (slots[slot & (slots.length - 1)] != 0) {
                    slot++;
                }
                slots[slot & (slots.length - 1)] = (char) code;
            }
        }

        void find(byte[] text, int[] cellStarts, int[] lengths, long[] found, int rows) {
            findShort(text, cellStarts, lengths, found, rows);
            for (int row = doubtful(lengths, found, 0, rows); row < rows; row = doubtful(lengths, found, row + 1, rows)) {
                found[row] = search(text, cellStarts[row], lengths[row]);
            }
        }

        /** Looks in one slot, and gives a negative number if another cell is there. It has no branch and no call. */
        private void findShort(byte[] text, int[] cellStarts, int[] lengths, long[] found, int rows) {
            char[] slots = this.slots;
            long[] words = this.words;
            for (int row = 0; row < rows; row++) {
                int length = Math.min(lengths[row], SHORT_BYTES + 1);
                long first = first(text, cellStarts[row], length);
                long second = second(text, cellStarts[row], length);
                int code = slots[slot(first, second)];
                found[row] = code - 2L * code * Long.bitCount((words[2 * code] ^ first) | (words[2 * code + 1] ^ second));
            }
        }

        private int doubtful(int[] lengths, long[] found, int first, int rows) {
            int most = longest;
            int row = first;
            while (row < rows && (found[row] | ((SHORT_BYTES - lengths[row]) & ~(most - lengths[row]))) >= 0) {
                row++;
            }
            return row;
        }

        private int search(byte[] text, int start, int length) {
            if (length > longest) {
                return 0;
            }
            int slot = length > SHORT_BYTES
                    ? longSlot(text, start, length)
                    : slot(first(text, start, length), second(text, start, length));
            for (; ; slot++) {
                int code = slots[slot & (slots.length - 1)];
                if (code == 0 || Arrays.equals(cells, starts[code] + 1, starts[code + 1], text, start, start + length)) {
                    return code;
                }
            }
        }

        private static long first(byte[] text, int start, int length) {
            return Words.get(text, start) & MASKS[2 * length];
        }

        private static long second(byte[] text, int start, int length) {
            return (Words.get(text, start + Long.BYTES) & MASKS[2 * length + 1]) | (long) length << 56;
        }

        private int slot(long first, long second) {
            return (int) ((first * 0x9e3779b97f4a7c15L + second * 0xbf58476d1ce4e5b9L) >>> -slotBits);
        }

        private int longSlot(byte[] text, int start, int length) {
            return (int) (LONG_CELL_HASH.hashBytesToLong(text, start, length) >>> -slotBits);
        }
    }
}
