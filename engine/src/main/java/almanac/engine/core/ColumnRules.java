package almanac.engine.core;

import almanac.format.cells.Names;
import almanac.format.cells.Schema;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** A table's rules, by the names of their columns. Those from release 0.3.0 may include one of a removed column, until the columns next change. */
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

    /** Given the columns' names by id, as these rules have them and from now on. Those of any other column are left out. */
    public ColumnRules moved(Map<Long, String> from, Map<Long, String> to) {
        Names ruled = Names.of(List.copyOf(byColumn.keySet()));
        Map<String, ColumnRule> next = new TreeMap<>();
        to.forEach((id, name) -> Optional.ofNullable(from.get(id))
                .map(ruled::find)
                .filter(at -> at >= 0)
                .map(at -> byColumn.get(ruled.get(at)))
                .ifPresent(rule -> next.put(name, rule)));
        return new ColumnRules(next);
    }
}
