package almanac.engine.history;

import almanac.engine.core.Limits;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.storage.RowFileWindows;
import almanac.format.cells.Keys;
import almanac.format.cells.Projection;
import almanac.format.cells.Rows;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.Layer;
import almanac.format.keyed.MergeCursor;
import almanac.format.keyed.OpenLayer;
import almanac.format.keyed.Records;
import almanac.format.keyed.Slice;
import almanac.format.keyed.StoredRows;
import almanac.format.snapshot.Table;
import almanac.format.view.TableView;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One version of a table whose keyed files are open on this node, be they a copy's or a builder's. Its row files are read from the
 * store, and searched by whichever nodes have them. Tasks only, and all but small reads run on other threads.
 */
public final class OpenTable {
    /** Follows the last part. */
    public static final long END = -1;

    /** Up to here, reading the heap costs about as much as handing the work to another thread. */
    private static final int SMALL_BYTES = Limits.LIGHT_BYTES / 16;

    private static final int SMALL_KEYS = 64;
    private static final int PARTS_PER_SLICE = 8;

    /** What was made of some rows, and the place of those that follow. */
    public record Part<T>(T made, long next) {}

    private final Node node;
    private final TableName name;
    private final Table table;
    private final TableView view;
    private final List<Layer> layers;
    private final boolean mayOpenRows;
    private @Nullable RowFileWindows windows;

    /** With {@code mayOpenRows}, a builder indexes the row files if no copy has them. */
    public OpenTable(Node node, TableName name, Table table, TableView view, boolean mayOpenRows) {
        this.node = node;
        this.name = name;
        this.table = table;
        this.view = view;
        this.layers = table.layers();
        this.mayOpenRows = mayOpenRows;
    }

    public Table table() {
        return table;
    }

    /**
     * Hands some of its rows to work that may run on another thread. The parts from place 0 to {@link #END} have each row once, and a
     * place always gives the same rows.
     */
    public <T> Part<T> rowsAt(long place, Function<Records, T> work) {
        int file = (int) (place >>> Integer.SIZE);
        if (file < rowFiles().size()) {
            StoredRows.Window window = window(rowFiles().get(file), (int) place);
            T made = node.compute(
                    () -> work.apply(TableScan.shown(window, view, partBytes()).shown(table.projection())));
            return new Part<>(
                    made,
                    window.nextPlace() == 0
                            ? (file + 1L) << Integer.SIZE
                            : (long) file << Integer.SIZE | window.nextPlace());
        }
        Slice slice = new Slice(Slice.bitsFor(layers, partBytes()), (int) place);
        return new Part<>(
                read(layers, slice, at -> work.apply(at.rows().shown(table.projection()))),
                slice.isLast() ? END : place + 1);
    }

    /** The rows of as many of the first stored keys as have a few megabytes. */
    Rows lookupFirst(Keys keys) {
        Rows few = keys.count() <= SMALL_KEYS && !view.isMapped() ? view.lookup(keys, SMALL_BYTES) : null;
        Rows stored = few != null
                ? few
                : node.fileRows().lookupFirst(name, view, keys, node.sizes().sliceBytes(), mayOpenRows);
        Projection projection = table.projection();
        return few != null || projection.isNone()
                ? projection.shown(stored)
                : node.compute(() -> projection.shown(stored));
    }

    /** Its keyed files, newest first. */
    List<Layer> layers() {
        return layers;
    }

    List<FileRef> rowFiles() {
        return table.base().file().rowSet().files();
    }

    /** Into which some of its layers are divided to be {@link #read}. */
    List<Slice> slicesOf(List<Layer> some) {
        return some.isEmpty() ? List.of() : Slice.ALL.split(Slice.bitsFor(some, partBytes()));
    }

    <T> T read(List<Layer> some, Slice slice, Function<MergeCursor, T> work) {
        List<OpenLayer> all = view.layers();
        List<OpenLayer> open =
                some.stream().map(layer -> all.get(layers.indexOf(layer))).toList();
        long bytes = some.stream().mapToLong(layer -> layer.files().bytes()).sum();
        Supplier<T> reading = () -> work.apply(MergeCursor.of(open, view.hash(), slice));
        return bytes <= SMALL_BYTES && open.stream().allMatch(layer -> layer.onHeap() != null)
                ? reading.get()
                : node.compute(reading);
    }

    /** Some records of one of its row files, whether or not they show. */
    StoredRows.Window window(FileRef file, int place) {
        RowFileWindows open = windows;
        if (open == null || !open.file().equals(file)) {
            open = RowFileWindows.open(node.scheduler(), node.files(), file, Lane.BULK);
            windows = open;
        }
        return open.at(place, partBytes());
    }

    private int partBytes() {
        return node.sizes().sliceBytes() / PARTS_PER_SLICE;
    }
}
