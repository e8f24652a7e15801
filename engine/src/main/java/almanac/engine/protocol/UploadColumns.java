package almanac.engine.protocol;

import static java.util.Objects.requireNonNull;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ColumnRules;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.KeyChoice;
import almanac.engine.core.Problem;
import almanac.format.cells.Columns;
import almanac.format.cells.Names;
import almanac.format.cells.Rename;
import almanac.format.cells.Schema;
import almanac.format.snapshot.ColumnHistory;
import almanac.format.snapshot.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fits an upload to its table's columns and key, or refuses it. Its rows are read under the names in its header, which a {@link Naming}
 * ties to columns. So they follow whatever is added, removed or renamed while it is open, and are never written again for that.
 */
public final class UploadColumns {
    private final Upload upload;
    private final UploadPlan plan;
    private final UploadOptions options;
    private final Origin.Opening opening;

    UploadColumns(Upload upload) {
        this.upload = upload;
        this.plan = upload.plan();
        this.options = upload.options();
        Origin origin = upload.origin();
        // One that is yet to be opened goes by the table as it is.
        long base = origin == null && upload.base() == 0 ? Long.MAX_VALUE : upload.base();
        this.opening = origin == null || origin.opening() == null ? new Origin.Opening(base, base) : origin.opening();
    }

    /** The names that its header is likely to have. */
    public List<String> expected(Table current) {
        return current.exists()
                ? new Naming(
                                current.columns(),
                                namesSince(current, firstVersion()).getFirst())
                        .schema()
                        .columns()
                : List.of();
    }

    /** The columns in which a file with this header is read: its own in the table's order and spelling, then any delete column. */
    public Schema schemaFor(Table table, List<String> header) {
        String marks = deleteColumn();
        if (marks == null) {
            return storedSchemaFor(table, header);
        }
        List<String> columns = new ArrayList<>(header);
        int index = Schema.indexOf(header, marks);
        if (index < 0 || header.size() == 1) {
            throw ErrorCode.UNKNOWN_COLUMN.because("delete_column=" + Problem.quote(marks)
                    + " must be one of the file's columns, " + Problem.quote(header) + ", beside its key.");
        }
        if (Schema.indexOf(expected(table), marks) >= 0) {
            throw ErrorCode.INVALID_REQUEST.because("delete_column=" + Problem.quote(marks)
                    + " is a column of the table, but it would not be stored. Give it another name.");
        }
        columns.remove(index);
        Schema stored = storedSchemaFor(table, columns);
        return stored.withColumns(
                Stream.concat(stored.columns().stream(), Stream.of(marks)).toList());
    }

    /** The columns of rows that were read in a {@link #schemaFor}, under the header's names and without a delete column. */
    public Columns asRead(Table current, Schema read) {
        Schema stored = stored(read);
        Schema again = storedSchemaFor(current, stored.columns());
        if (!current.exists()) {
            return Columns.of(stored);
        }
        boolean takesTablesOrder =
                plan.replacesFile() && current.lineage().tenure().version() > opening.first();
        if (takesTablesOrder ? !again.equals(stored) : !again.hasKeyOf(stored)) {
            throw ErrorCode.UNAVAILABLE.because("The table was made while the file arrived. Try again.");
        }
        return Columns.of(stored, naming(current, stored.columns()).idsOf(stored.columns()));
    }

    /** The table's columns after a replace with such rows. */
    public Columns afterReplace(Table current, Schema read) {
        Columns own = asRead(current, read);
        if (!current.exists()) {
            return own;
        }
        Map<Long, String> present = current.columns().names();
        newNames(current).forEach(present::replace);
        Map<Long, String> next = new LinkedHashMap<>();
        own.names().forEach((id, name) -> {
            if (id >= Columns.NEW || present.containsKey(id)) {
                next.put(id, present.getOrDefault(id, name));
            }
        });
        present.keySet().retainAll(addedOrRemoved(current));
        present.forEach(next::putIfAbsent);
        if (Schema.folded(next.values().stream()).size() < next.size()) {
            throw UploadChecks.conflict(
                    current,
                    "The table's columns were changed while the upload was open, so that two would have one name. Send the file again.");
        }
        Columns columns = own.showing(next);
        if (!columns.isPlain()) {
            KeyChoice.checkColumns(columns.schema().columns());
        }
        return columns;
    }

