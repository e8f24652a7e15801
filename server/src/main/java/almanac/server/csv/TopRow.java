package almanac.server.csv;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A record near the top of a file, marked out before the separator is known.
 *
 * @param text its bytes with the line break
 * @param line where it starts
 * @param lines how many lines it takes
 * @param separators the possible separators that it has outside quotes
 * @param filled how many cells hold more than spaces, if all of those separate
 */
record TopRow(Slice text, int line, int lines, String separators, int filled) {
    /** The record that starts {@code text}, or null if it may go on past its end. */
    static @Nullable TopRow read(Slice text, int line, String possible, boolean endsFile) {
        byte[] bytes = text.array();
        StringBuilder separators = new StringBuilder();
        int lines = 1;
        int filled = 0;
        boolean cellFilled = false;
        boolean quoteOpens = true;
        boolean quoted = false;
        for (int at = text.from(); at < text.to(); at++) {
            byte next = bytes[at];
            if (next == '\r' && (at + 1 == text.to() ? !endsFile : bytes[at + 1] == '\n')) {
                continue;
            }
            if (RecordCutter.isLineBreak(next)) {
                if (!quoted) {
                    return new TopRow(
                            new Slice(bytes, text.from(), at + 1), line, lines, separators.toString(), filled);
                }
                lines++;
            } else if (next == '"' && (quoted || quoteOpens)) {
                quoted = !quoted;
                quoteOpens = true;
                if (quoted && at > text.from() && bytes[at - 1] == '"' && !cellFilled) {
                    cellFilled = true;
                    filled++;
                }
            } else if (!quoted && possible.indexOf(next) >= 0) {
                if (separators.indexOf(Character.toString(next)) < 0) {
                    separators.append((char) next);
                }
                cellFilled = false;
                quoteOpens = true;
            } else {
                quoteOpens = false;
                if (!cellFilled && next != ' ' && next != '\t') {
                    cellFilled = true;
                    filled++;
                }
            }
        }
        return endsFile && text.length() > 0 ? new TopRow(text, line, lines, separators.toString(), filled) : null;
    }

    /** Its first {@code maxCells} cells. A fault counts lines from this record. */
    List<String> cells(byte separator, int maxCells) {
        byte[] copy = new byte[text.length() + RecordScanner.PADDING_BYTES];
        System.arraycopy(text.array(), text.from(), copy, 0, text.length());
        RecordScanner scanner =
                new RecordScanner(copy, text.length(), separator, Math.min(maxCells, text.length() + 1));
        scanner.next();
        List<String> cells = new ArrayList<>();
        for (int index = 0; index < Math.min(maxCells, scanner.cells()); index++) {
            cells.add(scanner.cell(index));
        }
        return cells;
    }
}
