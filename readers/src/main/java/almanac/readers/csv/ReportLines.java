package almanac.readers.csv;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.core.Problem;
import almanac.engine.port.SkippedLines;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The lines that database tools print among the rows: the header again in each shard, dashes under it, totals, and a count of
 * rows. They are skipped where they can't well be rows, and refused where they can. Quotes make any of them a row.
 */
final class ReportLines {
    static final String CURE =
            " To leave out such lines, pass report_lines=skip. If it is a row, pass report_lines=keep.";

    private static final String TITLES =
            " A later title that differs from the first would become a row, so remove it, or send"
                    + " each file as a part.";

    /** What Windows PowerShell writes above a header. */
    static final String TYPE_LINE = "#TYPE [\\w.+`]+";

    /** What Excel takes above a header. Its group is the separator. */
    static final String HINT_LINE = "(?i:sep)=([^\\p{Alnum}\"\r\n\\x00\\x80-\\xff])[,;\t| ]*";

    /**
     * How that line starts in a part of a file that had none. Any release takes the separator from it, but it is no sign
     * that a later one tops a shard.
     */
    static final String ADDED_HINT = "sEp=";

    private static final Pattern FOOTER = Pattern.compile("\\s*(\\(\\d+ (rows?|row\\(s\\))( affected)?\\)"
            + "|(\\d+|no) rows? (selected\\.?|in set \\(.*\\))|Completion time: \\d{4}-[^\\s\"]+|" + TYPE_LINE
            + ")\\s*");
    private static final int LONGEST_FOOTER = 120;
    private static final byte[] MARK = "\uFEFF".getBytes(UTF_8);

    private static final byte MARK_START = (byte) 0xef;
    private static final Pattern HINT = Pattern.compile(HINT_LINE);
    private static final int HINT_START = (int) Words.get(Arrays.copyOf("sep=".getBytes(UTF_8), Long.BYTES), 0);
    private static final int LOWER_CASE = 0x202020;

    private final byte[] header;
    private final byte[] underline;
    /** The lines above the header that would pass for rows. */
    private final byte[][] titles;

    /** The line that adds up a short file, or empty. */
    private final byte[] sums;

    private final String headerEnd;
    /** Otherwise the client gave the names. */
    private final boolean isInFile;
    /** The header's names could be a row's values, and their quotes prove nothing. */
    private final boolean headerInDoubt;
    /** The first rows show that the header's line is none of them. */
    private final boolean isUnlikeRows;
    /** Under such a header an export ends a row with CRLF, to set it apart from the header or from totals. */
    private final boolean likeExport;

    private final boolean quotesLabels;
    private final boolean skips;
    /** The file began with a {@code sep=} line, so a shard of it may too. */
    private final boolean hasHint;

    private final boolean isToldToSkip;
    private final boolean keeps;
    /** The first eight bytes of the header and of each title, and which of them count. */
    private final long[] starts;

    private final long[] masks;

    /** {@code underline} is empty if there is none. {@code skip} is the client's choice, if it made one. */
    ReportLines(
            TopRow header,
            List<Cell> cells,
            List<String> names,
            String underline,
            String sums,
            List<String> titles,
            boolean hasHint,
            boolean isUnlikeRows,
            @Nullable Boolean skip) {
        this.hasHint = hasHint;
        quotesLabels = Totals.mayBeQuotedUnder(cells);
        this.isUnlikeRows = isUnlikeRows;
        isInFile = header.lines() > 0;
        this.header = header.content().getBytes(UTF_8);
        headerEnd = header.text().length() == this.header.length + 2 ? "\r\n" : "\n";
        this.underline = underline.getBytes(UTF_8);
        this.sums = sums.getBytes(UTF_8);
        keeps = Boolean.FALSE.equals(skip);
        isToldToSkip = Boolean.TRUE.equals(skip);
        skips = skip != null ? skip : names.size() > 1;
        this.titles = titles.stream().map(title -> title.getBytes(UTF_8)).toArray(byte[][]::new);
        headerInDoubt = skip == null && CsvExport.quotesAll(names);
        likeExport = headerInDoubt
                && headerEnd.equals("\n")
                && Arrays.equals(this.header, CsvExport.line(names, (byte) ',').array());
        List<byte[]> lines =
                Stream.concat(Stream.of(this.header), Stream.of(this.titles)).toList();
        starts = lines.stream()
                .mapToLong(line -> Words.get(Arrays.copyOf(line, Long.BYTES), 0))
                .toArray();
        // With an underline or sums, every row is looked at.
        masks = lines.stream()
                .mapToLong(line -> !underline.isEmpty() || !sums.isEmpty()
                        ? 0
                        : -1L >>> (Byte.SIZE * (Long.BYTES - Math.min(Long.BYTES, line.length))))
                .toArray();
    }

