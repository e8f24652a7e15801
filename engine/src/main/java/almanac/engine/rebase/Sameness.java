package almanac.engine.rebase;

import almanac.engine.admit.Workspace;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.storage.Damage;
import almanac.engine.storage.FileRows;
import almanac.engine.storage.Nearby;
import almanac.engine.storage.SliceReader;
import almanac.engine.task.Tasks;
import almanac.format.bytes.Encoder;
import almanac.format.cells.Key;
import almanac.format.cells.KeyHash;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.Layer;
import almanac.format.keyed.MergeCursor;
import almanac.format.keyed.Records;
import almanac.format.keyed.Slice;
import almanac.format.keyed.Values;
import almanac.format.rows.RowFile;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a file that was stored whole has just the rows of the table's last one, so that a repeat is one however it
 * is stored. It stops at the first row that differs. Tasks only.
 */
public final class Sameness {
    private static final int AT_ONCE = 8;

    /** Most files that differ do so in these. */
    private static final int FIRST_ROWS = 64;

    private static final int ROWS_AT_ONCE = 16_384;

    private final Node node;
    private final TableName name;
    private final Table table;
    private final FileLayer file;
    private final SliceReader reader;
    private boolean differs;

    private Sameness(Node node, TableName name, Table table, FileLayer file) {
        this.node = node;
        this.name = name;
        this.table = table;
        this.file = file;
        this.reader = node.slices(table.hash(), Nearby.NONE, Lane.BULK);
    }

    /** False if the store has lost a file that it would take to tell. */
    public static boolean holds(Node node, TableName name, Table table, Replacement whole) {
        try {
            return whole.schema().equals(table.base().schema())
                    && whole.renames().isEmpty()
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
        file.rowSet().files().stream()
                .sorted(Comparator.comparingLong(FileRef::length))
                .forEach(rows -> steps.add(() -> compare(rows)));
        int bits = Slice.bitsFor(file.layers(), node.sizes().sliceBytes());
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
        long bytes = (file.bytes() - file.rowSet().bytes()) >> slice.bits();
        node.workspace().run(name.tenant(), Workspace.PARTITION_COPIES * bytes, () -> {
            MergeCursor at = node.layers().open(file.layers(), table.hash(), slice, Lane.BULK);
            compare(slice, List.of(), rows -> {
                boolean hasRow = at.nextRow();
                if (hasRow) {
                    rows.put(at.key(), at.value().bytes());
                }
                return hasRow;
            });
        });
    }

    private void compare(FileRef rowFile) {
        node.workspace().run(name.tenant(), rowFile.length() + 2L * rowFile.recordBytes(), () -> {
            byte[] packed = node.await(node.files().readOnce(rowFile, Lane.BULK));
            Records at = node.compute(() -> {
                Encoder all = new Encoder(rowFile.recordBytes());
                RowFile.read(rowFile, packed, some -> {
                    while (some.next()) {
                        all.raw(some.array(), some.start(), some.end() - some.start());
                    }
                });
                return Records.of(all);
            });
            KeyHash hash = table.hash();
            compare(Slice.ALL, file.layers(), rows -> {
                boolean hasRow = at.next();
                if (hasRow) {
                    rows.put(Key.of(hash, at.key()), at.value());
                }
                return hasRow;
            });
        });
    }

    /** {@code next} adds one more row unless it has none. Those of the keys in {@code above} don't count. */
    private void compare(Slice slice, List<Layer> above, Predicate<Map<Key, byte[]>> next) {
        boolean hasMore = true;
        for (int count = FIRST_ROWS; hasMore && !differs; count = ROWS_AT_ONCE) {
            int most = count;
            Map<Key, byte[]> rows = new TreeMap<>();
            hasMore = node.compute(() -> IntStream.range(0, most).allMatch(_ -> next.test(rows)));
            SomeKeys all = new SomeKeys(node, name, table, reader, Lane.BULK, slice, List.copyOf(rows.keySet()));
            Values hidden = all.find(above);
            List<byte[]> mine = List.copyOf(rows.values());
            List<byte @Nullable []> theirs = all.rowsIn(table.base().file());
            if (node.compute(() -> IntStream.range(0, mine.size())
                    .anyMatch(index -> !hidden.has(index) && !Arrays.equals(mine.get(index), theirs.get(index))))) {
                differs = true;
            }
        }
    }
}
