package almanac.engine.protocol;

import static java.util.Objects.requireNonNullElse;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Family;
import almanac.engine.catalog.Ids;
import almanac.engine.catalog.Placement;
import almanac.engine.catalog.SteadyClock;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.EditPolicy;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.KeyChoice;
import almanac.engine.core.Problem;
import almanac.engine.core.Request;
import almanac.engine.core.Settings;
import almanac.engine.core.TableName;
import almanac.engine.history.History;
import almanac.engine.rebase.Merged;
import almanac.engine.rebase.Replacement;
import almanac.format.cells.Rename;
import almanac.format.cells.Schema;
import almanac.format.rule.Terms;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Table;
import java.util.ArrayList;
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
        Progress progress) {
    public static final Family<Upload> FAMILY =
            Family.of("upload/", Upload.class).decodedForEachRead();

    /** A record from 0.1.0 has no policy. */
    public Upload {
        policy = requireNonNullElse(policy, EditPolicy.UNSET);
    }

    public enum Kind {
        /** Lives and dies with its request; a retry is a new upload with the same base. */
        ONE_REQUEST,
        IN_PARTS,
        RESTORE
    }

    public enum State {
        OPEN,
        BUILDING,
        STAGING,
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
     * @param committedBy the id of the token that committed the parts. Null before that, and in an earlier release's record
     */
    public record Progress(
            State state,
            String builder,
            int epoch,
            int parts,
            List<Long> attempts,
            @Nullable String committedBy) {

        /** A record of release 0.1.0 has no attempts. */
        public Progress {
            attempts = Objects.requireNonNullElse(attempts, List.of());
        }

        public static Progress open(String builder) {
            return new Progress(State.OPEN, builder, 0, 0, List.of(), null);
        }

        public static Progress frozen(String builder, int parts, String committedBy) {
            return new Progress(State.BUILDING, builder, 0, parts, List.of(), committedBy);
        }

        public Progress passedTo(String next, List<Long> attemptsNow) {
            return new Progress(state, next, epoch + 1, parts, attemptsNow, committedBy);
        }
    }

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

    /** The ids of the tokens that opened and committed it. It is refused if one of them is revoked. */
    public List<String> tokens() {
        return Stream.of(request.token(), progress.committedBy())
                .filter(Objects::nonNull)
                .toList();
    }

    public boolean resumable() {
        return kind == Kind.IN_PARTS;
    }

    public boolean isRestore() {
        return kind == Kind.RESTORE;
    }

    /** Whether this upload's end is the outcome of its request. */
    public boolean bindsKey() {
        return !resumable() && !options.dryRun();
    }

    /** As it is opened, at that version and under those settings, where its options leave them a say. */
    public Upload from(long version, Placement settings, Settings cluster) {
        long chosen = Objects.requireNonNullElse(options.base(), version);
        EditPolicy inForce =
                options.ruleOptions().policy().or(settings.policy()).or(cluster.policy());
        return new Upload(id, table, kind, request, options, options.overwrites(settings), inForce, chosen, progress);
    }

    /** What becomes of the edits at or before its base. */
    public Terms.Earlier earlier() {
        Terms.Earlier unlessOverwritten = options.base() != null ? Terms.Earlier.STAY_IF_REPEATED : Terms.Earlier.STAND;
        return isRestore() ? Terms.Earlier.GIVE_WAY : overwrite ? Terms.Earlier.END : unlessOverwritten;
    }

    /**
     * On which it meets the table's edits, once its file has arrived at that time. So that no edit settles early, an agreement
     * begins at the latest that the time may be, and its hours must have passed by the earliest.
     */
    public Terms terms(SteadyClock.Reading now) {
        double settleMillis = policy.effectiveSettleHours() * 3_600_000;
        return new Terms(
                base,
                earlier(),
                policy.effectiveOnClash(),
                settleMillis == 0 ? 0 : Math.round(settleMillis + now.doubtMillis()),
                now.millis() + now.doubtMillis());
    }

    public Upload at(Progress next) {
        return new Upload(id, table, kind, request, options, overwrite, policy, base, next);
    }

    public Outcome.Ended aborted() {
        Problem why = ErrorCode.UPLOAD_CLOSED
                .because("The upload was aborted. Start a new one.")
                .problem();
        return Outcome.Ended.without(this, State.ABORTED, why, null);
    }

    /** Throws the refusal, if there is one, of the upload's base at its opening. */
    public void checkOpening(Table current, History history) {
        if (base > current.version()) {
            throw ErrorCode.INVALID_BASE.because("The base " + base + " is above the table's version, "
                    + current.version() + ". Give the version that the file was made from.");
        }
        if (options.base() != null && Math.max(1, base) < history.oldestVersion(current)) {
            throw expired();
        }
        check(current);
        if (!options.create() && !current.exists()) {
            throw table.notFound();
        }
    }

    /** Throws the refusal, if there is one, that follows from what was committed after the base. */
    public void check(Table current) {
        if (options.asEdits() && !current.exists()) {
            throw table.notFound();
        }
        if (current.base().replacedAt() > base && !options.asEdits()) {
            throw conflict(
                    current,
                    "The table was replaced, restored or dropped at version "
                            + current.base().replacedAt() + ", after the base " + base
                            + ". Start again from the current version.");
        }
        if (options.refuses() && current.version() > base) {
            throw conflict(
                    current,
                    "The table was edited after the base " + base
                            + ". Start again from the current version, or keep those edits with on_conflict=rebase.");
        }
        if (base < current.snapshot().purgedThrough()) {
            throw expired();
        }
    }

    /** As {@link #check(Table)}, and for what is to replace the table's file. */
    public void check(Table current, Replacement replacement) {
        check(current);
        checkColumns(current, replacement.renames(), replacement.schema());
        Merged merged = replacement.merged();
        if (merged != null && current.exists() && !current.schema().equals(replacement.schema())) {
            throw conflict(current, "The table was made while the file arrived. Send the file again.");
        }
        if (!isRestore()
                && !options.asEdits()
                && !options.dryRun()
                && current.exists()
                && current.base().version() > base
                && !tableSchemaFor(current, replacement.schema().columns()).equals(replacement.schema())) {
            // Its rows were read into the file's own columns. The next try reads them into the table's.
            throw ErrorCode.UNAVAILABLE.because("The table was made while the file arrived. Try again.");
        }
        FileGuards.checkExpected(
                options.ruleOptions().expectRows(),
                merged != null ? merged.keys() : replacement.file().rows());
        if (guardsShrink()) {
            FileLayer previous = current.base().file();
            FileGuards.checkShrink(
                    previous.rowsAsSent(), previous.endsWithLineBreak(), replacement.file(), merged != null);
        }
    }

    /** For a file that was exported with so many rows. */
    void checkRows(long exportedRows, FileLayer file) {
        FileGuards.checkExpected(options.ruleOptions().expectRows(), file.rows());
        if (guardsShrink()) {
            FileGuards.checkShrink(exportedRows, true, file, false);
        }
    }

    private boolean guardsShrink() {
        return !policy.allowsShrink() && !options.allowEmpty();
    }

    public List<Rename> renames(Table current) {
        return options.ruleOptions().renamesIn(current.base().schema());
    }

    private void checkColumns(Table current, List<Rename> renames, Schema uploaded) {
        Schema schema = current.exists() ? current.schema().renamed(renames) : uploaded;
        if (schema.hasShapeOf(uploaded)) {
            return;
        }
        if (!schema.hasKeyOf(uploaded)) {
            // A restore brings its own key, unless there are edits to rebase onto it.
            if (isRestore() && current.version() == base) {
                return;
            }
            throw conflict(
                    current,
                    "The table's key column is " + KeyChoice.describe(schema) + ", not " + KeyChoice.describe(uploaded)
                            + ". If it was renamed, say so with rename=old:new. To change the key, drop the table first.");
        }
        // A file that is saved as edits must have the columns of its base instead.
        if (!mayChangeColumns() && !options.asEdits()) {
            throw mismatch(schema, uploaded.columns());
        }
    }

    private boolean mayChangeColumns() {
        return options.allowSchemaChange() && options.replaces();
    }

    /** The columns in which a file with this header is read: those that the table gets, then any delete column. */
    public Schema schemaFor(Table current, List<String> header) {
        String marks = options.ruleOptions().deleteColumn();
        if (marks == null) {
            return tableSchemaFor(current, header);
        }
        List<String> columns = new ArrayList<>(header);
        int index = Schema.indexOf(header, marks);
        if (index < 0 || header.size() == 1) {
            throw ErrorCode.UNKNOWN_COLUMN.because("delete_column=" + Problem.quote(marks)
                    + " must be one of the file's columns, " + Problem.quote(header) + ", beside its key.");
        }
        if (current.exists() && Schema.indexOf(current.schema().columns(), marks) >= 0) {
            throw ErrorCode.INVALID_REQUEST.because("delete_column=" + Problem.quote(marks)
                    + " is a column of the table, but it would not be stored. Give it another name.");
        }
        columns.remove(index);
        Schema stored = tableSchemaFor(current, columns);
        return stored.withColumns(
                Stream.concat(stored.columns().stream(), Stream.of(marks)).toList());
    }

    /** The table's columns, of those that {@link #schemaFor} gave. */
    public Schema stored(Schema read) {
        int count = read.columns().size() - (options.ruleOptions().deleteColumn() == null ? 0 : 1);
        return read.withColumns(read.columns().subList(0, count));
    }

    /** Those that the table has keep their order and spelling. */
    private Schema tableSchemaFor(Table current, List<String> header) {
        List<Rename> renames = renames(current);
        Schema own = current.exists() ? current.schema().renamed(renames) : null;
        List<String> columns = new ArrayList<>();
        if (own != null) {
            own.columns().stream()
                    .filter(column -> Schema.indexOf(header, column) >= 0)
                    .forEach(columns::add);
        }
        header.stream()
                .filter(name -> Schema.indexOf(columns, name) < 0)
                .toList()
                .forEach(columns::add);
        KeyChoice choice = options.keyChoice();
        for (String key : choice.columnsFor(own, header)) {
            if (own != null && Schema.indexOf(columns, key) < 0 && Schema.indexOf(own.columns(), key) >= 0) {
                throw mayChangeColumns()
                        ? conflict(
                                current,
                                "The file lacks the key column " + Problem.quote(key)
                                        + ". If it was renamed, say so with rename=old:new.")
                        : mismatch(own, header);
            }
        }
        Schema schema = choice.schemaOf(columns, own);
        checkColumns(current, renames, schema);
        return schema;
    }

    static AlmanacException conflict(Table current, String message) {
        return ErrorCode.CONFLICT.because(message).with("version", current.version());
    }

    AlmanacException mismatch(Schema schema, List<String> header) {
        List<String> missing = schema.missingFrom(header);
        List<String> added = new Schema(header, 0).missingFrom(schema.columns());
        return ErrorCode.SCHEMA_MISMATCH.because("The file's columns differ from the table's:"
                + (missing.isEmpty() ? "" : " it lacks " + Problem.quote(missing) + ";")
                + (added.isEmpty() ? "" : " it adds " + Problem.quote(added) + ";")
                + (options.replaces()
                        ? " fix the header, or change the table's columns with allow_schema_change=true."
                        : " fix the header. Only a replace can change the table's columns.")
                + (options.merges() && !added.isEmpty()
                        ? " If a column marks deleted rows, name it with delete_column."
                        : "")
                + (missing.isEmpty() || added.isEmpty() || !options.replaces()
                        ? ""
                        : " A renamed column keeps its edits with rename=old:new."));
    }

    private AlmanacException expired() {
        return ErrorCode.VERSION_EXPIRED.because(
                "The base " + base + " is older than the table's history. Start again from the current version.");
    }

    public static AlmanacException overtaken() {
        return ErrorCode.UNAVAILABLE.because("The upload was aborted, or taken over by another node. Try again.");
    }
}
