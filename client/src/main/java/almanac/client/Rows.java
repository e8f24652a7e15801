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
 *
 * <p>From {@link Lookups#getAll} it may hold a {@link #failure()}. If the table is missing, no key is found. After any
 * other failure, asking for rows or labels throws that, so that no answer is taken for an empty one.
 */
public final class Rows {
    static final int ABSENT = -1;
    static final int[] ONE_ROW = {0};
    static final int[] NO_ROW = {ABSENT};
    static final byte[] NO_CELLS = {};

    private static final String NO_TABLE_CODE = "table_not_found";
    /** Missing tables are common, so the error that names one is made only if it is asked for. */
    private static final Problem NO_TABLE = Problem.of(0, NO_TABLE_CODE, "");

    private static final Problem NEVER_MADE = new Problem(0, Json.error(NO_TABLE_CODE, "", null, 0));

    private final Query query;
    private final long version;
    private final boolean stale;
    private final boolean local;
    private final Columns columns;
    private final byte[] cells;
    private final int[] rowAt;
    private final @Nullable Problem problem;

    /**
     * @param cells each as a {@link BinaryReader} text
     * @param rowAt for each key, where its row's first cell is, or {@link #ABSENT}
     */
    Rows(Query query, long version, boolean stale, Columns columns, byte[] cells, int[] rowAt) {
        this(query, version, stale, false, columns, cells, rowAt, null);
    }

    private Rows(
            Query query,
            long version,
            boolean stale,
            boolean local,
            Columns columns,
            byte[] cells,
            int[] rowAt,
            @Nullable Problem problem) {
        this.query = query;
        this.version = version;
        this.stale = stale;
        this.local = local;
        this.columns = columns;
        this.cells = cells;
        this.rowAt = rowAt;
        this.problem = problem;
    }

    static Rows of(Query query, LookupReply answer) {
        JsonTree rows = answer.json().required("rows");
        List<String> names = rows.valueStream()
                .filter(JsonTree::isObject)
                .findFirst()
                .map(JsonTree::propertyNames)
                .orElse(List.of());
        BinaryWriter cells = new BinaryWriter(64);
        int[] rowAt = new int[rows.size()];
        for (int index = 0; index < rowAt.length; index++) {
            JsonTree row = rows.path(index);
            rowAt[index] = row.isObject() ? cells.length() : ABSENT;
            row.forEach(value -> cells.text(ExactText.utf8(value.asString())));
        }
        return new Rows(query, answer.version(), answer.stale(), Columns.whole(names), cells.toBytes(), rowAt);
    }

    static Rows noTable(Query query, boolean stale) {
        return new Rows(query, 0, stale, false, Columns.NONE, NO_CELLS, NO_ROW, NO_TABLE);
    }

    static Rows neverMade(Query query, boolean stale) {
        return new Rows(query, 0, stale, false, Columns.NONE, NO_CELLS, NO_ROW, NEVER_MADE);
    }

    static Rows ofLocal(Query query, long version, boolean stale, Columns columns, byte[] cells, int[] rowAt) {
        return new Rows(query, version, stale, true, columns, cells, rowAt, null);
    }

    static Rows noLocalTable(Query query, boolean stale) {
        return new Rows(query, 0, stale, true, Columns.NONE, NO_CELLS, NO_ROW, NO_TABLE);
    }

    static Rows failed(Query query, Problem problem) {
        return new Rows(query, 0, problem.stale(), false, Columns.NONE, NO_CELLS, NO_ROW, problem);
    }

    /** Why there are no rows, such as {@code table_not_found} or {@code too_many_requests}. */
    public Optional<AlmanacClientException> failure() {
        if (problem == null) {
            return Optional.empty();
        }
        Problem told = isNoTable() && problem.message().isEmpty()
                ? new Problem(0, Json.error(NO_TABLE_CODE, "There is no table " + query.table() + ".", stale))
                : problem;
        return Optional.of(
                told.isPassing()
                        ? new UnavailableException(told, /* traced= */ false)
                        : new RefusedException(told, /* traced= */ false));
    }

    @Nullable
    Problem problem() {
        return problem;
    }

    @SuppressWarnings("ReferenceEquality") // The same object spares a look into its JSON.
    boolean isNoTable() {
        return problem != null
                && (problem == NEVER_MADE
                        || problem == NO_TABLE
                        || problem.code().equals(NO_TABLE_CODE));
    }

    /** Of a table that is missing. See {@link Problem#droppedAt}. */
    @SuppressWarnings("ReferenceEquality") // As above.
    long droppedAt() {
        return problem == NEVER_MADE ? 0 : problem == null ? KnownTable.UNTOLD : problem.droppedAt();
    }

    /** The answer for one of its keys. */
    Rows only(int index) {
        if (size() == 1) {
            return this;
        }
        Query one = new Query(query.table(), List.of(query.keys().get(index)));
        int[] at = problem == null ? new int[] {rowAt[index]} : NO_ROW;
        return new Rows(one, version, stale, local, columns, cells, at, problem);
    }

    Columns layout() {
        return columns;
    }

    private void requireAnswer() {
        if (problem != null && !isNoTable()) {
            throw failure().orElseThrow().here();
        }
    }

    /** 0 if the table is missing. */
    public long version() {
        requireAnswer();
        return version;
    }

    /** Whether the copy has not been known to be current for 5 s. */
    public boolean stale() {
        requireAnswer();
        return stale;
    }

    /** Whether the answer came from a table in this process, and not over the network. */
    public boolean local() {
        return local;
    }

    /** May be empty if no key was found. */
    public List<String> columns() {
        requireAnswer();
        return columns.names();
    }

    /** The number of keys that were asked for. */
    public int size() {
        return query.keys().size();
    }

    public boolean found(int index) {
        if (problem == null) {
            return rowAt[index] != ABSENT;
        }
        requireAnswer();
        Objects.checkIndex(index, size());
        return false;
    }

    /** One cell, by its column's name in any letter case, or null if that key has no row. */
    public @Nullable String value(int index, String column) {
        List<String> names = columns.names();
        int position = Columns.find(names, column);
        if (position < 0 && !names.isEmpty()) {
            throw new IllegalArgumentException(
                    "There is no column '" + column + "' at version " + version + ". The columns are " + names + ".");
        }
        return value(index, position);
    }

    /** One cell, by its place in {@link #columns()}, or null if that key has no row. */
    public @Nullable String value(int index, int column) {
        if (!columns.names().isEmpty()) {
            Objects.checkIndex(column, columns.names().size());
        }
        return found(index) ? columns.cell(column, query.keys().get(index), cells, rowAt[index]) : null;
    }

    /** A whole row, with its columns in the table's order. */
    public Optional<Map<String, String>> row(int index) {
        if (!found(index)) {
            return Optional.empty();
        }
        BinaryReader reader = new BinaryReader(cells, rowAt[index], cells.length);
        Map<String, String> row = new LinkedHashMap<>();
        for (int column = 0; column < columns.names().size(); column++) {
            row.put(
                    columns.names().get(column),
                    column == columns.keyColumn() ? query.keys().get(index) : reader.text());
        }
        return Optional.of(row);
    }
}
