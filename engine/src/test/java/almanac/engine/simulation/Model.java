package almanac.engine.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.ErrorCode;
import almanac.engine.commit.Edit;
import almanac.format.Schema;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * A table at one moment, as plain maps. Column names are in lower case, and rows leave out the key column.
 *
 * @param key null if there is no table
 * @param file the rows of the previous file
 * @param edited the keys that count as edited
 * @param replacedAt the last upload, restore or drop
 */
record Model(
        long version,
        String key,
        Set<String> columns,
        Map<String, Map<String, String>> rows,
        Map<String, Map<String, String>> file,
        Map<String, Mark> edited,
        long replacedAt) {
    static final Model NONE = new Model(0, null, Set.of(), Map.of(), Map.of(), Map.of(), 0);

    /** @param written the cells that hold what an edit wrote: true unless a put merely left them empty */
    record Mark(long version, Map<String, Boolean> written) {}

    /** A table that holds a file and nothing else. */
    static Model of(String key, Set<String> columns, Map<String, Map<String, String>> rows) {
        return new Model(0, key, columns, rows, rows, Map.of(), 0);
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

    boolean hasShapeOf(Model other) {
        return Objects.equals(key, other.key) && columns.equals(other.columns);
    }

    Model create(Model shape) {
        return new Model(version + 1, shape.key, shape.columns, Map.of(), Map.of(), Map.of(), replacedAt);
    }

    Model drop() {
        return new Model(version + 1, null, Set.of(), Map.of(), Map.of(), Map.of(), version + 1);
    }

    /** The table after a batch of edits. Throws the batch's refusal if it has one. */
    Model edit(long atVersion, List<Batch.Step> steps) {
        if (!exists()) {
            throw ErrorCode.TABLE_NOT_FOUND.because("");
        }
        Map<String, Map<String, String>> next = new TreeMap<>(rows);
        Map<String, Mark> marks = new TreeMap<>(edited);
        for (Batch.Step step : steps) {
            Edit edit = step.edit();
            Map<String, String> row = next.get(edit.key());
            check(step, row);
            Map<String, Boolean> written = new TreeMap<>();
            switch (edit.op()) {
                case CLEAR -> throw new IllegalArgumentException("this model holds no edits to clear");
                case DELETE -> next.remove(edit.key());
                case PUT -> {
                    next.put(edit.key(), project(edit.row(), columns));
                    next.get(edit.key()).forEach((column, value) -> written.put(column, !value.isEmpty()));
                }
                case PATCH -> {
                    next.put(edit.key(), new TreeMap<>(row));
                    next.get(edit.key()).putAll(edit.row());
                    written.putAll(marks.getOrDefault(edit.key(), new Mark(0, Map.of()))
                            .written());
                    edit.row().keySet().forEach(column -> written.put(column, true));
                }
            }
            marks.put(edit.key(), new Mark(atVersion, written));
        }
        return new Model(atVersion, key, columns, next, file, marks, replacedAt);
    }

    /** Fails unless the engine's columns are these. */
    void checkSchema(Schema schema) {
        assertThat(Schema.fold(schema.key()))
                .as("the key at version %d", version)
                .isEqualTo(key);
        assertThat(cellNames(schema)).as("the columns at version %d", version).hasSameElementsAs(columns);
    }

    static List<String> cellNames(Schema schema) {
        return schema.cellNames().stream().map(Schema::fold).toList();
    }

    /** An engine's row in the model's form. */
    static Map<String, String> row(Schema schema, List<String> cells) {
        if (cells == null) {
            return null;
        }
        Map<String, String> row = new TreeMap<>();
        cellNames(schema).forEach(column -> row.put(column, cells.get(row.size())));
        return row;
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
