package almanac.format.rows;

import almanac.format.bytes.Buffer;
import almanac.format.bytes.Words;
import almanac.format.codec.Codec;
import org.jspecify.annotations.Nullable;

/**
 * Reads frames' streams. A mapping can change under its reader, so it copies blocks, checks the copies, and reads from
 * those. One thread at a time.
 */
final class FrameReader {
    /** A longer read is announced, so that a disk isn't asked for one page at a time. */
    private static final int PAGE_BYTES = 4096;

    private final Checks checks = new Checks();
    private final Buffer window = new Buffer(2 * Blocks.BYTES);
    private final int aheadBytes;

    /** The window has that frame's stream between these offsets. */
    private @Nullable OpenFrame loaded;

    private int start;
    private int end;

    /** Whenever it has to load, it loads at least so many bytes. */
    FrameReader(int aheadBytes) {
        this.aheadBytes = aheadBytes;
    }

    /** The checked bytes, until the next call of another method. */
    byte[] bytes() {
        return window.bytes;
    }

    /** Loads a frame's stream between two offsets, and returns where the first is in {@link #bytes}. */
    @SuppressWarnings("ReferenceEquality") // A frame is opened once.
    int load(OpenFrame in, int from, int to) {
        if (in != loaded || from < start || to > end) {
            loadBlocks(in, from, Math.max(to, aheadBytes == 0 ? 0 : Math.min(from + aheadBytes, in.heldUntil(from))));
        }
        return from - start;
    }

    /** Appends the first fields of the row at an offset, each with its length, and returns the next row's offset. */
    int read(OpenFrame in, int offset, int fields, Buffer out) {
        int next = after(in, offset);
        int head = load(in, offset, next);
        in.frame().codec().unpack(window.bytes, head, fields, out);
        return next;
    }

    /** Appends the key of the row at an offset to one buffer, and its cells to another. */
    void read(OpenFrame in, int offset, Buffer key, Buffer cells) {
        int head = load(in, offset, after(in, offset));
        Codec codec = in.frame().codec();
        codec.unpack(window.bytes, head, codec.fields(), key, cells);
    }

    /** Where a stripe starts. The one after the last starts where the rows end. */
    int startOfStripe(OpenFrame in, int stripe) {
        int map = load(in, in.frame().stripesAt(), in.frame().stripesAt() + Frame.STRIPE_MAP_BYTES);
        int before = 0;
        for (int first = 0; first < stripe; first += Long.SIZE) {
            long bits = Words.get(window.bytes, map + first / Byte.SIZE);
            before += Long.bitCount(bits << Math.max(0, first + Long.SIZE - stripe));
        }
        return before == 0
                ? 0
                : intAt(in, in.frame().stripesAt() + Frame.STRIPE_MAP_BYTES + Integer.BYTES * (before - 1));
    }

    /** The number, within its frame, of the row at an offset. */
    int rowAt(OpenFrame in, int offset) {
        if (in.frame().isEven()) {
            return offset / in.frame().longestRow();
        }
        int span = offset / Frame.SPAN_BYTES;
        int mark = intAt(in, in.frame().markAt(span));
        int row = rowOf(mark);
        int at = offsetOf(span, mark);
        load(in, at, offset + 1);
        for (; at < offset; at = after(in, at)) {
            row++;
        }
        return row;
    }

    int offsetOfRow(OpenFrame in, int row) {
        if (in.frame().isEven()) {
            return row * in.frame().longestRow();
        }
        int span = spanOfRow(in, row);
        int mark = intAt(in, in.frame().markAt(span));
        int offset = offsetOf(span, mark);
        for (int at = rowOf(mark); at < row; at++) {
            offset = after(in, offset);
        }
        return offset;
    }

    /** The span in which a row starts. It reads only marks. */
    int spanOfRow(OpenFrame in, int row) {
        if (in.frame().isEven()) {
            return row * in.frame().longestRow() / Frame.SPAN_BYTES;
        }
        int low = 0;
        for (int high = in.frame().marks() - 1; low < high; ) {
            int middle = (low + high + 1) >>> 1;
            if (rowOf(intAt(in, in.frame().markAt(middle))) <= row) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    /** Where the row after the one at an offset starts. */
    int after(OpenFrame in, int offset) {
        Frame frame = in.frame();
        if (frame.isEven()) {
            return offset + frame.longestRow();
        }
        int head = load(
                in,
                offset,
                Math.min(
                        frame.rowBytes(),
                        offset + Math.min(frame.longestRow(), frame.codec().bytesThatTellLength())));
        return offset + frame.codec().rowBytes(window.bytes, head);
    }

    private int intAt(OpenFrame in, int offset) {
        int at = load(in, offset, offset + Integer.BYTES);
        return Words.getInt(window.bytes, at);
    }

    private static int rowOf(int mark) {
        return mark >>> Frame.MARK_OFFSET_BITS;
    }

    private static int offsetOf(int span, int mark) {
        return span * Frame.SPAN_BYTES + (mark & ~(-1 << Frame.MARK_OFFSET_BITS));
    }

    /** In one copy, which the processor reads ahead of. */
    private void loadMany(OpenFrame in, int to) {
        int length = (Blocks.upTo(to) - Blocks.of(end)) * Blocks.BYTES;
        byte[] bytes = window.reach(end - start + length + Blocks.BYTES);
        in.expect(end, to);
        in.source().copy(in.offsetOf(Blocks.of(end)), bytes, end - start, length);
        for (int block = Blocks.of(end), at = end - start; end < to; block++, at += Blocks.BYTES) {
            checks.verify(bytes, at, Blocks.PAYLOAD_BYTES, in.frame().salt(), block);
            System.arraycopy(bytes, at, bytes, end - start, Blocks.PAYLOAD_BYTES);
            end += Blocks.PAYLOAD_BYTES;
        }
    }

    /** Each block is laid over the check of the one before, which joins their payloads. */
    @SuppressWarnings("ReferenceEquality")
    private void loadBlocks(OpenFrame in, int from, int to) {
        int first = Blocks.of(from) * Blocks.PAYLOAD_BYTES;
        if (in != loaded || first != start) {
            loaded = in;
            start = first;
            end = first;
        }
        if (to - end > PAGE_BYTES) {
            loadMany(in, to);
        }
        byte[] bytes = window.reach(to - first + Blocks.BYTES);
        for (int block = Blocks.of(end); end < to; block++, end += Blocks.PAYLOAD_BYTES) {
            in.source().copy(in.offsetOf(block), bytes, end - first, Blocks.BYTES);
            checks.verify(bytes, end - first, Blocks.PAYLOAD_BYTES, in.frame().salt(), block);
        }
    }
}
