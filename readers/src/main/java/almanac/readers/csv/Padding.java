package almanac.readers.csv;

import almanac.engine.core.Problem;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Refuses the unquoted spaces around a cell that are likely to be padding, in whichever row they come: around a key, which no lookup
 * would find, under a name that has them too, and before quotes, which they keep from counting.
 *
 * @param names the header's cells as they are written
 */
record Padding(List<Cell> names) {
    private static final Pattern QUOTED_AFTER_SPACE = Pattern.compile("(?s)[ \t]+\"[^\"]*\"[ \t]*");
    private static final String CURE =
            " If they are padding, pass trim=true. If they belong to the values, pass trim=false.";

    static boolean isSpace(byte next) {
        return next == ' ' || next == '\t';
    }

    /** Every cell of every row must then be looked at. */
    boolean isInHeader() {
        return names.stream().anyMatch(Cell::padded);
    }

    /** Of the record that was just scanned in that text. */
    void check(RecordScanner row, byte[] text, int[] keyColumns) {
        for (int column = 0; column < names.size(); column++) {
            int start = row.starts[column];
            int end = start + row.lengths[column];
            if (end > start && (isSpace(text[start]) || isSpace(text[end - 1])) && !row.isQuoted(column)) {
                checkPadded(row, column, keyColumns);
            }
        }
    }

    private void checkPadded(RecordScanner row, int column, int[] keyColumns) {
        String cell = row.cell(column);
        if (cell.indexOf('"') > 0 && QUOTED_AFTER_SPACE.matcher(cell).matches()) {
            throw row.fault("spaces come before the quotes of " + Problem.quote(cell) + "." + CURE);
        }
        boolean isDoubtful = names.get(column).padded();
        for (int key : keyColumns) {
            isDoubtful |= key == column;
        }
        if (isDoubtful) {
            throw row.fault("the cell " + Problem.quote(cell) + " of column "
                    + Problem.quote(names.get(column).text().strip()) + " has spaces around it." + CURE);
        }
    }
}
