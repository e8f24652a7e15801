package almanac.server.csv;

import java.util.regex.Pattern;

/**
 * Makes text safe to open in a spreadsheet, with an apostrophe before whatever it could run as a formula. Quotes don't
 * protect a cell from a program that is set to another separator than the comma: that begins a new cell at each of its
 * separators and at each line break.
 */
public final class InertCells {
    private static final String BREAKS = ";|\t\r\n\013\f\205\u2028\u2029";
    /** With their full-width forms, which East Asian editions take for the same. */
    private static final String FORMULA_STARTS = "=+-@＝＋－＠";

    private static final Pattern SIGNED_NUMBER = Pattern.compile(" *[-+](\\d++(\\.\\d++)?|\\.\\d++)([eE][-+]?\\d++)?");

    private InertCells() {}

    /**
     * @param runsOn whether it is the first of several cells in its line. Read with semicolons, the line is one cell
     *     that starts with it, so that even a signed number can begin a formula
     */
    public static String of(String cell, boolean runsOn) {
        if (!runsOn && SIGNED_NUMBER.matcher(cell).matches()) {
            return cell;
        }
        StringBuilder inert = new StringBuilder(cell.length());
        boolean atStart = true;
        for (int at = 0; at < cell.length(); ) {
            int character = cell.codePointAt(at);
            if (atStart && FORMULA_STARTS.indexOf(character) >= 0) {
                inert.append('\'');
            }
            inert.appendCodePoint(character);
            atStart = BREAKS.indexOf(character) >= 0 || (atStart && mayBeSkipped(character));
            at += Character.charCount(character);
        }
        return inert.toString();
    }

    private static boolean mayBeSkipped(int character) {
        return character == '"'
                || Character.isSpaceChar(character)
                || Character.isISOControl(character)
                || Character.getType(character) == Character.FORMAT;
    }
}
