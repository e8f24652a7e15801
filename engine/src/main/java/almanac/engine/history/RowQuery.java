package almanac.engine.history;

import almanac.engine.core.ErrorCode;
import almanac.engine.core.Problem;
import almanac.format.cells.RowFilter;
import almanac.format.cells.Schema;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a listing or an export is asked for. All conditions must hold.
 *
 * @param wheres each as {@code column:value}
 * @param contains a text in any cell, in any case
 */
public record RowQuery(List<String> wheres, @Nullable String contains) {
    public static final RowQuery ALL = new RowQuery(List.of(), null);

    private static final int MAX_WHERES = 100;

    public RowQuery {
        if (wheres.size() > MAX_WHERES) {
            throw ErrorCode.TOO_LARGE.because("A request has at most " + MAX_WHERES + " where options.");
        }
    }

    /** Null if every row matches. */
    public @Nullable RowFilter on(Schema schema) {
        return equals(ALL)
                ? null
                : new RowFilter(
                        schema,
                        wheres.stream().map(where -> parse(where, schema)).toList(),
                        contains);
    }

    /** Names and values may hold colons themselves, so the table's columns tell which one parts the two. */
    private static RowFilter.Where parse(String given, Schema schema) {
        List<RowFilter.Where> readings = new ArrayList<>();
        int longest = schema.columns().stream().mapToInt(String::length).max().orElse(0);
        for (int colon = given.indexOf(':');
                colon >= 0 && colon <= 2 * longest;
                colon = given.indexOf(':', colon + 1)) {
            int column = Schema.indexOf(schema.columns(), given.substring(0, colon));
            if (column >= 0) {
                readings.add(new RowFilter.Where(column, given.substring(colon + 1)));
            }
        }
        if (readings.size() != 1) {
            throw ErrorCode.UNKNOWN_COLUMN.because("where=" + Problem.quote(given)
                    + " must be column:value, for exactly one of the table's columns, "
                    + Problem.quote(schema.columns()) + ".");
        }
        return readings.getFirst();
    }
}
