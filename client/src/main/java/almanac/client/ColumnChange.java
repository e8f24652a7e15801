package almanac.client;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Columns to add, remove and rename in one commit, for {@link Table#changeColumns}. Start from {@link #NONE}.
 *
 * @param removed by their present names
 * @param renamed from each present name to the new one
 */
public record ColumnChange(List<String> added, List<String> removed, Map<String, String> renamed) {
    public static final ColumnChange NONE = new ColumnChange(List.of(), List.of(), Map.of());

    public ColumnChange {
        added = List.copyOf(added);
        removed = List.copyOf(removed);
        renamed = Map.copyOf(renamed);
    }

    /** The column is new and empty, even if a removed one had its name. */
    public ColumnChange add(String column) {
        return new ColumnChange(with(added, column), removed, renamed);
    }

    /** A key column can't be removed. */
    public ColumnChange remove(String column) {
        return new ColumnChange(added, with(removed, column), renamed);
    }

    /** The column keeps its edits and its rule. */
    public ColumnChange rename(String column, String newName) {
        Map<String, String> names = new LinkedHashMap<>(renamed);
        names.put(column, newName);
        return new ColumnChange(added, removed, names);
    }

    private static List<String> with(List<String> names, String name) {
        List<String> all = new ArrayList<>(names);
        all.add(name);
        return all;
    }
}
