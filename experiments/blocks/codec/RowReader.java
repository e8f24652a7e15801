package almanac.format.block;

/** Copies blocks, checks the copies, and reads rows from those. One thread at a time. */
final class RowReader {
    private final Checks checks = new Checks();
    private final Buffer window = new Buffer(2 * Blocks.BYTES);

    /** The checked bytes, until the next load. */
    byte[] bytes() {
        return window.bytes;
    }

    /** Loads a frame's stream between two offsets, and returns where the first is in {@link #bytes}. */
    int load(Shard.Placed placed, int from, int to) {
        int first = Blocks.of(from);
        loadBlocks(placed, first, first, from == to ? first : Blocks.upTo(to));
        return from - first * Blocks.PAYLOAD_BYTES;
    }

    /** Appends the first fields of the row at an offset of the stream. The row ends by {@code limit}. */
    void read(Shard.Placed placed, int offset, int limit, int fields, Buffer out) {
        Codec codec = placed.frame().codec();
        int known = Math.min(limit, offset + codec.headBytes() + Column.MAX_LENGTH_BYTES);
        int head = load(placed, offset, known);
        int end = offset + codec.rowBytes(window.bytes, head);
        if (end > known) {
            loadBlocks(placed, Blocks.of(offset), Blocks.upTo(known), Blocks.upTo(end));
        }
        codec.unpack(window.bytes, head, fields, out);
    }

    /** Each block is laid over the check of the one before, which joins their payloads. */
    private void loadBlocks(Shard.Placed placed, int firstInWindow, int from, int to) {
        byte[] bytes = window.reach((to - firstInWindow) * Blocks.PAYLOAD_BYTES + Integer.BYTES);
        for (int block = from; block < to; block++) {
            int at = (block - firstInWindow) * Blocks.PAYLOAD_BYTES;
            placed.source().copy(placed.offsetOf(block), bytes, at, Blocks.BYTES);
            checks.verify(bytes, at, Blocks.PAYLOAD_BYTES, placed.frame().salt(), block);
        }
    }
}
