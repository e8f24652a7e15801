package almanac.engine.protocol;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Exports;
import almanac.engine.catalog.Family;
import almanac.engine.catalog.Ids;
import almanac.engine.catalog.Placement;
import almanac.engine.catalog.SteadyClock;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.EditPolicy;
import almanac.engine.core.Encoding;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Levels;
import almanac.engine.core.Problem;
import almanac.engine.core.Request;
import almanac.engine.core.Settings;
import almanac.engine.core.TableName;
import almanac.engine.port.RowParser;
import almanac.engine.rebase.MergeTerms;
import almanac.format.keyed.FileRef;
import almanac.format.rule.Terms;
import almanac.format.snapshot.Commit;
import almanac.format.snapshot.Table;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The record of an upload or a restore that hasn't ended. It is also the claim on the upload's objects. Its end deletes
 * it, and is saved among the table's outcomes.
 *
 * @param overwrite whether the file ends all edits at or before the base
 * @param policy from its options, the table's settings and the cluster's, as they were when it was opened
 * @param whole the file that its client cuts into parts, if it stands for the one request that would have carried that
 * @param restored the version that a restore or an undo brings back, or 0 if that has no table. Null for other kinds, and in some earlier records
 * @param origin null also in a record of 0.2.0
 * @param openedMillis 0 in a record of 0.2.0
 * @param level the cluster's at its opening. All its parts and files are written, and its rule is chosen, by that
 */
