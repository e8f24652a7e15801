package almanac.format.rows;

import almanac.format.bytes.Words;
import almanac.format.cells.KeyHash;
import almanac.format.codec.Stripes;
import almanac.format.keyed.Slice;

/**
 * Where things are in the index of some rows. Every node makes the same bytes. The top bits of a key's hash choose its
 * partition, which is an {@link IndexPartition}. Lower bits choose a group of its lines, and one of those.
 *
 * <pre>
 * line   64 bytes: a tag for each slot (a byte of the hash; 0 is empty), an entry for each, a check (int).
 *        A full line goes on in the next
 * entry  the position of a key's first row, and above it as many more bits of the hash as there is room for
 * </pre>
 */
public final class IndexLayout {
    static final int LINE_BYTES = 64;
    static final int CHECKED_BYTES = LINE_BYTES - Integer.BYTES;

    private static final int MAX_SLOTS = 16;
    private static final int USUAL_SLOTS = 12;
    private static final double LOAD = 0.86;

    /** With the tag, they keep the reads for an absent key near one in a hundred. */
    private static final int LEAST_MORE_BITS = 3;

    /** A file is one thread's work. Each costs a mapping, and a round trip if another node makes it. */
    private static final int USUAL_FILES = 64;

    /** A partition has at most so much, until each stripe is a partition. */
    private static final long PARTITION_ROWS = 256 << 10;

    private static final long PARTITION_RECORD_BYTES = 32 << 20;

    /** A group has about so many rows, which fit a core's cache. */
    private static final int GROUP_ROWS = 5000;

    /** The bits of a hash that choose a line, and above them a group. Rows in the order of their hashes are spread over both. */
    private static final int LINE_SHIFT = 20;

    private static final int LINE_BITS = 14;
    private static final int GROUP_BITS = 20;
    private static final int MAX_ENTRY_BITS = Long.SIZE - LINE_BITS - Byte.SIZE;

    final int partitionBits;
    final int slots;

    /** Of each partition. */
    final int groups;

    private final int files;
    private final int usualRows;

    private final long salt;
    private final int positionBits;
    final int entryBits;

    public IndexLayout(OpenRows rows) {
        this(rows, 0, USUAL_FILES);
    }

    IndexLayout(OpenRows rows, int leastPositionBits, int usualFiles) {
        long salts = rows.set().id();
        for (int frame = 0; frame < rows.frames(); frame++) {
            salts = (salts + rows.frame(frame).frame().salt()) * 0xbf58476d1ce4e5b9L;
        }
        salt = salts;
        partitionBits = partitionBitsOf(rows.set());
        files = Math.max(rows.set().shards(), Math.min(partitions(), usualFiles));
        positionBits = Math.max(leastPositionBits, Words.width(rows.positions()));
        slots = Math.min(MAX_SLOTS, CHECKED_BYTES * Byte.SIZE / (Byte.SIZE + LEAST_MORE_BITS + positionBits));
        entryBits = Math.min(MAX_ENTRY_BITS, CHECKED_BYTES * Byte.SIZE / slots - Byte.SIZE);
        usualRows = (int) Math.max(1, rows.set().rows() / partitions());
        groups = Math.ceilDiv(usualRows, GROUP_ROWS);
    }

    /** A partition lies within one shard. */
    static int partitionBitsOf(RowSet set) {
        int forSize = Math.max(
                Slice.bitsToSplit(set.rows(), PARTITION_ROWS),
                Slice.bitsToSplit(set.recordBytes(), PARTITION_RECORD_BYTES));
        return Math.clamp(forSize, Integer.numberOfTrailingZeros(set.shards()), Stripes.BITS);
    }

    static long expectedBytes(long rows) {
        return (long) (rows * LINE_BYTES / LOAD / USUAL_SLOTS);
    }

    /** Differs between any two indexes whose bytes do. */
    public long id() {
        return salt;
    }

    public int partitions() {
        return 1 << partitionBits;
    }

