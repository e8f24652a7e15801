package almanac.format.rows;

import almanac.format.keyed.Duplicate;
import almanac.format.keyed.FileLayout;
import almanac.format.keyed.Slice;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.List;

/**
 * Where things are in the index of a {@link RowSet}. It all follows from the row files, so every node makes the same.
 *
 * <pre>
 * file        the lines of its partitions; then for each partition its duplicates
 * line        64 bytes: a tag for each slot (a byte of the hash; 0 is empty), a position for each, a check (int).
 *             A full line goes on in the next of its partition
 * position    a group's offset among all the unpacked files, in units of 4 bytes
 * duplicates  length, CRC-32C (ints), then a record for each key that has several rows: see {@link Duplicate}
 * </pre>
 */
public final class IndexLayout {
    static final int LINE_BYTES = 64;
    static final int CHECKED_BYTES = LINE_BYTES - Integer.BYTES;
    private static final double LOAD = 0.86;
    private static final int MAX_FILE_BITS = 5;

    /** A partition's lines are made in a core's own cache. */
    private static final long PARTITION_ROWS = 128 << 10;

    /** Bounds the duplicates of a partition. */
    private static final long PARTITION_RECORD_BYTES = 8 << 20;

    private static final int COARSE_ENTRIES = 4096;
    private static final Hasher64 LINE_HASH = Hashing.komihash5_0();

    final int partitionBits;
    final int fileBits;
    final int lines;
    final int slots;
    final int positionBytes;
    final RowGroups[] groups;

    /** The position of each file's first group, and then the end. */
    final long[] starts;

    private final int salt;

    /** For each stretch of positions, the file in which it starts. */
    private final int[] coarse = new int[COARSE_ENTRIES];

    private final int coarseShift;

    public IndexLayout(RowSet set, List<RowGroups> unpacked) {
        this(set, unpacked, Integer.BYTES);
    }

    IndexLayout(RowSet set, List<RowGroups> unpacked, int leastPositionBytes) {
        groups = unpacked.toArray(new RowGroups[0]);
        salt = (int) set.id();
        starts = new long[groups.length + 1];
        for (int file = 0; file < groups.length; file++) {
            starts[file + 1] = starts[file] + (groups[file].bytes().byteSize() >> RowGroups.ALIGNMENT_BITS);
        }
        long end = starts[groups.length];
        positionBytes = Math.max(leastPositionBytes, end >>> Integer.SIZE == 0 ? Integer.BYTES : Integer.BYTES + 1);
        slots = CHECKED_BYTES / (1 + positionBytes);
        partitionBits = partitionBits(set);
        fileBits = Math.min(partitionBits, MAX_FILE_BITS);
        double rows = (double) set.rows() / (1 << partitionBits);
        // However few the rows, chance never fills a partition.
        lines = (int) Math.ceil(Math.max(rows / LOAD, rows + 12 * Math.sqrt(rows) + 32) / slots);
        coarseShift = Slice.bitsToSplit(end + 1, COARSE_ENTRIES);
        for (int entry = 0, file = 0; entry < COARSE_ENTRIES; entry++) {
            while (file + 1 < groups.length && starts[file + 1] <= (long) entry << coarseShift) {
                file++;
            }
            coarse[entry] = file;
        }
    }

    public static int partitionBits(RowSet set) {
        int bits = Math.max(
                Slice.bitsToSplit(set.rows(), PARTITION_ROWS),
                Slice.bitsToSplit(set.recordBytes(), PARTITION_RECORD_BYTES));
        return Math.min(bits, RowHashes.BUCKET_BITS);
    }

    public static long expectedBytes(long rows) {
        return (long) (rows * LINE_BYTES / LOAD / 12);
    }

    public static int files(RowSet set) {
        return 1 << Math.min(partitionBits(set), MAX_FILE_BITS);
    }

    /** The lines of each file. */
    public long fileBytes() {
        return (long) LINE_BYTES * lines << (partitionBits - fileBits);
    }

    /** Within its partition. */
    int line(long hash) {
        return (int) ((hash << partitionBits >>> 36) * lines >>> 28);
    }

    /** From the lowest bits that {@link RowHashes} keep, which choose nothing else. */
    static int tag(long hash) {
        return Math.max(1, (int) (hash >>> (RowHashes.POSITION_BITS - RowHashes.BUCKET_BITS)) & 0xff);
    }

    /** Within the partition's file. */
    long lineOffset(int partition, int line) {
        return ((long) (partition & (1 << (partitionBits - fileBits)) - 1) * lines + line) * LINE_BYTES;
    }

    int fileOfPartition(int partition) {
        return partition >>> (partitionBits - fileBits);
    }

    /** A bit for each slot of a line whose tag is that. */
    int matches(long firstTags, long moreTags, int tag) {
        return (equalBytes(firstTags, tag) | equalBytes(moreTags, tag) << Long.BYTES) & (1 << slots) - 1;
    }

    /** Where in a line a slot's position is. It may be read as the top bytes of the long that ends with it. */
    int positionEnd(int slot) {
        return slots + positionBytes * (slot + 1);
    }

    long position(long endingWithIt) {
        return endingWithIt >>> Byte.SIZE * (Long.BYTES - positionBytes);
    }

    /** The row file of a position. For one that a damaged line gave, it is some file. */
    int fileOf(long position) {
        int file = coarse[(int) Math.min(position >>> coarseShift, COARSE_ENTRIES - 1)];
        while (starts[file + 1] <= position && file + 1 < groups.length) {
            file++;
        }
        return file;
    }

    int offsetOf(long position, int file) {
        return (int) (position - starts[file]) << RowGroups.ALIGNMENT_BITS;
    }

    int check(int partition, int line, byte[] bytes, int from) {
        return salt ^ FileLayout.mix(LINE_HASH.hashBytesToLong(bytes, from, CHECKED_BYTES), partition * lines + line);
    }

    private static int equalBytes(long bytes, int value) {
        long differences = bytes ^ value * 0x0101010101010101L;
        long zeros = ~((differences & 0x7f7f7f7f7f7f7f7fL) + 0x7f7f7f7f7f7f7f7fL | differences | 0x7f7f7f7f7f7f7f7fL);
        return (int) ((zeros >>> 7) * 0x0102040810204080L >>> 56);
    }
}
