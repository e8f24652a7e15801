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
    /** For a lookup that was not made. */
    private static final TableName NO_TABLE = new TableName("-", "-");

    private static final Rows NO_KEY =
            new Rows(new Query(NO_TABLE, List.of("")), 0, false, Columns.NONE, Rows.NO_CELLS, Rows.NO_ROW);

    /** @param index that of the slot's key */
    private record Part(Rows rows, int index) {}

    final int events;
    final @Nullable String[] keys;

    /** For the slots that a local table has answered straight away, with their keys' records. */
    final @Nullable LocalImage[] images;

    final byte[][] segments;
    final int[] records;
    final boolean[] areStale;

    /** The slots before this have their answers. */
    int answered;

    private final String[] names;

    /** For the other slots that have a key. Null while there is none. */
    private @Nullable Part @Nullable [] parts;

    Answers(String[] names, int events) {
        this.names = names;
        this.events = events;
        int slots = Math.multiplyExact(names.length, events);
        keys = new String[slots];
        images = new LocalImage[slots];
        segments = new byte[slots][];
        records = new int[slots];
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
            throw new IllegalArgumentException(
                    "The plan has no lookup named '" + lookup + "'. It has " + List.of(names) + ".");
        }
        int slot = step * events + event;
        if (slot >= answered) {
            throw new IllegalStateException("The lookup '" + lookup + "' must come earlier in the plan to be used.");
        }
        return slot;
    }

    @Nullable
    String value(int slot, String column) {
        LocalImage image = images[slot];
        if (image == null) {
            Part part = partOf(slot);
            int position = part.rows().columns().indexOf(column);
            return position < 0 ? null : part.rows().value(part.index(), position);
        }
        Columns columns = image.shape.columns();
        int position = records[slot] == Rows.ABSENT ? -1 : columns.names().indexOf(column);
        byte[] segment = segments[slot];
        return position < 0
                ? null
                : columns.cell(position, keyOf(slot), segment, Segment.cellsAt(segment, records[slot]));
    }

    long version(int slot) {
        LocalImage image = images[slot];
        return image == null ? partOf(slot).rows().version() : image.version;
    }

    Rows rows(int slot) {
        LocalImage image = images[slot];
        if (image == null) {
            Part part = partOf(slot);
            return part.rows().only(part.index());
        }
        int record = records[slot];
        return Rows.ofLocal(
                new Query(NO_TABLE, List.of(keyOf(slot))),
                image.version,
                areStale[slot],
                image.shape.columns(),
                segments[slot],
                record == Rows.ABSENT ? Rows.NO_ROW : new int[] {Segment.cellsAt(segments[slot], record)});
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
    private static int indexOf(String[] names, String name) {
        for (int index = 0; index < names.length; index++) {
            if (names[index] == name) {
                return index;
            }
        }
        return List.of(names).indexOf(name);
    }
}
