package almanac.server.csv;

import almanac.engine.Limits;
import almanac.format.Encoder;
import almanac.format.Schema;
import java.util.Arrays;
import java.util.List;

/** Reads the rows of one chunk, checks them, and writes each as a base record. Methods throw {@link CsvFault}. */
public final class RowReader {
    /** Room needed after the text, and after a written record. */
    public static final int PADDING_BYTES = RecordScanner.PADDING_BYTES;

    /** For the key and for each stored cell, its place in the file's rows. */
    public record Columns(Header header, int key, int[] cells) {
        public static Columns of(Header header, Schema schema) {
            List<String> names = header.names();
            int key = Schema.indexOf(names, schema.key());
            int[] cells = schema.cellNames().stream()
                    .mapToInt(name -> Schema.indexOf(names, name))
                    .toArray();
            if (names.size() != schema.columns().size()
                    || key < 0
                    || Arrays.stream(cells).anyMatch(place -> place < 0)) {
                throw new IllegalArgumentException("the schema's columns are not the header's");
            }
            return new Columns(header, key, cells);
        }
    }

    private final byte[] text;
    private final int length;
    private final RecordScanner scanner;
    private final ReportLines report;
    private final Header header;
    private final int named;
    /** No record has this many where each must be looked at: in a single column, whose footers are skipped. */
    private final int ordinaryCells;

    private final int key;
    private final int[] cells;
    private final int[] starts;
    private final int[] lengths;
    private int valueBytes;

    /** Changes {@code text}, which holds whole records up to {@code length}. */
    public RowReader(Columns columns, byte[] text, int length) {
        this.text = text;
        header = columns.header();
        this.length = length;
        report = header.reportLines();
        named = header.names().size();
        ordinaryCells = named == 1 && report.skips() ? 0 : named;
        key = columns.key();
        cells = columns.cells();
        scanner = new RecordScanner(text, length, header.separator(), header.width());
        starts = scanner.starts;
        lengths = scanner.lengths;
    }

    /** Moves to the next row that isn't blank, or returns false at the end. */
    public boolean next() {
        while (true) {
            if (report.mayStartAt(text, scanner.position())) {
                skipReportLines();
            }
            if (!scanner.next()) {
                return false;
            }
            boolean ordinary = scanner.cells() == ordinaryCells && lengths[key] > 0 && (text[starts[key]] & 0xff) > ' ';
            if (ordinary || isOddRow()) {
                measure();
                return true;
            }
        }
    }

    public int lines() {
        return scanner.lines();
    }

    public int linesBeforeRow() {
        return scanner.linesBeforeRecord();
    }

    /** Where the key is in the text. */
    public int keyStart() {
        return starts[key];
    }

    public int keyLength() {
        return lengths[key];
    }

    /** No less than {@link #write} needs. */
    public int roomNeeded() {
        return lengths[key] + valueBytes + PADDING_BYTES;
    }

    /** Writes the row's record and returns the position after it. */
    public int write(byte[] target, int position) {
        int at = Encoder.putNumber(target, position, lengths[key]);
        at = Encoder.putNumber(target, at, valueBytes);
        at = copy(starts[key], lengths[key], target, at);
        for (int cell : cells) {
            int length = lengths[cell];
            at = copy(starts[cell], length, target, Encoder.putNumber(target, at, length));
        }
        return at;
    }

    private int copy(int start, int length, byte[] target, int position) {
        if (length <= 2 * Long.BYTES) {
            Words.set(target, position, Words.get(text, start));
            Words.set(target, position + Long.BYTES, Words.get(text, start + Long.BYTES));
        } else {
            System.arraycopy(text, start, target, position, length);
        }
        return position + length;
    }

    private void measure() {
        int contentBytes = 0;
        int lengthBytes = 0;
        for (int cell : cells) {
            int length = lengths[cell];
            contentBytes += length;
            lengthBytes += length < 0x80 ? 1 : Encoder.numberBytes(length);
        }
        if (lengths[key] > Limits.KEY_BYTES) {
            throw scanner.fault("the key is over the limit of " + Limits.KEY_BYTES + " bytes. Shorten it.");
        }
        if (lengths[key] + contentBytes > Limits.ROW_BYTES) {
            throw scanner.fault(RecordScanner.ROW_TOO_LONG);
        }
        valueBytes = contentBytes + lengthBytes;
    }

    private void skipReportLines() {
        while (report.isAt(text, scanner.position(), length)) {
            scanner.next();
            if (!report.skips()) {
                throw scanner.fault("the row repeats the header, as in files that were joined." + ReportLines.CURE);
            }
        }
    }

    /** Whether a record that isn't ordinary is a row all the same, rather than one to skip. Throws if it is neither. */
    private boolean isOddRow() {
        if (scanner.isBlank() || (report.skips() && isFooter())) {
            return false;
        }
        checkShape();
        return true;
    }

    private boolean isFooter() {
        return scanner.cells() == 1
                && !scanner.isQuoted(0)
                && ReportLines.isFooter(new Slice(text, starts[0], starts[0] + lengths[0]));
    }

    /** The likeliest cure for a row with too few or too many cells. */
    private String cure() {
        String row = scanner.recordStart();
        String separator = Character.toString(header.separator());
        if (row.startsWith("#")) {
            return "If lines that start with # are comments, pass comment=# (%23 in a URL).";
        }
        if (row.contains("\\" + separator)
                || row.contains("\\\"")
                || row.stripTrailing().endsWith("\\")) {
            return "If the file puts a backslash before quotes, separators and line breaks, pass escape=backslash.";
        }
        if (row.contains(separator + " \"")) {
            return "A space before a quote keeps it from counting. If such spaces are padding, pass trim=true.";
        }
        return "If the separator is another, pass delimiter=."
                + (header.line() == 0 ? "" : " If line " + header.line() + " is a title, pass skip_lines=.");
    }

    private void checkShape() {
        int found = scanner.cells();
        if (found < named || found > header.width()) {
            String names = header.line() == 0 ? "columns= names " : "the header on line " + header.line() + " has ";
            throw scanner.fault("the row has " + found + (found == 1 ? " cell" : " cells") + ", but " + names + named
                    + ". Give every column a cell, and quote cells that hold a " + Separators.name(header.separator())
                    + ". " + cure());
        }
        for (int cell = named; cell < found; cell++) {
            if (lengths[cell] > 0) {
                throw scanner.fault("the row has a value in column " + (cell + 1) + ", which has no name on line "
                        + header.line() + ". Name the column or, if that line is a title, remove it.");
            }
        }
        if (lengths[key] == 0) {
            throw scanner.fault(
                    "the key (column \"" + header.names().get(key) + "\") is empty. Fill it in or remove the row.");
        }
    }
}
