package almanac.engine.simulation;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Which column has each name, be it one that the table has lost. A column is an object that equals no other. */
record ColumnIds(Map<String, Object> byName) {
    static final ColumnIds NONE = new ColumnIds(Map.of());

    Object of(String name) {
        return byName.get(name);
    }

    /** Null if it has none. */
    String nameOf(Object column) {
        return byName.keySet().stream()
                .filter(name -> of(name).equals(column))
                .findAny()
                .orElse(null);
    }

    /** With new columns for the table's names that have none. */
    ColumnIds naming(Model table) {
        Map<String, Object> next = new HashMap<>(byName);
        namesOf(table).forEach(name -> next.putIfAbsent(name, new Object()));
        return new ColumnIds(next);
    }

    ColumnIds renamed(Map<String, String> renames) {
        Map<String, Object> next = new HashMap<>(byName);
        next.keySet().removeAll(renames.keySet());
        renames.forEach((from, to) -> next.put(to, of(from)));
        return new ColumnIds(next);
    }

    /** A restore gives the table's columns their names back. One that is in their way takes a free name. */
    Map<String, String> back(Model table, ColumnIds then, Model source) {
        Map<String, String> back = new TreeMap<>();
        Set<String> taken = namesOf(table);
        for (String name : namesOf(source)) {
            String present = nameOf(then.of(name));
            if (present != null && !present.equals(name) && taken.contains(present)) {
                back.put(present, name);
            }
        }
        taken.addAll(namesOf(source));
        for (String name : namesOf(table)) {
            if (back.containsValue(name) && !back.containsKey(name)) {
                String free = name + " (added since)";
                for (int number = 2; !taken.add(free); number++) {
                    free = name + " (added since " + number + ")";
                }
                back.put(name, free);
            }
        }
        return back;
    }

    /** With the source's columns under those of its names that the table lacks. */
    ColumnIds returning(Model table, ColumnIds then, Model source) {
        Map<String, Object> next = new HashMap<>(byName);
        Set<String> names = namesOf(source);
        names.removeAll(namesOf(table));
        names.forEach(name -> next.values().remove(then.of(name)));
        names.forEach(name -> next.put(name, then.of(name)));
        return new ColumnIds(next);
    }

    private static Set<String> namesOf(Model table) {
        Set<String> names = new TreeSet<>(table.columns());
        if (table.exists()) {
            names.add(table.key());
        }
        return names;
    }
}
