package almanac.engine.build;

import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.storage.LocalTables;
import almanac.engine.task.Tasks;
import almanac.format.rows.RowSet;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Table;
import java.util.LinkedHashMap;
import java.util.Map;

/** Opens tables' last files on a builder, and keeps their row files on its disk for the next night's upload. Tasks only. */
public final class PreviousFiles {
    private final Node node;
    private final LocalTables local;
    private final Map<TableName, RowSet> kept = new LinkedHashMap<>();

    PreviousFiles(Node node, LocalTables local) {
        this.node = node;
        this.local = local;
    }

    public void start() {
        Tasks.repeat(
                node.scheduler(),
                "let go of previous files",
                node.settings().cleaningMillis(),
                () -> new LinkedHashMap<>(kept).forEach((table, set) -> {
                    if (!local.isAtHand(set)
                            || !node.table(table).base().file().rowSet().equals(set)) {
                        kept.remove(table, set);
                        local.forget(set);
                    }
                }));
    }

    NumberedFile open(TableName name, Table table) {
        FileLayer file = table.base().file();
        NumberedFile opened = new NumberedFile(node, local, name, table, file);
        if (opened.local().view().rows() != null) {
            // By default two days, so that a nightly file that is a little late still finds it.
            opened.local().keep(2 * node.settings().historyMillis());
            RowSet before = kept.put(name, file.rowSet());
            if (before != null && !before.equals(file.rowSet())) {
                local.forget(before);
            }
        }
        return opened;
    }
}
