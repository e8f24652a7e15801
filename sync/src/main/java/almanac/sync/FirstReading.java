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

    private static final int PAGE_COMMITS = 1000;
    private static final int MOST_COMMITS = 20 * PAGE_COMMITS;

    /** Ask even without a table, since that is what leaves the answer for a later one. */
    boolean precedesTableOf(Note note) {
        if (!sawAnother(note.life()) || !note.hasTable() || note.hasBaseOf(stamp)) {
            return false;
        }
        // Unless a drop has followed the sync's last commit, these bytes have only come back since that commit.
        Long committed = note.lastCommitAfter();
        return committed == null || mayBeDroppedAfter(committed);
    }

    private boolean mayBeDroppedAfter(long version) {
        return table.history(Paging.first(PAGE_COMMITS))
                .all()
                .limit(MOST_COMMITS)
                .takeWhile(commit -> !commit.kind().equals("drop"))
                .noneMatch(commit -> commit.version() <= version + 1);
    }

    /** The request names the table's life, so the key tells whether the first pass that asked about these bytes saw another. */
    private boolean sawAnother(String life) {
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
        return table.history(Paging.first(PAGE_COMMITS)).items().stream()
                .filter(commit -> commit.kind().equals("create"))
                .mapToLong(HistoryEntry::version)
                .findFirst()
                .orElse(0);
    }
}
