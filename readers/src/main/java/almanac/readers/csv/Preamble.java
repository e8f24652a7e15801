package almanac.readers.csv;

import almanac.engine.core.Problem;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells a header from the comments and titles above it. Faults count lines from the start of the file. */
final class Preamble {
    private static final Pattern COMMENT = Pattern.compile("#|(//|--|[;!%])(?=\\s|$)|;(?=;++ )");
    private static final int TITLE_ROWS = 10;
    private static final int LONGEST_TITLE_ROWS = 100;
    private static final int CLOSING_ROWS = 2;

    private Preamble() {}

    /** Whether a header that starts with this name, unquoted, might be taken for a comment. */
    static boolean mayBeComment(String name, int columns) {
        return COMMENT.matcher(name).lookingAt() && (columns == 1 || name.contains(" "));
    }

    /**
     * Comments are never skipped unasked: the last one may be the header, and later lines that start alike may be rows.
     */
    static void refuseComments(List<TopRow> rows) {
        TopRow first = rows.getFirst();
        Matcher mark = COMMENT.matcher(first.content());
        if (mark.lookingAt() && !startsTableDespite(mark.group(), rows)) {
            throw first.fault(Problem.quote(first.content()) + " looks like a comment. To leave out all lines that"
                    + " start with " + mark.group() + ", pass " + commentOption(mark.group())
                    + ". If it is not one, pass skip_lines="
                    + (first.line() - 1) + ".");
        }
    }

    /** For a row that is refused. Null unless it starts like a comment. */
    static @Nullable String commentCure(String row) {
        Matcher mark = COMMENT.matcher(row);
        return mark.lookingAt()
                ? "If lines that start with " + mark.group() + " are comments, pass " + commentOption(mark.group())
                        + "."
                : null;
    }

    private static String commentOption(String mark) {
        return "comment=" + mark + (mark.equals("#") ? " (%23 in a URL)" : "");
    }

    /** Such as {@code #ip,reason} or {@code # of items,name}, above rows of the same shape. */
    private static boolean startsTableDespite(String mark, List<TopRow> rows) {
        TopRow first = rows.getFirst();
        List<Cell> cells = first.cells();
        if (cells.getFirst().text().isEmpty()) {
            // The mark is the separator, and no header starts without a name.
            return false;
        }
        if (cells.size() == 1) {
            long marked = rows.stream()
                    .takeWhile(row -> row.content().startsWith(mark))
                    .count();
            return first.content().matches("#\\w\\S*")
                    && (marked == 1 || marked == rows.size())
                    && rows.stream().allMatch(row -> row.filled() == 1)
                    && !standsAboveValues(rows, 1);
        }
        byte separator = first.separator();
        boolean sameShape = rows.stream()
                        .limit(3)
                        .allMatch(row -> row.cells(separator).size() >= first.filled())
                && rows.stream().limit(3).allMatch(row -> row.cells(separator).size() <= cells.size());
        if (!sameShape || !cells.getFirst().text().contains(" ")) {
            return sameShape;
        }
        return cells.stream().noneMatch(Cell::paddedBefore)
                && (rows.size() == 1 || !rows.get(1).content().startsWith(mark + " "))
                && !standsAboveValues(rows, 1);
    }

    /** Only the rows below a long title tell it from the start of a list. */
    static int rowsToJudge(List<TopRow> sample) {
        return narrowRows(sample) > TITLE_ROWS ? LONGEST_TITLE_ROWS + Top.SAMPLE_ROWS : Top.SAMPLE_ROWS;
    }

    private static int narrowRows(List<TopRow> rows) {
        return (int) rows.stream().takeWhile(row -> row.filled() == 1).count();
    }

