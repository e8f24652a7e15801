package almanac.engine.protocol;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Level;
import almanac.engine.core.ErrorCode;
import almanac.format.snapshot.Table;
import org.jspecify.annotations.Nullable;

/**
 * The condition {@code if_columns}: each name must still mean the column that its writer saw. Edits, merges, and files with the same
 * columns leave the tag as it is. The restore of a dropped table may give a column an earlier name unseen, so every restore changes it.
 */
public final class ColumnsTag {
    private static final int LEVEL = 7;

    private ColumnsTag() {}

    /** Whether every committer checks the condition. Any thread. */
    public static boolean isInForce(Catalog catalog) {
        return Level.of(catalog) >= LEVEL;
    }

    /** Before a write that may have the condition is sent. Any task. */
    public static void requireLevel(Catalog catalog, @Nullable Long ifColumns) {
        if (ifColumns != null) {
            Level.require(catalog, LEVEL, "if_columns");
        }
    }

    public static long of(Table table) {
        return Math.max(table.lineage().columns().changedAt(), table.lineage().restoredAt());
    }

    public static void check(Table table, @Nullable Long ifColumns) {
        if (ifColumns != null && ifColumns != of(table)) {
            throw ErrorCode.CONFLICT
                    .because("The table's columns have changed since they were read, or a restore came."
                            + " Get them again, with their columns_tag.")
                    .with("version", table.version());
        }
    }
}