    /** Whether the row just below the header underlines it. Throws if that is in doubt. */
    static boolean underlines(TopRow row, List<Cell> names, byte separator, @Nullable Boolean skip, boolean trimmed) {
        String marks = row.content().replace(Character.toString(separator), "");
        if (Boolean.FALSE.equals(skip)
                || !marks.matches("[-=+ ]*")
                || !(marks.contains("--") || marks.contains("=="))) {
            return false;
        }
        List<Cell> cells = row.cells(separator);
        if (skip != null || cells.size() < names.size()) {
            return true;
        }
        boolean matchesNames = IntStream.range(0, names.size()).allMatch(column -> {
            int excess =
                    cells.get(column).text().length() - names.get(column).text().length();
            return excess == 0 || (trimmed && excess > 0);
        });
        // In a single column any line can be a row, and two dashes often stand for a missing value.
        if (matchesNames
                && names.stream().skip(1).anyMatch(name -> !name.text().isBlank())
                && cells.stream().anyMatch(cell -> cell.text().length() > 2)) {
            return true;
        }
        boolean isLong =
                names.size() == 1 || cells.stream().anyMatch(cell -> cell.text().length() > 1);
        if ((matchesNames && isLong)
                || cells.stream().allMatch(cell -> cell.text().length() > 2)) {
            throw row.fault("the dashes look like a line under the header." + CURE);
        }
        return false;
    }

    /** Whether a row that starts with this cell, unquoted, might be taken for an underline, a count or a shard's top. */
    static boolean mayStartWith(byte[] cell) {
        if (cell.length == 0) {
            return false;
        }
        byte last = cell[cell.length - 1];
        boolean likeFooter =
                cell.length > 6 && (last == ')' || last == '.' || last == 'd' || cell[0] == 'C' || cell[0] == '#');
        return startsWith(cell, 0, cell.length, MARK)
                || startsLikeHint(Words.get(Arrays.copyOf(cell, Long.BYTES), 0))
                || isMarks(cell)
                || Totals.mayBeLabel(cell)
                || (likeFooter && isFooter(Slice.of(cell)));
    }

    private static boolean isMarks(byte[] cell) {
        for (byte next : cell) {
            if (next != '-' && next != '=' && next != '+' && next != ' ') {
                return false;
            }
        }
        return true;
    }

    static boolean isFooter(Slice line) {
        return line.length() <= LONGEST_FOOTER && FOOTER.matcher(line.latin1()).matches();
    }

    /** A {@code sep=} line, the note, the header and its underline, or else a blank line, so that the next row is not taken for one. */
    String top(byte separator, long firstRowLine, SkippedLines leftOut) {
        CutNote note = new CutNote(
                firstRowLine,
                leftOut,
                Stream.of(titles).map(title -> new String(title, UTF_8)).toList(),
                isUnlikeRows);
        String hint = (hasHint ? "sep=" : ADDED_HINT) + (char) separator + "\n";
        return hint + note.line() + "\n" + new String(header, UTF_8) + headerEnd + new String(underline, UTF_8) + "\n";
    }

    /** Whether they are left out, rather than refused or kept. */
    boolean skips() {
        return skips;
    }

    /**
     * Why a line of the file's top that comes again is refused, or null if it is left out. Where a title would pass for a row,
     * nothing says that the next file's is the same.
     *
     * @param isMarked whether it is behind a byte-order mark, as no row is
     */
    @Nullable
    String doubtOfRepeat(boolean isTitle, boolean isMarked) {
        boolean mayFollowTitle = titles.length > 0 && isInFile;
        if (isToldToSkip || (skips && (isUnlikeRows || isMarked) && !headerInDoubt && !isTitle && !mayFollowTitle)) {
            return null;
        }
        return "the row repeats " + (isTitle ? "a line above the first row" : "the header")
                + ", as in files that were joined." + (titles.length == 0 ? "" : TITLES) + CURE;
    }

    /** Whether the record starts with a byte-order mark that can't be taken for its text. */
    boolean isMarkAt(byte[] text, int at, int end) {
        return !keeps && startsWith(text, at, end, MARK);
    }

