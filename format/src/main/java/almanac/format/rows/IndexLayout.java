package almanac.format.rows;

import almanac.format.bytes.Words;
import almanac.format.cells.KeyHash;
import almanac.format.codec.Stripes;
import almanac.format.keyed.Slice;

/**
 * Where things are in the index of some rows. It all follows from their catalogs, so every node makes the same bytes, and an
 * index needs no header. The top bits of a key's hash choose its partition, and each partition is a file.
 *
 * <pre>
 * file   its lines, and then its {@link DuplicateList}
 * line   64 bytes: a tag for each slot (a byte of the hash; 0 is empty), an entry for each, a check (int).
 *        A full line goes on in the next, and the last in the first
 * entry  the position of a key's first row, and above it as many more bits of the hash as there is room for
 * </pre>
 */
public final class IndexLayout {
    static final int LINE_BYTES = 64;
    static final int CHECKED_BYTES = LINE_BYTES - Integer.BYTES;

    static final int MAX_SLOTS = 16;
    private static final int USUAL_SLOTS = 12;
    private static final double LOAD = 0.86;

    /** With the tag, they keep the reads for an absent key near one in a hundred. */
    private static final int LEAST_MORE_BITS = 3;

    /** A partition is one thread's work. It has at most so much, until each stripe is a partition. */
    private static final long PARTITION_ROWS = 256 << 10;

    private static final long PARTITION_RECORD_BYTES = 32 << 20;

    final int partitionBits;
    final int slots;

    /** Of each partition. */
    final int lines;

    private final long salt;
    private final int positionBits;
    final int entryBits;

    public IndexLayout(OpenRows rows) {
        this(rows, 0);
    }

    IndexLayout(OpenRows rows, int leastPositionBits) {
        long salts = rows.set().id();
        for (int frame = 0; frame < rows.frames(); frame++) {
            salts = (salts + rows.frame(frame).frame().salt()) * 0xbf58476d1ce4e5b9L;
        }
        salt = salts;
        partitionBits = partitionBitsOf(rows.set());
        positionBits = Math.max(leastPositionBits, Words.width(rows.positions()));
        slots = Math.min(MAX_SLOTS, CHECKED_BYTES * Byte.SIZE / (Byte.SIZE + LEAST_MORE_BITS + positionBits));
        entryBits = CHECKED_BYTES * Byte.SIZE / slots - Byte.SIZE;
        double keys = (double) rows.set().rows() / partitions();
        // However few the rows, chance never fills a partition.
        lines = (int) Math.ceil(Math.max(keys / LOAD, keys + 12 * Math.sqrt(keys) + 32) / slots);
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

    /** Of a partition in which no key is repeated. */
    public int fileBytes() {
        return linesBytes() + DuplicateList.ENTRY_BYTES;
    }

    int linesBytes() {
        return lines * LINE_BYTES;
    }

    long salt(int partition) {
        return salt + ((long) partition << Integer.SIZE);
    }

    int partition(long hash) {
        return KeyHash.partition(hash, partitionBits);
    }

    int line(long hash) {
        return (int) ((hash << partitionBits >>> 32) * lines >>> 32);
    }

    int after(int line) {
        return line + 1 == lines ? 0 : line + 1;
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

    long positionIn(byte[] bytes, int line, int slot) {
        return positionOf(Words.bitsFrom(bytes, line + slots, slot * entryBits));
    }

    /** With further bits of the hash above it, which no line keeps. */
    long entry(long hash, long position) {
        return moreBits(hash) | position;
    }

    byte beyondEntry(long entry) {
        return (byte) (entry >>> entryBits);
    }

    long positionOf(long entry) {
        return entry & ~(-1L << positionBits);
    }

    /** As much of a hash as its line keeps. */
    long hashOf(int tag, long entry) {
        return entry >>> positionBits << Byte.SIZE | tag;
    }

    int bitOfEntry(int slot) {
        return slots * Byte.SIZE + slot * entryBits;
    }

    /** Fills the line's first empty slot, which is that one. */
    void put(byte[] bytes, int line, int slot, int tag, long entry) {
        bytes[line + slot] = (byte) tag;
        // The word that ends with the entry, so that no write reaches into the next cache line.
        int bit = bitOfEntry(slot);
        int word = ((bit + entryBits - 1) >>> 3) - (Long.BYTES - 1);
        long kept = entry & ~(-1L << entryBits);
        Words.set(bytes, line + word, Words.get(bytes, line + word) | kept << (bit - word * Byte.SIZE));
    }

    private long moreBits(long hash) {
        return hash >>> Byte.SIZE << positionBits;
    }

    static int tag(long hash) {
        return Math.max(1, (int) hash & 0xff);
    }

    private static int zeros(long word) {
        long low = 0x7f * Words.ONES;
        return (int) Long.compress(~(((word & low) + low) | word), ~low);
    }
}
