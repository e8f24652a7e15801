package almanac.format.rows;

import almanac.format.bytes.CorruptFileException;
import almanac.format.bytes.Encoder;
import almanac.format.bytes.LittleEndian;
import almanac.format.bytes.Output;
import almanac.format.keyed.FileLayout;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.KeyedFile;
import almanac.format.keyed.Records;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.function.Consumer;

/**
 * A {@link RowFile} unpacked, so that one row can be read and checked by itself. Any thread may use it. A mapping can
 * change under its reader, so each read copies a group, checks the copy, and throws {@link CorruptFileException} if that
 * fails.
 *
 * <pre>
 * group  check (int); the number of its first row (3 bytes); the length of its records, or 0 for one long record (a
 *        byte); records; zeros up to a multiple of 4
 * </pre>
 */
public final class RowGroups {
    static final int ALIGNMENT_BITS = 2;
    public static final int HEADER_BYTES = 2 * Integer.BYTES;

    /** Smaller groups take more memory, and larger ones more cache misses. */
    private static final int MAX_RECORD_BYTES = 120;

    /** The two lengths that start a record. */
    private static final int MAX_LENGTH_BYTES = 6;

    private static final int ROWS_WORTH_WALKING = 4;
    private static final int BUFFER_BYTES = 128 << 10;
    private static final int WINDOW_BYTES = 16 << 10;
    private static final Hasher64 CONTENT_HASH = Hashing.komihash5_0();

    private final MemorySegment bytes;
    private final int salt;
    private final int rows;

    /** {@code bytes} are what {@link #write} made of that file. */
    public RowGroups(FileRef file, MemorySegment bytes) {
        this.bytes = bytes;
        this.salt = file.checksum();
        this.rows = file.rows();
    }

    /** About what {@link #write} makes. */
    public static long expectedBytes(FileRef file) {
        long groups = Math.min(file.rows(), file.recordBytes() / (MAX_RECORD_BYTES - 10) + 1);
        return file.recordBytes() + groups * HEADER_BYTES;
    }

    /** Sees a file's rows in order. */
    public interface RowVisitor {
        RowVisitor NONE = (_, _) -> {};

        /** Comes before the first row, and again if a pass that failed is repeated. */
        default void start() {}

        void visit(Records row, int groupOffset);
    }

    /** Unpacks a row file, which starts the array. */
    public static void write(FileRef file, byte[] packed, RowVisitor visitor, Output output) {
        visitor.start();
        Writer writer = new Writer(file.checksum(), visitor, output);
        RowFile.read(file, packed, writer::add);
        writer.flush();
    }

    private static final class Writer {
        final int salt;
        final RowVisitor visitor;
        final Output output;
        byte[] buffer = new byte[BUFFER_BYTES];
        int size;
        int written;
        int row;

        Writer(int salt, RowVisitor visitor, Output output) {
            this.visitor = visitor;
            this.salt = salt;
            this.output = output;
        }

        void add(Records frame) {
            byte[] records = frame.array();
            int start = 0;
            int count = 0;
            while (frame.next()) {
                if (count > 0 && frame.end() - start > MAX_RECORD_BYTES) {
                    group(records, start, frame.start() - start, count);
                    start = frame.start();
                    count = 0;
                }
                visitor.visit(frame, written + size);
                count++;
            }
            group(records, start, frame.end() - start, count);
        }

        void flush() {
            output.write(buffer, size);
            written += size;
            size = 0;
        }

        private void group(byte[] records, int from, int length, int count) {
            int room = HEADER_BYTES + length + Integer.BYTES;
            if (size + room > buffer.length) {
                flush();
                buffer = room > buffer.length ? new byte[room] : buffer;
            }
            LittleEndian.INTS.set(buffer, size + Integer.BYTES, row | (length > MAX_RECORD_BYTES ? 0 : length) << 24);
            System.arraycopy(records, from, buffer, size + HEADER_BYTES, length);
            LittleEndian.INTS.set(buffer, size + HEADER_BYTES + length, 0);
            LittleEndian.INTS.set(buffer, size, check(salt, written + size, buffer, size, HEADER_BYTES + length));
            size += padded(HEADER_BYTES + length);
            row += count;
        }
    }

    public int rows() {
        return rows;
    }

    MemorySegment bytes() {
        return bytes;
    }

    /** The length of the group at an offset, with its header and without padding. Only {@link #copy} shows it right. */
    public int groupBytes(int offset) {
        if (offset < 0 || offset + HEADER_BYTES > bytes.byteSize()) {
            throw damage();
        }
        long length = KeyedFile.byteAt(bytes, offset + HEADER_BYTES - 1) & 0xff;
        if (length == 0) {
            byte[] start = new byte[MAX_LENGTH_BYTES + 2];
            int known = (int) Math.min(MAX_LENGTH_BYTES, bytes.byteSize() - offset - HEADER_BYTES);
            MemorySegment.copy(bytes, ValueLayout.JAVA_BYTE, offset + HEADER_BYTES, start, 0, known);
            length = Records.endOf(start, 0);
        }
        if (length <= 0 || offset + HEADER_BYTES + length > bytes.byteSize()) {
            throw damage();
        }
        return (int) (HEADER_BYTES + length);
    }