    /** Whether such rows are stored just as the table's, so that their bytes can be compared. */
    public boolean areLikeTables(Table current, Schema read) {
        if (!current.exists() || !current.columns().isPlain() || renamesAny(current)) {
            return false;
        }
        return current.lineage().columns().changedAt() <= opening.first()
                ? read.equals(current.schema())
                : naming(current, read.columns())
                        .idsOf(read.columns())
                        .equals(current.columns().ids());
    }

    public boolean renamesAny(Table current) {
        return !renames(current).isEmpty();
    }

    /** The rules that it was opened under, by the names of a {@link #schemaFor}. */
    public ColumnRules rulesFor(Table current, Schema read) {
        return rulesFor(upload.policy().effectiveRules(), current, read);
    }

    /** The same of the table's rules at its opening. */
    public ColumnRules rulesFor(ColumnRules rules, Table current, Schema read) {
        if (rules.isEmpty() || !current.exists()) {
            return rules;
        }
        Map<Long, String> names = asRead(current, read).names();
        names.keySet().retainAll(Set.copyOf(current.columns().ids()));
        return rules.moved(namesSince(current, opening.last()).getFirst(), names);
    }

    /** The rules that it was opened under, by the names that the table's columns have now. */
    public ColumnRules rulesNow(Table current) {
        List<Map<Long, String>> names = namesSince(current, opening.last());
        return upload.policy().effectiveRules().moved(names.getFirst(), names.getLast());
    }

    /** The columns of the version that a restore or an undo brings back, with the changes that came after its base. */
    public Columns afterRestoring(Table current, Table source) {
        Columns own = current.columnsOf(source);
        if (!current.exists()) {
            return own;
        }
        ColumnHistory history = current.lineage().columns();
        if (!history.reaches(upload.base())) {
            throw ErrorCode.VERSION_EXPIRED.because("The table no longer knows what became of the columns of version "
                    + source.version() + ". Restore that version instead.");
        }
        Map<Long, String> then =
                history.namesSince(upload.base(), current.columns()).getFirst();
        Map<Long, String> later = current.columns().names();
        requireMergesWith(own, current);
        Map<Long, String> next = own.names();
        List<Long> key = own.keyIds();
        next.keySet().removeIf(id -> then.containsKey(id) && !later.containsKey(id) && !key.contains(id));
        later.entrySet()
                .removeIf(column -> then.containsKey(column.getKey())
                        && (column.getValue().equals(then.get(column.getKey())) || !next.containsKey(column.getKey())));
        next.putAll(later);
        Columns columns = own.showing(ColumnChanges.withFreeNames(next, later.keySet()));
        if (!later.isEmpty()) {
            KeyChoice.checkColumns(columns.schema().columns());
        }
        return columns;
    }

    /** A merge that came while a column was away has no cell for it, and so doesn't fit a file that has the column. */
    private void requireMergesWith(Columns returning, Table current) {
        Origin origin = upload.origin();
        Map<Long, String> names = returning.names();
        Map<Long, Long> mergesAtRemoval = new HashMap<>();
        for (ColumnHistory.Step step : current.lineage().columns().stepsAfter(upload.base())) {
            for (ColumnHistory.Change change : step.changes()) {
                if (change.after() == null) {
                    mergesAtRemoval.put(change.id(), step.merges());
                } else if (change.before() == null
                        && origin != null
                        && names.containsKey(change.id())
                        && current.columns().ids().contains(change.id())
                        && step.merges() > mergesAtRemoval.getOrDefault(change.id(), origin.merges())) {
                    throw upload.checks()
                            .misfit(current, "may have come without the column " + Problem.quote(change.after()));
                }
            }
        }
    }

    /** Throws unless the table can take a restore or an undo with these columns. */
    void checkReturning(Table current, Columns returning) {
        if (!current.exists() || current.columns().hasShapeOf(returning)) {
            return;
        }
        // A restore brings its own key, unless there are edits to rebase onto it.
        if (!current.columns().hasKeyOf(returning) && current.version() != upload.base()) {
            throw otherKey(current, current.schema(), returning.schema());
        }
        upload.checks().requireFitOfMerges(current);
    }

    private Schema stored(Schema read) {
        return deleteColumn() == null
                ? read
                : read.withColumns(read.columns().subList(0, read.columns().size() - 1));
    }

