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
import almanac.format.keyed.Run;
import almanac.format.keyed.Value;
import almanac.format.snapshot.Table;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The row that a key's last edit deleted, as the history has it. Rules don't check present rows, so it may come back unchecked. Tasks only. */
record DeletedRow(Node node, Draft draft, Key key) {
    private static final byte[] EMPTY = new byte[0];

    /** Cells follow their columns' renames, and those that were added since count as empty. False once the history has lost that row. */
    boolean isBroughtBackBy(Edit put) {
        Value deletion = entryIn(draft.table());
        if (deletion == null || !deletion.kind().deletes()) {
            return false;
        }
        long before = EntryBytes.versionAt(deletion.bytes(), 0) - 1;

        node.catalog().awaitRevision(draft.generation());
        try {
            return new History(node).reading(draft.name(), before, then -> then.exists() && hasRowOf(put, then));
        } catch (AlmanacException e) {
            if (e.code() != ErrorCode.VERSION_EXPIRED && e.code() != ErrorCode.VERSION_NOT_FOUND) {
                throw e;
            }
            return false;
        }
    }

    private boolean hasRowOf(Edit put, Table then) {
        int cellCount = then.columns().storedCells();
        var source = FileRows.Source.of(draft.name(), then);
        Row file = Row.decode(
                node.fileRows().find(source, List.of(key), draft.lane()).get(key), cellCount);
        Value entry = entryIn(then);
        Row row = entry == null ? file : entry.entry(cellCount, file).over(file);
        Columns columns = draft.table().columns();
        Map<Integer, byte[]> cells = EditedRow.cellsOf(put, columns);
        int[] sources = columns.storedCellsIn(draft.table().columnsOf(then));
        return row != null
                && IntStream.range(0, sources.length)
                        .allMatch(cell -> Arrays.equals(
                                cells.getOrDefault(cell, EMPTY),
                                sources[cell] < 0 ? EMPTY : row.cells()[sources[cell]]));
    }

    private @Nullable Value entryIn(Table table) {
        return node.layers()
                .find(Run.layers(table.snapshot().edits()), List.of(key), draft.lane())
                .get(key);
    }
}