    /** Whether such a mark is all that its line has before {@code at}, so that a quote there opens a shard's header. */
    boolean isJustBehindMark(byte[] text, int lineStart, int at) {
        int mark = at - MARK.length;
        return mark >= lineStart
                && isMarkAt(text, mark, at)
                && (mark == lineStart || RecordCutter.isLineBreak(text[mark - 1]));
    }

    /** Rules out most rows by their first eight bytes. */
    boolean mayStartAt(byte[] text, int at) {
        long start = Words.get(text, at);
        return startsLikeTop(start, -1L)
                || (byte) start == MARK_START
                || startsLikeHint(start)
                || Totals.mayStart(start);
    }

    /** Whether {@link #mayStartAt} can hold of a line with that first byte. */
    boolean mayStartWith(byte first) {
        return startsLikeTop(first, 0xff) || first == MARK_START || (first | 0x20) == 's' || Totals.mayStartWith(first);
    }

    private boolean startsLikeTop(long start, long known) {
        for (int line = 0; line < starts.length; line++) {
            if (((start ^ starts[line]) & masks[line] & known) == 0) {
                return true;
            }
        }
        return false;
    }

    /** Whether the record at {@code at} is a line from above the header again. */
    boolean isTitleAt(byte[] text, int at, int end) {
        for (byte[] title : titles) {
            if (!keeps && isLine(text, afterMark(text, at, end), end, title)) {
                return true;
            }
        }
        return false;
    }

    /** Whether the record at {@code at} is the header again. */
    boolean isHeaderAt(byte[] text, int at, int end) {
        int unmarked = afterMark(text, at, end);
        return !keeps && isLine(text, unmarked, end, header) && !(likeExport && text[unmarked + header.length] == '\r');
    }

    boolean isUnderlineAt(byte[] text, int at, int end) {
        return underline.length > 0 && isLine(text, at, end, underline);
    }

    /** Whether the record at {@code at} is a shard's {@code sep=} line. Throws unless the client chose to skip such lines. */
    boolean skipsHintAt(byte[] text, int at, int end, byte separator, int line) {
        int from = afterMark(text, at, end);
        if (keeps || !hasHint || !startsLikeHint(Words.get(text, from))) {
            return false;
        }
        int to = from;
        while (to < end && !RecordCutter.isLineBreak(text[to])) {
            to++;
        }
        boolean found =
                HINT.matcher(new Slice(text, from, to).latin1()).matches() && text[from + "sep=".length()] == separator;
        if (found && !isToldToSkip) {
            throw new CsvFault(line, "the row names the separator, as in files that were joined." + CURE);
        }
        return found;
    }

    /** Whether the record at {@code at} is a row of totals. Throws unless the client chose to skip such lines. */
    boolean skipsTotalsAt(byte[] text, int at, int end, byte separator, int line) {
        boolean found = !keeps
                && (Totals.isAt(text, at, end, separator, quotesLabels)
                        || (sums.length > 0 && isLine(text, at, end, sums)))
                && !(likeExport && text[at] == '"' && endsWithCrlf(text, at, end));
        if (found && !isToldToSkip) {
            throw new CsvFault(line, "the row looks like a report's totals." + CURE);
        }
        return found;
    }

    /** For a row of totals. */
    private static boolean endsWithCrlf(byte[] text, int at, int end) {
        TopRow row = TopRow.read(new Slice(text, at, end), 1, ",", true);
        return row != null && row.text().latin1().endsWith("\r\n");
    }

    private static boolean startsLikeHint(long start) {
        return ((int) start | LOWER_CASE) == HINT_START;
    }

    static int afterMark(byte[] text, int at, int end) {
        return startsWith(text, at, end, MARK) ? at + MARK.length : at;
    }

    /** In a single column a count looks like any row, but for being the last. The fault counts from the file's end. */
    @Nullable
    CsvFault faultOfFooter(Slice tail) {
        List<String> lines = tail.latin1().lines().toList();
        int last = lines.size() - 1;
        while (last > 0 && lines.get(last).isBlank()) {
            last--;
        }
        if (!skips && !keeps && last > 0 && isFooter(Slice.of(lines.get(last).getBytes(ISO_8859_1)))) {
            return new CsvFault(
                    last - lines.size(), Problem.quote(lines.get(last)) + " looks like a report's last line." + CURE);
        }
        return null;
    }

    private static boolean isLine(byte[] text, int at, int end, byte[] line) {
        return startsWith(text, at, end, line) && RecordCutter.isLineBreak(text[at + line.length]);
    }

    private static boolean startsWith(byte[] text, int at, int end, byte[] start) {
        return at + start.length <= end && Arrays.equals(text, at, at + start.length, start, 0, start.length);
    }
}