    /**
     * The header's place among the rows, which is past a title only if that is plain.
     *
     * @param seenWhole whether the file has no more rows
     */
    static int findHeader(List<TopRow> sample, boolean seenWhole, boolean separatorKnown) {
        int wide = narrowRows(sample);
        if (wide == 0 || wide == sample.size() || wide > LONGEST_TITLE_ROWS) {
            return 0;
        }
        if (!followsBlank(sample, wide)
                && sample.getFirst().cells().getFirst().text().isBlank()) {
            // A header whose first column has no name, as data frames write it.
            return 0;
        }
        List<TopRow> rows = Stream.concat(
                        sample.stream().limit(wide + 1),
                        sample.stream().skip(wide + 1).filter(row -> !ReportLines.isFooter(row.text())))
                .toList();
        if (wide <= TITLE_ROWS && wide < sample.size() - 1 && startsTable(rows.subList(wide, rows.size()))) {
            if (followsBlank(rows, wide) && (separatorKnown || isTitle(rows, wide))) {
                return wide;
            }
            throw doubtfulTitle(rows, wide);
        }
        // The last few rows of a sample say nothing about the many that follow.
        int fewestBelow = seenWhole || wide <= TITLE_ROWS ? 1 : TITLE_ROWS;
        for (int at = wide; at < rows.size(); at++) {
            boolean mayEndTitle = followsBlank(rows, at) || (at == wide && at + fewestBelow < rows.size());
            if (mayEndTitle && standsAboveRows(rows, at)) {
                throw doubtfulTitle(rows, at);
            }
        }
        if (seenWhole) {
            refuseReportOfFewRows(rows);
        }
        return 0;
    }

    /**
     * Such a header has no rows to vouch for it. But in a short file, names are as likely a header as a list's value if they
     * follow a blank row, or have only a title and a few closing lines around them, and tabs or lines of prose.
     */
    private static void refuseReportOfFewRows(List<TopRow> rows) {
        boolean prose = rows.stream().anyMatch(Preamble::isProse);
        List<Integer> headers = IntStream.range(1, rows.size())
                .filter(at -> rows.get(at).filled() > 1 && mayHeadFewRows(rows, at, prose))
                .boxed()
                .toList();
        if (!headers.isEmpty()) {
            throw doubtfulTitle(
                    rows,
                    headers.stream()
                            .filter(at -> followsBlank(rows, at))
                            .findFirst()
                            .orElse(headers.getFirst()));
        }
    }

    private static boolean mayHeadFewRows(List<TopRow> rows, int at, boolean prose) {
        TopRow row = rows.get(at);
        long closing = rows.stream().skip(at).filter(next -> next.filled() == 1).count();
        boolean hasNames = filledCells(row).allMatch(Preamble::mayNameColumn);
        if (followsBlank(rows, at)) {
            // Several single words on both sides are a list.
            return hasNames && (prose || at == 1 || closing < CLOSING_ROWS || row.separator() == '\t');
        }
        if (at > TITLE_ROWS || closing > CLOSING_ROWS) {
            return false;
        }
        return at == 1
                ? hasNames
                : (prose || row.separator() == '\t') && row.cells().stream().allMatch(Preamble::mayNameColumn);
    }

    private static CsvFault doubtfulTitle(List<TopRow> rows, int header) {
        TopRow candidate = rows.get(header);
        return candidate.fault(
                "this row has several cells, but line " + rows.getFirst().line()
                        + " has one. If that is a title, pass skip_lines=" + (candidate.line() - 1)
                        + ". If it names the file's single column, pass skip_lines="
                        + (rows.getFirst().line() - 1)
                        + (candidate.separators().contains(",")
                                ? ", and quote its values or name a separator that they lack, such as delimiter=tab."
                                : " or delimiter=comma."));
    }

    /** Whether the row has several cells that start with a name, and at least half of the rows below it have its separator. */
    private static boolean standsAboveRows(List<TopRow> rows, int index) {
        TopRow candidate = rows.get(index);
        List<TopRow> below = rows.subList(index + 1, rows.size());
        long alike = below.stream()
                .filter(row -> row.separators().indexOf(candidate.separator()) >= 0)
                .count();
        return candidate.filled() > 1
                && 2 * alike >= below.size()
                && filledCells(candidate).limit(1).allMatch(Preamble::mayNameColumn);
    }

    private static Stream<Cell> filledCells(TopRow row) {
        return row.cells().stream()
                .filter(cell -> !cell.text().isBlank())
                .map(cell -> new Cell(cell.text().strip(), false));
    }

