package almanac.readers.csv;

import almanac.engine.core.ErrorCode;
import almanac.engine.port.CsvLayout;
import almanac.engine.port.RowParser.Dialect;
import almanac.format.bytes.Encoder;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds the header and the separator from the first rows of a file. Where they are in doubt it refuses the file, and
 * names the option that settles it either way. The outcome doesn't depend on how the text is cut into pieces.
 */
public final class HeaderSearch {
    /** What Excel, Windows PowerShell and a client that cuts parts write above a header. */
    private static final Pattern PROLOGUE = Pattern.compile("[,;\t| \r\n]*+(?:" + ReportLines.HINT_LINE + "(?:\n("
            + CutNote.PATTERN + "))?|" + ReportLines.TYPE_LINE + ")(?=[\r\n]|$)");

    private static final int WINDOW_BYTES = RecordScanner.RECORD_TEXT_BYTES;

    private final int part;
    private final Dialect dialect;
    private final CsvLayout layout;
    private final Syntax syntax;
    private final @Nullable List<String> givenNames;
    private final Encoder text = new Encoder();
    private String possible;
    private boolean separatorKnown;
    private boolean hasHint;
    private @Nullable CutNote cut;
    private Top file = new Top(Slice.EMPTY, 1, false);
    private boolean mayWait;
    private int nextAttemptBytes;
    private int rowsStart;

    public HeaderSearch(Dialect dialect, int part) {
        this.part = part;
        this.dialect = dialect;
        layout = dialect.layout();
        syntax = Syntax.of(layout);
        givenNames = layout.columns() == null ? null : ColumnNames.ofOption(layout.columns(), dialect.mostColumns());
        possible = Separators.allowedBy(dialect.delimiter());
    }

    /** Takes more text, and returns the header as soon as it is certain. */
    public @Nullable Header add(Slice next, boolean last) {
        text.raw(next.array(), next.from(), next.length());
        boolean overflowed = text.size() > WINDOW_BYTES;
        mayWait = !last && !overflowed;
        if (mayWait && text.size() < nextAttemptBytes) {
            return null;
        }
        // Each attempt starts over, so a long top is read again only each time that it has grown by half.
        nextAttemptBytes = text.size() + text.size() / 2;
        try {
            file = new Top(new Slice(text.array(), 0, Math.min(text.size(), WINDOW_BYTES)), 1, last && !overflowed);
            return search();
        } catch (CsvFault fault) {
            throw fault.locate(part, 1);
        }
    }

    /** The text that came in after the header. */
    public Slice rest() {
        return new Slice(text.array(), rowsStart, text.size());
    }

    private @Nullable Header search() {
        Top top = skipPrologue();
        List<TopRow> rows = top.sample(syntax, possible, mayWait);
        if (rows == null || (mayWait && top.text().length() < OtherFormats.START_BYTES)) {
            return null;
        }
        if (guesses()) {
            OtherFormats.refuseText(top.text());
        }
        if (rows.isEmpty() && !top.endsFile()) {
            throw new CsvFault(
                    top.line() - 1,
                    "no header ends within the limit of " + (WINDOW_BYTES >> 20)
                            + " MiB. Look there for an unclosed quote or missing line breaks.");
        }
        refuseIndentedComment(top, rows);
        if (guesses() && !rows.isEmpty()) {
            Preamble.refuseComments(rows);
        }
        return givenNames == null ? readHeader(top, rows) : supplyHeader(top, rows, givenNames);
    }

    /** Below the header, the {@link Rewriter} finds such a line. */
    private void refuseIndentedComment(Top top, List<TopRow> rows) {
        if (rows.isEmpty() || !syntax.doubtsTrailing()) {
            return;
        }
        int line = rows.getFirst().line();
        if (top.from(line)
                .text()
                .first(OtherFormats.START_BYTES)
                .latin1()
                .stripLeading()
                .startsWith(syntax.comment())) {
            throw TrailingMark.doubt(syntax.comment(), line);
        }
    }

    /** A client that says how many lines are above the header has said where it is. */
    private boolean guesses() {
        return layout.skipLines() == null;
    }

