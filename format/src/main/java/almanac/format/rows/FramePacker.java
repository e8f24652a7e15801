package almanac.format.rows;

import almanac.format.bytes.Encoder;
import almanac.format.bytes.LittleEndian;
import almanac.format.keyed.FileLayout;
import com.github.luben.zstd.ZstdCompressCtx;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Packs frames as {@link FrameForm} describes, and uses its arrays again. One thread at a time. */
final class FramePacker {
    /** With fewer, what describes the columns outweighs what they save. */
    private static final int LEAST_ROWS = 256;

    /** A look at so many rows rules out most columns whose bits vary too much. */
    private static final int SAMPLED_ROWS = 32;

    /** About what Zstandard needs for a byte of text that doesn't repeat. */
    private static final double TEXT_BITS_PER_BYTE = 4.5;

    /** A dictionary wouldn't be much smaller than so many bits for each cell. */
    private static final int FEW_BITS = 10;

    private static final int MAX_ENTRIES = 1024;
    private static final int SLOT_BITS = 13;

    private final Encoder text = new Encoder();
    private final short[] slots = new short[1 << SLOT_BITS];
    private final int[] entryRows = new int[MAX_ENTRIES];
    private final long[] masks = new long[FrameForm.words(FrameForm.MAX_LENGTH)];
    private final long[] constants = new long[masks.length];
    private byte[] records = new byte[0];
    private int rows;
    private int[] ends = new int[0];
    private long[] numbers = new long[0];
    private int[] everyRow = new int[0];

    // The column in hand.
    private int[] starts = new int[0];
    private byte[] lengths = new byte[0];
    private int shortest;
    private int longest;
    private int cellBytes;

    void pack(byte[] source, int length, int count, ZstdCompressCtx zstd, Encoder out) {
        int start = out.size();
        if (count < LEAST_ROWS || !packColumns(source, length, count, zstd, out)) {
            compress(source, length, zstd, out.cutTo(start).number(0));
        }
    }

    /** Returns false unless all the records are short, and have the same number of cells. */
    private boolean packColumns(byte[] source, int length, int count, ZstdCompressCtx zstd, Encoder out) {
        boolean isPadded = source.length >= length + FrameForm.PADDING_BYTES;
        records = isPadded ? source : Arrays.copyOf(source, length + FrameForm.PADDING_BYTES);
        rows = count;
        if (ends.length < count) {
            ends = new int[2 * count];
            starts = new int[ends.length];
            lengths = new byte[ends.length];
            numbers = new long[ends.length];
            everyRow = IntStream.range(0, ends.length).toArray();
        }
        if (!findKeys()) {
            return false;
        }
        int columns = 1;
        for (int at = starts[0] + lengths[0]; at < ends[0]; at += 1 + (records[at] & 0xff)) {
            columns++;
        }
        out.number(count).number(columns);
        for (int column = 0; column < columns; column++) {
            if (column > 0 && !findNextCells()) {
                return false;
            }
            packColumn(zstd, out);
        }
        out.word(0);
        return areAtEnds();
    }

    private boolean findKeys() {
        byte[] bytes = records;
        for (int row = 0, at = 0; row < rows; row++) {
            int key = bytes[at];
            int value = bytes[at + 1];
            if ((key | value) < 0) {
                return false;
            }
            starts[row] = at + 2;
            lengths[row] = (byte) key;
            at += 2 + key + value;
            ends[row] = at;
        }
        return true;
    }

    private boolean findNextCells() {
        int signs = 0;
        for (int row = 0; row < rows; row++) {
            int start = starts[row] + lengths[row] + 1;
            byte length = records[start - 1];
            starts[row] = start;
            lengths[row] = length;
            signs |= length | ends[row] - start - length;
        }
        return signs >= 0;
    }

    private boolean areAtEnds() {
        int differences = 0;
        for (int row = 0; row < rows; row++) {
            differences |= ends[row] - starts[row] - lengths[row];
        }
        return differences == 0;
    }

    private void packColumn(ZstdCompressCtx zstd, Encoder out) {
        measure();
        int mostBits = (int) (TEXT_BITS_PER_BYTE * (cellBytes + rows) / rows);
        int bits = varyingBits(SAMPLED_ROWS) <= mostBits ? varyingBits(rows) : Integer.MAX_VALUE;
        int entries = bits <= Math.min(FEW_BITS, mostBits) ? 0 : numberCells();
        if (entries > 0) {
            out.number(FrameForm.DICTIONARY.ordinal()).number(entries);
            writeText(entryRows, entries, zstd, out);
            BitStream.write(numbers, rows, BitStream.maskFor(entries - 1), out);
        } else if (bits <= mostBits) {
            writeBits(out.number(FrameForm.BITS.ordinal()));
        } else {

            writeText(everyRow, rows, zstd, out.number(FrameForm.TEXT.ordinal()));
        }
    }

