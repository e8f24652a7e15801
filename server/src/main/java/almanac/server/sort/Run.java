package almanac.server.sort;

/**
 * Base records grouped into {@link #SLOTS} slots by the top bits of their hash, and in file order within a slot. Its
 * index has a <em>mark</em> for the start of each slot and for the end: the rows before it above the bytes before it,
 * in one long, so that marks add and subtract.
 */
sealed interface Run permits MemoryRun, DiskRun {
    int SLOT_BITS = 12;
    int SLOTS = 1 << SLOT_BITS;
    int INDEX_BYTES = Long.BYTES * (SLOTS + 1);

    static long oneRow(int bytes) {
        return 1L << 32 | bytes;
    }

    static int rows(long mark) {
        return (int) (mark >>> 32);
    }

    static int bytes(long mark) {
        return (int) mark;
    }

    /** The marks of the slots {@code first} to {@code last}, both included. */
    long[] marks(int first, int last);

    void read(int offset, byte[] target, int position, int length);

    /** Adds a user. The caller must know of another, which can't let go meanwhile. */
    void retain();

    /** The last user frees the run, which takes a while. */
    void release();
}