    /** Years, dates and sizes name columns too. */
    private static boolean mayNameColumn(Cell cell) {
        return cell.looksLikeName() || cell.kind() == Cell.Kind.NUMBER || cell.kind() == Cell.Kind.DATE;
    }

    /** A title as wide as the table gives itself away only by the blank row and the names below it. */
    static void refuseWideTitle(List<TopRow> rows) {
        int gap = IntStream.range(1, rows.size())
                .filter(at -> followsBlank(rows, at))
                .findFirst()
                .orElse(0);
        if (gap == 0 || gap > TITLE_ROWS || gap + 1 == rows.size() || followsBlank(rows, gap + 1)) {
            return;
        }
        List<Cell> top = rows.getFirst().cells();
        if (CsvExport.leavesBlankLineBelow(top.stream().map(Cell::text).toList())) {
            return;
        }
        TopRow candidate = rows.get(gap);
        boolean onlyWords = candidate.cells().stream()
                        .allMatch(cell -> cell.looksLikeName() && !cell.text().matches("(?s).*\\d.*"))
                && (rows.getFirst().filled() > 1
                        || candidate.content().chars().noneMatch(next -> Separators.USUAL.indexOf(next) >= 0));
        boolean proseAboveWord = onlyWords
                && top.size() == 1
                && !isProse(candidate)
                && rows.stream().limit(gap).allMatch(Preamble::isProse);
        boolean longTitle = rows.size() > gap + 2
                && rows.stream()
                        .limit(gap)
                        .allMatch(row -> row.cells().size() == top.size()
                                && row.cells().getFirst().kind() == null);
        if (gap == 1
                ? onlyWords || standsAboveValues(rows, gap)
                : proseAboveWord || (longTitle && standsAboveValues(rows, gap))) {
            throw candidate.fault("this row, below a blank one, looks like the header. If what is above it is a title,"
                    + " pass skip_lines=" + (candidate.line() - 1) + ". If line "
                    + rows.getFirst().line()
                    + " is the header, pass skip_lines=" + (rows.getFirst().line() - 1) + ".");
        }
    }

    /** The rows above might instead be a single column, whose later values hold a separator. */
    private static boolean isTitle(List<TopRow> rows, int header) {
        TopRow first = rows.getFirst();
        TopRow candidate = rows.get(header);
        if (first.separators().indexOf(candidate.separator()) >= 0) {
            // A spreadsheet filled the title's row up to the table's width.
            return true;
        }
        boolean cannotBeValues = switch (candidate.separator()) {
            case ',', '\t' -> true;
            case ';' -> first.content().contains(" ");
            default -> false;
        };
        return candidate.cells().stream().allMatch(cell -> cell.text().isEmpty() || cell.looksLikeName())
                && (cannotBeValues || standsAboveValues(rows, header));
    }

    /** Whether the row holds names, one of them above nothing but numbers, addresses or the like. */
    private static boolean standsAboveValues(List<TopRow> rows, int index) {
        if (index + 1 >= rows.size()) {
            return false;
        }
        List<Cell> names = rows.get(index).cells();
        byte separator = rows.get(index).separator();
        List<List<Cell>> below =
                rows.stream().skip(index + 1).map(row -> row.cells(separator)).toList();
        return names.stream().allMatch(Cell::looksLikeName)
                && IntStream.range(0, names.size())
                        .anyMatch(column -> below.stream()
                                .allMatch(row ->
                                        column < row.size() && row.get(column).kind() != null));
    }

    private static boolean isProse(TopRow row) {
        return row.filled() == 1 && row.content().strip().contains(" ");
    }

    private static boolean followsBlank(List<TopRow> rows, int index) {
        return rows.get(index).line() > rows.get(index - 1).nextLine();
    }

    private static boolean startsTable(List<TopRow> rows) {
        return rows.getFirst()
                .separators()
                .chars()
                .anyMatch(separator -> rows.stream()
                        .limit(TITLE_ROWS)
                        .allMatch(row -> row.separators().indexOf(separator) >= 0));
    }
}