    /** Each has an equal range of partitions, end to end, and lies within one shard. */
    public int files() {
        return files;
    }

    int partitionsPerFile() {
        return partitions() / files;
    }

    /** About those of a file. */
    public long fileBytes() {
        return (long) partitionsPerFile() * groups * groupLinesFor(usualRows) * LINE_BYTES;
    }

    int usualGroupRows() {
        return usualRows / groups;
    }

    /** For a partition with so many rows. */
    int groupLinesFor(int rows) {
        return Math.max(1, (int) Math.ceil(rows / LOAD / slots / groups));
    }

    long salt(int partition) {
        return salt + ((long) partition << Integer.SIZE);
    }

    int partition(long hash) {
        return KeyHash.partition(hash, partitionBits);
    }

    int group(long hash) {
        return (int) groupAmong(groups, hash);
    }

    int line(long hash, IndexPartition partition) {
        return group(hash) * partition.groupLines() + lineOfWaiting(lineBitsOnTop(hash), partition.groupLines());
    }

    /** As {@link #group}, in a form of which the compiler makes vector code. */
    void groupsOf(long[] hashes, int count, long[] out) {
        long groups = this.groups;
        for (int row = 0; row < count; row++) {
            out[row] = groupAmong(groups, hashes[row]);
        }
    }

    /** Leaves what a row's group needs of each hash. From the top: the bits that choose its line, its tag, its entry at position 0. */
    void toWaiting(long[] hashes, int count) {
        for (int row = 0; row < count; row++) {
            long hash = hashes[row];
            hashes[row] =
                    lineBitsOnTop(hash) | tag(hash) << MAX_ENTRY_BITS | (moreBits(hash) & ~(-1L << MAX_ENTRY_BITS));
        }
    }

    /** Within its group. */
    static int lineOfWaiting(long row, int groupLines) {
        return (int) ((row >>> (Long.SIZE - LINE_BITS)) * groupLines >>> LINE_BITS);
    }

    static byte tagOfWaiting(long row) {
        return (byte) (row >>> MAX_ENTRY_BITS);
    }

    /** A bit for each slot of the line at an offset that has the hash's tag. */
    int matches(byte[] bytes, int line, long hash) {
        long tags = tag(hash) * Words.ONES;
        int same = zeros(Words.get(bytes, line) ^ tags) | zeros(Words.get(bytes, line + Long.BYTES) ^ tags) << 8;
        return same & ~(-1 << slots);
    }

    boolean isFull(byte[] bytes, int line) {
        return bytes[line + slots - 1] != 0;
    }

    /** The position in a slot, or -1 if its entry is of another hash. */
    long positionIn(byte[] bytes, int line, int slot, long hash) {
        long entry = Words.bitsFrom(bytes, line + slots, slot * entryBits);
        long position = (entry ^ moreBits(hash)) & ~(-1L << entryBits);
        return position >>> positionBits == 0 ? position : -1;
    }

    long positionOf(long entry) {
        return entry & ~(-1L << positionBits);
    }

    int bitOfEntry(int slot) {
        return slots * Byte.SIZE + slot * entryBits;
    }

    private static long lineBitsOnTop(long hash) {
        return hash >>> LINE_SHIFT << (Long.SIZE - LINE_BITS);
    }

    private long moreBits(long hash) {
        return hash >>> Byte.SIZE << positionBits;
    }

    private static long groupAmong(long groups, long hash) {
        return (hash >>> (LINE_SHIFT + LINE_BITS) & ~(-1L << GROUP_BITS)) * groups >>> GROUP_BITS;
    }

    /** The lowest byte, or 1 for 0. */
    static long tag(long hash) {
        return (hash & 0xff) | ((hash & 0xff) - 1) >>> 63;
    }

    private static int zeros(long word) {
        long low = 0x7f * Words.ONES;
        return (int) Long.compress(~(((word & low) + low) | word), ~low);
    }
}
