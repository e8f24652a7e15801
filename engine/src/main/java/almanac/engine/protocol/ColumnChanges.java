package almanac.engine.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.KeyChoice;
import almanac.engine.core.Limits;
import almanac.engine.core.Problem;
import almanac.engine.history.History;
import almanac.format.cells.ColumnChange;
import almanac.format.cells.Columns;
import almanac.format.cells.Rename;
import almanac.format.cells.Schema;
import almanac.format.snapshot.ColumnHistory;
import almanac.format.snapshot.Table;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Works out a table's columns after a {@link ColumnChange} or its undo, or refuses that. */
public final class ColumnChanges {
    private ColumnChanges() {}

    /** Throws the refusal, if there is one, that holds for any table. */
    public static void check(ColumnChange change) {
        if (change.equals(ColumnChange.NONE)) {
            throw ErrorCode.INVALID_REQUEST.because("Name at least one column to add, remove or rename.");
        }
        KeyChoice.checkColumns(
                Stream.concat(change.added().stream(), change.renamed().stream().map(Rename::to))
                        .toList());
        KeyChoice.checkColumns(Stream.concat(
                        change.removed().stream(), change.renamed().stream().map(Rename::from))
                .toList());
    }

    /** All of it happens at once, so two columns may swap their names, and a new one may take a name that is given up. */
    public static Columns after(Table table, ColumnChange change) {
        Columns columns = table.columns();
        List<Long> ids = columns.ids();
        List<Long> key = columns.keyIds();
        Map<Long, String> next = columns.names();
        for (String name : change.removed()) {
            long id = ids.get(positionOf(name, table.schema()));
            if (key.contains(id)) {
                throw ErrorCode.INVALID_REQUEST.because("The column " + Problem.quote(name)
                        + " is part of the key, so it can't be removed. To change the key, drop the table first.");
            }
            next.remove(id);
        }
        change.renamed().forEach(rename -> next.put(ids.get(positionOf(rename.from(), table.schema())), rename.to()));
        change.added().forEach(name -> next.put(Columns.NEW + next.size(), name));
        Set<String> seen = new HashSet<>();
        for (String name : next.values()) {
            if (!seen.add(Schema.fold(name))) {
                throw UploadChecks.conflict(table, "The table has a column " + Problem.quote(name) + " already.");
            }
        }
        if (next.equals(columns.names())) {
            throw ErrorCode.INVALID_REQUEST.because("Each of those columns has that name already. Give it another.");
        }
        Columns changed = checked(columns.showing(next));
        if (!change.added().isEmpty() && changed.storedCells() > Limits.STORED_COLUMNS) {
            throw ErrorCode.TOO_LARGE.because(
                    "A table has at most " + Limits.STORED_COLUMNS
                            + " columns with those that were removed since its last file. Export the table and upload it, which lets go of those.");
        }
        return changed;
    }

    /** Later changes stay. A column that is in the way of one that gets its name back takes a free name. */
    public static Columns afterUndoing(Table table, long upload, History history) {
        ColumnHistory.Step step = table.lineage().columns().requestOf(upload);
        if (step == null) {
            throw expired();
        }
        if (step.version() < table.lineage().tenure().version()
                || step.version() <= table.lineage().purgedAt()) {
            throw tooLateToUndo(table, step.version(), history);
        }
        Map<Long, String> next = table.columns().names();
        Set<Long> others = new HashSet<>(next.keySet());
        for (ColumnHistory.Change change : step.changes()) {
            if (change.after() == null ? !next.containsKey(change.id()) : next.containsKey(change.id())) {
                next.compute(change.id(), (_, _) -> change.before());
                others.remove(change.id());
            }
        }
        if (next.equals(table.columns().names())) {
            throw UploadChecks.conflict(table, "That change of columns has been taken back already.");
        }
        return checked(table.columns().showing(withFreeNames(next, others)));
    }

    /** The refusal to undo the change that made a version, which a new file, a recovery, a purge or many changes have followed. */
    public static AlmanacException tooLateToUndo(Table table, long version, History history) {
        if (version >= table.lineage().tenure().version()) {
            return expired();
        }
        return UploadChecks.conflict(
                table,
                history.hasRowsOf(table, version - 1)
                        ? "The table has had a new file since that change of columns. To go back, restore version "
                                + (version - 1) + "."
                        : "The table has had a new file or a recovery since that change of columns, and no longer has the"
                                + " version before it. Change the columns again, and upload any cells that you need.");
    }

    /** What the history shows of a step. */
    public static ColumnChange describe(List<ColumnHistory.Change> changes) {
        return new ColumnChange(
                changes.stream()
                        .flatMap(change -> Stream.ofNullable(change.before() == null ? change.after() : null))
                        .toList(),
                changes.stream()
                        .flatMap(change -> Stream.ofNullable(change.after() == null ? change.before() : null))
                        .toList(),
                changes.stream()
                        .flatMap(change -> change.before() == null || change.after() == null
                                ? Stream.empty()
                                : Stream.of(new Rename(change.before(), change.after())))
                        .toList());
    }

    /** Of two columns with one name, that which is among the {@code newer} gets another. */
    static Map<Long, String> withFreeNames(Map<Long, String> names, Set<Long> newer) {
        Set<String> all = Schema.folded(names.values().stream());
        Set<String> older = Schema.folded(
                names.keySet().stream().filter(id -> !newer.contains(id)).map(names::get));
        Map<Long, String> free = new LinkedHashMap<>(names);
        free.replaceAll(
                (id, name) -> newer.contains(id) && older.contains(Schema.fold(name)) ? freeName(name, all) : name);
        return free;
    }

    private static String freeName(String name, Set<String> taken) {
        for (int number = 1; ; number++) {
            String ending = number == 1 ? " (added since)" : " (added since " + number + ")";
            String start = name;
            while ((start + ending).getBytes(UTF_8).length > Limits.COLUMN_NAME_BYTES) {
                start = start.substring(0, start.offsetByCodePoints(start.length(), -1));
            }
            if (taken.add(Schema.fold(start + ending))) {
                return start + ending;
            }
        }
    }

    private static Columns checked(Columns columns) {
        KeyChoice.checkColumns(columns.schema().columns());
        return columns;
    }

    private static int positionOf(String name, Schema schema) {
        int column = Schema.indexOf(schema.columns(), name);
        if (column < 0) {
            throw ErrorCode.UNKNOWN_COLUMN.because("The table has no column " + Problem.quote(name)
                    + ". Its columns are " + Problem.quote(schema.columns()) + ".");
        }
        return column;
    }

    private static AlmanacException expired() {
        return ErrorCode.VERSION_EXPIRED.because(
                "That change of columns can no longer be undone, since a purge or many other changes have followed it.");
    }
}
