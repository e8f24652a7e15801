package almanac.server.sort;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.ErrorCode;
import almanac.engine.port.RowSorter.Duplicates;
import almanac.format.KeyHash;
import almanac.format.KeyedFileWriter;
import java.util.Arrays;

/**
 * Sorts a group (the records whose hashes share their top bits, few enough to stay in a core's cache) and leaves one
 * record for each key. Records must be added in file order.
 */
final class GroupSorter {
    /** With more than this beyond a fair share, a group is mostly duplicates, which are then dropped as it fills. */
    private static final int SLACK_BYTES = 4 << 20;

    private final KeyHash hash;
    private final int groupBits;
    private final Duplicates duplicates;
    private long compactAboveBytes;

    private byte[] records;
    private int size;
    private int scannedBytes;
    private int rows;
    private long[] hashes = new long[0];
    /** Where each record starts, and then where the last one ends. */
    private int[] starts = new int[1];
    /** The next 31 bits of a hash above the row's number. */
    private long[] order = new long[0];

    private int[] counts = new int[0];
    private int keptRows;
    private int keptBytes;

    GroupSorter(KeyHash hash, int groupBits, Duplicates duplicates, int expectedBytes) {
        this.hash = hash;
        this.groupBits = groupBits;
        this.duplicates = duplicates;
        compactAboveBytes = 2L * expectedBytes + SLACK_BYTES;
        records = new byte[expectedBytes + expectedBytes / 16];
    }

    void clear() {
        size = 0;
        scannedBytes = 0;
        rows = 0;
    }

    void add(Run run, int from, int to) {
        for (int offset = from; offset < to; ) {
            int length = Math.min(to - offset, SLACK_BYTES);
            if (records.length - size < length) {
                records = Arrays.copyOf(records, size + size / 4 + length);
            }
            run.read(offset, records, size, length);
            size += length;
            offset += length;
            if (size > compactAboveBytes) {
                compact();
            }
        }
    }

    void sort() {
        scan();
        distribute();
        keptRows = 0;
        keptBytes = scannedBytes;
        for (int next = 0; next < rows; next++) {
            insert(order[next]);
        }
    }

    int keptRows() {
        return keptRows;
    }

    int keptBytes() {
        return keptBytes;
    }

    void writeTo(KeyedFileWriter writer) {
        for (int next = 0; next < keptRows; next++) {
            int row = (int) order[next];
            writer.add(hashes[row], records, starts[row], length(row));
        }
    }

    /** Finds and hashes the whole records. The last one may be cut off until more is added. */
    private void scan() {
        int at = scannedBytes;
        while (at < size) {
            long lengths = lengths(at);
            int keyStart = keyStart(at, lengths);
            int end = keyStart + keyLength(lengths) + valueLength(lengths);
            if (lengths < 0 || end > size) {
                break;
            }
            if (rows == hashes.length) {
                hashes = Arrays.copyOf(hashes, rows + rows / 2 + 1024);
                starts = Arrays.copyOf(starts, hashes.length + 1);
            }
            hashes[rows] = hash.of(records, keyStart, keyLength(lengths));
            starts[rows++] = at;
            at = end;
        }
        starts[rows] = at;
        scannedBytes = at;
    }

    /** A stable counting sort with more buckets than rows, which leaves {@link #insert} little to do. */
    private void distribute() {
        int bits = Integer.SIZE - Integer.numberOfLeadingZeros(rows | 1);
        int buckets = 1 << bits;
        if (counts.length <= buckets) {
            counts = new int[buckets + 1];
        }
        if (order.length < rows) {
            order = new long[hashes.length];
        }
        Arrays.fill(counts, 0, buckets + 1, 0);
        for (int row = 0; row < rows; row++) {
            counts[(int) (hashes[row] << groupBits >>> -bits) + 1]++;
        }
        for (int bucket = 0; bucket < buckets; bucket++) {
            counts[bucket + 1] += counts[bucket];
        }
        for (int row = 0; row < rows; row++) {
            long rest = hashes[row] << groupBits;
            order[counts[(int) (rest >>> -bits)]++] = rest >>> 33 << 32 | row;
        }
    }

    /** One step of an insertion sort. Duplicates never enter the sorted part, so they can't make it slow. */
    private void insert(long entry) {
        int place = keptRows;
        while (place > 0 && order[place - 1] >>> 32 >= entry >>> 32) {
            if (order[place - 1] >>> 32 == entry >>> 32) {
                int comparison = compare((int) order[place - 1], (int) entry);
                if (comparison == 0) {
                    order[place - 1] = choose(order[place - 1], entry);
                    System.arraycopy(order, place + 1, order, place, keptRows - place);
                    return;
                }
                if (comparison < 0) {
                    break;
                }
            }
            order[place] = order[place - 1];
            place--;
        }
        order[place] = entry;
        keptRows++;
    }

    private int compare(int first, int second) {
        int byHash = Long.compareUnsigned(hashes[first], hashes[second]);
        return byHash != 0 ? byHash : Arrays.compareUnsigned(key(first), key(second));
    }

    private long choose(long earlier, long later) {
        int first = (int) earlier;
        int second = (int) later;
        if (duplicates == Duplicates.REFUSE
                && !Arrays.equals(
                        records, starts[first], starts[first + 1], records, starts[second], starts[second + 1])) {
            String key = new String(key(first), UTF_8);
            throw ErrorCode.DUPLICATE_KEY
                    .because("The key \"" + key + "\" is in several rows that differ. Remove all but one, or pass"
                            + " duplicates=first or duplicates=last.")
                    .with("key", key);
        }
        keptBytes -= length(duplicates == Duplicates.LAST ? first : second);
        return duplicates == Duplicates.LAST ? later : earlier;
    }

    private void compact() {
        sort();
        int unscanned = size - scannedBytes;
        byte[] kept = new byte[records.length];
        int position = 0;
        for (int next = 0; next < keptRows; next++) {
            int row = (int) order[next];
            System.arraycopy(records, starts[row], kept, position, length(row));
            position += length(row);
        }
        System.arraycopy(records, scannedBytes, kept, position, unscanned);
        records = kept;
        clear();
        size = position + unscanned;
        compactAboveBytes = Math.max(compactAboveBytes, 2L * size);
    }

    private int length(int row) {
        return starts[row + 1] - starts[row];
    }

    private byte[] key(int row) {
        long lengths = lengths(starts[row]);
        int start = keyStart(starts[row], lengths);
        return Arrays.copyOfRange(records, start, start + keyLength(lengths));
    }

    /** A record's two varints, packed as their size, the key's length and the value's; negative if they are cut off. */
    private long lengths(int start) {
        if (start + 1 < size && (records[start] | records[start + 1]) >= 0) {
            return 2L << 48 | (long) records[start] << 24 | records[start + 1];
        }
        long packed = 0;
        int at = start;
        for (int field = 24; field >= 0; field -= 24) {
            int shift = field;
            do {
                if (at == size) {
                    return -1;
                }
                packed |= (records[at] & 0x7fL) << shift;
                shift += 7;
            } while (records[at++] < 0);
        }
        return (long) (at - start) << 48 | packed;
    }

    private static int keyStart(int start, long lengths) {
        return start + (int) (lengths >>> 48);
    }

    private static int keyLength(long lengths) {
        return (int) (lengths >>> 24) & 0xffffff;
    }

    private static int valueLength(long lengths) {
        return (int) lengths & 0xffffff;
    }
}