public record Upload(
        long id,
        TableName table,
        Kind kind,
        Request request,
        UploadOptions options,
        boolean overwrite,
        EditPolicy policy,
        long base,
        @Nullable Origin origin,
        @JsonInclude(JsonInclude.Include.NON_NULL) Outcome.@Nullable BytesRead whole,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long restored,
        Progress progress,
        long openedMillis,
        int level) {
    public static final Family<Upload> FAMILY =
            Family.of("upload/", Upload.class).decodedForEachRead();

    /** A record from 0.1.0 has no policy, and one from before 0.4.0-preview no level. */
    public Upload {
        policy = requireNonNullElse(policy, EditPolicy.UNSET);
        level = Math.max(level, Levels.FIRST);
    }

    public enum Kind {
        /** Lives and dies with its request; a retry is a new upload with the same base. */
        ONE_REQUEST,
        IN_PARTS,
        RESTORE,
        UNDO,
        /** Only in a record of release 0.3.0, which added columns by writing the table anew. */
        COLUMNS
    }

    public enum State {
        OPEN,
        BUILDING,
        STAGING,
        /** It waits for an approval, which makes it {@code BUILDING} again. */
        IN_REVIEW,
        COMMITTED,
        REFUSED,
        ABORTED
    }

    /**
     * How far the workflow is. The parts' row files are its checkpoints.
     *
     * @param epoch rises each time that a builder takes the upload on
     * @param parts how many the client committed
     *
     * @param attempts an id for each process that has taken it on, and another after each failure of its own
     * @param committedBy the credential of the token that committed the parts. Null before that, and in an earlier release's record
     * @param review null unless it has come into review
     */
    public record Progress(
            State state,
            String builder,
            int epoch,
            int parts,
            List<Long> attempts,
            @Nullable String committedBy,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Review review) {
        /** A record of release 0.1.0 has no attempts. */
        public Progress {
            attempts = Objects.requireNonNullElse(attempts, List.of());
        }

        public static Progress open(String builder) {
            return new Progress(State.OPEN, builder, 0, 0, List.of(), null, null);
        }

        /** Never stored: the upload is open until the swap that ends it. */
        public static Progress repeating(String builder, String committedBy) {
            return new Progress(State.OPEN, builder, 0, 0, List.of(), committedBy, null);
        }

        public static Progress frozen(String builder, int parts, String committedBy) {
            return new Progress(State.BUILDING, builder, 0, parts, List.of(), committedBy, null);
        }

        public Progress passedTo(String next, List<Long> attemptsNow) {
            return new Progress(state, next, epoch + 1, parts, attemptsNow, committedBy, review);
        }

        /** A file that came in one request has been saved as a single part. */
        public Progress inReview(FileRef summary) {
            return new Progress(
                    State.IN_REVIEW,
                    builder,
                    epoch,
                    Math.max(1, parts),
                    List.of(),
                    committedBy,
                    new Review(summary, null));
        }

        public Progress approved(String next, String credential) {
            Review approved = new Review(requireNonNull(review).summary(), credential);
            return new Progress(State.BUILDING, next, epoch, parts, attempts, committedBy, approved);
        }

        public @Nullable String approvedBy() {
            return review == null ? null : review.approvedBy();
        }

        /** Whether its next step is a client's, so that it ends if none comes. */
        public boolean awaitsClient() {
            return state == State.OPEN || state == State.IN_REVIEW;
        }
    }

    /**
     * @param summary the upload's {@linkplain Outcome.Ended#toFile reply} as it came into review. That quotes rows, so it is no part of the record
     * @param approvedBy the credential of the token that approved it
     */
    public record Review(FileRef summary, @Nullable String approvedBy) {}

    /** Whether the mirror has the upload's record. */
    public static boolean isRecorded(Catalog catalog, long id) {
        return catalog.has(FAMILY.key(Ids.text(id)));
    }

    /** A table's uploads that haven't ended, as the mirror has them. */
    public static Stream<Upload> of(Catalog catalog, TableName table) {
        return UploadHead.all(catalog).stream()
                .filter(head -> head.table().equals(table))
                .map(head -> head.record(catalog).value())
                .filter(Objects::nonNull);
    }

    /**
     * Whether an end holds for the idempotency key. One that is nobody's fault leaves the key free, and so does a body that
     * broke on its way, unless it was too large by then.
     */
    public static boolean bindsKey(Outcome.Ended end) {
        boolean isBroken = end.read() != null && end.read().rest() == Outcome.BytesRead.Rest.BROKEN;
        Problem problem = end.problem();
        return problem == null
                || switch (problem.code()) {
                    case CONFLICT,
                            SCHEMA_MISMATCH,
                            TOO_FEW_ROWS,
                            TOO_MANY_REMOVED,
                            TOO_MANY_CHANGED,
                            SOURCE_CHANGED,
                            TOO_LARGE,
                            TABLE_NOT_FOUND,
                            INVALID_BASE,
                            VERSION_EXPIRED,
                            VERSION_NOT_FOUND -> true;
                    default ->
                        problem.details().containsKey(RuleOptions.RENAME) || (isFaultOfFile(problem) && !isBroken);
                };
    }

    /** Whether a refusal blames the file. The same file might pass under another key column, or other columns. */
    public static boolean isFaultOfFile(@Nullable Problem problem) {
        return problem != null
                && switch (problem.code()) {
                    case INVALID_CSV,
                            INVALID_FILE,
                            INVALID_REQUEST,
                            UNKNOWN_COLUMN,
                            DUPLICATE_KEY,
                            EMPTY_UPLOAD,
                            ROW_COUNT_MISMATCH,
                            RULE_VIOLATION,
                            TOO_LARGE -> true;
                    default -> false;
                };
    }

    /** Whether other bytes might not have had that refusal, as when a header doesn't fit the table. */
    public static boolean mayRestOnFile(Problem problem) {
        return isFaultOfFile(problem)
                || problem.code() == ErrorCode.SCHEMA_MISMATCH
                || problem.code() == ErrorCode.CONFLICT;
    }

    /** The credentials of the tokens that opened, committed and approved it. It is refused if one of them is revoked. */
    public List<String> tokens() {
        return Stream.of(request.credential(), progress.committedBy(), progress.approvedBy())
                .filter(Objects::nonNull)
                .toList();
    }

    /** Whether it goes on without the request that opened it, and without that one's builder. */
    public boolean resumable() {
        return kind == Kind.IN_PARTS || progress.review() != null;
    }

    /** Whether it is, or may become, {@link #resumable}. Its file must then be saved as {@link Part}s. */
    public boolean savesParts() {
        return kind == Kind.IN_PARTS || options.reviews();
    }

    /** Whether it comes into review where it would commit. */
    public boolean awaitsApproval() {
        return options.reviews() && progress.approvedBy() == null;
    }

    public UploadPlan plan() {
        return UploadPlan.of(kind, options);
    }

    public Commit.Action action() {
        return switch (plan()) {
            case UploadPlan.Replace _ -> Commit.Action.REPLACE;
            case UploadPlan.Merge _ -> Commit.Action.MERGE;
            case UploadPlan.AsEdits _ -> Commit.Action.AS_EDITS;
            case UploadPlan.Restore(boolean isUndo) -> isUndo ? Commit.Action.UNDO : Commit.Action.RESTORE;
        };
    }

    public UploadChecks checks() {
        return new UploadChecks(this);
    }

    public UploadColumns columns() {
        return new UploadColumns(this);
    }

    /** Whether this upload's end is the outcome of its request. Once it is in review, that outcome only names it. */
    public boolean bindsKey() {
        return standsForItsFile() && plan().commits() && progress.review() == null;
    }

    /** Whether its request is for the whole of the work, and not just for an opening. A retry is then a new upload with the same base. */
    public boolean standsForItsFile() {
        return kind != Kind.IN_PARTS || whole != null;
    }

    /**
     * What its end leaves as the outcome of its request, if anything. A file that was cut is known by its length and checksum. Its flaws are
     * found again in one request, since they may be the cuts' own, and their lines are those of the parts.
     */
    public Outcome.@Nullable Ended outcomeOfKey(Outcome.Ended end) {
        if (!bindsKey() || !bindsKey(end) || (whole != null && isFaultOfFile(end.problem()))) {
            return null;
        }
        return whole == null ? end : end.ofWhole(whole);
    }

    /** How its parts are read, or its file. */
    public RowParser.Dialect dialect(Encoding sent) {
        return kind != Kind.IN_PARTS
                ? options.dialectOfFile(sent)
                : whole == null
                        ? options.dialectOfPart(sent)
                        : options.dialectOfPart(sent).ofCutPart();
    }

    /** As it is opened, at that version and under those settings, where its options leave them a say. */
    public Upload from(long version, Placement settings, Settings cluster) {
        long chosen = Objects.requireNonNullElse(options.base(), version);
        EditPolicy inForce =
                options.ruleOptions().policy().or(settings.policy()).or(cluster.policy());
        return new Upload(
                id,
                table,
                kind,
                request,
                options,
                options.overwrites(settings),
                inForce,
                chosen,
                origin,
                whole,
                restored,
                progress,
                openedMillis,
                level);
    }

    public Upload startingFrom(@Nullable Origin found) {
        return new Upload(
                id,
                table,
                kind,
                request,
                options,
                overwrite,
                policy,
                base,
                found,
                whole,
                restored,
                progress,
                openedMillis,
                level);
    }

    public Upload restoring(long version) {
        return new Upload(
                id,
                table,
                kind,
                request,
                options,
                overwrite,
                policy,
                base,
                origin,
                whole,
                version,
                progress,
                openedMillis,
                level);
    }

    /** Whether a purge may be committed while it is open. */
    public boolean outlastsPurges() {
        return plan() instanceof UploadPlan.Merge merge && merge.commits();
    }

    public boolean hasOutlastedPurge(Table current) {
        return outlastsPurges() && current.lineage().purges() > (origin == null ? 0 : origin.purges());
    }

    /** As if it had been opened at the table's last purge, unless it would then end or overlook the edits that came in between. */
    public Upload after(Table current) {
        boolean moves = outlastsPurges()
                && !options.refuses()
                && earlier() == Terms.Earlier.STAND
                && policy.effectiveOnClash() != Terms.OnClash.FILE;
        long later = moves ? Math.max(base, current.lineage().purgedAt()) : base;
        return new Upload(
                id,
                table,
                kind,
                request,
                options,
                overwrite,
                policy,
                later,
                origin,
                whole,
                restored,
                progress,
                openedMillis,
                level);
    }

    /** What becomes of the edits at or before its base. */
    public Terms.Earlier earlier() {
        Terms.Earlier unlessOverwritten = options.base() != null ? Terms.Earlier.STAY_IF_REPEATED : Terms.Earlier.STAND;
        return plan() instanceof UploadPlan.Restore
                ? Terms.Earlier.GIVE_WAY
                : overwrite ? Terms.Earlier.END : unlessOverwritten;
    }

    /**
     * On which it meets the table's edits, once its file has arrived at that time. So that no edit settles early, an agreement
     * begins at the latest that the time may be, and its hours must have passed by the earliest.
     */
    public Terms terms(SteadyClock.Reading now) {
        double settleMillis = policy.effectiveSettleHours() * 3_600_000;
        Terms terms = new Terms(
                base,
                earlier(),
                policy.effectiveOnClash(),
                settleMillis == 0 ? 0 : Math.round(settleMillis + now.doubtMillis()),
                now.millis() + now.doubtMillis(),
                request.sender());
        return isExport() ? terms.settlingNothing() : terms;
    }

    /** A merge may yet meet the edits that an undo brings back. */
    public boolean mayMeetEditsOf(Table current) {
        return !current.snapshot().edits().isEmpty() || plan() instanceof UploadPlan.Merge;
    }

    public boolean isExport() {
        return origin != null && origin.isExport();
    }

    /** Once its file is known to be that export of the table. The merges that came after the export are newer than it. */
    public Upload ofExport(Exports.Export export) {
        long lapsedMillis = policy.effectiveMergeHours() == 0 ? Long.MAX_VALUE : export.mergedMillis();
        return origin == null ? this : startingFrom(origin.ofExport(lapsedMillis));
    }

    /** On which a replace meets the merges up to its base. */
    public MergeTerms mergeTerms() {
        boolean overwrites = earlier() != Terms.Earlier.STAND
                || Boolean.TRUE.equals(options.ruleOptions().overwriteMerges());
        return origin == null
                ? new MergeTerms(0, 0, overwrites)
                : new MergeTerms(origin.mergedMillis(), origin.lapsedMillis(), overwrites);
    }

    public OpenedAt openedAt() {
        return requireNonNullElse(origin == null ? null : origin.openedAt(), OpenedAt.UNKNOWN);
    }

    public Upload at(Progress next) {
        return new Upload(
                id,
                table,
                kind,
                request,
                options,
                overwrite,
                policy,
                base,
                origin,
                whole,
                restored,
                next,
                openedMillis,
                level);
    }

    public Outcome.Ended aborted() {
        Problem why = ErrorCode.UPLOAD_CLOSED
                .because("The upload was aborted. Start a new one.")
                .problem();
        return Outcome.Ended.without(this, State.ABORTED, why, null);
    }

    public static AlmanacException uncut() {
        return ErrorCode.FILE_UNKNOWN.because(
                "This file can't be taken in parts. Send it in one request, under the same key.");
    }

    public static AlmanacException overtaken() {
        return ErrorCode.UNAVAILABLE.because("The upload was aborted, or taken over by another node. Try again.");
    }
}
