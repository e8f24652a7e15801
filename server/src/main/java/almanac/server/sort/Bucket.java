package almanac.server.sort;

import almanac.format.Decoder;
import java.util.Arrays;

/** Records with their hashes, in the order added: few enough to be sorted inside a core's cache. */
final class Bucket {
    private static final int CACHE_LINE_BYTES = 64;

    private byte[] records;
    private long[] hashes = new long[16];
    /** Where each record starts, and then where the last one ends. */
    private int[] starts = new int[17];

    private int rows;

    /** Only keeps the compiler from dropping the reads of {@link #warm}. */
    byte warmth;

    Bucket(int expectedBytes) {
        records = new byte[expectedBytes + expectedBytes / 8];
    }

    void add(long hash, byte[] source, int offset, int length) {
        int position = starts[rows];
        if (records.length - position < length) {
            records = Arrays.copyOf(records, position + position / 2 + length);
        }
        if (rows == hashes.length) {
            hashes = Arrays.copyOf(hashes, rows + rows / 2);
            starts = Arrays.copyOf(starts, hashes.length + 1);
        }
        System.arraycopy(source, offset, records, position, length);
        hashes[rows++] = hash;
        starts[rows] = position + length;
    }

    /** Reads the records front to back, which brings them into the cache much faster than sorted order would. */
    void warm() {
        byte sum = 0;
        for (int at = 0; at < starts[rows]; at += CACHE_LINE_BYTES) {
            sum ^= records[at];
        }
        warmth = sum;
    }

    void clear() {
        rows = 0;
    }

    int rows() {
        return rows;
    }

    int bytes() {
        return starts[rows];
    }

    byte[] records() {
        return records;
    }

    long hash(int row) {
        return hashes[row];
    }

    int start(int row) {
        return starts[row];
    }

    int length(int row) {
        return starts[row + 1] - starts[row];
    }

    byte[] key(int row) {
        Decoder lengths = new Decoder(records, starts[row]);
        int keyLength = lengths.count();
        lengths.count();
        return Arrays.copyOfRange(records, lengths.position(), lengths.position() + keyLength);
    }

    boolean identical(int first, int second) {
        return Arrays.equals(records, starts[first], starts[first + 1], records, starts[second], starts[second + 1]);
    }
}
