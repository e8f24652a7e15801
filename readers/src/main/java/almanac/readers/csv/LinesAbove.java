package almanac.readers.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.core.Problem;
import almanac.engine.port.SkippedLines;
import almanac.format.cells.Names;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The lines of a file from its first up to its header, as they were written. */
final class LinesAbove {
    static final int MOST_TITLE_BYTES = 64 << 10;
    private static final int MOST_TITLES = 10;

    private static final Pattern HINT = Pattern.compile(ReportLines.HINT_LINE);
    /** As Zeek and IIS write it before the names. */
    private static final Pattern LABEL = Pattern.compile("(?i)^(fields|columns|format)(:\\s*|\t)");

    private final String text;
    private final Syntax syntax;
    private final String mark;
    private final byte separator;

    LinesAbove(Top file, int headerLine, Syntax syntax, byte separator) {
        Slice all = file.text();
        this.text =
                new String(all.array(), all.from(), file.from(headerLine).text().from() - all.from(), UTF_8);
        this.syntax = syntax;
        this.mark = syntax.comment();
        this.separator = separator;
    }

    SkippedLines skipped(int part) {
        SkippedLines.Tally tally = new SkippedLines.Tally();
        Iterator<String> lines = text.lines().iterator();
        for (int number = 1; lines.hasNext(); number++) {
            String line = lines.next();
            if (isComment(line)) {
                tally.add(part, number, SkippedLines.Reason.COMMENT);
            } else if (!isBlank(line) && !HINT.matcher(line).matches()) {
                tally.add(part, number, SkippedLines.Reason.TITLE);
            }
        }
        return tally.take();
    }

    /** The last few that would pass for rows of so many cells, as they would be read there. */
    List<String> likeRows(int cells) {
        List<String> titles = new ArrayList<>();
        int bytes = 0;
        for (String line : text.lines().toList().reversed()) {
            TopRow row = isComment(line) || isBlank(line) || HINT.matcher(line).matches() ? null : asRow(line);
            if (row == null || row.cells(separator).size() < cells || ReportLines.isFooter(row.text())) {
                continue;
            }
            bytes += row.text().length();
            if (titles.size() == MOST_TITLES || bytes > MOST_TITLE_BYTES) {
                break;
            }
            titles.add(row.content());
        }
        return titles;
    }

    private @Nullable TopRow asRow(String line) {
        try {
            Top alone = new Top(Slice.of((line + "\n").getBytes(UTF_8)), 1, true);
            List<TopRow> rows = alone.sample(syntax, Character.toString(separator), false);
            return rows == null || rows.isEmpty() ? null : rows.getFirst();
        } catch (CsvFault _) {
            return null;
        }
    }

    /**
     * Many feeds have their header among their comments, so that the first line without a mark is a row.
     *
     * @param fromLine the client has said that the lines before this one are no header
     */
    @Nullable
    CsvFault headerInComment(int fromLine, TopRow header, List<String> names) {
        CsvFault doubt = null;
        Iterator<String> lines = text.lines().iterator();
        for (int number = 1; names.size() > 1 && lines.hasNext(); number++) {
            String line = lines.next();
            List<String> marked = number >= fromLine && isComment(line) ? namesIn(line) : List.of();
            if (marked.size() != names.size()) {
                continue;
            }
            if (marked.stream().mapToInt(Names.of(names)::find).allMatch(at -> at >= 0)) {
                return null;
            }
            doubt = new CsvFault(
                    number - 1,
                    "the comment " + Problem.quote(line) + " looks like the header, which would make line "
                            + header.line() + " a row. If so, give its names with columns=. If line " + header.line()
                            + " is the header, pass skip_lines=" + (header.line() - 1) + ".");
        }
        return doubt;
    }

    /** None if the comment reads like a sentence or a row. */
    private List<String> namesIn(String comment) {
        int start = 0;
        while (start < comment.length() && (comment.charAt(start) <= ' ' || mark.indexOf(comment.charAt(start)) >= 0)) {
            start++;
        }
        String bare = LABEL.matcher(comment.substring(start)).replaceFirst("");
        if (bare.indexOf(separator) < 0) {
            return List.of();
        }
        List<Cell> cells = new TopRow(Slice.of(bare.getBytes(UTF_8)), 1, 1, "", 1).cells(separator);
        boolean isSentence = cells.stream().anyMatch(Cell::paddedBefore)
                && cells.stream().anyMatch(cell -> cell.text().strip().contains(" "));
        return isSentence || cells.stream().anyMatch(cell -> cell.kind() != null)
                ? List.of()
                : cells.stream()
                        .map(cell -> cell.text().strip())
                        .filter(name -> !name.isEmpty())
                        .toList();
    }

    private boolean isComment(String line) {
        return !mark.isEmpty() && line.stripLeading().startsWith(mark);
    }

    private boolean isBlank(String line) {
        return line.chars().allMatch(next -> next == separator || next == ' ' || next == '\t' || next == '"');
    }
}
