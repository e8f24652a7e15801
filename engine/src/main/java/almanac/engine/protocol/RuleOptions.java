package almanac.engine.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.core.EditPolicy;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Problem;
import almanac.format.cells.Rename;
import almanac.format.cells.Schema;
import almanac.format.rule.Terms.OnClash;
import almanac.format.snapshot.Deliveries;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The options of an upload that guard it, and say how it meets the table's edits. A null means the default, and is left
 * out of a request's fingerprint.
 *
 * @param renames each as {@code old:new}
 * @param mode null for a replace
 * @param deleteColumn marks the rows that a merge takes out
 * @param source a tag that the table takes on with the commit
 * @param ifSource the tag that the table must have then, or empty for none
 * @param overwriteMerges whether the merges up to the base end where the file contradicts them
 * @param review whether the replace waits for an approval where it would commit
 * @param allowLargeChange whether it passes the table's {@code max_changed_percent}
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record RuleOptions(
        @Nullable OnClash onClash,
        @Nullable Boolean allowShrink,
        @Nullable Long expectRows,
        @Nullable List<String> renames,
        @Nullable Mode mode,
        @Nullable String deleteColumn,
        @Nullable String source,
        @Nullable String ifSource,
        @Nullable Boolean overwriteMerges,
        @Nullable Boolean review,
        @Nullable Boolean allowLargeChange) {
    public static final RuleOptions UNSTATED = new RuleOptions(null, null, null, null, null, null);

    private static final int SOURCE_BYTES = 1024;

    public enum Mode {
        /** The file has only the rows that changed. */
        MERGE,
        /** What differs from the base is committed as edits. */
        EDITS
    }

    public RuleOptions {
        if (deleteColumn != null && mode != Mode.MERGE) {
            throw ErrorCode.INVALID_REQUEST.because(
                    "delete_column is only for a merge. Leave it out, or merge the file.");
        }
        if (renames != null && mode != null) {
            throw ErrorCode.INVALID_REQUEST.because("Only a replace can rename columns. Leave rename out.");
        }
        if (Boolean.TRUE.equals(overwriteMerges) && mode != null) {
            throw ErrorCode.INVALID_REQUEST.because("Only a replace can overwrite merges. Leave overwrite_merges out.");
        }
        if (Boolean.TRUE.equals(review) && mode != null) {
            throw ErrorCode.INVALID_REQUEST.because(
                    "Only a replace can be reviewed. Leave review out, or try the file with dry_run=true.");
        }
        if ((source != null || ifSource != null) && mode == Mode.EDITS) {
            throw ErrorCode.INVALID_REQUEST.because(
                    "A file that is saved as edits has no source. Leave source and if_source out.");
        }
        if ("".equals(source)
                || Stream.of(source, ifSource)
                        .anyMatch(tag -> tag != null && tag.getBytes(UTF_8).length > SOURCE_BYTES)) {
            throw ErrorCode.INVALID_REQUEST.because("A source's tag has 1 to " + SOURCE_BYTES + " bytes.");
        }
    }

    /** Without a source. */
    public RuleOptions(
            @Nullable OnClash onClash,
            @Nullable Boolean allowShrink,
            @Nullable Long expectRows,
            @Nullable List<String> renames,
            @Nullable Mode mode,
            @Nullable String deleteColumn) {
        this(onClash, allowShrink, expectRows, renames, mode, deleteColumn, null, null, null, null, null);
    }

    public RuleOptions overwritingMerges() {
        return new RuleOptions(
                onClash,
                allowShrink,
                expectRows,
                renames,
                mode,
                deleteColumn,
                source,
                ifSource,
                true,
                review,
                allowLargeChange);
    }

    public RuleOptions reviewed() {
        return new RuleOptions(
                onClash,
                allowShrink,
                expectRows,
                renames,
                mode,
                deleteColumn,
                source,
                ifSource,
                overwriteMerges,
                true,
                allowLargeChange);
    }

    /** For a sync's upload, the version at which an earlier pass saw the same file. Otherwise null. */
    public @Nullable Long firstSeenAt() {
        return Deliveries.firstSeenAt(ifSource, source);
    }

    /** For a sync's upload, how long before its opening the source says that the file was written. Otherwise 0. */
    public long ageMillis() {
        return Deliveries.ageSeconds(ifSource, source) * 1000;
    }

    /** The field of a refusal that says that the renames don't fit the table's columns. */
    static final String RENAME = "rename";

    EditPolicy policy() {
        return new EditPolicy(
                onClash,
                null,
                allowShrink,
                Boolean.TRUE.equals(allowShrink) ? EditPolicy.ANY_PERCENT : null,
                null,
                null,
                null,
                Boolean.TRUE.equals(allowLargeChange) || Boolean.TRUE.equals(review) ? EditPolicy.ANY_CHANGE : null);
    }

    /** For a table that is yet to be made. */
    void requireNoRenames() {
        if (renames != null) {
            throw ErrorCode.UNKNOWN_COLUMN
                    .because("There is no table yet, and so no column to rename. Leave rename out.")
                    .with(RENAME, renames);
        }
    }

    /** Throws unless each names a column of the table, and all the names differ afterwards. */
    List<Rename> renamesIn(Schema schema) {
        if (renames == null) {
            return List.of();
        }
        List<Rename> found = renames.stream().map(given -> parse(given, schema)).toList();
        List<String> names = schema.renamed(found).columns();
        if (found.stream().map(Rename::from).distinct().count() < found.size()
                || names.stream().map(Schema::fold).distinct().count() < names.size()) {
            throw ErrorCode.INVALID_REQUEST
                    .because(
                            "With rename=" + Problem.quote(renames)
                                    + ", a column would have two names, or two columns one. Rename each once, to a name of its own.")
                    .with(RENAME, renames);
        }
        return found;
    }

    /** A name may hold colons itself, so the table's columns tell which one parts the two. */
    private static Rename parse(String given, Schema schema) {
        List<Rename> readings = new ArrayList<>();
        for (int colon = given.indexOf(':'); colon >= 0; colon = given.indexOf(':', colon + 1)) {
            int column = Schema.indexOf(schema.columns(), given.substring(0, colon));
            String to = given.substring(colon + 1).strip();
            if (column >= 0 && !to.isEmpty()) {
                readings.add(new Rename(schema.columns().get(column), to));
            }
        }
        if (readings.size() != 1) {
            throw ErrorCode.UNKNOWN_COLUMN
                    .because("rename=" + Problem.quote(given)
                            + " must be old:new, where old is exactly one of the table's columns, "
                            + Problem.quote(schema.columns()) + ".")
                    .with(RENAME, List.of(given));
        }
        return readings.getFirst();
    }
}
