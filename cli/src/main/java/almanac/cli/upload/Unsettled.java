package almanac.cli.upload;

import almanac.client.BegunMerge;
import almanac.client.ClusterInfo;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An upload whose outcome this user has not been told.
 *
 * @param windowSeconds for how long the cluster kept outcomes when the upload began
 * @param build of the program that began it
 * @param content a digest of its bytes. Until this is saved, nothing is sent that could commit
 * @param version the table's, from before its base was fixed. Null if the cluster didn't say, and in a record of release 0.4.0
 * @param isOneRequest false for a folder, which is listed again between its last byte and its commit. Null if its files decide.
 *     True only for some pipes of release 0.4.0
 * @param isFollowed this user may have committed another upload since
 * @param hasNextRun that upload was a bare pipe like this one, or had ended this record while its run still lived
 * @param endedKeys of the job's last merges whose records have ended since, newest first. The cluster may still wait for their files
 */
record Unsettled(
        String key,
        String cluster,
        String line,
        long begunMillis,
        long windowSeconds,
        String build,
        Command command,
        @Nullable String content,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long version,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean isOneRequest,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean isFollowed,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean hasNextRun,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> endedKeys) {

    enum Kind {
        REPLACE,
        MERGE,
        EDITS
    }

    /**
     * What a run knows before it has read anything.
     *
     * @param options all that was typed and decides what the bytes do
     * @param stamp stays the same while the files are untouched. Null for a pipe
     * @param origin a hash of the files' paths, or of the command that writes the bytes, which may hold a password. Null for a bare pipe
     */
    record Command(
            Kind kind,
            String options,
            @Nullable String stamp,
            @Nullable String origin) {
        boolean mayBe(Command other) {
            return kind == other.kind && hasOptions(other.options) && (stamp == null) == (other.stamp == null);
        }

        boolean hasOptions(String typed) {
            return TypedOptions.haveSameEffect(options, typed);
        }

        boolean hasOriginOf(Command other) {
            return Objects.equals(origin, other.origin);
        }

        boolean isSurely(Command other) {
            return mayBe(other) && stamp != null && stamp.equals(other.stamp);
        }
    }

    Unsettled with(String digest) {
        return with(digest, isFollowed, hasNextRun);
    }

    Unsettled followed() {
        return with(content, true, hasNextRun);
    }

    Unsettled leftBehind() {
        return with(content, true, true);
    }

    /** This record, once a later upload that doesn't supersede it is known to be committed. */
    Unsettled after(Unsettled later) {
        if (command.origin() != null) {
            return this;
        }
        return command.mayBe(later.command) && command.hasOriginOf(later.command) && content != null
                ? leftBehind()
                : followed();
    }

    /** Whether its job has gone on, so that the record is only for a rerun with its bytes. Release 0.4.0 didn't note what had followed. */
    boolean isLeftBehind() {
        return Boolean.TRUE.equals(version == null && content != null ? isFollowed : hasNextRun);
    }

    /** This record, once the other has ended. */
    Unsettled outliving(Unsettled ended) {
        if (command.kind != Kind.MERGE || !command.mayBe(ended.command) || !command.hasOriginOf(ended.command)) {
            return this;
        }
        List<String> keys = Stream.concat(Stream.of(ended.key), keysOfItsJob().skip(1))
                .limit(BegunMerge.MOST_LISTED)
                .toList();
        return with(content, isFollowed, hasNextRun, keys);
    }

    /** Its own comes first. */
    Stream<String> keysOfItsJob() {
        return Stream.concat(Stream.of(key), endedKeys == null ? Stream.empty() : endedKeys.stream());
    }

    boolean isOfRunOf(Unsettled other) {
        return key.equals(other.key) && isOf(other.cluster) && command.mayBe(other.command);
    }

    private Unsettled with(@Nullable String digest, @Nullable Boolean followed, @Nullable Boolean nextRun) {
        return with(digest, followed, nextRun, endedKeys);
    }

    private Unsettled with(
            @Nullable String digest,
            @Nullable Boolean followed,
            @Nullable Boolean nextRun,
            @Nullable List<String> ended) {
        return new Unsettled(
                key,
                cluster,
                line,
                begunMillis,
                windowSeconds,
                build,
                command,
                digest,
                version,
                isOneRequest,
                followed,
                nextRun,
                ended);
    }

    /**
     * Whether a run with these very bytes may be a job's next upload, as when a value changes back, and no rerun.
     *
     * @param others this user's other uploads without an outcome
     */
    boolean mayPrecede(Command run, List<Unsettled> others) {
        return !command.hasOriginOf(run)
                || Boolean.TRUE.equals(isFollowed)
                || others.stream()
                        .anyMatch(later -> later.begunMillis > begunMillis
                                && later.content != null
                                && (command.origin() == null || command.hasOriginOf(later.command)));
    }

    Instant begun() {
        return Instant.ofEpochSecond(begunMillis / 1000);
    }

    boolean isOf(String clusterId) {
        return mayBeEqual(cluster, clusterId);
    }

    /**
     * Whether the earlier one's command is a new upload once this is known to be committed. Run again, it might erase a merge, so a merge ends only the
     * changes that had its very origin, as when a job writes its one file anew.
     */
    boolean supersedes(Unsettled earlier) {
        boolean isNextOfJob = earlier.command.kind() != Kind.REPLACE
                && command.origin() != null
                && command.origin().equals(earlier.command.origin());
        return content != null && earlier.isOf(cluster) && (command.kind() == Kind.REPLACE || isNextOfJob);
    }

    /** If so, a recovery has come between, and the table's versions say nothing of what followed it. */
    boolean isOfAnotherLineThan(ClusterInfo now) {
        return !mayBeEqual(line, now.line());
    }

    /** If so, the cluster might take its key for a new one. */
    boolean mayBeForgottenBy(ClusterInfo now) {
        long ageSeconds = Duration.ofMillis(System.currentTimeMillis() - begunMillis)
                .abs()
                .toSeconds();
        return isOfAnotherLineThan(now)
                || ageSeconds >= Math.min(windowSeconds, now.idempotencyWindow().toSeconds());
    }

    private static boolean mayBeEqual(String id, String other) {
        return id.isEmpty() || other.isEmpty() || id.equals(other);
    }
}
