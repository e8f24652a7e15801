package almanac.cli.upload;

import almanac.client.AlmanacClientException;
import almanac.client.BegunMerge;
import almanac.client.HistoryEntry;
import almanac.client.OnClash;
import almanac.client.Page;
import almanac.client.Paging;
import almanac.client.RefusedException;
import almanac.client.Table;
import almanac.client.Upload;
import almanac.client.UploadOptions;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells from a table's history whether others have written since an earlier run began. What it can't tell counts as a yes. */
record LaterWrites(Table table, FileOptions options) {
    private static final int PAGE_COMMITS = 1000;
    private static final int MOST_COMMITS = 20 * PAGE_COMMITS;
    private static final Set<String> ENDS = Set.of("committed", "refused", "aborted");

    /** For a new run's record. Ask before its base is fixed. Null if the cluster doesn't say, which must not stop an upload that mends a table. */
    @Nullable
    Long presentVersion() {
        try {
            return table.history(Paging.first(1)).items().getFirst().version();
        } catch (AlmanacClientException failure) {
            return isOfNoTable(failure) ? Long.valueOf(0) : null;
        }
    }

    /**
     * Whether an upload, a change of columns or a drop has followed the run's start. Edits count if this command overwrites them.
     *
     * @param own the ids of uploads that are known to be this command's
     */
    boolean follow(Unsettled run, Set<String> own) {
        Long begunAt = run.version();
        if (begunAt == null) {
            return true;
        }
        try {
            boolean editsCount = overwritesEdits();
            int read = 0;
            for (Page<HistoryEntry> page = table.history(Paging.first(PAGE_COMMITS));
                    page != null && read < MOST_COMMITS;
                    page = page.next().orElse(null)) {
                for (HistoryEntry commit : page.items()) {
                    read++;
                    if (commit.version() > begunAt
                            && counts(commit, editsCount)
                            && commit.upload().filter(own::contains).isEmpty()) {
                        return true;
                    }
                    if (commit.version() <= begunAt + 1) {
                        return false;
                    }
                }
            }
            return true;
        } catch (RefusedException refused) {
            return begunAt > 0 || !isOfNoTable(refused);
        }
    }

    /**
     * Whether a merge of others has fixed its base since the run did, and may still bring its file. Ask before {@link #areUnderWay}.
     *
     * @param ownKeys those of this command's runs
     */
    boolean areBegun(Unsettled run, List<String> ownKeys) {
        long begunAt = Objects.requireNonNullElse(run.version(), 0L);
        try {
            List<BegunMerge> since = table.begunMerges().stream()
                    .takeWhile(merge -> !merge.isUnder(run.key()) && merge.version() >= begunAt)
                    .toList();
            return since.size() >= BegunMerge.MOST_LISTED
                    || since.stream()
                            .anyMatch(merge ->
                                    merge.isWaiting() && ownKeys.stream().noneMatch(merge::isUnder));
        } catch (RefusedException refused) {
            return !isOfNoTable(refused);
        }
    }

    /** Whether a merge of others has not ended yet. It would lose to one that is opened after it. Ask before {@link #follow}, since it may commit between the two. */
    boolean areUnderWay(Set<String> own) {
        try {
            return table.uploads().stream()
                    .anyMatch(upload -> !ENDS.contains(upload.state())
                            && upload.action().orElse("merge").equals("merge")
                            && !own.contains(upload.id()));
        } catch (RefusedException refused) {
            return !isOfNoTable(refused);
        }
    }

    /** Whether that run is known to have committed. */
    boolean hasCommitOf(Unsettled run) {
        try {
            return Stream.of(run.key(), run.key() + Delivery.OF_PARTS)
                    .flatMap(key -> uploadUnder(key).stream())
                    .anyMatch(upload -> upload.status().state().equals("committed"));
        } catch (AlmanacClientException _) {
            return false;
        }
    }

    Optional<Upload> uploadUnder(String idempotencyKey) {
        return table.uploadUnder(UploadOptions.DEFAULT.idempotencyKey(idempotencyKey));
    }

    /** Whether the file ends edits or merges from before its base, by the command's options or the table's settings. */
    boolean areOverwritten() {
        return options.overwriteMerges
                || overwritesEdits()
                || (!options.merge && !options.asEdits && setting("merge_hours").equals("0"));
    }

    private static boolean counts(HistoryEntry commit, boolean editsCount) {
        return switch (commit.action()) {
            case "edit" -> editsCount;
            case "expiry" -> false;
            default -> true;
        };
    }

    private boolean overwritesEdits() {
        boolean losesClashes = options.onClash != null
                ? options.onClash == OnClash.FILE
                : setting("on_clash").equals("file");
        return losesClashes
                || Objects.requireNonNullElseGet(
                        options.overwriteEdits, () -> setting("overwrite_edits").equals("true"));
    }

    private String setting(String name) {
        try {
            return table.info().json().path("settings").path(name).asString("");
        } catch (RefusedException refused) {
            if (!isOfNoTable(refused)) {
                throw refused;
            }
            return "";
        }
    }

    private static boolean isOfNoTable(AlmanacClientException failure) {
        return failure.code().equals("table_not_found");
    }
}
