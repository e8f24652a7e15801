package almanac.reference;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The last merge of each key, among those that came since a table's last replace or that this one kept. */
public record Merges(Map<String, Row> byKey) {
    public static final Merges NONE = new Merges(Map.of());

    /**
     * @param cells in those of the table's columns that the merge had, or in which it carried on an earlier one's. Null for a removal
     * @param carried for each of the latter, the version of the merge that saved the cell
     * @param version the merge's
     * @param mayBeForgotten whether its hours may have been over at a replace or a purge that showed nothing of it
     */
    public record Row(
            @Nullable Map<String, String> cells, Map<String, Long> carried, long version, boolean mayBeForgotten) {
        /** Other cells are the file's, or empty. */
        @Nullable
        Map<String, String> over(@Nullable Map<String, String> fileRow, Collection<String> columns) {
            if (cells == null) {
                return null;
            }
            Map<String, String> row = new TreeMap<>();
            columns.forEach(
                    column -> row.put(column, cells.getOrDefault(column, fileRow == null ? "" : fileRow.get(column))));
            return row;
        }

        private Row carriedOnBy(Row later) {
            if (cells == null || later.cells == null) {
                return later;
            }
            Map<String, String> all = new TreeMap<>(cells);
            all.putAll(later.cells);
            Map<String, Long> versions = new TreeMap<>(later.carried);
            cells.keySet().stream()
                    .filter(name -> !later.cells.containsKey(name))
                    .forEach(name -> versions.put(name, carried.getOrDefault(name, version)));
            return new Row(all, versions, later.version, later.mayBeForgotten);
        }

        /** Without the cells that it has carried on from the merges of some versions. */
        Row notCarrying(LongPredicate versions) {
            return without(name -> carried.containsKey(name) && versions.test(carried.get(name)));
        }

        /** Those of removed columns stay, since an undo can bring such a column back after a repeat. */
        Row within(Collection<String> columns) {
            return without(name -> !columns.contains(name) && !Place.isRemoved(name));
        }

        private Row without(Predicate<String> columns) {
            if (cells == null) {
                return this;
            }
            Map<String, String> left = new TreeMap<>(cells);
            left.keySet().removeIf(columns);
            Map<String, Long> versions = new TreeMap<>(carried);
            versions.keySet().removeIf(columns);
            return new Row(left, versions, version, mayBeForgotten);
        }
    }

    /** One merge, which names those keys. */
    public static Merges of(long version, Collection<String> keys, Incoming.Rows rows) {
        Map<String, Row> byKey = new HashMap<>();
        keys.forEach(key -> byKey.put(key, new Row(rows.row(key), Map.of(), version, false)));
        return new Merges(byKey);
    }

    /** With later merges, which carry on the cells of these in the columns that they lack. Each cell keeps its own merge's version. */
    public Merges carriedOnBy(Merges later) {
        Map<String, Row> next = new HashMap<>(byKey);
        later.byKey.forEach((key, row) -> next.merge(key, row, Row::carriedOnBy));
        return new Merges(next);
    }

    /** A key's row once these merges have been put into a file. */
    public @Nullable Map<String, String> rowOver(
            String key, @Nullable Map<String, String> fileRow, Collection<String> columns) {
        Row row = byKey.get(key);
        return row == null ? fileRow : row.over(fileRow, columns);
    }

    /** With later merges in their place. */
    public Merges then(Merges later) {
        Map<String, Row> next = new HashMap<>(byKey);
        next.putAll(later.byKey);
        return new Merges(next);
    }

    public Merges renamed(Map<String, String> names) {
        Map<String, Row> next = new HashMap<>(byKey);
        next.replaceAll((_, row) -> {
            Map<String, Long> carried = new TreeMap<>();
            row.carried().forEach((name, version) -> carried.put(names.getOrDefault(name, name), version));
            return new Row(Edited.not(row.cells()).renamed(names).row(), carried, row.version(), row.mayBeForgotten());
        });
        return new Merges(next);
    }

    /** Without the cells that they have carried on from the merges of some versions. */
    public Merges notCarrying(LongPredicate versions) {
        Map<String, Row> next = new HashMap<>(byKey);
        next.replaceAll((_, row) -> row.notCarrying(versions));
        return new Merges(next);
    }

    /** For each cell that they carry on in some columns, the version of its own merge. */
    public LongStream carriedIn(Predicate<String> columns) {
        return byKey.values().stream()
                .flatMap(row -> row.carried().entrySet().stream())
                .filter(cell -> columns.test(cell.getKey()))
                .mapToLong(Map.Entry::getValue);
    }

    /** Of all the merges that they have a row or a cell of. */
    public LongStream versions() {
        return byKey.values().stream()
                .flatMap(row -> Stream.concat(Stream.of(row.version()), row.carried().values().stream()))
                .mapToLong(Long::longValue);
    }

    public Merges without(Predicate<String> keys) {
        Map<String, Row> next = new HashMap<>(byKey);
        next.keySet().removeIf(keys);
        return new Merges(next);
    }

    /** Notes that the table may have forgotten some rows, since their hours may be over. */
    public Merges doubting(Predicate<Row> mayBeForgotten) {
        Map<String, Row> next = new HashMap<>(byKey);
        next.replaceAll(
                (_, row) -> mayBeForgotten.test(row) ? new Row(row.cells(), row.carried(), row.version(), true) : row);
        return new Merges(next);
    }
}
