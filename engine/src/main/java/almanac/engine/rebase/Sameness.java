package almanac.engine.rebase;

import almanac.engine.admit.Workspace;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.storage.Damage;
import almanac.engine.storage.FileRows;
import almanac.engine.storage.Nearby;
import almanac.engine.storage.RowFileWindows;
import almanac.engine.storage.SliceReader;
import almanac.engine.task.Tasks;
import almanac.format.bytes.Address;
import almanac.format.bytes.Encoder;
import almanac.format.cells.Key;
import almanac.format.cells.Keys;
import almanac.format.cells.Rows;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.Layer;
import almanac.format.keyed.MergeCursor;
import almanac.format.keyed.Records;
import almanac.format.keyed.Slice;
import almanac.format.keyed.StoredRows;
import almanac.format.keyed.Values;
import almanac.format.rows.RowFile;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds out whether a file that was stored whole has just the rows of the table's last one, so that a repeat is one however it
 * is stored. It stops at the first row that differs. Tasks only.
 */
public final class Sameness {
    private static final int AT_ONCE = 8;

    /** Most files that differ do so in these. */
    private static final int FIRST_ROWS = 64;

    private static final int START_BYTES = 128 << 10;
    private static final int ROWS_AT_ONCE = 16_384;

    private final Node node;
    private final TableName name;
    private final Table table;
    private final FileLayer file;

    /** The keyed files of both. Any other key is in their row files alone. */
    private final List<Layer> keyed;

    private final SliceReader reader;
    private boolean differs;

    private Sameness(Node node, TableName name, Table table, FileLayer file) {
        this.node = node;
        this.name = name;
        this.table = table;
        this.file = file;
        this.keyed = Stream.concat(file.layers().stream(), table.base().file().layers().stream())
                .toList();
        this.reader = node.slices(table.hash(), Nearby.NONE, Lane.BULK);
    }

    /** False if the store has lost a file that it would take to tell. */
    public static boolean holds(Node node, TableName name, Table table, Replacement whole) {
        try {
            return whole.columns().equals(table.base().columns())
                    && whole.file().rows() == table.base().file().rows()
                    && new Sameness(node, name, table, whole.file()).isAllInTable();
        } catch (RuntimeException e) {
            if (!Damage.isLoss(e)) {
                throw e;
            }
            return false;
        }
    }

    private boolean isAllInTable() {
        List<Runnable> steps = new ArrayList<>();
        List<FileRef> rowFiles = file.rowSet().files();
        if (rowFiles.size() > 1 && rowFiles.getFirst().address() instanceof Address.Stored) {
            steps.add(() -> compareStart(rowFiles.getFirst()));
        }
        rowFiles.stream()
                .sorted(Comparator.comparingLong(FileRef::length))
                .forEach(rows -> steps.add(() -> compare(rows)));
        int bits = Slice.bitsFor(keyed, node.sizes().sliceBytes());
        Slice.ALL.split(bits).forEach(slice -> steps.add(() -> compare(slice)));
        node.fileRows().openIfUnheld(FileRows.Source.of(name, table));
        steps.removeFirst().run();
        Tasks.forEach(node.scheduler(), steps.size(), AT_ONCE, step -> {
            if (!differs) {
                steps.get(step).run();
            }
        });
        return !differs;
    }

    private void compare(Slice slice) {
        long bytes = keyed.stream().mapToLong(layer -> layer.files().bytes()).sum() >> slice.bits();
        node.workspace().run(name.tenant(), Workspace.PARTITION_COPIES * bytes, () -> {
            MergeCursor at = node.layers().open(keyed, table.hash(), slice, Lane.BULK);
            inBatches(at::next, at::key, batch -> {
                SomeKeys keys = new SomeKeys(node, name, table, reader, Lane.BULK, slice, batch);
                return Arrays.deepEquals(
                        keys.rowsIn(file).toArray(),
                        keys.rowsIn(table.base().file()).toArray());
            });
        });
    }

    private void compare(FileRef rowFile) {
        node.workspace().run(name.tenant(), (long) rowFile.length() + rowFile.recordBytes(), () -> {
            byte[] packed = node.await(node.files().readOnce(rowFile, Lane.BULK));
            compare(each -> RowFile.read(rowFile, packed, each), rowFile.recordBytes());
        });
    }

    /** Fetching and unpacking a whole row file takes a fifth of a second. */
    private void compareStart(FileRef rowFile) {
        int bytes = Math.min(START_BYTES, rowFile.recordBytes());
        node.workspace()
                .run(
                        name.tenant(),
                        2L * bytes,
                        () -> compare(
                                RowFileWindows.open(node.scheduler(), node.files(), rowFile, Lane.BULK)
                                        .at(0, bytes)
                                        .rows(),
                                bytes));
    }

    private void compare(StoredRows.Batches rows, int recordBytes) {
        Records at = node.compute(() -> {
            Encoder all = new Encoder(recordBytes);
            rows.forEach(some -> {
                while (some.next()) {
                    all.raw(some.array(), some.start(), some.end() - some.start());
                }
            });
            return Records.of(all);
        });
        inBatches(at::next, () -> new Sent(at.key(), at.value()), this::areInTableOrKeyed);
    }

    private record Sent(byte[] key, byte[] cells) {}

    private boolean areInTableOrKeyed(List<Sent> rows) {
        FileRows.Source last = FileRows.Source.of(name, table);
        SortedSet<Key> others = new TreeSet<>();
        for (int from = 0; from < rows.size(); ) {
            List<Sent> rest = rows.subList(from, rows.size());
            Keys asked = node.compute(
                    () -> Keys.of(rest.size(), index -> rest.get(index).key()));
            Rows found = !last.file().hasRowFiles() ? null : node.fileRows().findFirst(last, asked, Lane.BULK);
            int count = found == null ? rest.size() : found.count();
            others.addAll(node.compute(() -> IntStream.range(0, count)
                    .filter(index -> found == null
                            || !Arrays.equals(
                                    found.stored(index), rest.get(index).cells()))
                    .mapToObj(index -> Key.of(table.hash(), rest.get(index).key()))
                    .toList()));
            from += count;
        }
        Values values = new SomeKeys(node, name, table, reader, Lane.BULK, Slice.ALL, List.copyOf(others)).find(keyed);
        return IntStream.range(0, others.size()).allMatch(values::has);
    }

    /** Takes the items of a cursor, until a batch of them isn't the same. */
    private <T> void inBatches(BooleanSupplier next, Supplier<T> item, Predicate<List<T>> isSame) {
        for (int count = FIRST_ROWS; !differs; count = ROWS_AT_ONCE) {
            int most = count;
            List<T> batch = node.compute(() -> {
                List<T> some = new ArrayList<>();
                while (some.size() < most && next.getAsBoolean()) {
                    some.add(item.get());
                }
                return some;
            });
            if (!isSame.test(batch)) {
                differs = true;
            }
            if (batch.size() < most) {
                return;
            }
        }
    }
}
