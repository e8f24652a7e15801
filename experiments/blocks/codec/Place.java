package almanac.format.block;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/** Where the row at a position is stored. It is set again and again, so that a lookup makes no object for a key. */
final class Place {
    private Shard.@Nullable Placed placed;
    private int offset;

    /** The row ends by this offset, so one read always has all of it. */
    private int limit;

    void set(Shard shard, int slice, long position) {
        SliceLayout layout = shard.layout(slice);
        int number = layout.frameOf(position);
        placed = shard.frame(number);
        Frame frame = placed.frame();
        offset = frame.start(slice) + layout.placeOf(position, number) * frame.unit();
        limit = Math.min(frame.end(slice), offset + frame.longestRow());
    }

    /** See {@link Source#expect}. */
    int expect() {
        Shard.Placed in = requireNonNull(placed);
        int first = Blocks.of(offset);
        return in.source().expect(in.offsetOf(first), (Blocks.upTo(limit) - first) * Blocks.BYTES);
    }

    void readKey(RowReader reader, Buffer out) {
        reader.read(requireNonNull(placed), offset, limit, 1, out);
    }

    void readRow(RowReader reader, Buffer out) {
        Shard.Placed in = requireNonNull(placed);
        reader.read(in, offset, limit, in.frame().codec().fields(), out);
    }
}
