package almanac.sync;

import almanac.client.HistoryEntry;
import almanac.client.Paging;
import almanac.client.RefusedException;
import almanac.client.Table;
import almanac.client.WriteOptions;

/**
 * Tells whether a file was first read before its table was made: while there was none, or one that has been dropped since. No {@link Note}
 * can say so, but the cluster keeps a refused request under its idempotency key for a day, even without a table.
 */
record FirstReading(Table table, Stamp stamp) {
    /** No sync's note starts with this, so a change from it is always refused. */
    private static final String NO_NOTE = "?";

    private static final int MOST_COMMITS = 1000;

    /** The request names the table's life, so the key tells whether the first pass that asked about these bytes saw another. */
    boolean precedes(String life) {
        try {
            table.noteSync(
                    NO_NOTE + life, NO_NOTE, WriteOptions.DEFAULT.idempotencyKey("sync-" + Digests.of(stamp.digest())));
            return false;
        } catch (RefusedException refused) {
            return switch (refused.code()) {
                case "table_not_found", "idempotency_key_reused" -> true;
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