    private Schema storedSchemaFor(Table current, List<String> header) {
        KeyChoice choice = options.keyChoice();
        if (!current.exists()) {
            options.ruleOptions().requireNoRenames();
            return choice.schemaOf(header, null);
        }
        Naming naming = naming(current, header);
        Schema own = naming.schema();
        Names sent = Names.of(header);
        Names staying = Names.of(
                own.columns().stream().filter(column -> sent.find(column) >= 0).toList());
        Names columns = Names.of(Stream.concat(staying.stream(), header.stream().filter(name -> staying.find(name) < 0))
                .toList());
        for (String key : choice.columnsFor(own, header)) {
            if (columns.find(key) < 0 && Schema.indexOf(own.columns(), key) >= 0) {
                throw mayChangeColumns()
                        ? UploadChecks.conflict(
                                current,
                                "The file lacks the key column " + Problem.quote(key)
                                        + ". If it was renamed, say so with rename=old:new.")
                        : mismatch(own, header);
            }
        }
        Schema schema = choice.schemaOf(columns, own);
        if (!own.hasKeyOf(schema)) {
            throw otherKey(current, own, schema);
        }
        // A file that is saved as edits must have the columns of its base instead.
        if (!mayChangeColumns() && !(plan instanceof UploadPlan.AsEdits)) {
            requireTablesColumns(current, naming.idsOf(header), header);
        }
        requireOneMeaning(current, naming, header);
        if (plan instanceof UploadPlan.Replace) {
            requireReturnedColumns(current, naming.idsOf(header));
        }
        return schema;
    }

    /** A replace would empty a column that it lacks, though an undo has just brought its cells back. */
    private void requireReturnedColumns(Table current, List<Long> ids) {
        Map<Long, String> missing = current.columns().names();
        missing.keySet().retainAll(current.lineage().columns().returnedAfter(opening.first()));
        ids.forEach(missing::remove);
        if (!missing.isEmpty()) {
            throw UploadChecks.conflict(
                    current,
                    "The file lacks " + Problem.quote(List.copyOf(missing.values()))
                            + ", whose removal was undone while the upload was open. Send it again, with all of the table's columns.");
        }
    }

    /**
     * A file from before the opening may have the names of its own version, or may have been given today's. One that comes under a key
     * with an earlier base may have been made before this try's names, or after. Nothing tells which, so each name that it uses must mean
     * the same column either way.
     */
    private void requireOneMeaning(Table current, Naming naming, List<String> header) {
        Long declared = options.base();
        if (declared != null && declared < firstVersion()) {
            requireMeaningAt(declared, declared, current, naming, header);
        }
        // A sync has read the very bytes at its base, and an export has the names of its own version.
        boolean isOfBase = Objects.equals(options.ruleOptions().firstSeenAt(), opening.first())
                || plan instanceof UploadPlan.AsEdits;
        if (opening.first() < opening.last() && !isOfBase) {
            requireMeaningAt(opening.last(), opening.first(), current, naming, header);
        }
    }

    private void requireMeaningAt(long version, long madeAt, Table current, Naming naming, List<String> header) {
        Map<String, Long> used = new LinkedHashMap<>();
        Map<Long, Rename> renames = renames(current);
        renames.forEach((id, rename) -> used.put(rename.from(), id));
        Set<String> givenUp = Schema.folded(used.keySet().stream());
        List<Long> ids = naming.idsOf(header);
        for (int column = 0; column < ids.size(); column++) {
            if (!renames.containsKey(ids.get(column)) && !givenUp.contains(Schema.fold(header.get(column)))) {
                used.put(header.get(column), ids.get(column));
            }
        }
        Naming then = new Naming(current.columns(), namesSince(current, version).getFirst());
        List<String> ambiguous = then.meaningOthers(used);
        if (!ambiguous.isEmpty()) {
            throw UploadChecks.conflict(
                            current,
                            "The file is from version " + madeAt + ". What was called " + Problem.quote(ambiguous)
                                    + " then has been renamed or removed since, so cells might land in the wrong column."
                                    + " Make the file again from the current version, or save a changed export as edits.")
                    .with("ambiguous_columns", ambiguous);
        }
    }

