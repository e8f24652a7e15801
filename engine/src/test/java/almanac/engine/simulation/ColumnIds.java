package almanac.engine.simulation;

import almanac.format.cells.Schema;
import almanac.format.snapshot.Table;
import almanac.reference.Place;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Which column each of a table's names means, the key's too. A table's first columns are known by their names, so a table that is made
 * again has the same ones.
 *
 * @param isAsSent whether its file came with just these columns, and none has come or gone since
 * @param spelling its names as the table spells them, once it is committed. An undo may have nothing else to take back
 */
record ColumnIds(Map<String, String> byName, boolean isAsSent, List<String> spelling) {
    static final ColumnIds NONE = new ColumnIds(Map.of(), true);

    ColumnIds(Map<String, String> byName, boolean isAsSent) {
        this(byName, isAsSent, List.of());
    }

    static ColumnIds first(Model table) {
        Map<String, String> ids = new TreeMap<>();
        table.names().forEach(name -> ids.put(name, "first " + name));
        return new ColumnIds(ids, true);
    }

    /** Of columns that a version has {@code names} for, by id. */
    static ColumnIds of(Map<String, String> names, boolean isAsSent) {
        Map<String, String> ids = new TreeMap<>();
        names.forEach((id, name) -> ids.put(name, id));
        return new ColumnIds(ids, isAsSent);
    }

    static String added(String name, long version) {
        return name + " of " + version;
    }

    String of(String name) {
        return byName.get(name);
    }

    boolean has(String id) {
        return byName.containsValue(id);
    }

    /** In a map of the caller's own. */
    Map<String, String> names() {
        Map<String, String> names = new TreeMap<>();
        byName.forEach((name, id) -> names.put(id, name));
        return names;
    }

    ColumnIds spelledAs(Table saved) {
        return new ColumnIds(byName, isAsSent, saved.exists() ? saved.schema().columns() : List.of());
    }

    /** As {@link #names}, in the table's spelling. */
    Map<String, String> spelledNames() {
        Map<String, String> names = names();
        spelling.stream()
                .filter(name -> byName.containsKey(Schema.fold(name)))
                .forEach(name -> names.put(of(Schema.fold(name)), name));
        return names;
    }

    /** For each of its names, the one that the column has among others, or that of a removed column. */
    Map<String, String> namesIn(ColumnIds others) {
        Map<String, String> theirs = others.names();
        Map<String, String> names = new HashMap<>();
        byName.forEach((name, id) -> names.put(name, theirs.getOrDefault(id, Place.REMOVED + id)));
        return names;
    }

    /** As {@link #namesIn}, with the names of its removed columns that the others have. */
    Map<String, String> namesReturningIn(ColumnIds others) {
        Map<String, String> names = namesIn(others);
        others.byName.forEach((name, id) -> names.putIfAbsent(Place.REMOVED + id, name));
        return names;
    }

    /** As {@link #namesIn}, where a file takes the others away. Their edits then count, so they keep a name, and another column may have theirs. */
    Map<String, String> namesMeeting(ColumnIds next) {
        Map<String, String> names = namesIn(next);
        names.replaceAll((name, other) -> Place.isRemoved(other) ? name + " (going)" : other);
        return names;
    }

    /** Of two columns with one name, that among the newer takes a free one. */
    static Map<String, String> withFreeNames(Map<String, String> names, Collection<String> newer) {
        Set<String> all = new TreeSet<>(names.values());
        Map<String, String> free = new TreeMap<>(names);
        for (String id : newer) {
            String name = names.get(id);
            if (name != null
                    && names.keySet().stream()
                            .anyMatch(other -> !newer.contains(other) && name.equals(names.get(other)))) {
                free.put(id, name + " (added since)");
                for (int number = 2; !all.add(free.get(id)); number++) {
                    free.put(id, name + " (added since " + number + ")");
                }
            }
        }
        return free;
    }
}
