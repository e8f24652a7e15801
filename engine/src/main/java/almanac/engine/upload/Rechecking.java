package almanac.engine.upload;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.admit.Workspace;
import almanac.engine.build.DeleteMarks;
import almanac.engine.core.CellCheck;
import almanac.engine.core.ColumnRules;
import almanac.engine.node.Node;
import almanac.engine.port.ObjectStore.Lane;
import almanac.format.cells.Cells;
import almanac.format.cells.Schema;
import almanac.format.keyed.FileRef;
import almanac.format.rows.RowFile;
import almanac.format.rows.RowSet;
import java.util.List;

/** Holds a merge's saved rows against rules that have moved to other columns since those were read. Tasks only. */
final class Rechecking {
    private Rechecking() {}

    /**
     * Throws the refusal of a row that breaks one.
     *
     * @param read the columns of the rows
     * @param stored the same without the delete column
     */
    static void require(Node node, RowSet rows, Schema read, Schema stored, ColumnRules rules) {
        List<CellCheck> checks = CellCheck.of(rules, stored);
        if (checks.isEmpty()) {
            return;
        }
        boolean marksDeletions = !read.equals(stored);
        for (FileRef file : rows.files()) {
            node.workspace().run(Workspace.ROW_FILES, 2L * file.length(), () -> {
                byte[] packed = node.await(node.files().readOnce(file, Lane.BULK));
                node.compute(() -> {
                    RowFile.read(file, packed, at -> {
                        while (at.next()) {
                            String key = new String(at.key(), UTF_8);
                            List<String> row = read.row(key, Cells.decode(at.value()));
                            if (!marksDeletions || !DeleteMarks.saysYes(row.getLast())) {
                                checks.forEach(check ->
                                        check.require(key, row.get(check.column).getBytes(UTF_8)));
                            }
                        }
                    });
                    return true;
                });
            });
        }
    }
}
