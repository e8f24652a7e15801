package almanac.engine.protocol;

import almanac.engine.catalog.Placement;
import almanac.engine.core.Encoding;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.FileFormat;
import almanac.engine.core.KeyChoice;
import almanac.engine.core.RangeAnswer;
import almanac.engine.port.CsvLayout;
import almanac.engine.port.RowParser;
import almanac.format.cells.Schema;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The options of an upload, as the client gave them. A null means the default.
 *
 * @param key the key column of a new table
 * @param otherKey in place of {@code key}, for several columns or a way to match
 * @param base the version that the file was made from
 * @param refuse whether edits after the base refuse the upload, rather than being rebased
 */
public record UploadOptions(
        @Nullable String key,
        @Nullable Long base,
        @Nullable Boolean refuse,
        @Nullable Boolean overwriteEdits,
        boolean dryRun,
        boolean create,
        Duplicates duplicates,
        boolean allowEmpty,
        boolean allowSchemaChange,
        @Nullable String delimiter,
        @Nullable String charset,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable CsvLayout layout,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable RuleOptions rule,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable KeyChoice otherKey,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable FileFormat format) {
    public UploadOptions {
        if (dryRun && rule != null && Boolean.TRUE.equals(rule.review())) {
            throw ErrorCode.INVALID_REQUEST.because(
                    "A review has the counts of a dry run, and can then be approved. Leave out dry_run=true or review=true.");
        }
        if (rule != null && rule.mode() == RuleOptions.Mode.EDITS && base == null) {
            throw ErrorCode.INVALID_REQUEST.because(
                    "With as_edits=true, give the version that the file was exported from, as base=N.");
        }
        if (rule != null && rule.mode() == RuleOptions.Mode.EDITS && Boolean.TRUE.equals(overwriteEdits)) {
            throw ErrorCode.INVALID_REQUEST.because(
                    "A file that is saved as edits ends no others. Leave out overwrite_edits=true or as_edits=true.");
        }
    }

    /** Those of a restore, which brings its own columns and takes no account of earlier edits. */
    public static UploadOptions ofRestore(@Nullable Long base, @Nullable Boolean refuse) {
        return new UploadOptions(
                null,
                base,
                refuse,
                true,
                false,
                true,
                Duplicates.REFUSE,
                true,
                true,
                null,
                null,
                null,
                null,
                null,
                null);
    }

    boolean refuses() {
        return refuse != null ? refuse : base != null && ruleOptions().mode() != RuleOptions.Mode.EDITS;
    }

    boolean overwrites(Placement settings) {
        return overwriteEdits != null ? overwriteEdits : settings.overwriteEdits();
    }

    public boolean reviews() {
        return Boolean.TRUE.equals(ruleOptions().review());
    }

    public KeyChoice keyChoice() {
        return otherKey != null ? otherKey : new KeyChoice(key == null ? null : List.of(key), null);
    }

    public RuleOptions ruleOptions() {
        return rule == null ? RuleOptions.UNSTATED : rule;
    }

    /** What the table is to remember of them, if anything. */
    public @Nullable RangeAnswer rangesOf(Schema schema) {
        return layout == null ? null : layout.rangesOf(schema.columns());
    }

    public RowParser.Dialect dialectOfFile(Encoding sent) {
        return dialect(sent, !allowEmpty);
    }

    public RowParser.Dialect dialectOfPart(Encoding sent) {
        return dialect(sent, false);
    }

    private RowParser.Dialect dialect(Encoding sent, boolean needsRows) {
        return new RowParser.Dialect(
                new Encoding(
                        sent.compression(),
                        charset == null ? sent.charset() : charset,
                        format == null ? sent.format() : format),
                delimiter,
                layout == null ? CsvLayout.UNSTATED : layout,
                needsRows,
                ruleOptions().deleteColumn() != null);
    }
}
