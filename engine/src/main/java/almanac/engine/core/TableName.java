package almanac.engine.core;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Map;

/** A tenant's table. Names never become paths, but are kept plain so that they are safe in URLs, headers and logs. */
public record TableName(String tenant, String table) {
    /** In {@code table_not_found}. It lets a client tell a new table's rows from those of a copy that has missed the drop. */
    public static final String DROPPED_AT = "dropped_at";

    private static final int MAX_CHARS = 128;

    public TableName {
        check("tenant", tenant);
        check("table", table);
    }

    /** Reads {@code tenant/table}. */
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static TableName parse(String name) {
        int slash = name.indexOf('/');
        if (slash < 0) {
            throw ErrorCode.INVALID_REQUEST.because("Name a table as tenant/table.");
        }
        return new TableName(name.substring(0, slash), name.substring(slash + 1));
    }

    public static void check(String what, String name) {
        boolean plain = !name.isEmpty() && name.length() <= MAX_CHARS;
        for (int index = 0; plain && index < name.length(); index++) {
            char c = name.charAt(index);
            boolean word = c < 128 && (Character.isLetterOrDigit(c) || c == '_');
            plain = word || (index > 0 && (c == '-' || c == '.'));
        }
        if (!plain) {
            throw ErrorCode.INVALID_REQUEST.because("A " + what + " name has 1 to " + MAX_CHARS
                    + " letters, digits, '_', '-' or '.', and doesn't start with '-' or '.'.");
        }
    }

    public AlmanacException notFound() {
        return new AlmanacException(notFound(Map.of()));
    }

    /** @param droppedAt a version at which it has no rows, or 0 if it has never had a version */
    public AlmanacException notFound(long droppedAt) {
        return new AlmanacException(notFound(Map.of(DROPPED_AT, droppedAt)));
    }

    public Problem notFound(Map<String, Object> details) {
        return new Problem(
                ErrorCode.TABLE_NOT_FOUND,
                "There is no table " + tenant + "/" + table + ". Upload a file to make it.",
                details);
    }

    @JsonValue
    @Override
    public String toString() {
        return tenant + "/" + table;
    }
}
