package almanac.server.sort;

import almanac.format.KeyHash;
import almanac.server.csv.RowReader;
import almanac.server.csv.Slice;
import java.util.Arrays;
import java.util.List;

/** Turns chunks of CSV into runs. Each thread has its own, and uses its buffers again. */
final class RunBuilder {
    /** A run, and the lines that its chunk took. The caller releases the run. */
    record Parsed(MemoryRun run, int lines) {}

    private byte[] text = new byte[0];
    /** The chunk's records in file order. */
    private byte[] records = new byte[0];
    /** For each of them, its length above its slot. */
    private long[] placements = new long[1 << 10];
    /** And the lines before it. */
    private int[] lines = new int[placements.length];
    /** The records in order of slot. */
    private byte[] grouped = new byte[0];

    Parsed build(List<Slice> chunk, RowReader.Columns columns, KeyHash hash, boolean keepLines) {
        int length = join(chunk);
        RowReader reader = new RowReader(columns, text, length);
        long[] index = new long[Run.SLOTS + 1];
        int rows = encode(reader, hash, index);
        for (int slot = 0; slot < Run.SLOTS; slot++) {
            index[slot + 1] += index[slot];
        }
        return new Parsed(
                new MemoryRun(scatter(rows, index), index, keepLines ? scatterLines(rows, index) : new int[0]),
                reader.lines());
    }

    /** The scanner needs one array that it may change. */
    private int join(List<Slice> chunk) {
        int length = chunk.stream().mapToInt(Slice::length).sum();
        if (text.length < length + RowReader.PADDING_BYTES) {
            text = new byte[length + length / 8 + RowReader.PADDING_BYTES];
        }
        int position = 0;
        for (Slice slice : chunk) {
            System.arraycopy(slice.array(), slice.from(), text, position, slice.length());
            position += slice.length();
        }
        return length;
    }

    private int encode(RowReader reader, KeyHash hash, long[] slotSizes) {
        int rows = 0;
        int position = 0;
        while (reader.next()) {
            if (records.length - position < reader.roomNeeded()) {
                records = Arrays.copyOf(records, Math.max(text.length, position + position / 4 + reader.roomNeeded()));
            }
            if (rows == placements.length) {
                placements = Arrays.copyOf(placements, rows + rows / 2);
                lines = Arrays.copyOf(lines, placements.length);
            }
            int slot = KeyHash.partition(hash.of(text, reader.keyStart(), reader.keyLength()), Run.SLOT_BITS);
            int length = reader.write(records, position) - position;
            lines[rows] = reader.linesBeforeRow();
            placements[rows++] = (long) length << 32 | slot;
            slotSizes[slot + 1] += Run.oneRow(length);
            position += length;
        }
        return rows;
    }

    private byte[] scatter(int rows, long[] index) {
        if (grouped.length < records.length) {
            grouped = new byte[records.length];
        }
        int[] next = new int[Run.SLOTS];
        Arrays.setAll(next, slot -> Run.bytes(index[slot]));
        int position = 0;
        for (int row = 0; row < rows; row++) {
            int slot = (int) placements[row];
            int length = (int) (placements[row] >>> 32);
            System.arraycopy(records, position, grouped, next[slot], length);
            next[slot] += length;
            position += length;
        }
        return grouped;
    }

    private int[] scatterLines(int rows, long[] index) {
        int[] ordered = new int[rows];
        int[] next = new int[Run.SLOTS];
        Arrays.setAll(next, slot -> Run.rows(index[slot]));
        for (int row = 0; row < rows; row++) {
            ordered[next[(int) placements[row]]++] = lines[row];
        }
        return ordered;
    }
}
