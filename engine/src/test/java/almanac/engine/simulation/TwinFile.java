package almanac.engine.simulation;

import almanac.format.cells.Schema;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A file that a {@link TwinStory} may send. Each row has a cell for every name in {@link #COLUMNS}. Any other, as an undo
 * may make up, is sent with empty cells.
 *
 * @param rows by key, in the file's order
 */
record TwinFile(List<String> header, Map<String, Map<String, String>> rows) {
    static final String KEY = "id";
    static final List<String> COLUMNS = List.of("a", "b", "c", "d");
    static final TwinFile EMPTY = new TwinFile(List.of(KEY, "a", "b"), Map.of());

    /** Few, so that files and edits often agree. */
    static String anyValue(Dice dice) {
        return dice.oneOf("", "1", "2", "a longer value");
    }

    /** In the order of the keys, which is the same for both twins. */
    static TwinFile of(Export export) {
        Map<String, Map<String, String>> rows = new TreeMap<>();
        export.rows.stream().map(Model::fold).forEach(row -> {
            COLUMNS.forEach(column -> row.putIfAbsent(column, ""));
            rows.put(row.get(KEY), row);
        });
        return new TwinFile(
                Stream.concat(Stream.of(KEY), Model.cellNames(export.schema).stream())
                        .toList(),
                rows);
    }

    List<String> cellNames() {
        return header.stream().map(Schema::fold).filter(COLUMNS::contains).toList();
    }

    TwinFile under(List<String> names) {
        return new TwinFile(names, rows);
    }

    /** With that share of the keys dropped, or given new cells. */
    TwinFile changed(List<String> keys, double share, Dice dice) {
        Map<String, Map<String, String>> next = new LinkedHashMap<>(rows);
        keys.stream()
                .filter(_ -> dice.chance(share))
                .forEach(key -> next.compute(key, (_, _) -> dice.chance(0.25) ? null : anyRow(key, dice)));
        return new TwinFile(header, next);
    }

    TwinFile only(Predicate<String> keys) {
        Map<String, Map<String, String>> next = new LinkedHashMap<>(rows);
        next.keySet().removeIf(keys.negate());
        return new TwinFile(header, next);
    }

    /** Now and then in another order, or with a key twice. */
    List<Map<String, String>> lines(Dice dice) {
        List<Map<String, String>> lines =
                dice.chance(0.1) ? dice.shuffled(rows.values()) : new ArrayList<>(rows.values());
        while (!lines.isEmpty() && dice.chance(0.15)) {
            Map<String, String> row = dice.among(lines);
            lines.add(dice.below(lines.size() + 1), dice.chance(0.5) ? row : anyRow(row.get(KEY), dice));
        }
        lines.replaceAll(row -> {
            Map<String, String> marked = new TreeMap<>(row);
            marked.put(Csv.DELETE_COLUMN, dice.chance(0.25) ? "1" : "0");
            header.forEach(name -> marked.putIfAbsent(Schema.fold(name), ""));
            return marked;
        });
        return lines;
    }

    private static Map<String, String> anyRow(String key, Dice dice) {
        Map<String, String> row = new TreeMap<>(Map.of(KEY, key));
        COLUMNS.forEach(column -> row.put(column, anyValue(dice)));
        return row;
    }
}
