package almanac.format.rows;

import almanac.format.bytes.CorruptFileException;
import almanac.format.keyed.Slice;
import java.util.Arrays;
import java.util.List;

/**
 * A {@link RowSet} with its files and its index at hand. Any thread may use it. Every byte on which an answer rests is
 * copied and checked, and a read that meets damage throws {@link CorruptFileException}.
 */
public final class IndexedRows {
    private final OpenRows rows;
    private final IndexLayout layout;
    private final Source[] index;

    /** Each partition has its file. */
    public IndexedRows(OpenRows rows, IndexLayout layout, List<? extends Source> indexFiles) {
        if (indexFiles.stream().anyMatch(file -> file.size() < layout.fileBytes())) {
            throw new CorruptFileException("a table's index has been cut short");
        }
        this.rows = rows;
        this.layout = layout;
        this.index = indexFiles.toArray(new Source[0]);
    }

    public RowSet set() {
        return rows.set();
    }

    public IndexLayout layout() {
        return layout;
    }

    /** For work that goes over the rows, and needs no index. */
    public OpenRows all() {
        return rows;
    }

    /** For one thread, which expects at most so many keys at a time. */
    public RowSearch search(int mostKeys) {
        return new RowSearch(rows, layout, index, mostKeys);
    }

    /** The records of the {@link Duplicate}s in a slice of {@link DuplicateList#sliceBits}, in key order. */
    public byte[] duplicates(Slice slice) {
        return DuplicateList.read(rows, layout, index[layout.partition(slice.firstHash())], slice);
    }

    /** Whether any key is in several rows. */
    public boolean repeatsKeys() {
        return Arrays.stream(index).anyMatch(file -> file.size() > layout.fileBytes());
    }
}
