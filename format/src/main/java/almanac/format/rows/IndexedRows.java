package almanac.format.rows;

import almanac.format.bytes.CorruptFileException;
import almanac.format.bytes.LittleEndian;
import almanac.format.bytes.Span;
import almanac.format.cells.KeyHash;
import almanac.format.keyed.Duplicate;
import almanac.format.keyed.Found;
import almanac.format.keyed.KeyedFile;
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
        if ((int) LittleEndian.INTS.get(list, Integer.BYTES) != checkOfDuplicates(list)) {
            throw damage();
        }
        return Arrays.copyOfRange(list, 2 * Integer.BYTES, list.length);
    }

    /** Whether any key is in several rows. A partition's list of those is never shorter than its two ints. */
    public boolean repeatsKeys() {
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

    /** For one thread, and so many keys at a time. */
    public RowHints hints(int mostKeys) {
        return new RowHints(layout, index, mostKeys);
    }

    /** Finds keys one at a time, for one thread. */
    public final class Search {
        private final byte[] line = new byte[IndexLayout.LINE_BYTES];
        private int file;
        private int offset;

        /** Copies groups behind what the buffer holds. Returns the span there of the key's cells, or {@code ABSENT}. */
        public long find(long hash, byte[] keys, int keyStart, int keyLength, Found buffer) {
            int partition = KeyHash.partition(hash, layout.partitionBits);
            MemorySegment lines = index[layout.fileOfPartition(partition)];
            int tag = IndexLayout.tag(hash);
            for (int at = layout.line(hash); ; at = at + 1 == layout.lines ? 0 : at + 1) {
                MemorySegment.copy(
                        lines, ValueLayout.JAVA_BYTE, layout.lineOffset(partition, at), line, 0, line.length);
                if ((int) LittleEndian.INTS.get(line, IndexLayout.CHECKED_BYTES)
                        != layout.check(partition, at, line, 0)) {
                    throw damage();
                }
                int same = layout.matches(
                        (long) LittleEndian.LONGS.get(line, 0), (long) LittleEndian.LONGS.get(line, Long.BYTES), tag);
                for (; same != 0; same &= same - 1) {
                    int end = layout.positionEnd(Integer.numberOfTrailingZeros(same));
                    long position = layout.position((long) LittleEndian.LONGS.get(line, end - Long.BYTES));
                    int inFile = layout.fileOf(position);
                    long cells = inGroup(inFile, layout.offsetOf(position, inFile), keys, keyStart, keyLength, buffer);
                    if (cells != Span.ABSENT) {
                        return cells;
                    }
                }
                if (line[layout.slots - 1] == 0) {
                    return Span.ABSENT;
                }
            }
        }

        /** The same in one group alone. */
        public long inGroup(int inFile, int atOffset, byte[] keys, int keyStart, int keyLength, Found buffer) {
            file = inFile;
            offset = atOffset;
            RowGroups groups = layout.groups[inFile];
            int length = groups.groupBytes(atOffset);
            int start = buffer.size();
            byte[] target = buffer.reserve(start + length);
            groups.copy(atOffset, length, target, start);
            return KeyedFile.search(target, start + RowGroups.HEADER_BYTES, start + length, keys, keyStart, keyLength);
        }

        /** The file of the last row that was found. */
        public int file() {
            return file;
        }

        /** The offset of its group. */
        public int offset() {
            return offset;
        }
    }

    private static long listBytes(MemorySegment file, long offset) {
        long bytes =
                offset + Integer.BYTES > file.byteSize() ? -1 : 2L * Integer.BYTES + file.get(LittleEndian.INT, offset);
        if (bytes < 2 * Integer.BYTES || offset + bytes > file.byteSize()) {
            throw damage();
        }
        return bytes;
    }

    private static CorruptFileException damage() {
        return new CorruptFileException("a piece of a table's index fails its check");
    }
}
