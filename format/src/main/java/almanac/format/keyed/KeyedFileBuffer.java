package almanac.format.keyed;

import almanac.format.bytes.Encoder;
import almanac.format.cells.Key;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Gathers records, in order, for a keyed file whose size isn't known beforehand. */
public final class KeyedFileBuffer {
    /** A chunk ends with the record that takes it past this. One array that grew would copy each byte twice more. */
    private static final int CHUNK_BYTES = 64 << 10;

    /** The next chunk has room for this part more than the usual. */
    private static final int SLACK_SHARE = 16;

    @SuppressWarnings("ArrayRecordComponent")
    private record Chunk(byte[] records, long[] hashes, int[] ends, int rows) {
        void writeTo(KeyedFileWriter writer) {
            for (int row = 0, start = 0; row < rows; start = ends[row++]) {
                writer.add(hashes[row], records, start, ends[row] - start);
            }
        }
    }

    private final List<Chunk> full = new ArrayList<>();
    private int fullRows;
    private int fullBytes;

    // The chunk that is being filled.
    private Encoder records = new Encoder();
    private long[] hashes = new long[4];
    private int[] ends = new int[4];
    private int rows;

    public void add(Key key, byte[] value) {
        Records.write(key.bytes(), value, records);
        endRecord(key.hash());
    }

    public void add(long hash, Records at) {
        addRecord(hash, at.array(), at.start(), at.length());
    }

    void add(KeyBatch keys, int index, ValueAt value) {
        records.number(keys.length(index)).number(value.length());
        records.raw(keys.array(), keys.start(index), keys.length(index)).raw(value.bytes, value.from, value.length());
        endRecord(keys.hash(index));
    }

    void addRecord(long hash, byte[] source, int offset, int length) {
        records.raw(source, offset, length);
        endRecord(hash);
    }

    /** Returns the file, and starts over. */
    public FileRef take(int partitionBits, boolean filtered) {
        KeyedFileWriter writer =
                new KeyedFileWriter(partitionBits, filtered, fullRows + rows, Math.addExact(fullBytes, records.size()));
        for (int chunk = 0; chunk < full.size(); chunk++) {
            full.get(chunk).writeTo(writer);
        }
        new Chunk(records.array(), hashes, ends, rows).writeTo(writer);
        FileRef file = FileRef.inlineKeyed(writer.finish());
        full.clear();
        fullRows = 0;
        fullBytes = 0;
        records.clear();
        rows = 0;
        return file;
    }

    /** As {@link #take}, for a filtered set of one file, or of none if it has no records. */
    FileSet takeWhole() {
        return fullRows + rows == 0 ? FileSet.EMPTY : new FileSet(List.of(take(0, true)));
    }

    private void endRecord(long hash) {
        if (rows == hashes.length) {
            hashes = Arrays.copyOf(hashes, 2 * rows);
            ends = Arrays.copyOf(ends, 2 * rows);
        }
        hashes[rows] = hash;
        ends[rows++] = records.size();
        if (records.size() >= CHUNK_BYTES) {
            nextChunk();
        }
    }

    private void nextChunk() {
        full.add(new Chunk(records.array(), hashes, ends, rows));
        fullRows += rows;
        fullBytes = Math.addExact(fullBytes, records.size());
        records = new Encoder(CHUNK_BYTES + CHUNK_BYTES / SLACK_SHARE);
        hashes = new long[rows + rows / SLACK_SHARE + 1];
        ends = new int[hashes.length];
        rows = 0;
    }
}
