package almanac.engine.build;

import almanac.engine.history.History;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.protocol.Duplicates;
import almanac.engine.protocol.Origin;
import almanac.engine.protocol.Upload;
import almanac.engine.storage.FileRows;
import almanac.format.cells.Key;
import almanac.format.snapshot.Table;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;

/**
 * Judges new rows whose keys the upload also repeats, and which a merge has named meanwhile. A repeated row leaves only its number,
 * and has the cells of the file at the upload's base. Tasks only.
 */
record SentAgain(Node node, Upload upload, Table table) {
    /** Throws the refusal of a duplicate, if one of them has other cells. */
    void check(SortedMap<Key, byte[]> rows) {
        if (rows.isEmpty()) {
            return;
        }
        Map<Key, byte[]> repeated = History.unlessExpired(node, upload.table(), () -> {
            Table then = Origin.tableAtBase(node, upload, table);
            if (then == null) {
                throw upload.checks().expired();
            }
            return node.fileRows()
                    .find(FileRows.Source.of(upload.table(), then), List.copyOf(rows.keySet()), Lane.BULK);
        });
        rows.forEach((key, cells) -> {
            if (!Arrays.equals(cells, repeated.get(key))) {
                throw Duplicates.refusal(key.bytes());
            }
        });
    }
}
