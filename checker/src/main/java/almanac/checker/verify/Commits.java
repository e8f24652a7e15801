package almanac.checker.verify;

import almanac.checker.record.Entry.Call;
import almanac.checker.record.Request;
import almanac.checker.record.Request.Edit;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** Checks the replies of {@code GET T/history}. */
final class Commits {
    private final History history;

    Commits(History history) {
        this.history = history;
    }

    void check(Call read, boolean all, Report report) {
        // A quiet table's commits may all have expired, so the list may be empty.
        long next = Math.max(
                history.known.before(read.startMicros()),
                read.reply().at("/commits/0/version").asLong(0));
        for (JsonNode commit : read.reply().path("commits")) {
            long version = next--;
            if (history.reaches(version)
                    && !report.check(
                            Promise.EXACT_HISTORY,
                            commit.path("version").asLong() == version && matches(commit, version),
                            () -> "%s in place of version %d of %s: %s"
                                    .formatted(commit, version, read.table(), history.writes(version)))) {
                return;
            }
        }
        long unlisted = next;
        if ((all || read.reply().path("commits").isEmpty()) && history.reaches(unlisted)) {
            report.check(
                    Promise.EXACT_HISTORY,
                    history.commitExpired(unlisted, read.endMicros()),
                    () -> "It stops short of version " + unlisted + ": " + read);
        }
    }

    private boolean matches(JsonNode commit, long version) {
        List<Write> writes = history.writes(version);
        Set<String> keys = writes.stream().flatMap(Write::edits).map(Edit::key).collect(Collectors.toSet());
        long deletes = keys.stream()
                .filter(key -> history.model.edited(version, key).isDeletion())
                .count();
        Write whole = writes.stream()
                .filter(write -> write.result().has("upload"))
                .findFirst()
                .orElse(null);
        return commit.path("kind").asString().equals(history.kind(version))
                && commit.path("inserts").asLong() == keys.size() - deletes
                && commit.path("deletes").asLong() == deletes
                && (whole == null
                        ? !commit.hasNonNull("upload")
                        : commit.path("upload").equals(whole.result().path("upload"))
                                && (!(whole.request() instanceof Request.Upload)
                                        || commit.path("rows").asLong() == whole.count("rows")));
    }
}
