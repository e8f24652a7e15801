package almanac.format.block;

import almanac.format.Encoder;
import almanac.format.block.Symbols.Matcher;
import java.util.Arrays;

/** The tails of a batch's rows, which are packed by column and then written by row. One thread at a time. */
final class Tails {
    private static final int INTS_PER_CELL = 4;

    /** Of each row's tail, without that of its length. */
    final int[] bytes = new int[Batch.MAX_ROWS];

    /** The rows whose cell of the column in hand goes to the tail. */
    private final int[] misfits = new int[Batch.MAX_ROWS];

    /** Those cells, each with a separator after it. */
    private final Buffer text = new Buffer(0);

    private final int[] starts = new int[Batch.MAX_ROWS + 1];
    private final int[] bounds = new int[Matcher.STRETCHES + 1];
    private final Buffer codes = new Buffer(0);
    private int[] offsets = new int[0];

    /** For each cell: its row, the number before it, and where it starts and ends in the codes or the chunk. */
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
        int count = hasZero(batch.codes, batch.rows) ? listMisfits(batch.codes, batch.rows) : 0;
        if (cellsEnd + INTS_PER_CELL * count > cells.length) {
            cells = Arrays.copyOf(cells, 2 * cells.length);
        }
        boolean isCoded = count > 0 && !symbols.isEmpty();
        if (isCoded) {
            gather(batch, count);
            code(symbols.matcher(), count);
        }
        int all = 0;
        for (int cell = 0; cell < count; cell++) {
            int row = misfits[cell];
            int length = batch.lengths[row];
            batch.heads[0][row] |= 1;
            all += isCoded && offsets[starts[cell] + length] - offsets[starts[cell]] <= length
                    ? note(row, 2 * length + 1, offsets[starts[cell]], offsets[starts[cell] + length])
                    : note(row, 2 * length, batch.starts[row], batch.starts[row] + length);
        }
        return all;
    }

    /** Writes each row's tail after its head. This uses up {@code rowStarts}. */
    void write(Batch batch, int[] rowStarts, int headBytes, byte[] out) {
        for (int row = 0; row < batch.rows; row++) {
            if (bytes[row] > 0) {
                rowStarts[row] = Encoder.putNumber(out, rowStarts[row] + headBytes, bytes[row]);
            }
        }
        byte[] plain = batch.chunk.text();
        for (int cell = 0; cell < cellsEnd; cell += INTS_PER_CELL) {
            int row = cells[cell];
            int number = cells[cell + 1];
            int length = cells[cell + 3] - cells[cell + 2];
            int start = Encoder.putNumber(out, rowStarts[row], number);
            System.arraycopy((number & 1) == 0 ? plain : codes.bytes, cells[cell + 2], out, start, length);
            rowStarts[row] = start + length;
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

    private void gather(Batch batch, int count) {
        for (int cell = 0; cell < count; cell++) {
            starts[cell + 1] = starts[cell] + batch.lengths[misfits[cell]] + 1;
        }
        byte[] plain = batch.chunk.text();
        byte[] all = text.reach(starts[count]);
        for (int cell = 0; cell < count; cell++) {
            System.arraycopy(plain, batch.starts[misfits[cell]], all, starts[cell], batch.lengths[misfits[cell]]);
            all[starts[cell + 1] - 1] = Symbols.SEPARATOR;
        }
    }

    private void code(Matcher matcher, int count) {
        if (offsets.length < starts[count]) {
            offsets = new int[text.bytes.length];
        }
        Arrays.setAll(bounds, stretch -> starts[count * stretch / Matcher.STRETCHES]);
        int first = codes.size;
        codes.size += 2 * starts[count];
        matcher.pack(text.bytes, bounds, codes.reach(codes.size), first, offsets);
    }

    private int note(int row, int number, int from, int to) {
        cells[cellsEnd] = row;
        cells[cellsEnd + 1] = number;
        cells[cellsEnd + 2] = from;
        cells[cellsEnd + 3] = to;
        cellsEnd += INTS_PER_CELL;
        int packed = Encoder.numberBytes(number) + to - from;
        bytes[row] += packed;
        return packed;
    }
}
