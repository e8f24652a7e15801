package almanac.engine.simulation;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * A table of two rows whose columns have ids of the test's own. Every patch is of the one row, and every merge of the other. Cells of
 * removed columns stay until a file replaces them.
 */
final class HiddenColumns {
    /** Of the columns that the table shows, by id. */
    final Map<String, String> names = new TreeMap<>();

    final Map<String, String> filed = new HashMap<>();
    final Map<String, String> patched = new HashMap<>();
    final Map<String, String> merged = new HashMap<>();
    /** The columns for which the merges stand. */
    final Set<String> standing = new HashSet<>();

    HiddenColumns copy() {
        HiddenColumns copy = new HiddenColumns();
        copy.names.putAll(names);
        copy.filed.putAll(filed);
        copy.patched.putAll(patched);
        copy.merged.putAll(merged);
        copy.standing.addAll(standing);
        return copy;
    }

    List<String> ids() {
        return List.copyOf(names.keySet());
    }

    void show(Map<String, String> next) {
        names.clear();
        names.putAll(next);
    }

    /** A whole file brings these two rows. */
    void meetFile(Map<String, String> patchedRow, Map<String, String> mergedRow) {
        filed.clear();
        filed.putAll(patchedRow);
        filed.keySet().retainAll(names.keySet());
        patched.keySet().retainAll(names.keySet());
        standing.retainAll(names.keySet());
        merged.keySet().retainAll(standing);
        names.keySet().forEach(id -> merged.putIfAbsent(id, mergedRow.getOrDefault(id, "")));
    }

    void merge(Map<String, String> row) {
        row.keySet().stream().filter(names::containsKey).forEach(id -> {
            standing.add(id);
            merged.put(id, row.get(id));
        });
    }

    Map<String, String> patchedRow() {
        Map<String, String> cells = new HashMap<>(filed);
        cells.putAll(patched);
        return byName(cells);
    }

    <T> Map<String, T> shownOf(Map<String, T> byId) {
        Map<String, T> shown = new TreeMap<>();
        names.forEach((id, name) -> shown.compute(name, (_, _) -> byId.get(id)));
        return shown;
    }

    Map<String, String> byName(Map<String, String> cells) {
        Map<String, String> row = shownOf(cells);
        names.values().forEach(name -> row.putIfAbsent(name, ""));
        return row;
    }
}
