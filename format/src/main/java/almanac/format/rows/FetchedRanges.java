package almanac.format.rows;

import almanac.format.bytes.CorruptFileException;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.StoredRows;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A file in the store, of which only what was expected or added is at hand. One thread at a time. */
final class FetchedRanges implements Source {
    private final int fileBytes;
    private final StoredRows.Ranges store;

    /** By their offsets. None lies within another. */
    private final NavigableMap<Long, byte[]> held = new TreeMap<>();

    FetchedRanges(FileRef file, StoredRows.Ranges store) {
        this.fileBytes = file.length();
        this.store = store;
    }

    OpenFrame open(OpenFrame stored) {
        return new OpenFrame(stored.frame(), this, stored.origin());
    }

    boolean has(long offset, int length) {
        Map.Entry<Long, byte[]> range = held.floorEntry(offset);
        return range != null && offset + length <= range.getKey() + range.getValue().length;
    }

    void add(long offset, byte[] bytes) {
        if (!has(offset, bytes.length)) {
            long end = offset + bytes.length;
            held.subMap(offset, end).entrySet().removeIf(range -> range.getKey() + range.getValue().length <= end);
            held.put(offset, bytes);
        }
    }

    @Override
    public long size() {
        return fileBytes;
    }

    /** Waits for the store. */
    @Override
    public int expect(long offset, int length) {
        if (!has(offset, length)) {
            add(offset, store.read((int) offset, length));
        }
        return 0;
    }

    @Override
    public void copy(long offset, byte[] target, int at, int length) {
        if (!has(offset, length)) {
            throw new CorruptFileException("a row file has been cut short");
        }
        Map.Entry<Long, byte[]> range = held.floorEntry(offset);
        System.arraycopy(range.getValue(), (int) (offset - range.getKey()), target, at, length);
    }
}
