package almanac.client;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The answers to an {@link Enricher}'s batch, in arrays, since objects for each lookup would cost more than finding its row. A lookup's
 * <em>slot</em> is its step's number times the number of events, plus its event's. One thread at a time fills it.
 */
final class Answers {
    /** Only the error for a missing table names its query's, and that comes with a query of its own. */
    private static final TableName NO_TABLE = new TableName("-", "-");

    private static final Rows NO_KEY =
            new Rows(new Query(NO_TABLE, List.of("")), 0, false, Columns.NONE, Rows.NO_CELLS, Rows.NO_ROW);

    /** @param index that of the slot's key */
    private record Part(Rows rows, int index) {}

    final int events;
    final @Nullable String[] keys;

    /**
     * For the slots that a local table has answered straight away. All that is read later is copied here while it is in the cache, so no
     * answer holds on to a table.
     */
    final @Nullable Columns[] columns;

    final long[] versions;
    final byte[][] cells;
    final int[] rowAt;
    final boolean[] areStale;

    /** The slots before this have their answers. */
    int answered;

    private final List<String> names;

    /** For the other slots that have a key. Null while there is none. */
    private @Nullable Part @Nullable [] parts;

    Answers(List<String> names, int events) {
        this.names = names;
        this.events = events;
        int slots = Math.multiplyExact(names.size(), events);
        keys = new String[slots];
        columns = new Columns[slots];
        versions = new long[slots];
        cells = new byte[slots][];
        rowAt = new int[slots];
        areStale = new boolean[slots];
    }

    void set(int slot, Rows rows, int index) {
        if (parts == null) {
            parts = new Part[keys.length];
        }
        parts[slot] = new Part(rows, index);
    }

    void fail(int slot, Problem problem) {
        set(slot, Rows.failed(new Query(NO_TABLE, List.of("")), problem), 0);
    }

    int slotOf(String lookup, int event) {
        int step = indexOf(names, lookup);
        if (step < 0) {
            throw new IllegalArgumentException("The plan has no lookup named '" + lookup + "'. It has " + names + ".");
        }
        int slot = step * events + event;
        if (slot >= answered) {
            throw new IllegalStateException("The lookup '" + lookup + "' must come earlier in the plan to be used.");
        }
        return slot;
    }

    @Nullable
    String value(int slot, String column) {
        Columns layout = columns[slot];
        if (layout == null) {
            Part part = partOf(slot);
            int position = Columns.find(part.rows().columns(), column);
            return position < 0 ? null : part.rows().value(part.index(), position);
        }
        int position = rowAt[slot] == Rows.ABSENT ? -1 : Columns.find(layout.names(), column);
        return position < 0 ? null : layout.cell(position, keyOf(slot), cells[slot], rowAt[slot]);
    }

    long version(int slot) {
        return columns[slot] == null ? partOf(slot).rows().version() : versions[slot];
    }

    Rows rows(int slot) {
        Columns layout = columns[slot];
        if (layout == null) {
            Part part = partOf(slot);
            return part.rows().only(part.index());
        }
        Query query = new Query(NO_TABLE, List.of(keyOf(slot)));
        return Rows.ofLocal(query, versions[slot], areStale[slot], layout, cells[slot], new int[] {rowAt[slot]});
    }

    Optional<AlmanacClientException> failure(int event) {
        for (int slot = event; parts != null && slot < answered; slot += events) {
            Rows rows = partOf(slot).rows();
            if (rows.problem() != null && !rows.isNoTable()) {
                return rows.failure();
            }
        }
        return Optional.empty();
    }

    private Part partOf(int slot) {
        Part part = parts == null ? null : parts[slot];
        return part != null ? part : new Part(NO_KEY, 0);
    }

    private String keyOf(int slot) {
        return Objects.requireNonNull(keys[slot]);
    }

    @SuppressWarnings("ReferenceEquality") // Programs mostly use one constant for a name.
    private static int indexOf(List<String> names, String name) {
        for (int index = 0; index < names.size(); index++) {
            if (names.get(index) == name) {
                return index;
            }
        }
        return names.indexOf(name);
    }
}
