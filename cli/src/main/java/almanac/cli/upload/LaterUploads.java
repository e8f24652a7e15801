package almanac.cli.upload;

import almanac.client.HistoryEntry;
import almanac.client.Paging;
import almanac.client.RefusedException;
import almanac.client.Table;
import java.util.Set;

/** Tells whether a table still rests on the file of an earlier upload. */
final class LaterUploads {
    private static final int PAGE = 1000;
    private static final Set<String> GONE = Set.of("table_not_found", "upload_not_found", "version_expired");

    private LaterUploads() {}

    /** Edits and merges build on the file. Commits that have left the history count as having replaced it. */
    static boolean haveReplaced(Table table, long version) {
        try {
            return table.info().replacedAt() > version
                    && table.history(Paging.first(PAGE))
                            .all()
                            .takeWhile(commit -> commit.kind().equals("edit") || isMerge(table, commit))
                            .noneMatch(commit -> commit.version() == version + 1);
        } catch (RefusedException refused) {
            if (!GONE.contains(refused.code())) {
                throw refused;
            }
            return true;
        }
    }

    private static boolean isMerge(Table table, HistoryEntry commit) {
        return commit.kind().equals("replace")
                && commit.upload()
                        .flatMap(id -> table.upload(id).status().result())
                        .filter(result -> result.mode().equals("merge"))
                        .isPresent();
    }
}
