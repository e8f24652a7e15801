package almanac.engine.history;

import almanac.engine.core.ErrorCode;
import almanac.engine.core.Problem;
import almanac.format.cells.RowFilter;
import almanac.format.cells.Schema;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
    private static final Pattern QUOTED_NAME = Pattern.compile("\"((?:[^\"]++|\"\")*+)\":");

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

    /** Names and values may hold colons themselves. The longest name that fits is meant, unless quotes say where it ends. */
    private static RowFilter.Where parse(String given, Schema schema) {
        Matcher quoted = QUOTED_NAME.matcher(given);
        int named = quoted.lookingAt()
                ? Schema.indexOf(schema.columns(), quoted.group(1).replace("\"\"", "\""))
                : -1;
        if (named >= 0) {
            return new RowFilter.Where(named, given.substring(quoted.end()));
        }
        int longest = schema.columns().stream().mapToInt(String::length).max().orElse(0);
        for (int colon = given.lastIndexOf(':', 2 * longest); colon >= 0; colon = given.lastIndexOf(':', colon - 1)) {
            int column = Schema.indexOf(schema.columns(), given.substring(0, colon));
            if (column >= 0) {
                return new RowFilter.Where(column, given.substring(colon + 1));
            }
        }
        throw ErrorCode.UNKNOWN_COLUMN.because("where=" + Problem.quote(given)
                + " must be column:value, for one of the table's columns, " + Problem.quote(schema.columns()) + ".");
    }
}
