package almanac.format.cells;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Makes text safe to open in a spreadsheet, with an apostrophe before whatever it could run as a formula. Quotes don't
 * protect a cell from a program that is set to another separator than the comma: that begins a new cell at each of its
 * separators and at each line break.
 *
 * <p>A cell's own apostrophes before such a sign get one more, unless they follow an ASCII letter or digit as in {@code 5'-0"}.
 * So no two cells look alike afterwards, and the web page can take the added ones out of a file without parsing it.
 */
public final class InertCells {
    private static final String BREAKS = ";|\t\r\n\013\f\205\u2028\u2029";
    /** With their full-width forms, which East Asian editions take for the same. */
    private static final String FORMULA_STARTS = "=+-@＝＋－＠";

    private static final Pattern SIGNED_NUMBER = Pattern.compile(" *[-+](\\d++(\\.\\d++)?|\\.\\d++)([eE][-+]?\\d++)?");

    private static final Pattern GUARD = Pattern.compile("'(?=[" + Pattern.quote(FORMULA_STARTS) + "])");

    private static final int MOST_TOLD_APART = 4;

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
        boolean atWord = false;
        boolean atApostrophes = false;
        for (int at = 0; at < cell.length(); ) {
            int character = cell.codePointAt(at);
            // Cut at spaces, a sign that stands alone is no formula.
            boolean mayRun = atStart || (atWord && !cell.startsWith(" ", at + 1));
            if ((mayRun || atApostrophes) && FORMULA_STARTS.indexOf(character) >= 0) {
                inert.append('\'');
            }
            inert.appendCodePoint(character);
            atStart = BREAKS.indexOf(character) >= 0 || (atStart && mayBeSkipped(character));
            atWord = character == ' ' || (atWord && mayBeSkipped(character));
            atApostrophes = character == '\'' && (atApostrophes || at == 0 || !continuesWord(cell.charAt(at - 1)));
            at += Character.charCount(character);
        }
        return inert.toString();
    }

    /** Whether a text is the cell, with some or all of the apostrophes that {@link #of} adds. A spreadsheet may drop one. */
    public static boolean standsFor(String text, String cell, boolean runsOn) {
        String inert = of(cell, runsOn);
        int inText = 0;
        int inCell = 0;
        for (int at = 0; at < inert.length(); at++) {
            boolean isAdded = inert.charAt(at) != cell.charAt(inCell);
            boolean isInText = inText < text.length() && text.charAt(inText) == inert.charAt(at);
            if (!isAdded && !isInText) {
                return false;
            }
            inText += isInText ? 1 : 0;
            inCell += isAdded ? 0 : 1;
        }
        return inText == text.length();
    }

    /** The text without any apostrophe that {@link #of} may have added. */
    public static String bare(String text) {
        return GUARD.matcher(text).replaceAll("");
    }

    /** The text without some, all or none of those apostrophes, the barest first. Past a few, only all or none. */
    public static List<String> partlyBare(String text) {
        String[] pieces = GUARD.split(text, -1);
        if (pieces.length - 1 > MOST_TOLD_APART) {
            return List.of(bare(text), text);
        }
        List<String> texts = List.of(pieces[0]);
        for (int next = 1; next < pieces.length; next++) {
            String piece = pieces[next];
            texts = texts.stream()
                    .flatMap(start -> Stream.of(start + piece, start + "'" + piece))
                    .toList();
        }
        return texts;
    }

    private static boolean continuesWord(char character) {
        return character < 128 && (character == '\'' || Character.isLetterOrDigit(character));
    }

    private static boolean mayBeSkipped(int character) {
        return character == '"'
                || Character.isSpaceChar(character)
                || Character.isISOControl(character)
                || Character.getType(character) == Character.FORMAT;
    }
}
