package almanac.client;

import java.util.List;
import java.util.Locale;

/**
 * A table's columns, which tables that have the same may share.
 *
 * @param keyColumn the column whose cell rows leave out, since it is the key that was asked for; -1 if they have every cell
 * @param digest what nodes call these columns, or 0
 */
record Columns(List<String> names, int keyColumn, long digest) {
    static final Columns NONE = whole(List.of());

    static Columns whole(List<String> names) {
        return new Columns(names, -1, 0);
    }

    /** The place of a name in any letter case, as the cluster compares them, or -1. */
    static int find(List<String> names, String name) {
        int exact = names.indexOf(name);
        if (exact >= 0) {
            return exact;
        }
        String lowered = name.toLowerCase(Locale.ROOT);
        for (int column = 0; column < names.size(); column++) {
            if (names.get(column).toLowerCase(Locale.ROOT).equals(lowered)) {
                return column;
            }
        }
        return -1;
    }

    /** @param cells has the row's from {@code at}, each as a {@link BinaryReader} text */
    String cell(int column, String key, byte[] cells, int at) {
        if (column == keyColumn) {
            return key;
        }
        BinaryReader row = new BinaryReader(cells, at, cells.length);
        row.skipTexts(keyColumn >= 0 && keyColumn < column ? column - 1 : column);
        return row.text();
    }

    int cellsInRow() {
        return keyColumn < 0 ? names.size() : names.size() - 1;
    }
}
