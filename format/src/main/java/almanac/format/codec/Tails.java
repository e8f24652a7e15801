package almanac.format.codec;

import almanac.format.bytes.Buffer;
import almanac.format.bytes.Encoder;
import java.util.Arrays;

/** The tails of a batch's rows, which are packed by column and then written by row. One thread at a time. */
final class Tails {
    private static final int INTS_PER_CELL = 4;

    /** Of each row's tail, without that of its length. */
    final int[] bytes = new int[Batch.MAX_ROWS];

    /** The rows whose cell of the column in hand goes to the tail. */
    private final int[] misfits = new int[Batch.MAX_ROWS];

    private final TextCoder coder = new TextCoder();
    private final Buffer codes = new Buffer(0);

    /** For each cell: its row, the number before it, and its start and length in the codes or the chunk. */
    private int[] cells = new int[INTS_PER_CELL * Batch.MAX_ROWS];

    private int cellsEnd;

    void clear() {
        Arrays.fill(bytes, 0);
        cellsEnd = 0;
        codes.size = 0;
    }

    boolean isEmpty() {
        return cellsEnd == 0;
    }

    /** Takes the cells of the column in hand whose code is 0, and returns their packed bytes. */
    int add(Batch batch, Symbols symbols) {
        if (!hasZero(batch.codes, batch.rows)) {
            return 0;
        }
        int count = listMisfits(batch.codes, batch.rows);
        if (cellsEnd + INTS_PER_CELL * count > cells.length) {
            cells = Arrays.copyOf(cells, 2 * cells.length);
        }
        if (!symbols.isEmpty()) {
            coder.code(batch, misfits, count, symbols.matcher(), codes);
        }
        return note(batch, count, !symbols.isEmpty());
    }

    /** Writes each row's tail after its head. This uses up {@code rowStarts}. */
    void write(Batch batch, int[] rowStarts, int headBytes, byte[] out) {
        int[] bytes = this.bytes;
        for (int row = 0, rows = batch.rows; row < rows; row++) {
            if (bytes[row] > 0) {
                out[rowStarts[row]] |= 1;
                rowStarts[row] = Encoder.putNumber(out, rowStarts[row] + headBytes, bytes[row]);
            }
        }
        writeCells(cells, cellsEnd, batch.chunk.text(), codes.bytes, rowStarts, out);
    }

    private static void writeCells(int[] cells, int end, byte[] plain, byte[] coded, int[] rowStarts, byte[] out) {
        for (int cell = 0; cell < end; cell += INTS_PER_CELL) {
            int row = cells[cell];
            int number = cells[cell + 1];
            int length = cells[cell + 3];
            int start = Encoder.putNumber(out, rowStarts[row], number);
            rowStarts[row] = start + length;
            System.arraycopy((number & 1) == 0 ? plain : coded, cells[cell + 2], out, start, length);
        }
    }

    private static boolean hasZero(long[] codes, int rows) {
        long any = 0;
        for (int row = 0; row < rows; row++) {
            any |= codes[row] - 1;
        }
        return any < 0;
    }

    private int listMisfits(long[] formCodes, int rows) {
        int[] misfits = this.misfits;
        int count = 0;
        for (int row = 0; row < rows; row++) {
            misfits[count] = row;
            count += (int) ((formCodes[row] - 1) >>> 63);
        }
        return count;
    }

    /** Lists the misfits among the cells, as codes unless those are longer, and returns their packed bytes. */
    private int note(Batch batch, int count, boolean isCoded) {
        int[] cells = this.cells;
        int[] misfits = this.misfits;
        int[] bytes = this.bytes;
        int[] lengths = batch.lengths;
        int[] codeStarts = coder.codeStarts;
        int[] codeEnds = coder.codeEnds;
        int first = cellsEnd;
        int all = 0;
        for (int cell = 0; cell < count; cell++) {
            int row = misfits[cell];
            int number = 2 * lengths[row] + 1;
            int from = codeStarts[cell];
            int length = codeEnds[cell] - from;
            if (!isCoded || length > lengths[row]) {
                number--;
                from = batch.starts[row];
                length = lengths[row];
            }
            int at = first + INTS_PER_CELL * cell;
            cells[at] = row;
            cells[at + 1] = number;
            cells[at + 2] = from;
            cells[at + 3] = length;
            int packed = Batch.numberBytes(number) + length;
            bytes[row] += packed;
            all += packed;
        }
        cellsEnd += INTS_PER_CELL * count;
        return all;
    }
}
