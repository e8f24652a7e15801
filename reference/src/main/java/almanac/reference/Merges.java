package almanac.reference;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The last merge of each key, among those that came since a table's last replace or that this one kept. */
public record Merges(Map<String, Row> byKey) {
    public static final Merges NONE = new Merges(Map.of());

    /**
     * @param cells in those of the table's columns that the merge had. Null for a removal
     * @param version the merge's
     * @param mayBeForgotten whether its hours may have been over at a replace or a purge that showed nothing of it
     */
    public record Row(@Nullable Map<String, String> cells, long version, boolean mayBeForgotten) {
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
            return new Row(all, later.version, later.mayBeForgotten);
        }

        /** Those of removed columns stay, since an undo can bring such a column back after a repeat. */
        Row within(Collection<String> columns) {
            if (cells == null) {
                return this;
            }
            Map<String, String> left = new TreeMap<>(cells);
            left.keySet().removeIf(name -> !columns.contains(name) && !Place.isRemoved(name));
            return new Row(left, version, mayBeForgotten);
        }
    }

    /** One merge, which names those keys. */
    public static Merges of(long version, Collection<String> keys, Incoming.Rows rows) {
        Map<String, Row> byKey = new HashMap<>();
        keys.forEach(key -> byKey.put(key, new Row(rows.row(key), version, false)));
        return new Merges(byKey);
    }

    /** With later merges, each of which goes on standing for the cells that it carries on from one of these. */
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
        next.replaceAll(
                (_, row) -> new Row(Edited.not(row.cells()).renamed(names).row(), row.version(), row.mayBeForgotten()));
        return new Merges(next);
    }

    public Merges without(Predicate<String> keys) {
        Map<String, Row> next = new HashMap<>(byKey);
        next.keySet().removeIf(keys);
        return new Merges(next);
    }

    /** Notes that the table may have forgotten some rows, since their hours may be over. */
    public Merges doubting(Predicate<Row> mayBeForgotten) {
        Map<String, Row> next = new HashMap<>(byKey);
        next.replaceAll((_, row) -> mayBeForgotten.test(row) ? new Row(row.cells(), row.version(), true) : row);
        return new Merges(next);
    }
}
