package almanac.format.cells;

import almanac.format.bytes.Encoder;
import almanac.format.bytes.Span;
import almanac.format.bytes.Words;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a row as it is stored into the row that is <em>shown</em>: without the cells of removed columns, and with an empty cell for
 * each column that was added after it was written. See {@link Columns}. Any thread.
 */
public final class Projection {
    /** For rows that are stored as they are shown. */
    public static final Projection NONE = new Projection(new boolean[0]);

    /** For each stored cell. */
    private final boolean[] isRemoved;

    /** For each shown cell, its position among the stored ones. */
    private final int[] shownCells;

    Projection(boolean[] isRemoved) {
        this.isRemoved = isRemoved;
        shownCells = IntStream.range(0, isRemoved.length)
                .filter(cell -> !isRemoved[cell])
                .toArray();
    }

    public boolean isNone() {
        return isRemoved.length == 0;
    }

    public boolean removesAny() {
        return shownCells.length < isRemoved.length;
    }

    public boolean removes(int storedCell) {
        return !isNone() && isRemoved[storedCell];
    }

    public int storedCell(int shownCell) {
        return isNone() ? shownCell : shownCells[shownCell];
    }

    /** The most by which a shown row is longer than the stored one. */
    public int growthBytes() {
        return shownCells.length;
    }

    /** Writes the shown row, and returns where it ends. Not for {@link #NONE}. */
    public int write(byte[] stored, int from, int to, byte[] target, int position) {
        int cell = 0;
        int kept = from;
        for (int at = from; at < to; cell++) {
            int start = at;
            at = endOfCell(stored, at);
            if (isRemoved[cell]) {
                System.arraycopy(stored, kept, target, position, start - kept);
                position += start - kept;
                kept = at;
            }
        }
        System.arraycopy(stored, kept, target, position, to - kept);
        position += to - kept;
        for (; cell < isRemoved.length; cell++) {
            if (!isRemoved[cell]) {
                target[position++] = 0;
            }
        }
        return position;
    }

    public byte[] shown(byte[] stored) {
        if (isNone()) {
            return stored;
        }
        byte[] row = new byte[stored.length + growthBytes()];
        return Arrays.copyOf(row, write(stored, 0, stored.length, row, 0));
    }

    public byte @Nullable [] shownIfAny(byte @Nullable [] stored) {
        return stored == null ? null : shown(stored);
    }

    public @Nullable Row shownIfAny(@Nullable Row stored) {
        return stored == null || isNone() ? stored : stored.moved(shownCells);
    }

    public Rows shown(Rows stored) {
        if (isNone()) {
            return stored;
        }
        int mostBytes = 0;
        for (long span : stored.spans()) {
            mostBytes += span == Span.ABSENT ? 0 : Span.length(span) + growthBytes();
        }
        byte[] bytes = new byte[mostBytes];
        long[] spans = new long[stored.count()];
        int end = 0;
        for (int index = 0; index < spans.length; index++) {
            int start = end;
            end = stored.found(index)
                    ? write(stored.bytes(), stored.start(index), stored.end(index), bytes, start)
                    : end;
            spans[index] = stored.found(index) ? Span.of(start, end - start) : Span.ABSENT;
        }
        return new Rows(Arrays.copyOf(bytes, end), spans);
    }

    /** The reverse of {@link #shown(byte[])}, with empty cells for the removed columns. */
    public byte[] stored(byte[] shown) {
        if (!removesAny()) {
            return shown;
        }
        Encoder out = new Encoder(shown.length + isRemoved.length);
        for (int cell = 0, at = 0; cell < isRemoved.length; cell++) {
            int start = at;
            if (isRemoved[cell]) {
                out.number(0);
            } else {
                at = endOfCell(shown, at);
                out.raw(shown, start, at - start);
            }
        }
        return out.toBytes();
    }

    /** A stored row with all its cells, of which those of removed columns are empty. */
    public byte[] erased(byte[] stored) {
        return stored(shown(stored));
    }

    /** A stored row with all its cells. */
    public byte[] padded(byte[] stored) {
        return isNone() ? stored : Cells.resized(stored, isRemoved.length);
    }

    static int endOfCell(byte[] cells, int at) {
        int length = Words.number(cells, at);
        return at + Encoder.numberBytes(length) + length;
    }
}
