package almanac.format.codec;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.bytes.Words;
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

    /** Each with its length. */
    private final byte[] cells;

    /** By code, and then the end. */
    private final int[] starts;

    private final int longest;

    /** Made when first needed, since a copy never packs. Threads may race to make it: its fields are final. */
    private @Nullable CellCodes codes;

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
        CellCodes known = codes;
        if (known == null) {
            known = new CellCodes(cells, starts, longest);
            codes = known;
        }
        known.find(batch);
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
}
