package almanac.engine.protocol;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ColumnRules;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.KeyChoice;
import almanac.engine.core.Problem;
import almanac.format.cells.Rename;
import almanac.format.cells.Schema;
import almanac.format.snapshot.Base;
import almanac.format.snapshot.Table;
import almanac.format.snapshot.Tenure;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Fits an upload's header to its table's columns and key, or refuses it. */
public final class UploadColumns {
    private final Upload upload;
    private final UploadPlan plan;
    private final UploadOptions options;
    private final long base;

    UploadColumns(Upload upload) {
        this.upload = upload;
        this.plan = upload.plan();
        this.options = upload.options();
        this.base = upload.base();
    }

    public List<Rename> renames(Table current) {
        return options.ruleOptions().renamesIn(current.base().schema());
    }

    /** Those that it was opened under, by the names that the columns have with its commit. */
    public ColumnRules rules(Table current) {
        ColumnRules opened = upload.policy().effectiveRules();
        Tenure tenure = current.lineage().tenure();
        if (opened.isEmpty() || !current.exists()) {
            return opened;
        }
        // A replace may have renamed columns since a merge was opened.
        List<Rename> since = tenure.renames().stream()
                .filter(rename -> tenure.version() > base
                        && Schema.indexOf(current.schema().columns(), rename.from()) < 0)
                .toList();
        return opened.renamed(since).renamed(renames(current));
    }

    /** The columns in which a file with this header is read: those that the table gets, then any delete column. */
    public Schema schemaFor(Table table, List<String> header) {
        Table current = without(table, lacking(table, header));
        String marks = deleteColumn();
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

    /** The columns that were added to the table after the upload's base, and that are not among these. Its commit keeps them. */
    public List<String> lacking(Table current, List<String> columns) {
        return !current.exists() || current.widenedAt() <= base
                ? List.of()
                : current.lineage().columns().addedAfter(base, current.schema()).stream()
                        .filter(added -> Schema.indexOf(columns, added) < 0)
                        .toList();
    }

    /** The columns of {@link #schemaFor}, with those that they are {@link #lacking}. */
    public Schema widened(Table current, Schema read) {
        List<String> lacking = lacking(current, read.columns());
        return lacking.isEmpty() ? read : schemaFor(current, read.plus(lacking).columns());
    }

    /** Only its columns are of any use. Those that are taken away follow the key's. */
    private static Table without(Table table, List<String> columns) {
        if (columns.isEmpty()) {
            return table;
        }
        Base was = table.base();
        Schema narrow = table.schema()
                .withColumns(table.schema().columns().stream()
                        .filter(column -> Schema.indexOf(columns, column) < 0)
                        .toList());
        return new Table(
                table.snapshot(),
                new Base(
                        was.version(),
                        was.replacedAt(),
                        Base.Live.empty(narrow),
                        was.past(),
                        was.oldestVersion(),
                        was.lineage()));
    }

    /** The table's columns, of those that {@link #schemaFor} gave. */
    public Schema stored(Schema read) {
        int count = read.columns().size() - (deleteColumn() == null ? 0 : 1);
        return read.withColumns(read.columns().subList(0, count));
    }

    /** Those that the table has keep their order and spelling. */
    Schema tableSchemaFor(Table current, List<String> header) {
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
                        ? UploadChecks.conflict(
                                current,
                                "The file lacks the key column " + Problem.quote(key)
                                        + ". If it was renamed, say so with rename=old:new.")
                        : mismatch(own, header);
            }
        }
        Schema schema = choice.schemaOf(columns, own);
        check(current, renames, schema);
        return schema;
    }

    void check(Table current, List<Rename> renames, Schema uploaded) {
        Schema schema = current.exists() ? current.schema().renamed(renames) : uploaded;
        if (schema.hasShapeOf(uploaded)) {
            return;
        }
        if (!schema.hasKeyOf(uploaded)) {
            // A restore brings its own key, unless there are edits to rebase onto it.
            if (plan instanceof UploadPlan.Restore && current.version() == base) {
                return;
            }
            throw UploadChecks.conflict(
                    current,
                    "The table's key column is " + KeyChoice.describe(schema) + ", not " + KeyChoice.describe(uploaded)
                            + ". If it was renamed, say so with rename=old:new. To change the key, drop the table first.");
        }
        // A file that is saved as edits must have the columns of its base instead.
        if (!mayChangeColumns() && !(plan instanceof UploadPlan.AsEdits)) {
            throw mismatch(schema, uploaded.columns());
        }
        upload.checks().requireFitOfMerges(current);
    }

    private boolean mayChangeColumns() {
        return switch (plan) {
            case UploadPlan.Replace replace -> replace.mayChangeColumns();
            case UploadPlan.Restore _ -> true;
            case UploadPlan.Merge _, UploadPlan.AsEdits _ -> false;
        };
    }

    private @Nullable String deleteColumn() {
        return plan instanceof UploadPlan.Merge merge ? merge.deleteColumn() : null;
    }

    AlmanacException mismatch(Schema schema, List<String> header) {
        List<String> missing = schema.missingFrom(header);
        List<String> added = new Schema(header, 0).missingFrom(schema.columns());
        boolean replaces = plan instanceof UploadPlan.Replace;
        return ErrorCode.SCHEMA_MISMATCH.because("The file's columns differ from the table's:"
                + (missing.isEmpty() ? "" : " it lacks " + Problem.quote(missing) + ";")
                + (added.isEmpty() ? "" : " it adds " + Problem.quote(added) + ";")
                + (replaces
                        ? " fix the header, or change the table's columns with allow_schema_change=true."
                        : " fix the header. Only a replace can change the table's columns.")
                + (plan instanceof UploadPlan.Merge && !added.isEmpty()
                        ? " If a column marks deleted rows, name it with delete_column."
                        : "")
                + (missing.isEmpty() || added.isEmpty() || !replaces
                        ? ""
                        : " A renamed column keeps its edits with rename=old:new."));
    }
}
