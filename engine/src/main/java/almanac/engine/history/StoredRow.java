package almanac.engine.history;

import almanac.format.cells.Cells;
import almanac.format.cells.Schema;
import java.util.AbstractMap;
import java.util.Set;

/** A row by its columns' names, kept in stored form until it is read: that can be a hundredth of the size. */
final class StoredRow extends AbstractMap<String, String> {
    private final Schema schema;
    private final String key;
    private final byte[] cells;

    StoredRow(Schema schema, String key, byte[] cells) {
        this.schema = schema;
        this.key = key;
        this.cells = cells;
    }

    @Override
    public int size() {
        return schema.columns().size();
    }

    @Override
    public Set<Entry<String, String>> entrySet() {
        return schema.named(key, Cells.decode(cells)).entrySet();
    }
}
