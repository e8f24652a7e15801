package almanac.readers.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Recognises a report's row of totals: a label with a capital, and then nothing but amounts and empty cells. */
final class Totals {
    /** {@code SUM} alone is a code, as of a share or an airport. */
    private static final Pattern LABEL =
            Pattern.compile("(?=[TGS])(?!SUM *$)(?i:(grand |sub-?)?totals?|sum|summe|gesamt(summe)?) ?:? *");

    /** These may as well be keys, so they count only if their row adds up those above it. */
    private static final Pattern DOUBTFUL_LABEL = Pattern.compile(
            "(?is)((grand |sub-?)?total[es]?|totaal|totaux|totalt|sum|summe|summa|suma|somme|gesamt|overall|all|итого|合计|合計)([ :].*)?",
            Pattern.UNICODE_CASE);

    private static final Pattern FIGURE = Pattern.compile("-?\\d{1,18}(\\.\\d{1,18})?");
    private static final Pattern AMOUNT = Pattern.compile("\\P{L}*\\d\\P{L}*");
    private static final int LONGEST_LABEL = 40;
    private static final int LONGEST_LINE = 2000;

    /** The first three letters of each label, in lower case, as {@link Words#get} gives them. */
    private static final int TOT = 0x746f74;

    private static final int GRA = 0x617267;
    private static final int GES = 0x736567;
    private static final int SUB = 0x627573;
    private static final int SUM = 0x6d7573;
    private static final int SOM = 0x6d6f73;
    private static final int OVE = 0x65766f;
    private static final int ALL = 0x6c6c61;

    private Totals() {}

    static boolean mayStartWith(byte first) {
        return first == 'T' || first == 'G' || first == 'S';
    }

    /** Rules out most rows by their first eight bytes. */
    static boolean mayStart(long start) {
        long unquoted = (byte) start == '"' ? start >>> Byte.SIZE : start;
        if (!mayStartWith((byte) unquoted)) {
            return false;
        }
        return isStartOfLabel(((int) unquoted & 0xffffff) | 0x202020);
    }

    /** Whether a row that starts with this cell, unquoted, might be taken for totals. */
    static boolean mayBeLabel(byte[] cell) {
        return cell.length > 2
                && cell.length <= LONGEST_LABEL
                && mayStartDoubtful(cell)
                && isAnyLabel(new String(cell, UTF_8));
    }

    /** Rules out most keys of an export without making a string. */
    private static boolean mayStartDoubtful(byte[] cell) {
        int letters = (cell[0] & 0xff) | (cell[1] & 0xff) << 8 | (cell[2] & 0xff) << 16 | 0x202020;
        return cell[0] < 0 || isStartOfLabel(letters) || letters == SOM || letters == OVE || letters == ALL;
    }

    private static boolean isStartOfLabel(int letters) {
        return letters == TOT || letters == GRA || letters == GES || letters == SUB || letters == SUM;
    }

    private static boolean isAnyLabel(String cell) {
        return cell.getBytes(UTF_8).length <= LONGEST_LABEL
                && (LABEL.matcher(cell).matches()
                        || DOUBTFUL_LABEL.matcher(cell).matches());
    }

    /** Whether the header shows that its writer quotes any text, so that quotes don't make a label a value. */
    static boolean mayBeQuotedUnder(List<Cell> names) {
        return names.getFirst().quoted()
                && (names.stream().allMatch(Cell::quoted)
                        || !CsvExport.quotesName(names.stream().map(Cell::text).toList(), 0));
    }

    /** Whether the last of a file's rows has any kind of label, and then only the sums of at least two rows above it. */
    static boolean endWithSums(List<List<Cell>> rows, boolean quotesAll) {
        if (rows.size() < 3) {
            return false;
        }
        List<Cell> last = rows.getLast();
        if ((last.getFirst().quoted() && !quotesAll)
                || !isAnyLabel(last.getFirst().text())) {
            return false;
        }
        boolean hasSum = false;
        for (int column = 1; column < last.size(); column++) {
            if (last.get(column).text().isBlank()) {
                continue;
            }
            BigDecimal sum = BigDecimal.ZERO;
            for (List<Cell> row : rows.subList(0, rows.size() - 1)) {
                BigDecimal figure = column < row.size() ? figureOf(row.get(column)) : null;
                sum = figure == null ? sum : sum.add(figure);
            }
            BigDecimal stated = figureOf(last.get(column));
            if (stated == null || stated.compareTo(sum) != 0) {
                return false;
            }
            hasSum |= sum.signum() != 0;
        }
        return hasSum;
    }

    private static @Nullable BigDecimal figureOf(Cell cell) {
        String text = cell.text().strip().replace(',', '.');
        return FIGURE.matcher(text).matches() ? new BigDecimal(text) : null;
    }

    /** @param quotesAll see {@link #mayBeQuotedUnder} */
    static boolean isAt(byte[] text, int at, int end, byte separator, boolean quotesAll) {
        if (!mayStart(Words.get(text, at)) || (text[at] == '"' && !quotesAll)) {
            return false;
        }
        int from = text[at] == '"' ? at + 1 : at;
        byte stop = from > at ? (byte) '"' : separator;
        int to = from;
        while (to < Math.min(end, from + LONGEST_LABEL) && text[to] != stop) {
            to++;
        }
        boolean isAtDoubledQuote = from > at && to + 1 < end && text[to + 1] == '"';
        if (isAtDoubledQuote
                || !LABEL.matcher(new Slice(text, from, to).latin1()).matches()) {
            return false;
        }
        TopRow row = TopRow.read(
                new Slice(text, at, Math.min(end, at + LONGEST_LINE)),
                1,
                Character.toString(separator),
                end <= at + LONGEST_LINE);
        List<String> others = row == null
                ? List.of()
                : row.cells(separator).stream()
                        .skip(1)
                        .map(Cell::text)
                        .filter(cell -> !cell.isBlank())
                        .toList();
        return !others.isEmpty() && others.stream().allMatch(AMOUNT.asMatchPredicate());
    }
}
