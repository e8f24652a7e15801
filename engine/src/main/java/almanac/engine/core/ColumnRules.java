package almanac.engine.core;

import almanac.format.cells.Rename;
import almanac.format.cells.Schema;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A table's rules, by the names of their columns. Those of a column that the table has lost rest until it returns. */
public record ColumnRules(Map<String, ColumnRule> byColumn) {
    public static final ColumnRules NONE = new ColumnRules(Map.of());

    public ColumnRules {
        byColumn = Collections.unmodifiableMap(new TreeMap<>(byColumn));
    }

    public boolean isEmpty() {
        return byColumn.isEmpty();
    }

    /** As a table with these columns takes them on, in place of those that it had. Throws their refusal, if there is one. */
    public ColumnRules fittedTo(Schema schema, ColumnRules before) {
        Map<String, ColumnRule> fitted = new TreeMap<>();
        byColumn.forEach((name, rule) -> {
            int column = Schema.indexOf(schema.columns(), name);
            // One that rests may be sent back as it was shown.
            if (column < 0 && !rule.equals(before.byColumn.get(name))) {
                throw ErrorCode.UNKNOWN_COLUMN.because("The table has no column " + Problem.quote(name)
                        + " to give a rule to. Its columns are " + Problem.quote(schema.columns()) + ".");
            }
            if (fitted.put(column < 0 ? name : schema.columns().get(column), rule) != null) {
                throw ErrorCode.INVALID_REQUEST.because("The rules name column " + Problem.quote(name) + " twice.");
            }
        });
        return new ColumnRules(fitted);
    }

    /** The renames happen together. A column that brings a rule displaces one that rests under its new name. */
    public ColumnRules renamed(List<Rename> renames) {
        Map<String, ColumnRule> next = new TreeMap<>(byColumn);
        Map<String, ColumnRule> moved = new TreeMap<>();
        for (Rename rename : renames) {
            String name = keyIn(next, rename.from());
            if (name != null) {
                moved.put(rename.to(), next.remove(name));
            }
        }
        moved.keySet().stream()
                .map(name -> keyIn(next, name))
                .filter(Objects::nonNull)
                .forEach(next::remove);
        next.putAll(moved);
        return new ColumnRules(next);
    }

    private static @Nullable String keyIn(Map<String, ColumnRule> rules, String column) {
        List<String> names = List.copyOf(rules.keySet());
        int index = Schema.indexOf(names, column);
        return index < 0 ? null : names.get(index);
    }
}
