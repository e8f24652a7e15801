package almanac.engine.storage;

import static java.util.Objects.requireNonNull;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.port.MappedFiles;
import almanac.engine.port.Scheduler;
import almanac.format.bytes.CorruptFileException;
import almanac.format.cells.Columns;
import almanac.format.cells.KeyHash;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.KeyedFile;
import almanac.format.keyed.Layer;
import almanac.format.keyed.OpenLayer;
import almanac.format.rows.IndexedRows;
import almanac.format.rows.RowSet;
import almanac.format.rows.StripeSet;
import almanac.format.snapshot.RowStack;
import almanac.format.view.TableView;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Opens any stack of a table's files on a builder, as a copy would, for work that goes over all its rows. Tasks only. */
public final class LocalTables {
    private final Scheduler scheduler;
    private final OpenFiles files;
    private final OpenRowSets sets;
    private final BiConsumer<Set<FileRef>, RowSet> onDamage;

    /** {@code onDamage} has the node's copies let go of those files, which are fetched again only once nobody holds them. */
    public LocalTables(
            Scheduler scheduler, OpenFiles files, OpenRowSets sets, BiConsumer<Set<FileRef>, RowSet> onDamage) {
        this.onDamage = onDamage;
        this.scheduler = scheduler;
        this.files = files;
        this.sets = sets;
    }

    /** Its view is good until it is closed. */
    public final class Local implements AutoCloseable {
        private final Map<FileRef, CompletableFuture<KeyedFile>> held = new LinkedHashMap<>();
        private final RowSet set;
        private final StripeSet stripes;
        private @Nullable TableView view;
        private boolean isDamaged;
        private boolean isClosed;
        private int computing;

        private Local(RowSet set, StripeSet stripes) {
            this.stripes = stripes;
            this.set = set;
        }

        public TableView view() {
            return requireNonNull(view);
        }

        /** Runs work on its view on another thread. Damage fails it in a way that is worth trying again. */
        public <T> T compute(Supplier<T> work) {
            if (isClosed) {
                throw ErrorCode.UNAVAILABLE.because("The work on the table was given up. Try again.");
            }
            computing++;
            try {
                return scheduler.await(scheduler.compute(work));
            } catch (CorruptFileException e) {
                throw damaged();
            } finally {
                computing--;
                releaseIfUnused();
            }
        }

        /** Lets go of the files at the close, so that the next use fetches them again. */
        public AlmanacException damaged() {
            isDamaged = true;
            sets.forget(set);
            return ErrorCode.UNAVAILABLE.because("A node's own copy of the table's files is damaged. Try again.");
        }

        /** The files stay open for the work that is under way. */
        @Override
        public void close() {
            isClosed = true;
            releaseIfUnused();
        }

        private void releaseIfUnused() {
            if (!isClosed || computing > 0) {
                return;
            }
            if (isDamaged) {
                onDamage.accept(Set.copyOf(held.keySet()), set);
            }
            held.keySet().forEach(files::release);
            held.clear();
            if (!set.isEmpty()) {
                sets.release(set, stripes);
            }
        }
    }

    /** Those of the files and row sets that are open here anyway, the latter with at least these stripes. */
    public Nearby borrow(List<FileRef> keyed, List<RowSet> rowSets, StripeSet stripes) {
        Map<FileRef, KeyedFile> open = new LinkedHashMap<>();
        for (FileRef file : keyed) {
            KeyedFile found = files.acquireIfOpen(file);
            if (found != null) {
                open.put(file, found);
            }
        }
        List<IndexedRows> rows = rowSets.stream()
                .map(set -> sets.acquireIfOpen(set.id(), stripes))
                .filter(Objects::nonNull)
                .toList();
        return new Nearby(open, rows, () -> {
            open.keySet().forEach(files::release);
            rows.forEach(sets::release);
        });
    }

    public Local open(Columns columns, KeyHash hash, RowStack stack) {
        return open(columns, hash, stack, StripeSet.ALL);
    }

    /** With only those stripes of the row files, which are whole shards. */
    public Local open(Columns columns, KeyHash hash, RowStack stack, StripeSet stripes) {
        List<Layer> layers = stack.layers();
        RowSet set = stack.rowSet();
        Local local = new Local(set, stripes);
        CompletableFuture<IndexedRows> rows = set.isEmpty() ? null : sets.acquire(set, stripes, hash);
        try {
            layers.forEach(layer -> layer.files()
                    .files()
                    .forEach(file ->
                            local.held.computeIfAbsent(file, _ -> files.acquire(file, MappedFiles.Route.STORE))));
            List<OpenLayer> open = layers.stream()
                    .map(layer -> OpenLayer.of(layer, file -> scheduler.await(requireNonNull(local.held.get(file)))))
                    .toList();
            local.view = new TableView(
                    0, columns::schema, columns.projection(), hash, open, rows == null ? null : scheduler.await(rows));
            return local;
        } catch (RuntimeException e) {
            local.close();
            throw e;
        }
    }
}
