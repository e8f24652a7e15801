package almanac.server.csv;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.AlmanacException;
import almanac.engine.ErrorCode;
import almanac.engine.Limits;
import almanac.format.Encoder;
import almanac.format.Schema;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds the header and the separator, past a {@code sep=} line, blank rows and a title. It never guesses. */
public final class HeaderSearch {
    private static final Pattern SEPARATOR_LINE = Pattern.compile("(?i)sep=(.)[,;\t| ]*[\r\n]*");
    private static final int WINDOW_BYTES = RecordScanner.RECORD_TEXT_BYTES;
    /** How many rows are looked at to tell a title from the header of a single column. */
    private static final int SAMPLE_ROWS = 12;
    /** A spreadsheet's width, all of which it may save as empty cells. */
    private static final int HEADER_CELLS = 1 << 14;

    private final int part;
    private final boolean separatorGiven;
    private final Encoder text = new Encoder();
    private final List<TopRow> rows = new ArrayList<>();
    private String possible;
    private int position;
    private int line = 1;
    private int nextAttemptBytes;
    private int rowsStart;

    public HeaderSearch(@Nullable String delimiter, int part) {
        this.part = part;
        possible = Separators.allowedBy(delimiter);
        separatorGiven = delimiter != null;
    }

    /** Takes more text, and returns the header as soon as it is certain. */
    public @Nullable Header add(Slice next, boolean last) {
        text.raw(next.array(), next.from(), next.length());
        boolean overflowed = text.size() > WINDOW_BYTES;
        if (text.size() < nextAttemptBytes && !last && !overflowed) {
            return null;
        }
        readRows(last && !overflowed);
        boolean sampled = last || overflowed || rows.size() == SAMPLE_ROWS;
        if (rows.isEmpty() && sampled) {
            throw overflowed
                    ? invalid(
                            line,
                            "no header ends within the limit of " + (WINDOW_BYTES >> 20)
                                    + " MiB. Look there for an unclosed quote or missing line breaks.")
                    : ErrorCode.EMPTY_UPLOAD
                            .because("The file is empty. Its first line must name the columns.")
                            .with("part", part);
        }
        if (rows.isEmpty() || (rows.getFirst().filled() == 1 && !sampled)) {
            // A long unfinished record is read again only each time that it has doubled.
            int unfinished = text.size() - position;
            nextAttemptBytes = unfinished < 1 << 10 ? 0 : text.size() + unfinished;
            return null;
        }
        return header(headerRow());
    }

    /** The text that came in after the header. */
    public Slice rest() {
        return new Slice(text.array(), rowsStart, text.size());
    }

    private void readRows(boolean endsFile) {
        int end = Math.min(text.size(), WINDOW_BYTES);
        while (rows.size() < SAMPLE_ROWS) {
            TopRow row = TopRow.read(new Slice(text.array(), position, end), line, possible, endsFile);
            if (row == null) {
                return;
            }
            position = row.text().to();
            line += row.lines();
            if (row.filled() > 0 && !(rows.isEmpty() && readSeparatorLine(row.text()))) {
                rows.add(row);
            }
        }
    }

    private boolean readSeparatorLine(Slice row) {
        Matcher match = SEPARATOR_LINE.matcher(new String(row.array(), row.from(), row.length(), ISO_8859_1));
        if (!match.matches() || !Separators.isPossible(match.group(1).charAt(0))) {
            return false;
        }
        if (!separatorGiven) {
            possible = match.group(1);
        }
        return true;
    }

    /** Rows of one cell above a steady run of wider rows are a title, but only a blank row after them proves it. */
    private TopRow headerRow() {
        int wide = 0;
        while (wide < rows.size() && rows.get(wide).filled() == 1) {
            wide++;
        }
        if (wide == 0 || wide >= rows.size() - 1 || !startsTable(wide)) {
            return rows.getFirst();
        }
        TopRow above = rows.get(wide - 1);
        TopRow candidate = rows.get(wide);
        if (candidate.line() > above.line() + above.lines()) {
            return candidate;
        }
        throw invalid(
                candidate.line(),
                "this row has several cells, but line " + rows.getFirst().line()
                        + " has one. If that is a title, remove the rows above the header. If the file has"
                        + " a single column, quote its values or name a separator that they lack with delimiter=.");
    }

    private boolean startsTable(int first) {
        for (char separator : rows.get(first).separators().toCharArray()) {
            if (rows.stream().skip(first).allMatch(row -> row.separators().indexOf(separator) >= 0)) {
                return true;
            }
        }
        return false;
    }

    private Header header(TopRow row) {
        refuseOtherFormats();
        byte separator = (byte) (row.separators().isEmpty() ? possible : row.separators()).charAt(0);
        if (row.separators().length() > 1) {
            List<String> found =
                    row.separators().chars().mapToObj(Separators::name).toList();
            throw invalid(
                    row.line(),
                    "the header has more than one possible separator (" + String.join(", ", found)
                            + "). Name the right one, such as delimiter=" + found.getFirst() + ".");
        }
        List<String> names;
        try {
            names = new ArrayList<>(row.cells(separator, HEADER_CELLS + 1));
        } catch (CsvFault fault) {
            throw fault.locate(part, row.line());
        }
        int width = names.size();
        names.replaceAll(String::strip);
        while (names.size() > 1 && names.getLast().isEmpty()) {
            names.removeLast();
        }
        if (names.size() > Limits.COLUMNS || width > HEADER_CELLS) {
            throw invalid(row.line(), "the header is over the limit of " + Limits.COLUMNS + " columns. Remove some.");
        }
        checkNames(names, row.line());
        rowsStart = row.text().to();
        return new Header(List.copyOf(names), width, separator, row.line(), row.line() + row.lines());
    }

    private void checkNames(List<String> names, int headerLine) {
        Set<String> seen = new HashSet<>();
        for (String name : names) {
            String column = "column " + (seen.size() + 1) + " of the header";
            if (name.isEmpty()) {
                throw invalid(headerLine, column + " has no name. Name it or remove it.");
            }
            if (name.getBytes(UTF_8).length > Limits.COLUMN_NAME_BYTES) {
                throw invalid(
                        headerLine,
                        "the name of " + column + " is over the limit of " + Limits.COLUMN_NAME_BYTES
                                + " bytes. Shorten it.");
            }
            if (!seen.add(Schema.fold(name))) {
                throw invalid(headerLine, column + " repeats the name \"" + name + "\". Rename one of them.");
            }
        }
    }

    private void refuseOtherFormats() {
        String start = new String(text.array(), 0, Math.min(4, text.size()), ISO_8859_1);
        if (start.startsWith("\037\213")) {
            throw invalid(1, "the file is gzip data. Send it with Content-Encoding: gzip.");
        }
        if (start.equals("PK\003\004")) {
            throw invalid(1, "the file is a zip archive or a workbook. Save the table as CSV and send that.");
        }
    }

    private AlmanacException invalid(int at, String message) {
        return new CsvFault(0, message).locate(part, at);
    }
}
