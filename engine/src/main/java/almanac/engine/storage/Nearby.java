package almanac.engine.storage;

import almanac.format.keyed.FileRef;
import almanac.format.keyed.KeyedFile;
import almanac.format.rows.IndexedRows;
import almanac.format.rows.RowSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Those of a table's files that this node has open, and so need not read from the store or through a copy. They stay open
 * until this is closed.
 */
public record Nearby(Map<FileRef, KeyedFile> files, List<IndexedRows> rows, Runnable release) implements AutoCloseable {
    public static final Nearby NONE = new Nearby(Map.of(), List.of(), () -> {});

    public @Nullable IndexedRows rowsOf(RowSet set) {
        return rows.stream()
                .filter(open -> open.set().id() == set.id())
                .findAny()
                .orElse(null);
    }

    @Override
    public void close() {
        release.run();
    }
}
