package almanac.client;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a {@link Query}: for each of its keys, by index, a row or none. All are exactly the table at
 * {@link #version()}. It keeps the reply's bytes, and makes strings only of the values that are asked for. Immutable.
 */
public final class Rows {
    static final int ABSENT = -1;

    private final long version;
    private final boolean stale;
    private final List<String> columns;
    private final byte[] reply;
    private final int[] firstValueAt;

    Rows(long version, boolean stale, List<String> columns, byte[] reply, int[] firstValueAt) {
        this.version = version;
        this.stale = stale;
        this.columns = columns;
        this.reply = reply;
        this.firstValueAt = firstValueAt;
    }

    public long version() {
        return version;
    }

    /** Whether the copy has not been known to be current for 5 s. */
    public boolean stale() {
        return stale;
    }

    public List<String> columns() {
        return columns;
    }

    /** The number of keys that were asked for. */
    public int size() {
        return firstValueAt.length;
    }

    public boolean found(int index) {
        return firstValueAt[index] != ABSENT;
    }

    /** One cell, or null if that key has no row. */
    public @Nullable String value(int index, String column) {
        int position = columns.indexOf(column);
        if (position < 0) {
            throw new IllegalArgumentException(
                    "There is no column '" + column + "' at version " + version + ". The columns are " + columns + ".");
        }
        return value(index, position);
    }

    /** One cell, by its place in {@link #columns()}, or null if that key has no row. */
    public @Nullable String value(int index, int column) {
        Objects.checkIndex(column, columns.size());
        if (!found(index)) {
            return null;
        }
        RespCursor cursor = new RespCursor(reply, firstValueAt[index], reply.length);
        cursor.skipStrings(column);
        return cursor.string();
    }

    /** A whole row, with its columns in the table's order. */
    public Optional<Map<String, String>> row(int index) {
        if (!found(index)) {
            return Optional.empty();
        }
        RespCursor cursor = new RespCursor(reply, firstValueAt[index], reply.length);
        Map<String, String> row = new LinkedHashMap<>();
        for (String column : columns) {
            row.put(column, cursor.string());
        }
        return Optional.of(row);
    }
}
