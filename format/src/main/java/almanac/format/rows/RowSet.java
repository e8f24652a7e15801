package almanac.format.rows;

import almanac.format.bytes.Decoder;
import almanac.format.bytes.Encoder;
import almanac.format.keyed.FileRef;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@link RowFile}s of one upload, in the order of their rows. Their index is not stored: a node that needs one makes it.
 */
public final class RowSet {
    public static final RowSet EMPTY = new RowSet(List.of());

    private static final int RECORD_BYTES_PER_CHECK = 110;

    private final List<FileRef> files;
    private final long id;

    public RowSet(List<FileRef> files) {
        this.files = List.copyOf(files);
        Encoder named = new Encoder();
        encode(named);
        this.id = Hashing.xxh3_64().hashBytesToLong(named.array(), 0, named.size());
    }

    public List<FileRef> files() {
        return files;
    }

    /** Stands for the list of files, in messages and in the names of a node's own files. */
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
        out.list(files, FileRef::encode);
    }

    public static RowSet decode(Decoder in) {
        List<FileRef> files = in.list(FileRef::decode);
        return files.isEmpty() ? EMPTY : new RowSet(files);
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
