package almanac.engine.build;

import static java.util.Objects.requireNonNull;

import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.storage.FileRows;
import almanac.engine.storage.LocalTables;
import almanac.engine.storage.RowSetHost;
import almanac.format.cells.Key;
import almanac.format.cells.KeyHash;
import almanac.format.cells.Keys;
import almanac.format.cells.Rows;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.KeyBatch;
import almanac.format.keyed.OpenLayer;
import almanac.format.keyed.Value;
import almanac.format.rows.DuplicateList;
import almanac.format.rows.IndexedRows;
import almanac.format.rows.NumberedRows;
import almanac.format.rows.Packing;
import almanac.format.rows.RowFile;
import almanac.format.rows.RowSet;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.RowStack;
import almanac.format.snapshot.Table;
import almanac.format.view.Overlay;
import almanac.format.view.StandingRows;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A table's file on a builder, with its rows' numbers. Either all of it is opened here, or only its keyed files.
 * Then keys and numbers are looked up at its holders, and its row files are read from the store one by one. Tasks only.
 */
public final class NumberedFile implements AutoCloseable {
    private static final int KEYS_AT_ONCE = 8192;

    /** Hears of one key, on another thread. */
    public interface Found {
        /**
         * @param cells of the key's row once the differences are applied, or null if it has none
         * @param number of its first row in the row files, or -1
         */
        void accept(int index, byte @Nullable [] cells, long number);
    }

    private final Node node;
    private final FileRows.Source source;
    private final LocalTables.Local local;

    /** For work on all of its rows. It is all opened here, unless it is in shards. */
    public NumberedFile(Node node, LocalTables tables, TableName name, Table table, FileLayer file) {
        this(node, tables, name, table, file, file.shards() > 1 ? RowStack.keyed(file.layers()) : file.stack());
    }

    private NumberedFile(Node node, LocalTables tables, TableName name, Table table, FileLayer file, RowStack opened) {
        this(
                node,
                new FileRows.Source(name, table.snapshot().seed(), file),
                tables.open(table.columns(), table.hash(), opened));
    }

    private NumberedFile(Node node, FileRows.Source source, LocalTables.Local local) {
        this.node = node;
        this.source = source;
        this.local = local;
    }

    /** For work that can be done without: it fails sooner than have a builder open the row files. It closes with this one. */
    NumberedFile onlyAtHolders() {
        return new NumberedFile(node, source.ofHolders(), local);
    }

    /** The table's last file, for work on a few of its rows. */
    static NumberedFile atHolders(Node node, LocalTables tables, TableName name, Table table) {
        FileLayer file = table.base().file();
        return new NumberedFile(node, tables, name, table, file, RowStack.keyed(file.layers()));
    }

    public FileLayer file() {
        return source.file();
    }

    public LocalTables.Local local() {
        return local;
    }

    public KeyHash hash() {
        return local.view().hash();
    }

    /** Its keyed files. Any thread. */
    public List<OpenLayer> layers() {
        return local.view().layers();
    }

    /** What the differences have for each key. Only for a file that has row files. Any thread. */
    public @Nullable Value[] differencesOf(List<Key> keys) {
        return Overlay.newest(
                layers(),
                keys.stream().mapToLong(Key::hash).toArray(),
                index -> keys.get(index).bytes());
    }

    /** Goes through the keys in order. */
    public void lookUp(List<Key> keys, Found each) {
        for (int next = 0; next < keys.size(); ) {
            int from = next;
            List<Key> some = keys.subList(from, Math.min(keys.size(), from + KEYS_AT_ONCE));
            Found shifted = (index, cells, number) -> each.accept(from + index, cells, number);
            next += file().hasRowFiles() ? lookUpFirst(some, shifted) : lookUpFirstInKeyed(some, shifted);
        }
    }