    /** It may have or lack those that were added or removed without a file while it was open. */
    private void requireTablesColumns(Table current, List<Long> ids, List<String> header) {
        Set<Long> either = addedOrRemoved(current);
        Map<Long, String> missing = current.columns().names();
        newNames(current).forEach(missing::replace);
        List<String> added = new ArrayList<>();
        for (int column = 0; column < ids.size(); column++) {
            if (missing.remove(ids.get(column)) == null && !either.contains(ids.get(column))) {
                added.add(header.get(column));
            }
        }
        missing.keySet().removeAll(either);
        if (!missing.isEmpty() || !added.isEmpty()) {
            throw mismatch(List.copyOf(missing.values()), added);
        }
    }

    private Naming naming(Table current, List<String> header) {
        List<Map<Long, String>> all = namesSince(current, firstVersion());
        if (!(plan instanceof UploadPlan.AsEdits)) {
            return Naming.of(current.columns(), all, newNames(current), header);
        }
        Map<Long, String> exported = all.getFirst();
        // The history has no step for a drop, so it mixes the names from before one with the next table's.
        if (Schema.folded(exported.values().stream()).size() < exported.size()) {
            throw UploadChecks.conflict(
                    current, "The table may have been dropped after version " + upload.base() + ". Export it again.");
        }
        return new Naming(current.columns(), exported);
    }

    private Map<Long, String> newNames(Table current) {
        Map<Long, String> names = new HashMap<>();
        renames(current).forEach((id, rename) -> names.put(id, rename.to()));
        return names;
    }

    /** Those of its options, by id. Their old names are those at its opening, or else later ones. */
    private Map<Long, Rename> renames(Table current) {
        Map<Long, Rename> renames = new LinkedHashMap<>();
        AlmanacException first = null;
        if (options.ruleOptions().renames() == null) {
            return renames;
        }
        for (Map<Long, String> names : namesSince(current, firstVersion())) {
            Naming naming = new Naming(current.columns(), names);
            try {
                options.ruleOptions()
                        .renamesIn(naming.schema())
                        .forEach(rename ->
                                renames.put(naming.idsOf(List.of(rename.from())).getFirst(), rename));
                return renames;
            } catch (AlmanacException refusal) {
                first = first != null ? first : refusal;
            }
        }
        throw requireNonNull(first);
    }

    /** An export has the names of its own version. */
    private long firstVersion() {
        return plan instanceof UploadPlan.AsEdits ? upload.base() : opening.first();
    }

    private Set<Long> addedOrRemoved(Table current) {
        return current.lineage().columns().addedOrRemovedAfter(opening.first());
    }

    private static List<Map<Long, String>> namesSince(Table current, long version) {
        ColumnHistory history = current.lineage().columns();
        if (!history.reaches(version)) {
            throw UploadChecks.conflict(
                    current,
                    "The table's columns were changed many times after version " + version
                            + ". Start again from the current version.");
        }
        return history.namesSince(version, current.columns());
    }

    private boolean mayChangeColumns() {
        return plan instanceof UploadPlan.Replace replace && replace.mayChangeColumns();
    }

    private @Nullable String deleteColumn() {
        return plan instanceof UploadPlan.Merge merge ? merge.deleteColumn() : null;
    }

    private static AlmanacException otherKey(Table current, Schema own, Schema uploaded) {
        return UploadChecks.conflict(
                current,
                "The table's key column is " + KeyChoice.describe(own) + ", not " + KeyChoice.describe(uploaded)
                        + ". If it was renamed, say so with rename=old:new. To change the key, drop the table first.");
    }

    AlmanacException mismatch(Schema schema, List<String> header) {
        return mismatch(schema.missingFrom(header), new Schema(header, 0).missingFrom(schema.columns()));
    }

    private AlmanacException mismatch(List<String> missing, List<String> added) {
        boolean replaces = plan instanceof UploadPlan.Replace;
        return ErrorCode.SCHEMA_MISMATCH.because("The file's columns differ from the table's:"
                + (missing.isEmpty() ? "" : " it lacks " + Problem.quote(missing) + ";")
                + (added.isEmpty() ? "" : " it adds " + Problem.quote(added) + ";")
                + (replaces
                        ? " fix the header, or change the table's columns with allow_schema_change=true."
                        : " fix the header, or change the table's columns first.")
                + (plan instanceof UploadPlan.Merge && !added.isEmpty()
                        ? " If a column marks deleted rows, name it with delete_column."
                        : "")
                + (missing.isEmpty() || added.isEmpty() || !replaces
                        ? ""
                        : " A renamed column keeps its edits with rename=old:new."));
    }
}
