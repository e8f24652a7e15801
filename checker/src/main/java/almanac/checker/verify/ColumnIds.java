package almanac.checker.verify;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/** Which column each name stands for at each version. One that is added under an old name is another. */
final class ColumnIds {
    /** A name without an entry is its own id. */
    private final NavigableMap<Long, Map<String, String>> ids = new TreeMap<>(Map.of(0L, Map.of()));

    /** For each present column whose name is not its own at the source, that name, or one that no file has. */
    Map<String, String> backTo(long source, List<String> then, long version, List<String> present) {
        Map<String, String> back = new HashMap<>();
        for (String name : present) {
            back.put(
                    name,
                    nameAt(source, then, idOf(version, name)).orElse(then.contains(name) ? name + " (going)" : name));
        }
        back.entrySet().removeIf(names -> names.getKey().equals(names.getValue()));
        return back;
    }

    /** The name among a version's columns of the one that had that name at an earlier version. */
    Optional<String> follow(String name, long earlier, long version, List<String> present) {
        return nameAt(version, present, idOf(earlier, name));
    }

    /** @param present empty if the file makes the table */
    void replace(long version, List<String> present, Map<String, String> renames, List<String> columns) {
        Map<String, String> next = new HashMap<>();
        columns.forEach(name -> next.put(name, present.isEmpty() ? name : name + "@" + version));
        present.forEach(name -> next.replace(renames.getOrDefault(name, name), idOf(version - 1, name)));
        ids.put(version, next);
    }

    /** A drop brings back version 0. */
    void bringBack(long version, long source) {
        ids.put(version, at(source));
    }

    private Optional<String> nameAt(long version, List<String> columns, String id) {
        return columns.stream().filter(name -> idOf(version, name).equals(id)).findAny();
    }

    private String idOf(long version, String name) {
        return at(version).getOrDefault(name, name);
    }

    private Map<String, String> at(long version) {
        return Objects.requireNonNull(ids.floorEntry(version)).getValue();
    }
}
