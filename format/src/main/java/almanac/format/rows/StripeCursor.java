package almanac.format.rows;

import almanac.format.codec.Heads;
import org.jspecify.annotations.Nullable;

/** Walks on from a row that a {@link RowSearch} has found. Within its stripe, the rows are in the order in which they came. */
public final class StripeCursor {
    /** Enough for the cache misses of several blocks to overlap, and little enough for a cursor in every stripe. */
    private static final int AHEAD_BYTES = 6 * Blocks.PAYLOAD_BYTES;

    private final FrameReader reader = new FrameReader(AHEAD_BYTES);
    private @Nullable OpenFrame in;
    private long number;
    private int nextOffset;

    /** Rows that start before it are sure to be held whole. */
    private int endOffset;

    /** Reads the next row, unless the frame has no more here. */
    public boolean next(UnpackedRow row) {
        if (in == null || nextOffset >= endOffset) {
            return false;
        }
        nextOffset = reader.read(in, nextOffset, in.frame().codec().fields(), row.cleared());
        number++;
        return true;
    }

    /** Moves to the next row if it is plain to see, without unpacking it, that it is like that row of a chunk. */
    public boolean nextIfLike(Heads chunk, int row) {
        if (in == null || !in.frame().isEven() || nextOffset >= endOffset) {
            return false;
        }
        int end = nextOffset + in.frame().longestRow();
        int head = reader.load(in, nextOffset, end);
        if (!chunk.isLike(row, in.frame().codec(), reader.bytes(), head)) {
            return false;
        }
        nextOffset = end;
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
        int held = frame.heldUntil(offsetOfNext);
        endOffset = held >= frame.frame().rowBytes()
                ? frame.frame().rowBytes()
                : held - frame.frame().longestRow() + 1;
    }
}
