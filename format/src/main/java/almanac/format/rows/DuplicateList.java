package almanac.format.rows;

import almanac.format.bytes.CorruptFileException;
import almanac.format.bytes.Encoder;
import almanac.format.bytes.Output;
import almanac.format.bytes.Words;
import almanac.format.keyed.Duplicate;
import almanac.format.keyed.RecordSorter;
import almanac.format.keyed.Records;
import almanac.format.keyed.Slice;
import java.util.Arrays;

/**
 * The keys of one partition of an index that have several rows. An instance gathers them, in memory that follows the
 * partition's slots and not its rows. One thread at a time.
 *
 * <pre>
 * entry  the position of the key's first row (long); its hash's top bits, whether any two rows differ, and the position of
 *        its last (long); its number of rows, a check (ints)
 * end    an entry of no rows
 * </pre>
 */
public final class DuplicateList {
    static final int ENTRY_BYTES = 2 * Long.BYTES + 2 * Integer.BYTES;

    private static final int CHECKED_BYTES = ENTRY_BYTES - Integer.BYTES;
    private static final int COUNT_AT = 2 * Long.BYTES;
    private static final int HASH_BITS = 12;
    private static final long DIFFERS = Long.MIN_VALUE >>> HASH_BITS;
    private static final int WRITTEN_AT_ONCE = 2048 * ENTRY_BYTES;

    /** Bound the duplicates that are read at once. */
    private static final long SLICE_ROWS = 128 << 10;

    private static final long SLICE_RECORD_BYTES = 8 << 20;

    private final IndexLayout layout;

    /** By slot, and empty until there is a duplicate. */
    private long[] lasts = new long[0];

    private int[] repeats = new int[0];

    DuplicateList(IndexLayout layout) {
        this.layout = layout;
    }

    /** Of the slices in which a set's duplicates are read. Each lies within one partition. */
    public static int sliceBits(RowSet set) {
        int forSize = Math.max(
                Slice.bitsToSplit(set.rows(), SLICE_ROWS), Slice.bitsToSplit(set.recordBytes(), SLICE_RECORD_BYTES));
        return Math.clamp(forSize, IndexLayout.partitionBitsOf(set), HASH_BITS);
    }

    /** Another row has the key of that slot, which counts through all the lines. A key's rows come in order. */
    void add(int slot, long hash, long position, boolean differsFromFirst) {
        if (lasts.length == 0) {
            lasts = new long[layout.lines * layout.slots];
            repeats = new int[lasts.length];
        }
        lasts[slot] = (hash & ~(-1L >>> HASH_BITS)) | (differsFromFirst ? DIFFERS : lasts[slot] & DIFFERS) | position;
        repeats[slot]++;
    }

    void write(int partition, byte[] lines, Output output) {
        Checks checks = new Checks();
        byte[] entries = new byte[lasts.length == 0 ? ENTRY_BYTES : WRITTEN_AT_ONCE];
        int number = layout.lines;
        int at = 0;
        for (int slot = 0; slot < repeats.length; slot++) {
            if (repeats[slot] > 0) {
                Words.set(
                        entries,
                        at,
                        layout.positionIn(lines, slot / layout.slots * IndexLayout.LINE_BYTES, slot % layout.slots));
                Words.set(entries, at + Long.BYTES, lasts[slot]);
                Words.setInt(entries, at + COUNT_AT, repeats[slot] + 1);
                checks.seal(entries, at, CHECKED_BYTES, layout.salt(partition), number++);
                at = (at + ENTRY_BYTES) % entries.length;
                if (at == 0) {
                    output.write(entries, entries.length);
                }
            }
        }
        Arrays.fill(entries, at, at + CHECKED_BYTES, (byte) 0);
        checks.seal(entries, at, CHECKED_BYTES, layout.salt(partition), number);
        output.write(entries, at + ENTRY_BYTES);
    }

    /** The records of a slice's {@link Duplicate}s, in key order. The file is that of its partition. */
    static byte[] read(OpenRows rows, IndexLayout layout, Source file, Slice slice) {
        Checks checks = new Checks();
        FrameReader reader = new FrameReader(0);
        RecordSorter sorter = new RecordSorter(rows.hash(), 0);
        byte[] entry = new byte[ENTRY_BYTES];
        int number = layout.lines;
        for (long at = layout.linesBytes(); at + ENTRY_BYTES <= file.size(); at += ENTRY_BYTES) {
            file.copy(at, entry, 0, ENTRY_BYTES);
            checks.verify(entry, 0, CHECKED_BYTES, layout.salt(layout.partition(slice.firstHash())), number++);
            if (Words.getInt(entry, COUNT_AT) == 0) {
                Encoder sorted = new Encoder();
                sorter.visit(Slice.ALL, (only, _) -> only.first(), (_, record) -> record.copyTo(sorted));
                return sorted.toBytes();
            }
            if (slice.holds(Words.get(entry, Long.BYTES))) {
                sorter.addAll(recordOf(entry, rows, reader));
            }
        }
        throw new CorruptFileException("a table's index has been cut short");
    }

    private static Records recordOf(byte[] entry, OpenRows rows, FrameReader reader) {
        UnpackedRow row = new UnpackedRow();
        rows.read(Words.get(entry, 0), reader, row);
        byte[] first = row.cells();
        long last = Words.get(entry, Long.BYTES);
        rows.read(last & (DIFFERS - 1), reader, row);
        Encoder out = new Encoder();
        Records.write(
                row.key(),
                new Duplicate(first, row.cells(), (last & DIFFERS) != 0, Words.getInt(entry, COUNT_AT)).encode(),
                out);
        return Records.of(out);
    }
}
