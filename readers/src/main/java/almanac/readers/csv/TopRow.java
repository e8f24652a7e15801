package almanac.readers.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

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
 * @param filled how many cells hold more than unquoted spaces, if all of those separate
 */
record TopRow(Slice text, int line, int lines, String separators, int filled) {
    /** A spreadsheet's width, all of which it may save as empty cells. */
    static final int CELLS = 1 << 14;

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
                filled += cellFilled ? 0 : 1;
                cellFilled = true;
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
                if (!cellFilled && (quoted || (next != ' ' && next != '\t'))) {
                    cellFilled = true;
                    filled++;
                }
            }
        }
        return endsFile && text.length() > 0 ? new TopRow(text, line, lines, separators.toString(), filled) : null;
    }

    int nextLine() {
        return line + lines;
    }

    boolean endsWithLineBreak() {
        return RecordCutter.isLineBreak(text.array()[text.to() - 1]);
    }

    /** Its text without the line break. */
    String content() {
        int end = text.to();
        while (end > text.from() && RecordCutter.isLineBreak(text.array()[end - 1])) {
            end--;
        }
        return new String(text.array(), text.from(), end - text.from(), UTF_8);
    }

    /** The first separator that it has, or else a comma. */
    byte separator() {
        return (byte) (separators + ',').charAt(0);
    }

    List<Cell> cells() {
        return cells(separator());
    }

    /** A flawed row counts as one cell here, and is refused when it is read. */
    List<Cell> cells(byte separator) {
        try {
            return checkedCells(separator);
        } catch (CsvFault _) {
            return List.of(new Cell(content(), true));
        }
    }

    /** At most one more than {@link #CELLS}. */
    List<Cell> checkedCells(byte separator) {
        byte[] copy = new byte[text.length() + RecordScanner.PADDING_BYTES];
        System.arraycopy(text.array(), text.from(), copy, 0, text.length());
        RecordScanner scanner = new RecordScanner(copy, text.length(), separator, Math.min(CELLS, text.length()) + 1);
        try {
            scanner.next();
        } catch (CsvFault flaw) {
            throw fault(String.valueOf(flaw.getMessage()));
        }
        List<Cell> cells = new ArrayList<>();
        for (int index = 0; index < Math.min(CELLS + 1, scanner.cells()); index++) {
            cells.add(new Cell(scanner.cell(index), scanner.isQuoted(index)));
        }
        return cells;
    }

    /** A fault that counts lines from the start of the file. */
    CsvFault fault(String message) {
        return new CsvFault(line - 1, message);
    }
}
