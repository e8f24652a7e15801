package almanac.engine.core;

import almanac.format.cells.Names;
import almanac.format.cells.Rename;
import almanac.format.cells.Schema;
import almanac.format.snapshot.ColumnHistory;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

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

    /** After a commit's renames. The rule that rested under a name which they take is kept for its own column too, which may come back. */
    public ColumnRules after(ColumnHistory.Step step) {
        Map<String, ColumnRule> next = new TreeMap<>(renamed(step.renames()).byColumn);
        Names ruled = ruled();
        for (Rename displaced : step.displaced()) {
            among(ruled, displaced.from()).map(byColumn::get).ifPresent(rule -> next.put(displaced.to(), rule));
        }
        return new ColumnRules(next);
    }

    /** The renames happen together. A column that brings a rule displaces one that rests under its new name. */
    public ColumnRules renamed(List<Rename> renames) {
        Map<String, ColumnRule> next = new TreeMap<>(byColumn);
        Map<String, ColumnRule> moved = new TreeMap<>();
        Names ruled = ruled();
        for (Rename rename : renames) {
            among(ruled, rename.from()).map(next::remove).ifPresent(rule -> moved.put(rename.to(), rule));
        }
        moved.keySet().forEach(name -> among(ruled, name).ifPresent(next::remove));
        next.putAll(moved);
        return new ColumnRules(next);
    }

    private Names ruled() {
        return Names.of(List.copyOf(byColumn.keySet()));
    }

    private static Optional<String> among(Names names, String column) {
        return Optional.of(names.find(column)).filter(at -> at >= 0).map(names::get);
    }
}
