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
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The row that a key's last edit deleted, as the history has it. Rules don't check present rows, so it may come back unchecked. Tasks only. */
record DeletedRow(Node node, Draft draft, Key key) {
    /** Stands for the fingerprint of the file's row, which a clear doesn't read. No row has it. */
    static final long AS_IN_FILE = 1;

    private static final long NO_ROW = 0;
    private static final byte[] EMPTY = new byte[0];

    /** For {@link EntryTags#unseenRow}, of a row as the table stores it. */
    static long fingerprintOf(@Nullable Row stored, Table table) {
        Row shown = table.projection().shownIfAny(stored);
        if (shown == null) {
            return NO_ROW;
        }
        byte[] cells = shown.encode();
        return table.hash().of(cells, 0, cells.length) >>> 1 | 2;
    }

    /** Cells follow their columns' renames, and those that were added since count as empty. False once the history has lost that row. */
    boolean isBroughtBackBy(Edit put) {
        Value deletion = entryIn(draft.table());
        if (deletion == null || !deletion.kind().deletes()) {
            return false;
        }
        long before = EntryBytes.versionAt(deletion.bytes(), 0) - 1;
        Long unseen = EntryTags.of(deletion).unseenRow();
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

    private boolean hasRowOf(Edit put, Table then, @Nullable Long unseen) {
        int cellCount = then.columns().storedCells();
        var source = FileRows.Source.of(draft.name(), then);
        Row file = Row.decode(
                node.fileRows().find(source, List.of(key), draft.lane()).get(key), cellCount);
        Value entry = unseen != null && unseen == AS_IN_FILE ? null : entryIn(then);
        Row row = entry == null ? file : entry.entry(cellCount, file).over(file);
        Columns columns = draft.table().columns();
        Map<Integer, byte[]> cells = EditedRow.cellsOf(put, columns);
        int[] sources = columns.storedCellsIn(draft.table().columnsOf(then));
        byte[][] asThen = new byte[cellCount][];
        Arrays.setAll(asThen, cell -> row == null ? EMPTY : row.cells()[cell]);
        for (int cell = 0; cell < sources.length; cell++) {
            if (sources[cell] >= 0) {
                asThen[sources[cell]] = cells.getOrDefault(cell, EMPTY);
            } else if (cells.getOrDefault(cell, EMPTY).length > 0) {
                return false;
            }
        }
        return unseen == null || unseen == AS_IN_FILE
                ? new Row(asThen).equals(row)
                : unseen == fingerprintOf(new Row(asThen), then);
    }

    private @Nullable Value entryIn(Table table) {
        return node.layers()
                .find(Run.layers(table.snapshot().edits()), List.of(key), draft.lane())
                .get(key);
    }
}
