package almanac.checker.verify;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Which column each name stands for at each version. A removed column rests under its name, and one that comes under that name is the same. */
final class ColumnIds {
    /** A name without an entry is its own id. */
    private final NavigableMap<Long, Map<String, String>> ids = new TreeMap<>(Map.of(0L, Map.of()));

    /** The new name of each present column that had another at the source, whose columns are {@code then}. */
    Map<String, String> backTo(long source, List<String> then, long version, List<String> present) {
        Map<String, String> back = new HashMap<>();
        for (String name : present) {
            then.stream()
                    .filter(old -> !old.equals(name) && idOf(source, old).equals(idOf(version, name)))
                    .forEach(old -> back.put(name, old));
        }
        return back;
    }

    void rename(long version, Map<String, String> names) {
        Map<String, String> next = new HashMap<>(at(version - 1));
        names.keySet().forEach(from -> next.put(from, from + "@" + version));
        names.forEach((from, to) -> next.put(to, idOf(version - 1, from)));
        ids.put(version, next);
    }

    /** After the renames of a restore or an undo. The source's columns that the table lacks come back, wherever they rest. */
    void bringBack(long version, long source, List<String> lacking) {
        Map<String, String> next = new HashMap<>(at(version));
        for (String name : lacking) {
            String id = idOf(source, name);
            next.replaceAll((other, its) -> its.equals(id) ? other + "@" + version : its);
            next.put(name, id);
        }
        ids.put(version, next);
    }

    private String idOf(long version, String name) {
        return at(version).getOrDefault(name, name);
    }

    private Map<String, String> at(long version) {
        return Objects.requireNonNull(ids.floorEntry(version)).getValue();
    }
}
