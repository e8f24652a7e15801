package almanac.engine.history;

import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.storage.LocalTables;
import almanac.engine.storage.RowFileWindows;
import almanac.format.bytes.CorruptFileException;
import almanac.format.bytes.Encoder;
import almanac.format.cells.Columns;
import almanac.format.cells.KeyHash;
import almanac.format.cells.Projection;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.Layer;
import almanac.format.keyed.MergeCursor;
import almanac.format.keyed.OpenLayer;
import almanac.format.keyed.Records;
import almanac.format.keyed.Slice;
import almanac.format.keyed.StoredRows;
import almanac.format.snapshot.RowStack;
import almanac.format.snapshot.Table;
import almanac.format.view.Overlay;
import almanac.format.view.TableView;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads all the rows of a table from the store, a few megabytes at a time: first what shows of its row files, in their
 * order, and then its keyed files. The keyed files that lie over row files are opened on this node. Tasks only.
 */
public final class TableScan implements AutoCloseable {
    private final Node node;
    private final List<Layer> layers;
    private final KeyHash hash;
    private final Projection projection;
    private final Deque<FileRef> rowFiles;
    private final Iterator<Slice> slices;
    private final LocalTables.@Nullable Local over;
    private @Nullable RowFileWindows windows;
    private int place;

    /** Of the rows as the table shows them. */
    public TableScan(Node node, LocalTables local, Columns columns, KeyHash hash, RowStack stack) {
        this(node, local, columns, columns.projection(), hash, stack);
    }

    private TableScan(
            Node node, LocalTables local, Columns columns, Projection projection, KeyHash hash, RowStack stack) {
        this.projection = projection;
        this.node = node;
        this.layers = stack.layers();
        this.hash = hash;
        this.rowFiles = new ArrayDeque<>(stack.rowSet().files());
        this.slices = Slice.ALL
                .split(Slice.bitsFor(layers, node.sizes().sliceBytes()))
                .iterator();
        this.over = rowFiles.isEmpty() ? null : local.open(columns, hash, RowStack.keyed(layers));
    }

    public static TableScan of(Node node, LocalTables local, Table table) {
        return new TableScan(node, local, table.columns(), table.hash(), table.stack());
    }

    /** Of the rows as they are stored. */
    public static TableScan ofStored(Node node, LocalTables local, Columns columns, KeyHash hash, RowStack stack) {
        return new TableScan(node, local, columns, Projection.NONE, hash, stack);
    }

    public boolean hasNext() {
        return !rowFiles.isEmpty() || slices.hasNext();
    }

    /** Starts to hand the next rows to some work, on another thread. Several may be under way. */
    public <T> CompletableFuture<T> next(Function<Records, T> work) {
        if (over == null || rowFiles.isEmpty()) {
            Slice slice = slices.next();
            return node.scheduler().spawn(() -> {
                MergeCursor cursor = node.layers().open(layers, hash, slice, Lane.BULK);
                return node.compute(() -> work.apply(cursor.rows().shown(projection)));
            });
        }
        if (windows == null) {
            windows = RowFileWindows.open(node.scheduler(), node.files(), rowFiles.element(), Lane.BULK);
        }
        StoredRows.Window window = windows.at(place, node.sizes().sliceBytes());
        place = window.nextPlace();
        if (place == 0) {
            rowFiles.remove();
            windows = null;
        }
        LocalTables.Local local = over;
        int sliceBytes = node.sizes().sliceBytes();
        return node.scheduler()
                .spawn(() -> local.compute(
                        () -> work.apply(shown(window, local.view(), sliceBytes).shown(projection))));
    }

    /** What the view's keyed files let show of a window with about so many bytes. Any thread. */
    static Records shown(StoredRows.Window window, TableView over, int bytes) {
        List<OpenLayer> open = over.layers();
        Encoder shown = new Encoder(bytes * 9 / 8);
        // Damage in this node's own files is thrown outside the window, which would blame the store.
        List<CorruptFileException> damage = new ArrayList<>();
        window.rows().forEach(records -> {
            try {
                Overlay.addShown(open, over.hash(), records, shown);
            } catch (CorruptFileException e) {
                damage.add(e);
            }
        });
        if (!damage.isEmpty()) {
            throw damage.getFirst();
        }
        return Records.of(shown);
    }

    /** Goes over all the rows that are left, and hands over the results in order. */
    public <T> void forEach(int atOnce, Function<Records, T> work, Consumer<T> inOrder) {
        Deque<CompletableFuture<T>> ahead = new ArrayDeque<>();
        while (hasNext() || !ahead.isEmpty()) {
            if (hasNext() && ahead.size() < atOnce) {
                ahead.add(next(work));
            } else {
                inOrder.accept(node.await(ahead.remove()));
            }
        }
    }

    @Override
    public void close() {
        if (over != null) {
            over.close();
        }
    }
}
