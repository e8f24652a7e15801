package almanac.engine.protocol;

import almanac.format.cells.Columns;
import almanac.format.cells.Schema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A table's columns under the names by which a file's sender knows them.
 *
 * @param table as they are now
 * @param names by id. They may include columns that have gone since
 */
record Naming(Columns table, Map<Long, String> names) {
    /**
     * Takes the first naming that has just the header's names, or else the first that has them all. So a header from before a change and one
     * from after it both find their columns, and one that fits either means the earlier.
     *
     * @param all those that the table has had since the upload's opening, oldest first
     * @param renames the names that the upload itself gives
     */
    static Naming of(Columns table, List<Map<Long, String>> all, Map<Long, String> renames, List<String> header) {
        Set<String> given = Schema.folded(renames.values().stream());
        for (Map<Long, String> names : all) {
            names.entrySet()
                    .removeIf(column ->
                            !renames.containsKey(column.getKey()) && given.contains(Schema.fold(column.getValue())));
            renames.forEach(names::replace);
        }
        if (all.size() == 1) {
            return new Naming(table, all.getFirst());
        }
        Set<String> sent = Schema.folded(header.stream());
        List<Map<Long, String>> covering = all.stream()
                .filter(names -> Schema.folded(names.values().stream()).containsAll(sent))
                .toList();
        return new Naming(
                table,
                Stream.concat(covering.stream().filter(names -> names.size() == sent.size()), covering.stream())
                        .findFirst()
                        .orElseGet(() -> mixed(all, sent)));
    }

    /** The first naming, with later names where the header has those and not the first. */
    private static Map<Long, String> mixed(List<Map<Long, String>> all, Set<String> sent) {
        Map<Long, String> names = new LinkedHashMap<>(all.getFirst());
        Set<String> taken = Schema.folded(names.values().stream());
        all.forEach(later -> later.forEach((id, name) -> {
            String known = names.get(id);
            if (sent.contains(Schema.fold(name))
                    && (known == null || !sent.contains(Schema.fold(known)))
                    && taken.add(Schema.fold(name))) {
                names.put(id, name);
            }
        }));
        return names;
    }

    /** In the order in which the table stores them. One that a restore has given another key since goes by its present names. */
    Schema schema() {
        List<Long> key = table.keyIds();
        if (!names.keySet().containsAll(key)) {
            return table.schema();
        }
        return Schema.of(
                Stream.concat(table.allIds().stream(), names.keySet().stream())
                        .distinct()
                        .filter(names::containsKey)
                        .map(names::get)
                        .toList(),
                key.stream().map(names::get).toList(),
                table.schema().match());
    }

    /** Those of the names that it has for other columns than these. */
    List<String> meaningOthers(Map<String, Long> idsByName) {
        List<String> used = List.copyOf(idsByName.keySet());
        List<Long> own = idsOf(used);
        return IntStream.range(0, used.size())
                .filter(at -> own.get(at) < Columns.NEW && !own.get(at).equals(idsByName.get(used.get(at))))
                .mapToObj(used::get)
                .toList();
    }

    /** A name that it lacks is that of a {@linkplain Columns#NEW new} column. */
    List<Long> idsOf(List<String> header) {
        Map<String, Long> byName = new HashMap<>();
        names.forEach((id, name) -> byName.put(Schema.fold(name), id));
        List<Long> ids = new ArrayList<>();
        header.forEach(name -> ids.add(byName.getOrDefault(Schema.fold(name), Columns.NEW + ids.size())));
        return ids;
    }
}
