package almanac.engine.commit;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.history.History;
import almanac.engine.node.Node;
import almanac.engine.protocol.Edit;
import almanac.engine.storage.FileRows;
import almanac.format.cells.Columns;
import almanac.format.cells.Key;
import almanac.format.cells.Row;
import almanac.format.keyed.EntryBytes;
import almanac.format.keyed.EntryTags;
import almanac.format.keyed.Run;
import almanac.format.keyed.Value;
import almanac.format.snapshot.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The row that a key's last edit deleted, as the history has it. Rules don't check present rows, so it may come back unchecked. Tasks only. */
record DeletedRow(Node node, Draft draft, Key key) {
    /** Stands for the fingerprints of the file's row, which a clear doesn't read. */
    static final List<Long> AS_IN_FILE = List.of(1L);

    private static final List<Long> NO_ROW = List.of(0L);

    /** Comes before those of a row's cells. */
    private static final long ROW = 2;

    private static final byte[] EMPTY = new byte[0];

    /** For {@link EntryTags#unseenRow}, of a row as the table stores it. Each cell has its own, since its column may be removed later. */
    static List<Long> fingerprintsOf(@Nullable Row stored, Table table) {
        if (stored == null) {
            return NO_ROW;
        }
        List<Long> prints = new ArrayList<>(List.of(ROW));
        for (int cell = 0; cell < stored.cells().length; cell++) {
            prints.add(fingerprintOf(table.projection().removes(cell) ? EMPTY : stored.cells()[cell], table));
        }
        return prints;
    }

    private static long fingerprintOf(byte[] cell, Table table) {
        return cell.length == 0 ? 0 : table.hash().of(cell, 0, cell.length) >>> 29 | 1;
    }

    /** Cells follow their columns' renames, and those that were added since count as empty. False once the history has lost that row. */
    boolean isBroughtBackBy(Edit put) {
        Value deletion = entryIn(draft.table());
        if (deletion == null || !deletion.kind().deletes()) {
            return false;
        }
        long before = EntryBytes.versionAt(deletion.bytes(), 0) - 1;
        List<Long> unseen = EntryTags.of(deletion).unseenRow();
        node.catalog().awaitRevision(draft.generation());
        try {
            return new History(node)
                    .reading(draft.name(), before, then -> then.exists() && hasRowOf(put, then, unseen));
        } catch (AlmanacException e) {
            if (e.code() != ErrorCode.VERSION_EXPIRED && e.code() != ErrorCode.VERSION_NOT_FOUND) {
                throw e;
            }
            return false;
        }
    }

    private boolean hasRowOf(Edit put, Table then, @Nullable List<Long> unseen) {
        BiPredicate<Integer, byte[]> had;
        if (unseen == null || unseen.equals(AS_IN_FILE)) {
            Row row = rowIn(then, unseen == null ? entryIn(then) : null);
            if (row == null) {
                return false;
            }
            had = (cell, value) -> Arrays.equals(row.cells()[cell], value);
        } else if (unseen.equals(NO_ROW)) {
            return false;
        } else {
            had = (cell, value) -> unseen.get(cell + 1) == fingerprintOf(value, then);
        }
        Columns columns = draft.table().columns();
        Map<Integer, byte[]> cells = EditedRow.cellsOf(put, columns);
        int[] sources = columns.storedCellsIn(draft.table().columnsOf(then));
        return IntStream.range(0, sources.length).allMatch(cell -> {
            byte[] value = cells.getOrDefault(cell, EMPTY);
            return sources[cell] < 0 ? value.length == 0 : had.test(sources[cell], value);
        });
    }

    private @Nullable Row rowIn(Table then, @Nullable Value entry) {
        int cellCount = then.columns().storedCells();
        var source = FileRows.Source.of(draft.name(), then);
        Row file = Row.decode(
                node.fileRows().find(source, List.of(key), draft.lane()).get(key), cellCount);
        return entry == null ? file : entry.entry(cellCount, file).over(file);
    }

    private @Nullable Value entryIn(Table table) {
        return node.layers()
                .find(Run.layers(table.snapshot().edits()), List.of(key), draft.lane())
                .get(key);
    }
}
