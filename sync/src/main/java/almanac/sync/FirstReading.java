package almanac.sync;

import almanac.client.HistoryEntry;
import almanac.client.Paging;
import almanac.client.RefusedException;
import almanac.client.Table;
import almanac.client.WriteOptions;

/**
 * Tells whether a file was first read before its table was made. No {@link Note} can say so, but the cluster keeps a refusal under its
 * idempotency key for a day, even without a table.
 */
record FirstReading(Table table, Stamp stamp) {
    /** No sync writes this, so a change from it is always refused. */
    private static final String NO_NOTE = "?";

    private static final int MOST_COMMITS = 1000;

    /** Every pass that asks about these bytes gets the answer that the first one got. */
    boolean foundNoTable() {
        try {
            table.noteSync(NO_NOTE, NO_NOTE, WriteOptions.DEFAULT.idempotencyKey("sync-" + Digests.of(stamp.digest())));
            return false;
        } catch (RefusedException refused) {
            return switch (refused.code()) {
                case "table_not_found" -> true;
                case "source_changed" -> false;
                default -> throw refused;
            };
        }
    }

    /** The version at which the table was made empty. If an upload made it, no version is as old as the file, and 0 gets it refused. */
    long base() {
        return table.history(Paging.first(MOST_COMMITS)).items().stream()
                .filter(commit -> commit.kind().equals("create"))
                .mapToLong(HistoryEntry::version)
                .findFirst()
                .orElse(0);
    }
}
