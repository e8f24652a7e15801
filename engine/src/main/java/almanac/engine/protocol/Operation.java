package almanac.engine.protocol;

import almanac.engine.catalog.Deadlines;
import almanac.engine.core.EditPolicy;
import almanac.engine.core.Request;
import almanac.engine.port.PointerStore;
import almanac.engine.rebase.Rebased;
import almanac.engine.rebase.Replacement;
import almanac.format.cells.ColumnChange;
import almanac.format.cells.Keys;
import almanac.format.cells.Schema;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.Run;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.FileLayer;
import almanac.format.snapshot.Kept;
import almanac.format.snapshot.Table;
import almanac.format.snapshot.Tenure;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a committer can be asked to do to a table. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
public sealed interface Operation {
    /** The bytes of uploaded rows that it brings for the pack. */
    default long fileBytes() {
        return switch (this) {
            case OpenUpload(Upload _, SmallFile file) ->
                file == null ? 0 : file.built().inlineBytes();
            case CommitUpload commit -> commit.replacement().inlineBytes();
            case Fold fold -> fold.output().inlineBytes();
            case CommitEdits commit -> commit.export().bytes();
            case Purge purge -> purge.file().inlineBytes();
            case Expire expire -> 3L * expire.keys().bytes().length;
            default -> 0;
        };
    }

    /** Its edits of rows, each group of which has an outcome of its own. */
    default List<EditRows> rowEdits() {
        return switch (this) {
            case EditRows rows -> List.of(rows);
            case EditEach each -> each.writes();
            default -> List.of();
        };
    }

    /** All or nothing, in order. Here and below, {@code ifColumns} is a {@link ColumnsTag} that the table must have. */
    @JsonTypeName("edit-rows")
    record EditRows(
            Request request,
            List<Edit> edits,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Long ifColumns) implements Operation {
        public EditRows(Request request, List<Edit> edits) {
            this(request, edits, null);
        }
    }

    /** Writes of their own, which are decided in this order. See {@link Outcome.Each}. */
    @JsonTypeName("edit-each")
    record EditEach(List<EditRows> writes) implements Operation {}

    @JsonTypeName("create-table")
    record CreateTable(Request request, Schema schema) implements Operation {}

    @JsonTypeName("drop-table")
    record DropTable(Request request) implements Operation {}

    /**
     * Changes the table's settings, and not its version. A null leaves that setting as it is.
     *
     * @param shards a number, or {@link #AUTO_SHARDS}
     * @param ifMatch the settings must have one of these quoted tags, or any if {@code *} is among them
     */
    @JsonTypeName("configure")
    record Configure(
            Request request,
            @Nullable Integer copies,
            @Nullable Integer shards,
            @Nullable Boolean overwriteEdits,
            EditPolicy policy,
            @Nullable List<String> ifMatch,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Long ifColumns)
            implements Operation {
        public static final int AUTO_SHARDS = 0;
    }

    /**
     * Adds, removes and renames columns, or takes such a change back.
     *
     * @param upload the id by which it is known, and can be undone
     * @param change null if it takes back the one whose id is {@code undone}
     */
    @JsonTypeName("change-columns")
    record ChangeColumns(
            Request request,
            long upload,
            @Nullable ColumnChange change,
            long undone,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Long ifColumns)
            implements Operation {}

    /** Replaces what {@code almanac sync} remembers, if that is still {@code previous}. It makes no version. */
    @JsonTypeName("note-sync")
    record NoteSync(Request request, String previous, String note) implements Operation {}

    /** Gives a request the outcome that was decided elsewhere, and changes records with it, unless its key has one. */
    @JsonTypeName("settle")
    record Settle(Request request, Outcome outcome, PointerStore.Swap records) implements Operation {}

    /** Records an upload and its base. With a file that can be committed as it is, commits that instead. */
    @JsonTypeName("open-upload")
    record OpenUpload(Upload upload, @Nullable SmallFile file) implements Operation {}