    private void measure() {
        int least = FrameForm.MAX_LENGTH;
        int most = 0;
        int sum = 0;
        for (int row = 0; row < rows; row++) {
            least = Math.min(least, lengths[row]);
            most = Math.max(most, lengths[row]);
            sum += lengths[row];
        }
        shortest = least;
        longest = most;
        cellBytes = sum;
    }

    /** Sets the masks and constants by the first so many rows, and returns the bits that a cell then takes. */
    private int varyingBits(int count) {
        int model = 0;
        while (lengths[model] != longest) {
            model++;
        }
        int bits = Long.bitCount(BitStream.maskFor(longest - shortest));
        for (int word = 0; word < FrameForm.words(longest); word++) {
            int offset = word * Long.BYTES;
            long first = word(model, offset);
            long mask = 0;
            for (int row = 0; row < count; row++) {
                mask |= ((long) LittleEndian.LONGS.get(records, starts[row] + offset) ^ first)
                        & FrameForm.firstBytes(lengths[row] - offset);
            }
            if (Long.bitCount(mask) > BitStream.MAX_WIDTH) {
                return Integer.MAX_VALUE;
            }
            masks[word] = mask;
            constants[word] = first & ~mask;
            bits += Long.bitCount(mask);
        }
        return bits;
    }

    private void writeBits(Encoder out) {
        int words = FrameForm.words(longest);
        out.number(shortest).number(longest);
        for (int word = 0; word < words; word++) {
            out.word(masks[word]).word(constants[word]);
        }
        if (longest > shortest) {
            for (int row = 0; row < rows; row++) {
                numbers[row] = (long) lengths[row] - shortest;
            }
            BitStream.write(numbers, rows, BitStream.maskFor(longest - shortest), out);
        }
        for (int word = 0; word < words; word++) {
            if (masks[word] != 0) {
                gather(word * Long.BYTES);
                BitStream.write(numbers, rows, masks[word], out);
            }
        }
    }

    private void gather(int offset) {
        for (int row = 0; row < rows; row++) {
            numbers[row] = word(row, offset);
        }
    }

    private long word(int row, int offset) {
        return (long) LittleEndian.LONGS.get(records, starts[row] + offset)
                & FrameForm.firstBytes(lengths[row] - offset);
    }

    /** Numbers the distinct cells, and returns how many there are, or 0 if too many for a dictionary. */
    private int numberCells() {
        Arrays.fill(slots, (short) 0);
        int most = Math.min(MAX_ENTRIES, rows / 4);
        int entries = 0;
        int probesLeft = 4 * rows;
        for (int row = 0; row < rows; row++) {
            long head = word(row, 0);
            long tail = word(row, Math.max(0, lengths[row] - Long.BYTES));
            int slot = FileLayout.mix(head + Long.rotateLeft(tail, 29), lengths[row]) >>> (Integer.SIZE - SLOT_BITS);
            for (; slots[slot] != 0 && !isSame(row, entryRows[slots[slot] - 1]); slot = slot + 1 & slots.length - 1) {
                if (--probesLeft == 0) {
                    return 0;
                }
            }
            if (slots[slot] == 0) {
                if (entries == most || (entries == row && row == 4 * SAMPLED_ROWS)) {
                    return 0;
                }
                entryRows[entries++] = row;
                slots[slot] = (short) entries;
            }
            numbers[row] = slots[slot] - 1L;
        }
        return entries;
    }

    private boolean isSame(int row, int other) {
        if (longest <= 2 * Long.BYTES) {
            return (lengths[row] ^ lengths[other]
                            | word(row, 0) ^ word(other, 0)
                            | word(row, Long.BYTES) ^ word(other, Long.BYTES))
                    == 0;
        }
        return Arrays.equals(
                records,
                starts[row],
                starts[row] + lengths[row],
                records,
                starts[other],
                starts[other] + lengths[other]);
    }

    private void writeText(int[] chosen, int count, ZstdCompressCtx zstd, Encoder out) {
        byte[] plain = text.reserve(count + cellBytes).array();
        int at = count;
        for (int index = 0; index < count; index++) {
            int row = chosen[index];
            plain[index] = lengths[row];
            System.arraycopy(records, starts[row], plain, at, lengths[row]);
            at += lengths[row];
        }
        int header = out.size();
        int packed = compress(plain, at, zstd, out.skip(2 * Integer.BYTES));
        LittleEndian.INTS.set(out.array(), header, at);
        LittleEndian.INTS.set(out.array(), header + Integer.BYTES, packed);
    }

    private static int compress(byte[] plain, int length, ZstdCompressCtx zstd, Encoder out) {
        int room = length + length / 128 + 128;
        int packed = zstd.compressByteArray(out.reserve(room).array(), out.size(), room, plain, 0, length);
        out.skip(packed);
        return packed;
    }
}
