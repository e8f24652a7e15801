package almanac.server.sort;

/**
 * How a sorter divides its memory. Each thread's parsing buffers take about six chunks; the rest is named here.
 *
 * @param chunkBytes the text that is parsed as one task
 * @param textBytes text that has arrived and is not parsed yet
 * @param fileBytes files being sorted or waiting to be stored
 * @param runBytes parsed rows; large uploads wait while they take more
 * @param reserveBytes further room for the rows of small uploads
 */
record Budget(int chunkBytes, long textBytes, long fileBytes, long runBytes, long reserveBytes) {
    /** Up to this size an upload is small: it has threads and memory set aside, and waits for no large one. */
    static final int SMALL_UPLOAD_BYTES = 1 << 20;

    /** The whole rows that a slow or stalled sender may keep unparsed. */
    static final int IDLE_TEXT_BYTES = 64 << 10;

    static Budget of(long memoryBytes, int threads) {
        int chunk = Math.clamp(memoryBytes / 32 / threads, 64 << 10, 4 << 20);
        long buffers = 6L * chunk * threads;
        long text = Math.min(memoryBytes / 8, 4L * chunk * threads);
        long files = Math.min(memoryBytes / 3, (96L << 20) * threads);
        long reserve = Math.min(memoryBytes / 16, 256 << 20);
        long runs = Math.max(memoryBytes - buffers - text - files - reserve, memoryBytes / 8);
        return new Budget(chunk, text, files, runs, reserve);
    }

    /** The most that goes into one scratch file. */
    long evictionBytes() {
        return Math.min(runBytes / 3, 256 << 20);
    }

    /** Writing starts before memory is full, so that parsing goes on meanwhile. */
    long evictAboveBytes() {
        return runBytes - 2 * evictionBytes();
    }
}
