package almanac.format.rows;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.codec.Stripes;
import almanac.format.keyed.FileRef;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@link RowFile}s of one upload, in the order of their rows, and the number of shards in which they are served. Their
 * index is not stored: a node that needs one makes it.
 */
public final class RowSet {
    public static final RowSet EMPTY = new RowSet(List.of());

    private static final int RECORD_BYTES_PER_CHECK = 110;

    private final List<FileRef> files;
    private final int shards;
    private final long id;

    public RowSet(List<FileRef> files) {
        this(files, 1);
    }

    private RowSet(List<FileRef> files, int shards) {
        if (Integer.bitCount(shards) != 1 || shards > Stripes.COUNT) {
            throw new IllegalArgumentException("rows can't be split into " + shards + " shards");
        }
        this.files = List.copyOf(files);
        this.shards = shards;
        Encoder named = new Encoder().list(files, FileRef::encode);
        if (shards > 1) {
            named.number(shards);
        }
        this.id = Hashing.xxh3_64().hashBytesToLong(named.array(), 0, named.size());
    }

    public List<FileRef> files() {
        return files;
    }

    /** A power of two. Each shard is an equal range of stripes, so the files are the same for any number. */
    public int shards() {
        return shards;
    }

    public RowSet inShards(int count) {
        return count == shards || isEmpty() ? this : new RowSet(files, count);
    }

    /** Stands for the list of files and the number of shards, in messages and in the names of a node's own files. */
    public long id() {
        return id;
    }

    public boolean isEmpty() {
        return files.isEmpty();
    }

    /** Counts each row of a key that has several. */
    public long rows() {
        return files.stream().mapToLong(FileRef::rows).sum();
    }

    /** The number of a file's first row. The file after the last starts at the end. */
    public long firstRow(int file) {
        return files.stream().limit(file).mapToLong(FileRef::rows).sum();
    }

    public long recordBytes() {
        return files.stream().mapToLong(FileRef::recordBytes).sum();
    }

    /** What it counts as, toward a quota too: its records with a check for every few, and an index. Packing doesn't change that. */
    public long bytes() {
        return files.stream().mapToLong(RowSet::bytesOf).sum();
    }

    /** One file's share of {@link #bytes}. */
    public static long bytesOf(FileRef file) {
        long checks = Math.min(file.rows(), file.recordBytes() / RECORD_BYTES_PER_CHECK + 1);
        return file.recordBytes() + checks * Long.BYTES + IndexLayout.expectedBytes(file.rows());
    }

    /** About what a copy holds, with the index. */
    public long copyBytes() {
        return files.stream().mapToLong(FileRef::length).sum() + IndexLayout.expectedBytes(rows());
    }

    public void encode(Encoder out) {
        out.list(files, FileRef::encode).number(shards);
    }

    public static RowSet decode(Decoder in) {
        return of(in.list(FileRef::decode), in.count());
    }

    public static RowSet of(List<FileRef> files, int shards) {
        return files.isEmpty() ? EMPTY : new RowSet(files, shards);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof RowSet set && id == set.id && files.equals(set.files);
    }

    @Override
    public int hashCode() {
        return Long.hashCode(id);
    }

    @Override
    public String toString() {
        return files.toString();
    }
}
