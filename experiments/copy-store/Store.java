import java.nio.file.Path;
import java.util.List;

/** What a copy needs of its store. Edits come from one thread at a time, and lookups from any. */
interface Store extends AutoCloseable {
    /** A null value deletes. */
    record Edit(byte[] key, byte[] value) {}

    /** The builder's work: writes one of a base's files. */
    void write(Path file, int[] rows, int generation) throws Exception;

    int partitionOf(int row);

    /** Verifies a base and makes it ready. Returns the step that switches to it, which keeps all edits. */
    Runnable stage(List<Path> files) throws Exception;

    /** Frees the base before the current one. */
    void retire() throws Exception;

    void apply(List<Edit> edits) throws Exception;

    /** Times only the store's own call, with keys in the form that suits it. */
    long lookup(byte[][] keys, byte[][] values) throws Exception;

    /** Memory beside the files' pages. */
    long cacheBytes() throws Exception;

    /** Takes on small tables, each from what a builder would send, and reports the cost. */
    String smallTables(int count) throws Exception;
}