    /** Those of the keys that its row files lack. Unless it {@code mayOpen}, it fails sooner than have a builder open those. */
    KeyBatch withoutNumber(KeyBatch keys, boolean mayOpen) {
        if (!file().hasRowFiles()) {
            return keys;
        }
        FileRows.Source asked = mayOpen ? source : source.ofHolders();
        KeyBatch lacking = new KeyBatch(0);
        for (int next = 0, atOnce = keys.count(); next < keys.count(); ) {
            int from = next;
            int to = Math.min(keys.count(), from + atOnce);
            Rows rows = node.fileRows().findFirst(asked, node.compute(() -> keys.keys(from, to)), Lane.BULK);
            for (int index = 0; index < rows.count(); index++) {
                if (!rows.found(index)) {
                    lacking.add(keys, from + index);
                }
            }
            next += rows.count();
            atOnce = 2 * rows.count();
        }
        return lacking;
    }

    /** The keys of some rows of one row file. The numbers are in order. */
    public List<Key> keysOf(int rowFile, long[] numbers) {
        IndexedRows rows = local.view().rows();
        List<byte[]> keys = rows != null
                ? local.compute(() -> rows.all().keysOf(numbers))
                : node.fileRows().keysOf(source, rowFile, numbers);
        return node.compute(() -> keys.stream().map(key -> Key.of(hash(), key)).toList());
    }

    /**
     * Packs the wanted rows of one row file, as the differences leave them.
     *
     * @param change gives all rows as many cells, unless they have
     * @param isFirst tells of a row that a difference changes whether it is the first of its key
     */
    public RowFile.Frames rewrite(
            int rowFile,
            Packing packing,
            @Nullable UnaryOperator<byte[]> change,
            LongPredicate isWanted,
            LongPredicate isFirst) {
        RowSet set = file().rowSet();
        IndexedRows rows = local.view().rows();
        FileRef stored = set.files().get(rowFile);
        byte[] bytes = rows != null ? new byte[0] : node.await(node.files().readOnce(stored, Lane.BULK));
        return local.compute(() -> new StandingRows(layers(), hash(), packing, change)
                .of(
                        rows != null
                                ? rows.all().framesOf(rowFile)
                                : RowFile.unseal(stored, bytes, hash()).asStored(),
                        set.firstRow(rowFile),
                        isWanted,
                        isFirst));
    }

    /** Whether its row files have any key in several rows. */
    public boolean repeatsKeys() {
        IndexedRows rows = local.view().rows();
        if (rows != null || !file().hasRowFiles()) {
            return rows != null && rows.repeatsKeys();
        }
        for (int slice = 0; slice < 1 << DuplicateList.sliceBits(file().rowSet()); ) {
            List<byte[]> listed = node.fileRows().duplicates(source, slice);
            if (listed.stream().anyMatch(records -> records.length > 0)) {
                return true;
            }
            slice += listed.size();
        }
        return false;
    }

    /** Returns once its rows can be looked up without a long wait. */
    public void awaitHosts() {
        if (local.view().rows() == null) {
            node.fileRows().openIfUnheld(source);
        }
    }

    @Override
    public void close() {
        local.close();
    }

    private int lookUpFirst(List<Key> keys, Found each) {
        IndexedRows rows = local.view().rows();
        NumberedRows held =
                rows != null ? null : node.fileRows().findNumbered(source, node.compute(() -> joined(keys)));
        return local.compute(() -> {
            NumberedRows found =
                    held != null ? held : NumberedRows.find(requireNonNull(rows), joined(keys), RowSetHost.REPLY_BYTES);
            List<OpenLayer> differences = layers();
            for (int index = 0; index < found.count(); index++) {
                // One at a time, since they may be wide.
                Value difference = Overlay.newest(differences, keys.get(index));
                each.accept(
                        index,
                        difference == null ? found.cells(index) : difference.cellsOver(null),
                        found.number(index));
            }
            return found.count();
        });
    }

    private int lookUpFirstInKeyed(List<Key> keys, Found each) {
        return local.compute(() -> {
            Rows found = local.view().lookupFirst(joined(keys), RowSetHost.REPLY_BYTES);
            for (int index = 0; index < found.count(); index++) {
                each.accept(index, found.stored(index), -1);
            }
            return found.count();
        });
    }

    private static Keys joined(List<Key> keys) {
        return Keys.of(keys.size(), index -> keys.get(index).bytes());
    }
}
