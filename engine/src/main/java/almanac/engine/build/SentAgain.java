package almanac.engine.build;

import almanac.engine.history.History;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.protocol.Duplicates;
import almanac.engine.protocol.Upload;
import almanac.engine.storage.FileRows;
import almanac.engine.task.Tasks;
import almanac.format.cells.Key;
import almanac.format.snapshot.Table;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * New rows whose keys the upload also repeats, and which a merge has named meanwhile. A repeated row leaves only its number, and had
 * the cells of some file since the upload's base. So a new row that none of those has differs from it.
 */
final class SentAgain {
    private static final int MOST_ROWS = 100;

    private final NavigableMap<Key, byte[]> rows = new TreeMap<>();

    /** Any thread. */
    synchronized void add(Key key, byte[] cells) {
        rows.put(key, cells);
        if (rows.size() > MOST_ROWS) {
            rows.pollLastEntry();
        }
    }

    /** Throws the refusal of a duplicate, if one is sure. Tasks only. */
    void check(Node node, Upload upload, Table table) {
        if (!rows.isEmpty()
                && Tasks.attempt("read earlier files", () -> dropKnown(node, upload, table))
                && !rows.isEmpty()) {
            throw Duplicates.refusal(rows.firstKey().bytes());
        }
    }

    private void dropKnown(Node node, Upload upload, Table table) {
        for (Table then = table; !rows.isEmpty() && then.base().version() > upload.base(); ) {
            then = new History(node).recorded(table, then.base().version() - 1);
            if (then == null) {
                throw upload.checks().expired();
            }
            node.fileRows()
                    .find(FileRows.Source.of(upload.table(), then), List.copyOf(rows.keySet()), Lane.BULK)
                    .forEach((key, cells) ->
                            rows.computeIfPresent(key, (_, sent) -> Arrays.equals(sent, cells) ? null : sent));
        }
    }
}
