package almanac.reference;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One key of a table, and the places that its edits hold. Each edit is told the key's row in the last file.
 *
 * @param row the table's
 * @param places by column, or by {@link Place#ROW}
 * @param met the places as the last upload that met the key left them
 * @param editedAt the version of the last edit
 * @param replacedAt that of the last put, delete or clear
 */
public record Edited(
        @Nullable Map<String, String> row,
        Map<String, Place> places,
        Map<String, Place> met,
        Deletion deletion,
        long editedAt,
        long replacedAt) {
    /** A key that follows the file. */
    public static Edited not(@Nullable Map<String, String> fileRow) {
        return new Edited(fileRow, Map.of(), Map.of(), Deletion.NONE, 0, 0);
    }

    /** @param whole has every column of the table */
    public Edited put(long version, Map<String, String> whole, @Nullable Map<String, String> fileRow) {
        Map<String, Place> held = written(version, whole, fileRow);
        held.put(Place.ROW, written(version, Place.ROW, whole, fileRow));
        return new Edited(whole, held, met, Deletion.endedAt(version), version, version);
    }

    /** The row must be there. */
    public Edited patch(long version, Map<String, String> cells, @Nullable Map<String, String> fileRow) {
        Map<String, String> patched = new TreeMap<>(Objects.requireNonNull(row));
        patched.putAll(cells);
        return new Edited(patched, written(version, cells, fileRow), met, deletion, version, replacedAt);
    }

    public Edited delete(long version, @Nullable Map<String, String> fileRow) {
        Map<String, Place> held = Map.of(Place.ROW, written(version, Place.ROW, null, fileRow));
        return new Edited(null, held, met, deletion.saved(fileRow == null), version, version);
    }

    public Edited clear(long version, @Nullable Map<String, String> fileRow) {
        return new Edited(fileRow, Map.of(), met, Deletion.endedAt(version), version, version);
    }

    /** As if the edits after a version had been made over that row of the file, and no upload had met them yet. */
    public Edited madeOver(@Nullable Map<String, String> fileRow, long after) {
        Map<String, Place> held = new TreeMap<>(places);
        held.replaceAll((name, place) -> place.version() > after
                ? Place.written(place.value(), place.version(), Place.valueIn(fileRow, name))
                : place);
        Deletion saved = isDeletion() && editedAt > after ? deletion.saved(fileRow == null) : deletion;
        return new Edited(row, held, after == 0 ? Map.of() : met, saved, editedAt, replacedAt);
    }

    public boolean isHeld() {
        return !places.isEmpty();
    }

    public boolean isDeletion() {
        return isHeld() && row == null;
    }

    public boolean clashes() {
        return columnsAndRow().anyMatch(name -> requireNonNull(places.get(name)).clashes());
    }

    /** The columns that the table shows, and whose cells are held. */
    public Set<String> columns() {
        return columnsAndRow().filter(name -> !name.equals(Place.ROW)).collect(Collectors.toCollection(TreeSet::new));
    }

    /** Whether it is among the table's held edits. An edit of a removed column is only while it keeps a row that the file lacks. */
    public boolean isListed(@Nullable Map<String, String> fileRow) {
        return columnsAndRow().findAny().isPresent() || (isHeld() && fileRow == null);
    }

    public Edited withoutRemovedColumns() {
        Map<String, Place> held = new TreeMap<>(places);
        held.keySet().removeIf(Place::isRemoved);
        Map<String, Place> asMet = new TreeMap<>(met);
        asMet.keySet().removeIf(Place::isRemoved);
        return new Edited(row, held, asMet, deletion, editedAt, replacedAt);
    }

    /** After a removed column has come back. Its edit is next compared with the cell that the file has by now. */
    public Edited withCellBack(String column, @Nullable String filedAtRemoval, @Nullable String filed) {
        Map<String, Place> held = new TreeMap<>(places);
        held.computeIfPresent(column, (_, place) -> place.passedBy(filedAtRemoval, filed));
        return new Edited(row, held, met, deletion, editedAt, replacedAt);
    }

    public Edited withRow(@Nullable Map<String, String> other) {
        return new Edited(other, places, met, deletion, editedAt, replacedAt);
    }

    private Stream<String> columnsAndRow() {
        return places.keySet().stream().filter(name -> !Place.isRemoved(name));
    }

    /** @param names the new name of each column that gets one */
    public Edited renamed(Map<String, String> names) {
        return new Edited(
                row == null ? null : renamed(row, names),
                renamed(places, names),
                renamed(met, names),
                deletion,
                editedAt,
                replacedAt);
    }

    /** With these places over a row, whose cells are empty in columns that it lacks. */
    Edited over(
            @Nullable Map<String, String> beneath,
            Collection<String> columns,
            Map<String, Place> held,
            Map<String, Place> asMet,
            Deletion remembered) {
        boolean deleted = held.values().stream().anyMatch(place -> place.has(null));
        Map<String, String> next = deleted ? null : beneath;
        if (!deleted && !held.isEmpty()) {
            Map<String, String> below = Objects.requireNonNull(beneath);
            next = new TreeMap<>();
            for (String column : columns) {
                Place place = held.get(column);
                next.put(column, place == null ? below.getOrDefault(column, "") : place.value());
            }
        }
        return new Edited(
                next, held, asMet, deleted ? remembered : Deletion.endedAt(deletion.since()), editedAt, replacedAt);
    }

    private Map<String, Place> written(long version, Map<String, String> cells, @Nullable Map<String, String> fileRow) {
        Map<String, Place> held = new TreeMap<>(places);
        cells.keySet().forEach(column -> held.put(column, written(version, column, cells, fileRow)));
        return held;
    }

    private static Place written(
            long version, String place, @Nullable Map<String, String> row, @Nullable Map<String, String> fileRow) {
        return Place.written(Place.valueIn(row, place), version, Place.valueIn(fileRow, place));
    }

    private static <T> Map<String, T> renamed(Map<String, T> byColumn, Map<String, String> names) {
        Map<String, T> renamed = new HashMap<>();
        byColumn.forEach((column, value) -> renamed.put(names.getOrDefault(column, column), value));
        return renamed;
    }
}
