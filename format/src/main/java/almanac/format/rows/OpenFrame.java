package almanac.format.rows;

/** @param origin where in the source the frame's first block is */
record OpenFrame(Frame frame, Source source, int origin) {
    int offsetOf(int block) {
        return origin + block * Blocks.BYTES;
    }

    /** Up to where the source has the stream from that offset on. */
    int heldUntil(int offset) {
        long blocks = (source.heldUntil(offsetOf(Blocks.of(offset))) - origin) / Blocks.BYTES;
        return (int) Math.min(frame.streamBytes(), blocks * Blocks.PAYLOAD_BYTES);
    }

    /** As {@link Source#expect}, for the blocks that hold the stream between two offsets. */
    int expect(int from, int to) {
        int first = Blocks.of(from);
        return source.expect(offsetOf(first), (Blocks.upTo(to) - first) * Blocks.BYTES);
    }
}