    private Top skipPrologue() {
        possible = Separators.allowedBy(dialect.delimiter());
        long skipped = layout.skipLines() == null ? 0 : Math.min(layout.skipLines(), WINDOW_BYTES + 1);
        // A note comes only with skip_lines=, so it is whole before any row is taken for the header.
        int window = OtherFormats.START_BYTES + (guesses() ? 0 : CutNote.MOST_BYTES);
        Matcher prologue = PROLOGUE.matcher(file.text().first(window).latin1());
        hasHint = false;
        cut = null;
        if (prologue.lookingAt() && prologue.end() < window) {
            String hinted = prologue.group(1);
            hasHint = hinted != null && !prologue.group().startsWith(ReportLines.ADDED_HINT);
            cut = prologue.group(2) == null ? null : CutNote.parse(prologue.group(2));
            skipped = Math.max(skipped, prologue.group().lines().count());
            if (hinted != null && dialect.delimiter() == null) {
                possible = hinted;
            }
        }
        separatorKnown = possible.length() == 1;
        return file.from(skipped + 1);
    }

    private @Nullable Header readHeader(Top top, List<TopRow> rows) {
        if (rows.isEmpty()) {
            throw ErrorCode.EMPTY_UPLOAD
                    .because("The file is empty. Its first line must name the columns.")
                    .with("part", part);
        }
        boolean mayHaveTitle = guesses() && !isListWithComments(rows);
        int wanted = Preamble.rowsToJudge(rows);
        List<TopRow> judged =
                mayHaveTitle && wanted > Top.SAMPLE_ROWS ? top.sample(syntax, possible, mayWait, wanted) : rows;
        if (judged == null) {
            return null;
        }
        int index;
        try {
            index = mayHaveTitle ? Preamble.findHeader(judged, judged.size() < wanted, separatorKnown) : 0;
            if (guesses() && index == 0 && syntax.comment().isEmpty()) {
                Preamble.refuseWideTitle(rows);
            }
        } catch (CsvFault doubt) {
            return readAsList(top, rows.getFirst(), doubt);
        }
        return headerOf(top, rows.get(index), null);
    }

    /** Comments at the ends of a list's lines may hold or follow a separator, so that its top looks like a title. */
    private boolean isListWithComments(List<TopRow> rows) {
        if (syntax.comment().isEmpty()
                || Boolean.FALSE.equals(syntax.skipsTrailing())
                || rows.getFirst().filled() > 1) {
            return false;
        }
        Pattern commented = Pattern.compile("[^,;|\t\"]{1,300}[ \t]{1,80}" + Pattern.quote(syntax.comment()));
        return rows.stream()
                .allMatch(row ->
                        row.filled() == 1 || commented.matcher(row.content()).lookingAt());
    }

    /** What may be a title may as well name a single column. The file's table settles that, in {@link Header#namesFor}. */
    private @Nullable Header readAsList(Top top, TopRow first, CsvFault doubt) {
        if (first.filled() > 1) {
            throw doubt;
        }
        try {
            return headerOf(top, first, doubt);
        } catch (CsvFault _) {
            throw doubt;
        }
    }

