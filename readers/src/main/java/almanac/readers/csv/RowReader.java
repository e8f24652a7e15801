package almanac.readers.csv;

import almanac.engine.port.SkippedLines;
import almanac.format.codec.ChunkBuffer;
import org.jspecify.annotations.Nullable;

/** Reads the rows of one chunk, and checks them. Methods throw {@link CsvFault}. */
public final class RowReader implements RowSource {
    /** Room needed after the text. */
    public static final int PADDING_BYTES = RecordScanner.PADDING_BYTES;

    public record Columns(Header header, Places places) {}

    private final byte[] text;
    private final int length;
    private final RecordScanner scanner;
    private final ReportLines report;
    private final Header header;
    private final int named;
    /** No record has this many where each must be looked at: in a single column, whose footers are skipped. */
    private final int ordinaryCells;

    private final int key;
    private final int[] keyColumns;
    private final @Nullable Padding padding;

    private final int[] starts;
    private final int[] lengths;
    private final RecordWriter writer;
    private final @Nullable PlainLines plain;
    private final SkippedLines.Tally skipped = new SkippedLines.Tally();

    /** Changes {@code text}, which holds whole records up to {@code length}. */
    public RowReader(Columns columns, byte[] text, int length) {
        this.text = text;
        header = columns.header();
        this.length = length;
        report = header.reportLines();
        named = header.names().size();
        ordinaryCells = named == 1 && report.skips() ? 0 : named;
        keyColumns = columns.places().key();
        key = keyColumns[0];
        padding = header.padding();
        scanner = new RecordScanner(text, length, header.separator(), header.width());
        starts = scanner.starts;
        lengths = scanner.lengths;
        writer = new RecordWriter(columns.places(), starts, lengths);
        plain = ordinaryCells > 0 && columns.places().kind() == null && (padding == null || !padding.isInHeader())
                ? new PlainLines(text, scanner.validEnd(), header, columns.places())
                : null;
    }

    /** Moves to the next row that isn't blank, or returns false at the end. */
    @Override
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
                if (padding != null) {
                    padding.check(scanner, text, keyColumns);
                }
                measure();
                return true;
            }
        }
    }

    @Override
    public void addPlain(ChunkBuffer rows) {
        if (plain != null) {
            int lines = plain.add(scanner.position(), rows);
            scanner.skip(lines, plain.position());
        }
    }

    @Override
    public int lines() {
        return scanner.lines();
    }

    @Override
    public SkippedLines skipped() {
        return skipped.take();
    }

    @Override
    public int linesBeforeRow() {
        return scanner.linesBeforeRecord();
    }

    @Override
    public void addTo(ChunkBuffer rows) {
        writer.addInPlace(text, starts[0], scanner.position(), rows);
    }

    private void measure() {
        String flaw = writer.measure(text);
        if (flaw != null) {
            String cure = Preamble.commentCure(scanner.recordStart());
            throw scanner.fault(cure == null ? flaw : flaw + " " + cure);
        }
    }

    private void skipReportLines() {
        while (true) {
            int at = scanner.position();
            boolean isHint = report.skipsHintAt(text, at, length, header.separator(), scanner.lines());
            boolean isHeader = !isHint && report.isHeaderAt(text, at, length);
            boolean isTitle = !isHint && !isHeader && report.isTitleAt(text, at, length);
            boolean isTotals = !isHeader
                    && !isTitle
                    && report.skipsTotalsAt(text, at, length, header.separator(), scanner.lines());
            if (!isHint && !isTotals && !isHeader && !isTitle && !report.isUnderlineAt(text, at, length)) {
                break;
            }
            // Behind a mark, a quote would not open its cell.
            int unmarked = ReportLines.afterMark(text, at, length);
            scanner.skip(0, unmarked);
            scanner.next();
            String doubt = isHint || isTotals ? null : report.doubtOfRepeat(isTitle, unmarked > at);
            if (doubt != null) {
                throw scanner.fault(doubt);
            }
            noteSkipped(isHeader ? SkippedLines.Reason.REPEATED_HEADER : SkippedLines.Reason.REPORT);
        }
        if (report.isMarkAt(text, scanner.position(), length)) {
            throw new CsvFault(
                    scanner.lines(),
                    "the row starts with a byte-order mark, as in files that were joined. Send each file as a part, or"
                            + " remove the mark. If it belongs to the cell, pass report_lines=keep.");
        }
    }

    /** Whether a record that isn't ordinary is a row all the same, rather than one to skip. Throws if it is neither. */
    private boolean isOddRow() {
        if (scanner.isBlank()) {
            return false;
        }
        if (report.skips() && isFooter()) {
            noteSkipped(SkippedLines.Reason.REPORT);
            return false;
        }
        checkShape();
        return true;
    }

    private void noteSkipped(SkippedLines.Reason reason) {
        skipped.add(header.file(), scanner.linesBeforeRecord(), reason);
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
        String asComment = Preamble.commentCure(row);
        if (asComment != null) {
            return asComment;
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
    }
}
