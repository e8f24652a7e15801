package almanac.format.keyed;

import static java.util.Objects.requireNonNull;

import almanac.format.cells.Columns;
import almanac.format.cells.Projection;
import almanac.format.cells.Row;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The <em>places</em> of one key that edits hold: the row's presence or absence, and some of its cells. Every other
 * place follows the file. {@link EntryBytes} has the stored form. Nobody changes the arrays.
 *
 * @param version the last edit of the key
 * @param rowVersion the put that holds the presence, or the last clear. For a deletion, a version that no deletion of
 *     its unbroken series precedes, and that no put or clear follows
 * @param cellVersions for each cell, the edit that holds it, or 0
 * @param cells null where the file's cell shows. A row that the file lacks keeps copies here of those that aren't held
 * @param tags its {@link EntryTags}, as they are stored. An edit makes an entry that has none
 */
public record Entry(
        long version, Presence presence, long rowVersion, long[] cellVersions, byte[] @Nullable [] cells, byte[] tags) {
    static final byte[] NO_TAGS = new byte[0];

    public Entry(long version, Presence presence, long rowVersion, long[] cellVersions, byte[] @Nullable [] cells) {
        this(version, presence, rowVersion, cellVersions, cells, NO_TAGS);
    }

    public Entry tagged(byte[] next) {
        return new Entry(version, presence, rowVersion, cellVersions, cells, next);
    }

    public enum Presence {
        /** The row is there if the file has it, or if any of its cells is held. */
        FREE,
        PRESENT,
        ABSENT
    }

    public static Entry put(long version, Row row) {
        long[] versions = new long[row.cells().length];
        Arrays.fill(versions, version);
        return new Entry(version, Presence.PRESENT, version, versions, row.cells());
    }

    /**
     * A put that follows this entry. It leaves the cells of removed columns as they were, with their edits, for an undo to bring back.
     *
     * @param row has a cell for every stored one
     */
    public Entry followedByPut(long putVersion, Row row, @Nullable Row file, Projection projection) {
        Entry put =
                put(putVersion, projection.removesAny() ? new Row(row.cells().clone()) : row);
        for (int cell = 0; projection.removesAny() && cell < cells.length; cell++) {
            if (projection.removes(cell)) {
                put.cellVersions[cell] = cellVersions[cell];
                put.cells[cell] = cells[cell] != null ? cells[cell] : (file != null ? file : row).cells()[cell];
            }
        }
        return put;
    }

    /** {@code sinceVersion} is its {@link #rowVersion}. */
    public static Entry delete(long version, long sinceVersion, int cellCount) {
        return new Entry(version, Presence.ABSENT, sinceVersion, new long[cellCount], new byte[cellCount][]);
    }

    /** Holds nothing. At version 0, it stands for a key without an entry. */
    public static Entry clear(long version, int cellCount) {
        return new Entry(version, Presence.FREE, version, new long[cellCount], new byte[cellCount][]);
    }

    /** This entry with some cells, given by position, held from a version on. */
    public Entry patch(long patchVersion, Map<Integer, byte[]> changes) {
        byte[][] patched = cells.clone();
        long[] versions = cellVersions.clone();
        changes.forEach((cell, value) -> {
            patched[cell] = value;
            versions[cell] = patchVersion;
        });
        return new Entry(patchVersion, presence, rowVersion, versions, patched);
    }

    /** A deletion that follows this entry. A put or a clear up to {@code forgotten} may have left no entry. */
    public Entry deleted(long deleteVersion, long forgotten) {
        long since = presence == Presence.ABSENT ? rowVersion : Math.max(rowVersion, forgotten);
        return delete(deleteVersion, since, cells.length);
    }

    /** This deletion, applied to an entry that comes back. It repeats that one, unless a put or a clear after the base ended it. */
    public Entry deletionOver(Entry restored, long base) {
        boolean repeats = restored.presence == Presence.ABSENT && rowVersion <= base;
        return delete(version, repeats ? restored.rowVersion : version, restored.cells.length);
    }

    /** The last put, delete or clear, or 0. */
    public long rowEditedAt() {
        return presence == Presence.ABSENT ? version : rowVersion;
    }

    public boolean holds(int cell) {
        return cellVersions[cell] > 0;
    }

    public boolean holdsAnything() {
        for (long cellVersion : cellVersions) {
            if (cellVersion > 0) {
                return true;
            }
        }
        return presence != Presence.FREE;
    }

    /** Whether it is a row by itself, whatever the file has. */
    public boolean isWhole() {
        for (byte[] cell : cells) {
            if (cell == null) {
                return false;
            }
        }
        return presence != Presence.ABSENT && holdsAnything();
    }

    /** The table's row, given the file's. */
    public @Nullable Row over(@Nullable Row file) {
        if (isWhole()) {
            return new Row(cells);
        }
        return presence == Presence.ABSENT || file == null ? null : new Row(filledFrom(file).cells);
    }

    /** With copies of a row's cells wherever it has none. */
    public Entry filledFrom(Row row) {
        byte[][] filled = cells.clone();
        for (int cell = 0; cell < filled.length; cell++) {
            filled[cell] = filled[cell] != null ? filled[cell] : row.cells()[cell];
        }
        return new Entry(version, presence, rowVersion, cellVersions, filled, tags);
    }

    /** In other columns, each of which has its position in these among the sources, or -1. A whole row stays one. */
    public Entry moved(int[] sources) {
        byte[] unheld = isWhole() ? new byte[0] : null;
        return new Entry(
                version,
                presence,
                rowVersion,
                Arrays.stream(sources)
                        .mapToLong(cell -> cell < 0 ? 0 : cellVersions[cell])
                        .toArray(),
                Arrays.stream(sources)
                        .mapToObj(cell -> cell < 0 ? unheld : cells[cell])
                        .toArray(byte[][]::new),
                tags);
    }

    /** With only the cells that a table shows, in their positions there. */
    public Entry shown(Columns columns) {
        return columns.projection().removesAny()
                ? moved(IntStream.range(0, columns.schema().cellCount())
                        .map(columns.projection()::storedCell)
                        .toArray())
                : this;
    }

    /** The value of a cell that is held. */
    public byte[] cell(int cell) {
        return requireNonNull(cells[cell]);
    }

    public Value encode() {
        return new Value(
                presence == Presence.ABSENT ? Layer.Kind.DELETES : Layer.Kind.INSERTS, EntryBytes.encode(this));
    }
}