    /**
     * Rebases the last few edits and merges, and swaps the base.
     *
     * @param guards the upload's record first, then any pin
     * @param metBase holds the table's base as the builder's last round met it
     * @param digest of the file, if it came in one request
     */
    @JsonTypeName("commit-upload")
    record CommitUpload(
            Upload upload,
            List<PointerStore.Condition> guards,
            FileRef metBase,
            Replacement replacement,
            Rebased rebased,
            @Nullable String digest)
            implements Operation {}

    /** Commits what a file changes as edits, and so ends its upload. */
    @JsonTypeName("commit-edits")
    record CommitEdits(
            Upload upload,
            PointerStore.Condition guard,
            ChangedExport export,
            @Nullable String digest) implements Operation {}

    /** Puts an upload into review, where it would have been committed. Its key is bound to {@code reply}. */
    @JsonTypeName("hold-upload")
    record HoldUpload(Upload upload, PointerStore.Condition guard, FileRef summary, Outcome.Ended reply)
            implements Operation {}

    /**
     * Ends an upload without committing it.
     *
     * @param unusedBytes of the runs that it has saved, beside its report. Always 0 before level 7
     */
    @JsonTypeName("close-upload")
    record CloseUpload(
            Upload upload,
            PointerStore.Condition guard,
            Outcome.Ended end,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) long unusedBytes)
            implements Operation {
        public CloseUpload(Upload upload, PointerStore.Condition guard, Outcome.Ended end) {
            this(upload, guard, end, 0);
        }
    }

    /**
     * Substitutes a merged run for its inputs, if they are all still there.
     *
     * @param purgedThrough the version up to which it may lack cleared entries or traces, or 0
     */
    @JsonTypeName("compact")
    record Compact(List<Run> inputs, Run output, long purgedThrough, List<PointerStore.Condition> guards)
            implements Operation {}

    /** Puts a file without differences in the place of the one that it was made from, if that is still there. */
    @JsonTypeName("fold")
    record Fold(FileLayer input, FileLayer output, PointerStore.Condition guard) implements Operation {}

    /**
     * Ends the history, and puts a file, notes, stamps and runs that hold nothing of deleted rows in the place of the table's.
     *
     * @param foldedAt of the base that it was made from. A later fold has given listings an order that it lacks
     * @param erased the rows that the table's file has and {@code file} lacks
     * @param mostBytesBehind of runs that the committer writes anew itself, while edits wait
     * @param isUnused whether the name seems mistyped. The purge then erases all the same, but answers that there is no such table
     * @param guards the claim that owns their objects first
     */
    @JsonTypeName("purge")
    record Purge(
            Request request,
            long baseVersion,
            long foldedAt,
            FileLayer file,
            ErasedKeys erased,
            List<Run> notes,
            List<Run> stamps,
            List<Base.Past> earlierOrders,
            Purged runs,
            long mostBytesBehind,
            boolean isUnused,
            List<PointerStore.Condition> guards)
            implements Operation {}

    /** Drops a table of a tenant that is being deleted, with its history and its outcomes. {@code guard} is the tenant's record. */
    @JsonTypeName("wipe")
    record Wipe(PointerStore.Condition guard) implements Operation {}

    /**
     * Clears those of the keys whose edits are still due, both at the sweep's steady time and at the committer's.
     *
     * @param keys in their stored form
     * @param after no edit up to this version is due
     * @param end null unless they are the last of their sweep
     */
    @JsonTypeName("expire")
    record Expire(
            Keys keys, long after, long nowMillis, @Nullable End end) implements Operation {
        /** Those of a table's runs that have every edit after a version, and all that hides one. */
        public static List<Run> runsAfter(Table table, long version) {
            return table.snapshot().edits().stream()
                    .dropWhile(run -> run.newest() <= version)
                    .toList();
        }

        /** As {@link Deadlines#swept} takes them. */
        public record End(long sweepsBefore, long leftMillis) {}
    }

    /** Gives a file of an earlier release its tenure, and the version before it if there was one. */
    @JsonTypeName("keep-undo")
    record KeepUndo(Tenure tenure, List<Kept> kept, List<PointerStore.Condition> guards) implements Operation {}

    /** Copies the table's files out of the packs of old claims. */
    @JsonTypeName("relocate")
    record Relocate(long claimsBefore) implements Operation {}
}
