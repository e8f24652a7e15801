package almanac.format.rows;

import org.jspecify.annotations.Nullable;

/** Walks on from a row that a {@link RowSearch} has found. Within its stripe, the rows are in the order in which they came. */
public final class StripeCursor {
    /** Enough for the cache misses of several blocks to overlap, and little enough for a cursor in every stripe. */
    private static final int AHEAD_BYTES = 6 * Blocks.PAYLOAD_BYTES;

    private final FrameReader reader = new FrameReader(AHEAD_BYTES);
    private @Nullable OpenFrame in;
    private long number;
    private int nextOffset;

    /** Reads the next row, unless the frame has no more. */
    public boolean next(UnpackedRow row) {
        if (in == null || nextOffset == in.frame().rowBytes()) {
            return false;
        }
        nextOffset = reader.read(in, nextOffset, in.frame().codec().fields(), row.cleared());
        number++;
        return true;
    }

    /** Of the row that it is on. */
    public long number() {
        return number;
    }

    void set(OpenFrame frame, long row, int offsetOfNext) {
        in = frame;
        number = row;
        nextOffset = offsetOfNext;
    }
}
