package almanac.engine.protocol;

import almanac.engine.history.History;
import almanac.engine.port.SkippedLines;
import almanac.engine.rebase.MergedRows;
import almanac.engine.rebase.Prepared;
import almanac.engine.rebase.Preview;
import almanac.engine.rebase.Rebased;
import almanac.engine.rebase.Replacement;
import almanac.engine.rebase.UnsureKeys;
import almanac.format.cells.Schema;
import almanac.format.snapshot.FileChanges;
import almanac.format.snapshot.Table;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The reply to an upload or a restore.
 *
 * @param rows the file's distinct keys
 * @param previousRows those of the previous file
 * @param schema null only in a result that 0.1.0 saved
 * @param changes against the previous file, if the upload was a merge or was stored as a difference
 * @param preview only for a dry run or an upload in review, whose {@code version} is the one that it was compared with
 * @param mode null for a replace or a restore
 * @param skipped null for a restore, and where an earlier release read the file or a part of it
 * @param rebasedMerges how many later ones were put into its file
 * @param first null unless it is a repeat. Then the upload that brought its file, or 0 if that is not known
 * @param unsure null unless it is an undo that has such keys
 * @param onlyColumns whether it is a change of columns, or the undo of one
 */
public record UploadResult(
        long upload,
        long version,
        long base,
        boolean created,
        long rows,
        long previousRows,
        @Nullable Schema schema,
        Rebased.Counts edits,
        @Nullable FileChanges changes,
        @Nullable Preview preview,
        RuleOptions.@Nullable Mode mode,
        @Nullable SkippedLines skipped,
        long rebasedMerges,
        @Nullable Long first,
        @Nullable UnsureKeys unsure,
        MergedRows mergedRows,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean inReview,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean onlyColumns) {
    /** A result of 0.3.0 counts no merged rows. */
    public UploadResult {
        mergedRows = Objects.requireNonNullElse(mergedRows, MergedRows.NONE);
    }

    public static UploadResult of(
            Upload upload, long version, Prepared work, @Nullable Preview preview, History history) {
        Table before = work.table();
        Replacement replacement = work.replacement();
        UnsureKeys unsure = replacement.overlaid().unsure();
        boolean replaces = upload.plan() instanceof UploadPlan.Replace;
        return new UploadResult(
                upload.id(),
                version,
                work.rebased().terms().base(),
                !before.exists(),
                rowsOf(upload, replacement),
                replaces
                        ? upload.checks().originIn(before).rows()
                        : before.base().file().rows(),
                replacement.schema(),
                work.rebased().counts(),
                replacement.knownChanges(),
                preview,
                upload.options().ruleOptions().mode(),
                replacement.skipped(),
                upload.checks().laterMerges(before),
                work.isRepeat() && preview == null ? history.firstSending(before) : null,
                unsure.first().isEmpty() ? null : unsure,
                replacement.mergedRows(),
                upload.awaitsApproval(),
                /* onlyColumns= */ false);
    }

    /** Of the change of columns that has made this table. */
    public static UploadResult ofColumns(long upload, Table table, long base) {
        long rows = table.base().file().rows();
        return new UploadResult(
                upload,
                table.version(),
                base,
                false,
                rows,
                rows,
                table.schema(),
                Rebased.Counts.ZERO,
                null,
                null,
                null,
                null,
                0,
                null,
                null,
                MergedRows.NONE,
                /* inReview= */ false,
                /* onlyColumns= */ true);
    }

    /** A replace counts its file as it was sent, without merges. */
    public static long rowsOf(Upload upload, Replacement replacement) {
        return upload.plan() instanceof UploadPlan.Replace
                ? replacement.rowsSent()
                : replacement.file().rows();
    }

    public UploadResult withoutSamples() {
        Preview counts =
                preview == null ? null : new Preview(preview.added(), preview.changed(), preview.removed(), List.of());
        return new UploadResult(
                upload,
                version,
                base,
                created,
                rows,
                previousRows,
                schema,
                edits,
                changes,
                counts,
                mode,
                skipped,
                rebasedMerges,
                first,
                null,
                mergedRows,
                inReview,
                onlyColumns);
    }

    public Outcome.Ended end(Upload.State state, Prepared work, @Nullable String digest) {
        Rebased rebased = work.rebased();
        return new Outcome.Ended(
                upload,
                state,
                base,
                this,
                null,
                digest,
                schema,
                rebased.report().runs(),
                rebased.report().rest(rebased.terms()),
                null,
                work.replacement().overlaid().merges().report());
    }
}
