package almanac.engine.protocol;

import almanac.engine.core.ColumnRules;
import almanac.engine.rebase.Replacement;
import almanac.format.cells.Schema;
import almanac.format.snapshot.Table;
import java.util.List;

/**
 * A file that was built before its upload was opened, so that one swap can open and commit it. It travels in the pack, and
 * so needs no record to guard its objects.
 *
 * @param seed of the hash that its rows are sorted by
 * @param rules those that its rows have passed
 * @param baseVersion of the file that it was compared with, when the table had had so many {@code purges}
 */
public record SmallFile(
        List<String> header,
        long seed,
        Replacement built,
        String digest,
        ColumnRules rules,
        long baseVersion,
        long purges) {
    /** Whether it is what the upload would build for this table. Throws the refusal, if there is one, of its columns. */
    public boolean suits(Upload upload, Table table) {
        Schema schema = upload.columns().schemaFor(table, header);
        return seed == table.snapshot().seed()
                && baseVersion == table.base().version()
                && purges == table.lineage().purges()
                && rules.equals(upload.columns().rulesFor(table, schema))
                && (built.compared() != null || !upload.checks().guardsRemovals(table))
                && schema.equals(built.schema())
                && upload.columns().afterReplace(table, schema).equals(built.columns());
    }
}
