package almanac.format.rows;

import almanac.format.bytes.CorruptFileException;
import almanac.format.keyed.Slice;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * A {@link RowSet} with its files and its index at hand, for all stripes or for some. A read of another throws {@link
 * MissingShardException}. Any thread may use it. Every byte on which an answer rests is
 * copied and checked, and a read that meets damage throws {@link CorruptFileException}.
 */
public final class IndexedRows {
    /** Stands for the partitions that aren't here, so that a lookup needs no test of its own. */
    private static final Source MISSING = new Source() {
        @Override
        public long size() {
            return 0;
        }

        @Override
        public int expect(long offset, int length) {
            throw new MissingShardException();
        }

        @Override
        public void copy(long offset, byte[] target, int at, int length) {
            throw new MissingShardException();
        }
    };

    private final OpenRows rows;
    private final IndexLayout layout;
    private final StripeSet stripes;
    private final IndexPartition[] index;
    private final int usualRowBytes;

    /** The files are those of these stripes, in order. */
    public IndexedRows(OpenRows rows, IndexLayout layout, StripeSet stripes, List<? extends Source> indexFiles) {
        this.rows = rows;
        this.layout = layout;
        this.usualRowBytes =
                (int) (rows.set().recordBytes() / Math.max(1, rows.set().rows()));
        this.stripes = stripes;
        index = new IndexPartition[layout.partitions()];
        Arrays.fill(index, new IndexPartition(MISSING, 0, 0, 0, 0));
        Iterator<? extends Source> files = indexFiles.iterator();
        for (int file : stripes.shards(layout.files())) {
            Source source = files.next();
            long end = source.size();
            int first = file * layout.partitionsPerFile();
            for (int partition = first + layout.partitionsPerFile() - 1; partition >= first; partition--) {
                index[partition] = IndexPartition.before(end, source, layout.salt(partition));
                end = index[partition].origin();
            }
        }
    }

    public StripeSet stripes() {
        return stripes;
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

    /** What a row's key and cells take on average. */
    public int usualRowBytes() {
        return usualRowBytes;
    }

    /** For one thread, which expects at most so many keys at a time. */
    public RowSearch search(int mostKeys) {
        return new RowSearch(rows, layout, index, mostKeys);
    }

    /** The records of the {@link Duplicate}s in a slice of {@link DuplicateList#sliceBits}, in key order. */
    public byte[] duplicates(Slice slice) {
        if (!stripes.holds(slice.firstHash())) {
            throw new MissingShardException();
        }
        return DuplicateList.read(rows, layout, index[layout.partition(slice.firstHash())], slice);
    }

    /** See {@link DuplicateList#lastRows}. The slice lies within one stripe. */
    boolean lastRowsOfDuplicates(Slice slice, LongConsumer positions) {
        return DuplicateList.lastRows(layout, index[layout.partition(slice.firstHash())], slice, positions);
    }

    /** Whether any key of its stripes is in several rows. */
    public boolean repeatsKeys() {
        return Arrays.stream(index).anyMatch(file -> file.duplicates() > 0);
    }
}
