package almanac.engine.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.ErrorCode;
import almanac.engine.protocol.Edit;
import almanac.format.cells.Schema;
import almanac.reference.Edited;
import almanac.reference.FileSize;
import almanac.reference.Incoming;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A table at one moment, as plain maps. Column names are in lower case, and rows leave out the key column.
 *
 * @param key null if there is no table
 * @param file the rows of the previous file
 * @param endsLines whether each part of that file ended with a line break
 * @param replacedAt the last upload, restore or drop
 * @param erased the rows that purges have taken out of that file. The next file is still compared with them
 */
record Model(
        long version,
        String key,
        Set<String> columns,
        Map<String, Map<String, String>> rows,
        Map<String, Map<String, String>> file,
        boolean endsLines,
        Map<String, Edited> edited,
        long replacedAt,
        Map<String, Map<String, String>> erased) {
    static final Model NONE = new Model(0, null, Set.of(), Map.of(), Map.of(), true, Map.of(), 0, Map.of());

    /** Begins the key of an erased row that only counts any more. No edit or file names it. */
    private static final String FORGOTTEN = "forgotten at ";

    /** A table that holds a file and nothing else. */
    static Model of(String key, Set<String> columns, Map<String, Map<String, String>> rows) {
        return new Model(0, key, columns, rows, rows, true, Map.of(), 0, Map.of());
    }

    /** A row by column name in lower case. */
    static Map<String, String> fold(Map<String, String> named) {
        if (named == null) {
            return null;
        }
        Map<String, String> row = new TreeMap<>();
        named.forEach((column, value) -> row.put(Schema.fold(column), value));
        StoryKeys.joinKey(row);
        return row;
    }

    static Map<String, String> project(Map<String, String> row, Set<String> columns) {
        if (row == null) {
            return null;
        }
        Map<String, String> projected = new TreeMap<>();
        columns.forEach(column -> projected.put(column, row.getOrDefault(column, "")));
        return projected;
    }

    boolean exists() {
        return key != null;
    }

    FileSize size() {
        return new FileSize(file.size(), endsLines);
    }

    /** For the guard against shrunk files. */
    FileSize sizeAsSent() {
        return new FileSize(file.size() + erased.size(), endsLines);
    }

    Map<String, String> withKey(String rowKey, Map<String, String> cells) {
        Map<String, String> row = fold(cells);
        if (row != null) {
            row.put(key, rowKey);
        }
        return row;
    }

    /** With the key's. */
    Set<String> names() {
        Set<String> names = new TreeSet<>(columns);
        Stream.ofNullable(key).forEach(names::add);
        return names;
    }

    /** With each of its names changed to another, and none lost. */
    Model renamed(Map<String, String> names) {
        return inColumns(
                names,
                names().stream().map(name -> names.getOrDefault(name, name)).toList());
    }

    /** Renamed, and then with just these columns, the key among them. Those that it lacks are empty. */
    Model inColumns(Map<String, String> names, Collection<String> all) {
        if (!exists()) {
            return this;
        }
        String nextKey = names.getOrDefault(key, key);
        Set<String> next = new TreeSet<>(all);
        next.remove(nextKey);
        UnaryOperator<Map<String, String>> move =
                row -> project(Edited.not(row).renamed(names).row(), next);
        Map<String, Edited> edits = new TreeMap<>(edited);
        edits.replaceAll((_, was) -> was.renamed(names).withRow(move.apply(was.row())));
        return new Model(
                version,
                nextKey,
                next,
                changed(rows, (_, row) -> move.apply(row)),
                changed(file, (_, row) -> move.apply(row)),
                endsLines,
                edits,
                replacedAt,
                changed(erased, (_, row) -> move.apply(row)));
    }

    /** With one column's cells, by key, in the table's rows, the file's and the erased ones. */
    Model withCells(String column, Map<String, String> shown, Map<String, String> filed, Map<String, String> gone) {
        Function<Map<String, String>, BiFunction<String, Map<String, String>, Map<String, String>>> filling =
                cells -> (each, row) -> {
                    Map<String, String> next = new TreeMap<>(row);
                    next.put(column, cells.getOrDefault(each, ""));
                    return next;
                };
        Map<String, Map<String, String>> nextRows = changed(rows, filling.apply(shown));
        Map<String, Edited> edits = new TreeMap<>(edited);
        edits.replaceAll((each, was) -> was.withRow(nextRows.get(each)));
        return new Model(
                version,
                key,
                columns,
                nextRows,
                changed(file, filling.apply(filed)),
                endsLines,
                edits,
                replacedAt,
                changed(erased, filling.apply(gone)));
    }

    Model numbered(long next) {
        return new Model(next, key, columns, rows, file, endsLines, edited, replacedAt, erased);
    }

    private static Map<String, Map<String, String>> changed(
            Map<String, Map<String, String>> rows,
            BiFunction<String, Map<String, String>, Map<String, String>> change) {
        Map<String, Map<String, String>> next = new TreeMap<>(rows);
        next.replaceAll(change);
        return next;
    }

    Model with(Map<String, Edited> edits) {
        return new Model(version, key, columns, rows, file, endsLines, edits, replacedAt, erased);
    }

    /** With other rows in the file, and no edits. */
    Model withFile(Collection<String> keys, Incoming.Rows from) {
        Map<String, Map<String, String>> next = new TreeMap<>(file);
        keys.forEach(each -> next.compute(each, (_, _) -> from.row(each)));
        return new Model(version, key, columns, next, next, endsLines, Map.of(), replacedAt, erased);
    }

    Model without(Collection<String> keys) {
        return withFile(keys, _ -> null);
    }

    boolean hasShapeOf(Model other) {
        return Objects.equals(key, other.key) && columns.equals(other.columns);
    }

    Model create(Model shape) {
        return new Model(
                version + 1, shape.key, shape.columns, Map.of(), Map.of(), true, Map.of(), replacedAt, Map.of());
    }

    Model drop() {
        return new Model(version + 1, null, Set.of(), Map.of(), Map.of(), true, Map.of(), version + 1, Map.of());
    }

    /**
     * @param staying the keys that are left in the file
     * @param isNoted whether the table still knows that a key's row was erased. It may forget that once the key was cleared
     */
    Model purge(Set<String> staying, Predicate<String> isNoted) {
        Map<String, Map<String, String>> nextFile = new TreeMap<>(file);
        nextFile.keySet().retainAll(staying);
        Map<String, Map<String, String>> nextErased = new TreeMap<>(erased);
        nextErased.putAll(file);
        nextErased.keySet().removeAll(staying);
        Map<String, Edited> nextEdited = new TreeMap<>(edited);
        for (String gone : List.copyOf(nextErased.keySet())) {
            if (!gone.startsWith(FORGOTTEN) && !isNoted.test(gone)) {
                nextErased.put(FORGOTTEN + version + " " + gone, nextErased.remove(gone));
                nextEdited.computeIfPresent(gone, (_, held) -> held.madeOver(null, 0));
            }
        }
        return new Model(version, key, columns, rows, nextFile, endsLines, nextEdited, replacedAt, nextErased);
    }

    /** The table after a batch of edits. Throws the batch's refusal if it has one. */
    Model edit(long atVersion, List<Batch.Step> steps) {
        if (!exists()) {
            throw ErrorCode.TABLE_NOT_FOUND.because("");
        }
        Map<String, Map<String, String>> next = new TreeMap<>(rows);
        Map<String, Edited> nextEdited = new TreeMap<>(edited);
        for (Batch.Step step : steps) {
            Edit edit = step.edit();
            check(step, next.get(edit.key()));
            Map<String, String> fileRow = file.get(edit.key());
            Edited before = nextEdited.getOrDefault(edit.key(), Edited.not(fileRow));
            Map<String, String> asSent = fileRow == null ? erased.get(edit.key()) : fileRow;
            Edited after = switch (edit.op()) {
                case PUT -> before.put(atVersion, project(edit.row(), columns), asSent);
                case PATCH -> before.patch(atVersion, edit.row(), asSent);
                case DELETE -> before.delete(atVersion, asSent);
                case CLEAR -> before.clear(atVersion, fileRow);
            };
            nextEdited.put(edit.key(), after);
            next.compute(edit.key(), (_, _) -> after.row());
        }
        return new Model(atVersion, key, columns, next, file, endsLines, nextEdited, replacedAt, erased);
    }

    /** Fails unless the engine's columns are these. */
    void checkSchema(Schema schema) {
        assertThat(Schema.fold(schema.key().getFirst()))
                .as("the key at version %d", version)
                .isEqualTo(key);
        assertThat(cellNames(schema)).as("the columns at version %d", version).hasSameElementsAs(columns);
    }

    static List<String> cellNames(Schema schema) {
        return schema.cellNames().stream()
                .filter(name -> !schema.key().contains(name))
                .map(Schema::fold)
                .toList();
    }

    /** An engine's row in the model's form. */
    static Map<String, String> row(Schema schema, List<String> cells) {
        if (cells == null) {
            return null;
        }
        Map<String, String> row = new HashMap<>(schema.named("", cells));
        schema.key().forEach(row::remove);
        return fold(row);
    }

    private void check(Batch.Step step, Map<String, String> row) {
        Edit edit = step.edit();
        if (!columns.containsAll(edit.row().keySet())) {
            throw ErrorCode.UNKNOWN_COLUMN.because("");
        }
        boolean matches =
                row != null && (step.expected() == null || step.expected().row().equals(row));
        if ((edit.ifAbsent() && row != null) || (edit.ifMatch() != null && !matches)) {
            throw ErrorCode.ROW_CHANGED.because("");
        }
        if (edit.op() == Edit.Op.PATCH && row == null) {
            throw ErrorCode.ROW_NOT_FOUND.because("");
        }
    }
}