    /** Copies a group and checks it. Its records start {@link #HEADER_BYTES} after the position. */
    public void copy(int offset, int groupBytes, byte[] target, int position) {
        MemorySegment.copy(bytes, ValueLayout.JAVA_BYTE, offset, target, position, groupBytes);
        verify(offset, groupBytes, target, position);
    }

    private void verify(int offset, int groupBytes, byte[] copy, int position) {
        if ((int) LittleEndian.INTS.get(copy, position) != check(salt, offset, copy, position, groupBytes)) {
            throw damage();
        }
    }

    /** The number, within its file, of a copied group's first row. */
    public static int firstRow(byte[] group, int position) {
        return (int) LittleEndian.INTS.get(group, position + Integer.BYTES) & 0xffffff;
    }

    private int firstRowAt(int offset) {
        if (offset + HEADER_BYTES > bytes.byteSize()) {
            throw damage();
        }
        return bytes.get(LittleEndian.INT, offset + Integer.BYTES) & 0xffffff;
    }

    static int padded(int groupBytes) {
        return groupBytes + (-groupBytes & (1 << ALIGNMENT_BITS) - 1);
    }

    /** Hands over all its records in order, about a frame's worth at a time, in a buffer that is used again. */
    public void forEachBatch(Consumer<Records> each) {
        Encoder batch = new Encoder();
        forEachGroup((_, copy, from, to) -> {
            if (batch.size() >= RowFile.FRAME_BYTES) {
                each.accept(Records.of(batch));
                batch.clear();
            }
            batch.raw(copy, from, to - from);
        });
        each.accept(Records.of(batch));
    }

    void forEachRow(RowVisitor visitor) {
        visitor.start();
        forEachGroup((offset, copy, from, to) -> {
            for (Records row = new Records(copy, from, to); row.next(); ) {
                visitor.visit(row, offset);
            }
        });
    }

    /** Takes a group that has been copied and checked. */
    private interface GroupVisitor {
        void visit(int offset, byte[] copy, int recordsStart, int recordsEnd);
    }

    /** Hands over all its groups in order. Unlike a cursor, it copies many at once. */
    private void forEachGroup(GroupVisitor visitor) {
        byte[] window = new byte[WINDOW_BYTES];
        for (int offset = 0; offset < bytes.byteSize(); ) {
            int first = groupBytes(offset);
            window = window.length >= first ? window : new byte[first + first / 4];
            int length = (int) Math.min(window.length, bytes.byteSize() - offset);
            MemorySegment.copy(bytes, ValueLayout.JAVA_BYTE, offset, window, 0, length);
            offset += visitWindow(offset, window, length, first, visitor);
        }
    }

    /** Returns the bytes of the groups that lie whole in the window. */
    private int visitWindow(int offset, byte[] window, int length, int firstBytes, GroupVisitor visitor) {
        int at = 0;
        for (int group = firstBytes; group > HEADER_BYTES && group <= length - at; ) {
            verify(offset + at, group, window, at);
            visitor.visit(offset + at, window, at + HEADER_BYTES, at + group);
            at += padded(group);
            if (length - at < HEADER_BYTES + MAX_LENGTH_BYTES) {
                break;
            }
            int records = window[at + HEADER_BYTES - 1] & 0xff;
            group = records > 0 ? HEADER_BYTES + records : groupBytes(offset + at);
        }
        return at;
    }

    /** Walks the rows from the group at an offset on. */
    public Cursor from(int offset) {
        return new Cursor(offset);
    }

    /** One thread at a time. */
    public final class Cursor {
        private byte[] group = new byte[HEADER_BYTES + MAX_RECORD_BYTES];
        private Records records = new Records(group, 0, 0);
        private int offset;
        private int nextOffset;
        private int row = -1;

        private Cursor(int offset) {
            this.nextOffset = offset;
        }

        public boolean next() {
            if (records.next()) {
                row++;
                return true;
            }
            if (row + 1 == rows) {
                return false;
            }
            offset = nextOffset;
            int length = groupBytes(offset);
            group = group.length >= length ? group : new byte[length + length / 4];
            copy(offset, length, group, 0);
            nextOffset += padded(length);
            row = firstRow(group, 0);
            records = new Records(group, HEADER_BYTES, length);
            return records.next();
        }

        /** Moves on to a later row. The groups between are not checked: a wrong length leads to one that fails. */
        public void skipTo(int wanted) {
            if (wanted - row > ROWS_WORTH_WALKING) {
                int last = nextOffset;
                for (int at = last; at < bytes.byteSize() && firstRowAt(at) <= wanted; at += padded(groupBytes(at))) {
                    last = at;
                }
                if (last != nextOffset) {
                    nextOffset = last;
                    records = new Records(group, 0, 0);
                }
            }
            while (row < wanted && next()) {}
            if (row != wanted) {
                throw damage();
            }
        }

        /** At the current row. */
        public Records record() {
            return records;
        }

        /** Its number within the file. */
        public int row() {
            return row;
        }

        /** That of its group. */
        int offset() {
            return offset;
        }
    }

    private static int check(int salt, int offset, byte[] group, int position, int groupBytes) {
        long content = CONTENT_HASH.hashBytesToLong(group, position + Integer.BYTES, groupBytes - Integer.BYTES);
        return salt ^ FileLayout.mix(content, offset);
    }

    private static CorruptFileException damage() {
        return new CorruptFileException("a group of rows fails its check");
    }
}
