package almanac.format.rows;

import almanac.format.bytes.Encoder;
import almanac.format.bytes.Output;
import almanac.format.bytes.Words;
import almanac.format.keyed.Duplicate;
import almanac.format.keyed.RecordSorter;
import almanac.format.keyed.Records;
import almanac.format.keyed.Slice;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * The keys of one partition of an index that have several rows. An instance gathers them, in memory that follows the
 * partition's keys and not its rows. One thread at a time.
 *
 * <pre>
 * entry  the position of the key's first row (long); its hash's top bits, whether any two rows differ, and the position of
 *        its last (long); its number of rows, a check (ints)
 * </pre>
 */
public final class DuplicateList {
    static final int ENTRY_BYTES = 2 * Long.BYTES + 2 * Integer.BYTES;

    private static final int CHECKED_BYTES = ENTRY_BYTES - Integer.BYTES;
    private static final int COUNT_AT = 2 * Long.BYTES;
    private static final int HASH_BITS = 12;
    private static final long DIFFERS = Long.MIN_VALUE >>> HASH_BITS;

    /** Bound the duplicates that are read at once. */
    private static final long SLICE_ROWS = 128 << 10;

    private static final long SLICE_RECORD_BYTES = 8 << 20;

    private final IndexLayout layout;

    /** By group and by the key's number in it. They reach no further than there are duplicates. */
    private final long[][] lasts;

    private final int[][] repeats;

    DuplicateList(IndexLayout layout) {
        this.layout = layout;
        lasts = new long[layout.groups][0];
        repeats = new int[layout.groups][0];
    }

    /** Of the slices in which a set's duplicates are read. Each lies within one partition. */
    public static int sliceBits(RowSet set) {
        int forSize = Math.max(
                Slice.bitsToSplit(set.rows(), SLICE_ROWS), Slice.bitsToSplit(set.recordBytes(), SLICE_RECORD_BYTES));
        return Math.clamp(forSize, IndexLayout.partitionBitsOf(set), HASH_BITS);
    }

    /** Another row has the key with that number in its group. A key's rows come in order. */
    void add(int group, int key, long hash, long position, boolean differsFromFirst) {
        if (key >= lasts[group].length) {
            lasts[group] = Arrays.copyOf(lasts[group], key + 1 + key / 8);
            repeats[group] = Arrays.copyOf(repeats[group], lasts[group].length);
        }
        long differs = differsFromFirst ? DIFFERS : lasts[group][key] & DIFFERS;
        lasts[group][key] = (hash & ~(-1L >>> HASH_BITS)) | differs | position;
        repeats[group][key]++;
    }

    /** Writes the entries, which follow so many lines, and returns their number. */
    int write(WaitingRows firsts, long salt, int lines, Output output) {
        Checks checks = new Checks();
        byte[] entry = new byte[ENTRY_BYTES];
        int count = 0;
        for (int group = 0; group < repeats.length; group++) {
            for (int key = 0; key < repeats[group].length; key++) {
                if (repeats[group][key] > 0) {
                    Words.set(entry, 0, layout.positionOf(firsts.array()[firsts.start(group) + key]));
                    Words.set(entry, Long.BYTES, lasts[group][key]);
                    Words.setInt(entry, COUNT_AT, repeats[group][key] + 1);
                    checks.seal(entry, 0, CHECKED_BYTES, salt, lines + count++);
                    output.write(entry, ENTRY_BYTES);
                }
            }
        }
        return count;
    }

    /** The records of a slice's {@link Duplicate}s, in key order. The file is that of its partition. */
    static byte[] read(OpenRows rows, IndexLayout layout, IndexPartition file, Slice slice) {
        FrameReader reader = new FrameReader(0);
        RecordSorter sorter = new RecordSorter(rows.hash(), 0);
        forEach(layout, file, slice, entry -> sorter.addAll(recordOf(entry, rows, reader)));
        Encoder sorted = new Encoder();
        sorter.visit(Slice.ALL, (only, _) -> only.first(), (_, record) -> record.copyTo(sorted));
        return sorted.toBytes();
    }

    /** Gives the position of each last row of a slice's keys, and returns whether no key has a third row. */
    static boolean lastRows(IndexLayout layout, IndexPartition file, Slice slice, LongConsumer positions) {
        boolean[] arePairs = {true};
        forEach(layout, file, slice, entry -> {
            positions.accept(Words.get(entry, Long.BYTES) & (DIFFERS - 1));
            arePairs[0] &= Words.getInt(entry, COUNT_AT) == 2;
        });
        return arePairs[0];
    }

    private static void forEach(IndexLayout layout, IndexPartition file, Slice slice, Consumer<byte[]> each) {
        Checks checks = new Checks();
        byte[] entry = new byte[ENTRY_BYTES];
        long salt = layout.salt(layout.partition(slice.firstHash()));
        for (int number = 0; number < file.duplicates(); number++) {
            file.source().copy(file.offsetOfDuplicate(number), entry, 0, ENTRY_BYTES);
            checks.verify(entry, 0, CHECKED_BYTES, salt, file.lines() + number);
            if (slice.holds(Words.get(entry, Long.BYTES))) {
                each.accept(entry);
            }
        }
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
