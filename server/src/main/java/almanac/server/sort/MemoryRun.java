package almanac.server.sort;

import java.util.Arrays;

/** The records of one chunk. */
record MemoryRun(byte[] records, long[] index) implements Run {
    long heldBytes() {
        return (long) records.length + INDEX_BYTES;
    }

    @Override
    public long[] marks(int first, int last) {
        return Arrays.copyOfRange(index, first, last + 1);
    }

    @Override
    public void read(int offset, byte[] target, int position, int length) {
        System.arraycopy(records, offset, target, position, length);
    }
}
