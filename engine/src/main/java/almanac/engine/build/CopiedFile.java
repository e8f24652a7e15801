package almanac.engine.build;

import almanac.engine.copy.FileReads;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.format.cells.Keys;
import almanac.format.cells.Rows;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a table's last file by key at its copies, differences and all. Through the store, many keys would cost a read of
 * all the differences. Tasks only.
 */
final class CopiedFile {
    private static final long REPLY_MILLIS = 3000;

    private final Node node;
    private final TableName table;
    private final long baseVersion;
    private final long generation;

    /** Those that haven't failed. */
    private final List<String> holders;

    private int turn;

    /** After a later purge its rows may lack erased ones, but then the merge is built again. */
    CopiedFile(Node node, TableName table, long baseVersion) {
        this.node = node;
        this.table = table;
        this.baseVersion = baseVersion;
        this.generation = node.pointer(table).generation();
        this.holders = new ArrayList<>(node.holders().liveOfFile(table));
    }

    /** Null if no copy answers. */
    @Nullable
    Rows findFirst(Keys keys) {
        while (!holders.isEmpty()) {
            String holder = holders.get(turn++ % holders.size());
            Rows rows = node.await(node.calls()
                    .send(holder, new FileReads.Find(table, baseVersion, generation, keys), REPLY_MILLIS)
                    .exceptionally(_ -> null));
            if (rows != null) {
                return rows;
            }
            holders.remove(holder);
        }
        return null;
    }
}
