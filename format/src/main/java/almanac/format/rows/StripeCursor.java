package almanac.format.rows;

import static java.util.Objects.requireNonNull;

import almanac.format.codec.Codec;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Walks on from a row that a {@link RowSearch} has found. Within its stripe, the rows are in the order in which they came. */
public final class StripeCursor {
    /** It reads ahead twice as far each time that it has gone on in order, between these. */
    private static final int LEAST_AHEAD_BYTES = 8 * Blocks.PAYLOAD_BYTES;

    private static final int MOST_AHEAD_BYTES = 64 * Blocks.PAYLOAD_BYTES;

    private final FrameReader reader = new FrameReader(0);
    private final HiddenRows hidden;
    private @Nullable OpenFrame in;
    private int stripe;
    private long firstPosition;
    private long number;
    private int offset;
    private int nextOffset;
    private int loadedOffset;
    private int aheadBytes;

    /** Where the frame's rows end, as far as they are held. */
    private int heldOffset;

    /** Rows that start before it are sure to be held whole. */
    private int endOffset;

    /** Stored only so that the compiler keeps the loads. */
    @SuppressWarnings("unused")
    private long loaded;

    public StripeCursor(HiddenRows hidden) {
        this.hidden = hidden;
    }

    /** Leaves its row, to be set on one of that stripe. */
    public void enter(int nextStripe) {
        stripe = nextStripe;
        in = null;
    }

    /** Gets ready to be set on the rows of so many keys that a search expects, so that the cache misses overlap. */
    public void expect(RowSearch search, int keys) {
        for (int key = 0; key < keys; key++) {
            loaded += hidden.wordOf(search.positionOfExpected(key));
        }
    }

    /** Of the row that it is on, or null if there is none. */
    public @Nullable Codec codec() {
        return in == null ? null : in.frame().codec();
    }

    /** Reads the next row, unless the frame has no more here. It stays where it is. */
    public boolean peek(UnpackedRow row) {
        if (in == null || nextOffset >= endOffset) {
            return false;
        }
        loadAhead(in);
        reader.read(in, nextOffset, in.frame().codec().fields(), row.cleared());
        return true;
    }

    /** Moves to the row that {@link #peek} has read. */
    public void step() {
        offset = nextOffset;
        nextOffset = reader.after(requireNonNull(in), offset);
        number++;
    }

    /**
     * Moves over some of the next rows, as far as they have the bytes of those between two offsets and no difference hides them.
     * Returns where the others start. Both must have the same codec.
     */
    public int skipEqual(byte[] rows, int from, int to) {
        if (in == null || nextOffset >= heldOffset) {
            return from;
        }
        int own = loadAhead(in);
        int length = Math.min(to - from, loadedOffset - nextOffset);
        int mismatch = Arrays.mismatch(rows, from, from + length, reader.bytes(), own, own + length);
        int equal = mismatch < 0 ? length : mismatch;
        Frame frame = in.frame();
        long position = firstPosition + nextOffset / frame.unit();
        int standing = (int) (hidden.next(stripe, position, position + equal / frame.unit()) - position);
        if (frame.isEven()) {
            return from + skip(standing, standing * frame.unit());
        }
        int count = 0;
        int bytes = 0;
        for (int rowBytes;
                bytes < standing && (rowBytes = frame.codec().rowBytes(rows, from + bytes)) <= equal - bytes;
                count++) {
            bytes += rowBytes;
        }
        return from + skip(count, bytes);
    }

    /** Of the row that it is on. */
    public long number() {
        return number;
    }

    /** Whether a difference may hide the row that it was set on, or has stepped to. */
    public boolean mayBeHidden() {
        long position = firstPosition + offset / requireNonNull(in).frame().unit();
        return hidden.next(stripe, position, position + 1) == position;
    }

    @SuppressWarnings("ReferenceEquality") // A frame is opened once.
    void set(OpenFrame frame, long positionOfFrame, long row, int offsetOfRow, int offsetOfNext) {
        if (frame != in || offsetOfNext < nextOffset || offsetOfNext > loadedOffset) {
            loadedOffset = offsetOfNext;
            aheadBytes = LEAST_AHEAD_BYTES;
            heldOffset = Math.min(frame.frame().rowBytes(), frame.heldUntil(offsetOfRow));
            endOffset = heldOffset == frame.frame().rowBytes()
                    ? heldOffset
                    : heldOffset - frame.frame().longestRow() + 1;
        }
        in = frame;
        firstPosition = positionOfFrame;
        number = row;
        offset = offsetOfRow;
        nextOffset = offsetOfNext;
    }

    private int skip(int rows, int bytes) {
        number += rows;
        nextOffset += bytes;
        return bytes;
    }

    /** Returns where the next row is among the reader's bytes. */
    private int loadAhead(OpenFrame frame) {
        if (loadedOffset
                < Math.min(heldOffset, nextOffset + Math.min(frame.frame().longestRow(), Blocks.PAYLOAD_BYTES))) {
            loadedOffset = Math.min(heldOffset, nextOffset + aheadBytes);
            aheadBytes = Math.min(2 * aheadBytes, MOST_AHEAD_BYTES);
        }
        return reader.load(frame, nextOffset, loadedOffset);
    }
}