    private @Nullable Header headerOf(Top top, TopRow row, @Nullable CsvFault doubt) {
        byte separator = row.separators().isEmpty() ? (byte) possible.charAt(0) : row.separator();
        Top body = top.from(row.nextLine());
        List<TopRow> below = body.sample(syntax, Character.toString(separator), mayWait);
        if (below == null) {
            return null;
        }
        refuseLostLineBreaks(top, row);
        requireOneSeparator(row, row.separators());
        List<Cell> cells = row.checkedCells(separator);
        boolean underlined = !below.isEmpty()
                && below.getFirst().line() == row.nextLine()
                && ReportLines.underlines(below.getFirst(), cells, separator, layout.skipReportLines(), syntax.trim());
        String underline = underlined ? below.removeFirst().content() : "";
        Sample sample = new Sample(row, cells, below, separator);
        if (guesses()) {
            sample.refuseDataAsHeader();
        }
        if (!separatorKnown) {
            sample.refuseQuotedRows();
        }
        List<String> names = ColumnNames.of(row, cells, dialect.mostColumns());
        LinesAbove above = new LinesAbove(file, row.line(), syntax, separator);
        List<String> titles = cut != null ? cut.titles() : above.likeRows(names.size());
        String sums = below.size() < Top.SAMPLE_ROWS - 1 ? sample.lineOfSums() : "";
        boolean isUnlikeRows = cut != null ? cut.isHeaderUnlikeRows() : underlined || sample.isHeaderUnlikeRows();
        ReportLines report = new ReportLines(
                row, cells, names, underline, sums, titles, hasHint, isUnlikeRows, layout.skipReportLines());
        // The line below a cut part's header belongs to its top, and not to the file.
        int firstRowLine = row.nextLine() + (cut == null ? 0 : 1);
        rowsStart = body.from(firstRowLine).text().from();
        CsvFault unsettled = doubt;
        if (unsettled == null && !sample.hasNameAboveValues()) {
            unsettled = above.headerInComment(top.line(), row, names);
        }
        if (unsettled == null && guesses()) {
            unsettled = sample.entryAsHeader();
        }
        if (unsettled == null && guesses()) {
            unsettled = sample.rowAsHeader();
        }
        if (unsettled == null && guesses()) {
            unsettled = sample.titleAsHeader();
        }
        return new Header(
                names,
                cells.size(),
                separator,
                row.line(),
                firstRowLine,
                syntax,
                report,
                padding(cells.subList(0, names.size())),
                unsettled,
                part,
                above.skipped(part),
                cut);
    }

    private @Nullable Header supplyHeader(Top top, List<TopRow> rows, List<String> names) {
        byte separator = rows.isEmpty() ? (byte) possible.charAt(0) : separatorOf(rows.getFirst(), names.size());
        List<TopRow> below = top.sample(syntax, Character.toString(separator), mayWait);
        if (below == null) {
            return null;
        }
        TopRow row = new TopRow(CsvExport.line(names, separator), top.line(), 0, "", names.size());
        List<Cell> cells = row.cells(separator);
        boolean isUnlikeRows = new Sample(row, cells, below, separator).isHeaderUnlikeRows();
        LinesAbove above = new LinesAbove(file, top.line(), syntax, separator);
        ReportLines report = new ReportLines(
                row,
                cells,
                names,
                "",
                "",
                above.likeRows(names.size()),
                hasHint,
                isUnlikeRows,
                layout.skipReportLines());
        rowsStart = top.text().from();
        return new Header(
                names,
                names.size(),
                separator,
                0,
                top.line(),
                syntax,
                report,
                padding(cells),
                null,
                part,
                above.skipped(part),
                null);
    }

    /** The one that gives the row a cell for each column. */
    private byte separatorOf(TopRow row, int columns) {
        if (columns == 1) {
            return (byte) possible.charAt(0);
        }
        StringBuilder fitting = new StringBuilder();
        row.separators()
                .chars()
                .filter(separator -> row.cells((byte) separator).size() == columns)
                .forEach(fitting::appendCodePoint);
        requireOneSeparator(row, fitting.toString());
        return (byte) (fitting + row.separators() + possible).charAt(0);
    }

    private static void requireOneSeparator(TopRow row, String separators) {
        if (separators.length() > 1) {
            List<String> found = separators.chars().mapToObj(Separators::name).toList();
            throw row.fault("the line has more than one possible separator (" + String.join(", ", found)
                    + "). Name the right one, such as delimiter=" + found.getFirst() + ".");
        }
    }

    private void refuseLostLineBreaks(Top top, TopRow row) {
        if (dialect.needsRows() && top.endsFile() && row.line() == 1 && !row.endsWithLineBreak()) {
            throw ErrorCode.EMPTY_UPLOAD
                    .because("The file is a single line without a line break, so it has no rows. curl -d @file removes"
                            + " line breaks: send the file with curl --data-binary @file.")
                    .with("part", part);
        }
    }

    private @Nullable Padding padding(List<Cell> names) {
        return layout.trim() == null ? new Padding(names) : null;
    }
}
