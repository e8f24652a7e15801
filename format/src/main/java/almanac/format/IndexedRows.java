package almanac.format;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * A {@link RowSet} with its files and its index at hand. Any thread may use it. Every byte on which an answer rests is
 * copied and checked, and a read that meets damage throws {@link CorruptFileException}.
 */
public final class IndexedRows {
    private final RowSet set;
    private final IndexLayout layout;
    private final MemorySegment[] index;

    /** For each file, the number of its first row among all, and then the end. */
    private final long[] firstRows;

    public IndexedRows(RowSet set, IndexLayout layout, List<MemorySegment> indexFiles) {
        this.set = set;
        this.layout = layout;
        this.index = indexFiles.toArray(new MemorySegment[0]);
        firstRows = new long[layout.groups.length + 1];
        for (int file = 0; file < layout.groups.length; file++) {
            firstRows[file + 1] = firstRows[file] + layout.groups[file].rows();
        }
    }

    public RowSet set() {
        return set;
    }

    public RowGroups file(int file) {
        return layout.groups[file];
    }

    public long firstRow(int file) {
        return firstRows[file];
    }

    /** The records of a partition's {@link Duplicate}s, in key order. */
    public byte[] duplicates(int partition) {
        MemorySegment file = index[layout.fileOfPartition(partition)];
        long offset = layout.fileBytes();
        for (long earlier = layout.lineOffset(partition, 0) / layout.lineOffset(0, layout.lines);
                earlier > 0;
                earlier--) {
            offset += listBytes(file, offset);
        }
        byte[] list = file.asSlice(offset, listBytes(file, offset)).toArray(ValueLayout.JAVA_BYTE);
        if ((int) FileLayout.INTS.get(list, Integer.BYTES) != checkOfDuplicates(list)) {
            throw damage();
        }
        return Arrays.copyOfRange(list, 2 * Integer.BYTES, list.length);
    }

    /** Whether any key is in several rows. A partition's list of those is never shorter than its two ints. */
    boolean repeatsKeys() {
        long emptyLists = (2L * Integer.BYTES) << layout.partitionBits;
        return Arrays.stream(index)
                        .mapToLong(file -> file.byteSize() - layout.fileBytes())
                        .sum()
                > emptyLists;
    }

    /** Zeros fail it. */
    static int checkOfDuplicates(byte[] list) {
        CRC32C crc = new CRC32C();
        crc.update(list, 0, Integer.BYTES);
        crc.update(list, 2 * Integer.BYTES, list.length - 2 * Integer.BYTES);
        return (int) crc.getValue();
    }

    /**
     * Starts loading what the searches for some hashes will read, so that their cache misses overlap. Nothing here is
     * checked, and nothing rests on it. Returns a sum only so that the compiler keeps the loads.
     */
    int prefetch(long[] hashes, int from, int to) {
        int sum = 0;
        for (int key = from; key < to; key++) {
            int partition = KeyHash.partition(hashes[key], layout.partitionBits);
            sum += index[layout.fileOfPartition(partition)].get(
                    ValueLayout.JAVA_BYTE, layout.lineOffset(partition, layout.line(hashes[key])));
        }
        for (int key = from; key < to; key++) {
            int partition = KeyHash.partition(hashes[key], layout.partitionBits);
            MemorySegment lines = index[layout.fileOfPartition(partition)];
            long at = layout.lineOffset(partition, layout.line(hashes[key]));
            int same = layout.matches(
                    lines.get(FileLayout.LONG, at),
                    lines.get(FileLayout.LONG, at + Long.BYTES),
                    IndexLayout.tag(hashes[key]));
            if (same == 0) {
                sum += lines.get(ValueLayout.JAVA_BYTE, at + IndexLayout.LINE_BYTES);
                continue;
            }
            long end = at + layout.positionEnd(Integer.numberOfTrailingZeros(same));
            long position = layout.position(lines.get(FileLayout.LONG, end - Long.BYTES));
            int file = layout.fileOf(position);
            MemorySegment rows = layout.groups[file].bytes();
            long last = rows.byteSize() - 1;
            long offset = Integer.toUnsignedLong(layout.offsetOf(position, file));
            sum += rows.get(ValueLayout.JAVA_BYTE, Math.min(offset, last))
                    + rows.get(ValueLayout.JAVA_BYTE, Math.min(offset + 60, last))
                    + rows.get(ValueLayout.JAVA_BYTE, Math.min(offset + 119, last));
        }
        return sum;
    }

    /** Finds keys one at a time, for one thread. */
    final class Search {
        private final byte[] line = new byte[IndexLayout.LINE_BYTES];
        private int file;
        private int offset;

        /** Copies groups behind what the buffer holds. Returns the span there of the key's cells, or {@code ABSENT}. */
        long find(long hash, byte[] keys, int keyStart, int keyLength, Found buffer) {
            int partition = KeyHash.partition(hash, layout.partitionBits);
            MemorySegment lines = index[layout.fileOfPartition(partition)];
            int tag = IndexLayout.tag(hash);
            for (int at = layout.line(hash); ; at = at + 1 == layout.lines ? 0 : at + 1) {
                MemorySegment.copy(
                        lines, ValueLayout.JAVA_BYTE, layout.lineOffset(partition, at), line, 0, line.length);
                if ((int) FileLayout.INTS.get(line, IndexLayout.CHECKED_BYTES)
                        != layout.check(partition, at, line, 0)) {
                    throw damage();
                }
                int same = layout.matches(
                        (long) FileLayout.LONGS.get(line, 0), (long) FileLayout.LONGS.get(line, Long.BYTES), tag);
                for (; same != 0; same &= same - 1) {
                    int end = layout.positionEnd(Integer.numberOfTrailingZeros(same));
                    long position = layout.position((long) FileLayout.LONGS.get(line, end - Long.BYTES));
                    file = layout.fileOf(position);
                    offset = layout.offsetOf(position, file);
                    int length = layout.groups[file].groupBytes(offset);
                    int start = buffer.size();
                    byte[] target = buffer.reserve(start + length);
                    layout.groups[file].copy(offset, length, target, start);
                    long cells = KeyedFile.search(
                            target, start + RowGroups.HEADER_BYTES, start + length, keys, keyStart, keyLength);
                    if (cells != KeyedFile.ABSENT) {
                        return cells;
                    }
                }
                if (line[layout.slots - 1] == 0) {
                    return KeyedFile.ABSENT;
                }
            }
        }

        /** The file of the last row that was found. */
        int file() {
            return file;
        }

        /** The offset of its group. */
        int offset() {
            return offset;
        }
    }

    private static long listBytes(MemorySegment file, long offset) {
        long bytes =
                offset + Integer.BYTES > file.byteSize() ? -1 : 2L * Integer.BYTES + file.get(FileLayout.INT, offset);
        if (bytes < 2 * Integer.BYTES || offset + bytes > file.byteSize()) {
            throw damage();
        }
        return bytes;
    }

    private static CorruptFileException damage() {
        return new CorruptFileException("a piece of a table's index fails its check");
    }
}
