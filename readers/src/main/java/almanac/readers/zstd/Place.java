package almanac.readers.zstd;

/**
 * Where a block goes in the ring that holds its frame's last bytes.
 *
 * @param turnEnd where the ring's last turn ended, or 0 in its first
 * @param lastOffsets the three that it may repeat, the newest first
 */
record Place(int windowBytes, int position, int turnEnd, int[] lastOffsets) {
    static Place firstIn(Frame frame) {
        return new Place((int) frame.windowBytes(), 0, 0, new int[] {1, 4, 8});
    }

    /** A turn is a word longer than the window, since a move may write that far ahead. */
    Place after(Sequences block) {
        int end = position + block.blockBytes;
        boolean turns = end >= windowBytes + Long.BYTES;
        return new Place(windowBytes, turns ? 0 : end, turns ? end : turnEnd, block.offsetsAfter(lastOffsets));
    }
}
