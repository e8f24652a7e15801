package almanac.engine.protocol;

import almanac.engine.rebase.Replacement;
import almanac.format.cells.Schema;
import almanac.format.snapshot.Table;
import java.util.List;

/**
 * A file that was built before its upload was opened, so that one swap can open and commit it. It travels in the pack, and
 * so needs no record to guard its objects.
 *
 * @param seed of the hash that its rows are sorted by
 */
public record SmallFile(List<String> header, long seed, Replacement built, String digest) {
    /** Whether it is what the upload would build for this table. Throws the refusal, if there is one, of its columns. */
    public boolean suits(Upload upload, Table table) {
        Schema schema = upload.columns().schemaFor(table, header);
        return seed == table.snapshot().seed()
                && schema.equals(built.schema())
                && upload.columns().renames(table).equals(built.renames());
    }
}
