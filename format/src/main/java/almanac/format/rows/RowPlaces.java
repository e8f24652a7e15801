package almanac.format.rows;

import almanac.format.keyed.Records;
import java.util.PrimitiveIterator;
import java.util.function.Consumer;

/** Where some of a row file's rows are, so that any row can be reached by its number without a walk from the start. */
public final class RowPlaces {
    private static final int STEP_BITS = 6;

    private final RowGroups file;
    /** Of the group with every so many'th row, as far as they are known. */
    private final int[] offsets;

    private RowPlaces(RowGroups file, int[] offsets) {
        this.file = file;
        this.offsets = offsets;
    }

    /** Knows only the start. */
    public static RowPlaces unknown(RowGroups file) {
        return new RowPlaces(file, new int[1]);
    }

    /** Walks the file once. */
    public static RowPlaces of(RowGroups file) {
        int[] offsets = new int[Math.ceilDiv(file.rows(), 1 << STEP_BITS)];
        RowGroups.Cursor at = file.from(0);
        for (int step = 0; step < offsets.length; step++) {
            at.skipTo(step << STEP_BITS);
            offsets[step] = at.offset();
        }
        return new RowPlaces(file, offsets);
    }

    /** The numbers are within the file, and rise. */
    public void visit(PrimitiveIterator.OfInt numbers, Consumer<Records> each) {
        RowGroups.Cursor at = file.from(0);
        while (numbers.hasNext()) {
            int row = numbers.nextInt();
            int step = Math.min(row >> STEP_BITS, offsets.length - 1);
            if (at.row() < step << STEP_BITS) {
                at = file.from(offsets[step]);
                at.next();
            }
            at.skipTo(row);
            each.accept(at.record());
        }
    }
}
