package almanac.format.snapshot;

import static java.util.Objects.requireNonNull;

import almanac.format.cells.Columns;
import almanac.format.cells.KeyHash;
import almanac.format.cells.Projection;
import almanac.format.cells.Schema;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.Layer;
import almanac.format.keyed.Run;
import java.util.List;
import java.util.function.UnaryOperator;

/** A snapshot together with its base. */
public record Table(Snapshot snapshot, Base base) {
    /** The stack of some runs, listed oldest first, on top of a file. */
    public static List<Layer> layers(List<Run> edits, FileLayer file) {
        List<Layer> layers = Run.layers(edits);
        layers.addAll(file.layers());
        return layers;
    }

    public long version() {
        return snapshot.version();
    }

    public boolean exists() {
        return base.schema() != null;
    }

    /** Only for a table that exists. */
    public Schema schema() {
        return requireNonNull(base.schema());
    }

    /** Only for a table that exists. */
    public Columns columns() {
        return requireNonNull(base.columns());
    }

    /** Those of an earlier version, with the ids that they have in this one. */
    public Columns columnsOf(Table earlier) {
        return FormerColumns.identify(lineage().columns(), earlier.version(), earlier.columns());
    }

    /** Only for a table that exists. */
    public Projection projection() {
        return columns().projection();
    }

    /**
     * Whether its file's {@link FileLayer#rows} can be relied on. A merge of an earlier build may have counted erased rows,
     * and left too low a number, even one below 0. Whatever reads the whole file then counts it anew.
     */
    public boolean isCountSure() {
        return snapshot.purgedThrough() == 0 || base.file().differences().isEmpty();
    }

    public Lineage lineage() {
        return base.lineage();
    }

    /** Whether it has been made, or its columns have been changed, since an earlier state. */
    public boolean hasOtherColumnsThan(Table earlier) {
        return exists() != earlier.exists()
                || lineage().columns().changedAt()
                        != earlier.lineage().columns().changedAt();
    }

    /** A dropped table keeps its own only for a restore. */
    public Deliveries deliveries() {
        return exists() ? lineage().deliveries() : Deliveries.NONE;
    }

    /** The same version, with its base to be stored anew. */
    public Table with(Base same) {
        return new Table(snapshot.move(same.encode(), UnaryOperator.identity(), UnaryOperator.identity()), same);
    }

    /** Of a put or a clear after this version, the key's entry or its trace tells. */
    public long remembersEditsAfter() {
        return Math.max(lineage().tenure().version(), snapshot.purgedThrough());
    }

    public KeyHash hash() {
        return KeyHash.withSeed(snapshot.seed());
    }

    /** The size of its data files and edits, which is what a copy holds. */
    public long bytes() {
        return base.file().bytes() + Run.bytes(snapshot.edits());
    }

    /** The most that its file grows when it is written anew, since each row then gets a byte for each added column. */
    public long paddingBytes() {
        return exists() ? Math.max(0, base.file().rows()) * columns().addedCells() : 0;
    }

    public Standing standing() {
        return lineage().standing();
    }

    /** As {@link #bytes}, with its rows packed, as they are on a copy's disk. */
    public long copyBytes() {
        return base.file().copyBytes() + Run.bytes(snapshot.edits());
    }

    /** Every file that its snapshot or its base names. */
    public List<FileRef> files() {
        List<FileRef> all = snapshot.files();
        all.addAll(base.files());
        return all;
    }

    /** Its keyed files, newest first. The row files lie beneath them. */
    public List<Layer> layers() {
        return layers(snapshot.edits(), base.file());
    }

    public RowStack stack() {
        return RowStack.of(snapshot.edits(), base.file());
    }

    /** About what its base takes on the heap. */
    public long baseHeapBytes() {
        Schema schema = base.schema();
        return schema == null
                ? 0
                : 2L * snapshot.base().length() + 48L * schema.columns().size();
    }

    /** Whether its file may be from an upload of release 0.2.0 or earlier, which no {@link Tenure} names. */
    public boolean mayHaveUnlistedUpload() {
        return exists()
                && lineage().tenure().upload() == 0
                && lineage().wholeAt() >= lineage().tenure().version();
    }
}
