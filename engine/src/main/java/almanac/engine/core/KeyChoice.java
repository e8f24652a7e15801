package almanac.engine.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.format.cells.KeyKind.Match;
import almanac.format.cells.Schema;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The key that a client asks for. A null leaves that to the table, or for a new one to the default. */
public record KeyChoice(
        @Nullable List<String> columns, @Nullable Match match) {
    public KeyChoice {
        if (columns != null && columns.stream().map(Schema::fold).distinct().count() < Math.max(1, columns.size())) {
            throw ErrorCode.INVALID_REQUEST.because("A key needs at least one column, and names each only once.");
        }
    }

    /** For messages: the key's columns, and how it matches unless that is exactly. */
    public static String describe(Schema schema) {
        return quote(schema.key())
                + (schema.match() == Match.EXACT
                        ? ""
                        : " with match=" + schema.match().option());
    }

    public static String quote(List<String> key) {
        return Problem.quote(key.size() == 1 ? key.getFirst() : key);
    }

    /** {@code own} is the table's present schema, if it has one. */
    public List<String> columnsFor(@Nullable Schema own, List<String> header) {
        return columns != null ? columns : own != null ? own.key() : List.of(header.getFirst());
    }

    /** Throws unless the key fits these columns. */
    public Schema schemaOf(List<String> all, @Nullable Schema own) {
        List<String> key = columnsFor(own, all);
        for (String column : key) {
            if (Schema.indexOf(all, column) < 0) {
                throw ErrorCode.UNKNOWN_COLUMN.because("The key " + Problem.quote(column)
                        + " is not among the columns, "
                        + Problem.quote(all) + "."
                        + (column.contains(",") ? " For a key of several columns, name each: key=a&key=b." : ""));
            }
        }
        Match chosen = Objects.requireNonNullElse(
                match, own == null || key.size() != own.key().size() ? Match.EXACT : own.match());
        if (chosen == Match.CIDR && key.size() > 1) {
            throw ErrorCode.INVALID_REQUEST.because(
                    "With match=cidr the key is one column. Name only that of the ranges.");
        }
        return Schema.of(all, key, chosen);
    }

    /** Throws unless a table may have columns of these names. */
    public static void checkColumns(List<String> columns) {
        if (columns.size() > Limits.COLUMNS) {
            throw ErrorCode.TOO_LARGE.because("A table has at most " + Limits.COLUMNS + " columns.");
        }
        Set<String> seen = new HashSet<>();
        for (String column : columns) {
            if (column.isEmpty()
                    || !column.equals(column.strip())
                    || column.getBytes(UTF_8).length > Limits.COLUMN_NAME_BYTES) {
                throw ErrorCode.INVALID_REQUEST.because(
                        "A column's name has 1 to " + Limits.COLUMN_NAME_BYTES + " bytes, and no spaces around it.");
            }
            if (!seen.add(Schema.fold(column))) {
                throw ErrorCode.INVALID_REQUEST.because("The column " + Problem.quote(column) + " is named twice.");
            }
        }
    }
}
