package almanac.format.cells;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** A row's cells as UTF-8, in stored order. Nobody changes the arrays. */
public record Row(byte[][] cells) {
    private static final byte[] EMPTY = {};

    public static Row of(List<String> texts) {
        return new Row(texts.stream().map(text -> text.getBytes(UTF_8)).toArray(byte[][]::new));
    }

    /** From the stored form: see {@link Schema}. Cells that it lacks are empty. */
    public static @Nullable Row decode(byte @Nullable [] stored, int cellCount) {
        return stored == null ? null : decode(stored, 0, stored.length, cellCount);
    }

    public static Row decode(byte[] stored, int from, int to, int cellCount) {
        byte[][] cells = new byte[cellCount][];
        Decoder in = new Decoder(stored, from);
        for (int cell = 0; cell < cellCount; cell++) {
            cells[cell] = in.position() < to ? in.bytes() : EMPTY;
        }
        return new Row(cells);
    }

    public static Row read(Decoder in, int cellCount) {
        byte[][] cells = new byte[cellCount][];
        for (int cell = 0; cell < cellCount; cell++) {
            cells[cell] = in.bytes();
        }
        return new Row(cells);
    }

    public void write(Encoder out) {
        for (byte[] cell : cells) {
            out.bytes(cell);
        }
    }

    public byte[] encode() {
        Encoder out = new Encoder((int) bytes() + cells.length + 8);
        write(out);
        return out.toBytes();
    }

    /** In other columns, each of which has its position in these among the sources, or -1 if it is to be empty. */
    public Row moved(int[] sources) {
        return new Row(Arrays.stream(sources)
                .mapToObj(cell -> cell < 0 ? EMPTY : cells[cell])
                .toArray(byte[][]::new));
    }

    /** With another row's cells at the positions that pass, or with empty ones if there is no such row. */
    public Row withCellsOf(@Nullable Row other, IntPredicate positions) {
        byte[][] mixed = new byte[cells.length][];
        Arrays.setAll(
                mixed, cell -> !positions.test(cell) ? cells[cell] : other == null ? new byte[0] : other.cells[cell]);
        return new Row(mixed);
    }

    public List<String> texts() {
        return Arrays.stream(cells).map(cell -> new String(cell, UTF_8)).toList();
    }

    /** What its cells count toward the limit of a row. */
    public long bytes() {
        long bytes = 0;
        for (byte[] cell : cells) {
            bytes += cell.length;
        }
        return bytes;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Row row && Arrays.deepEquals(cells, row.cells);
    }

    @Override
    public int hashCode() {
        return Arrays.deepHashCode(cells);
    }

    @Override
    public String toString() {
        return texts().toString();
    }
}
