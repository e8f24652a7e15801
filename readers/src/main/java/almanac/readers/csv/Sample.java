package almanac.readers.csv;

import almanac.engine.core.Problem;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A header and the first rows below it, checked for signs that reading them as they stand would be wrong. Each sign is
 * a pattern over several cells, so that no one odd value gets a file refused. Faults count lines from the file's start.
 */
final class Sample {
    private static final Pattern YEAR = Pattern.compile("(19|20)\\d\\d");
    /** Not what stands for a missing value. */
    private static final Pattern NAME = Pattern.compile("(?i)(?!(na|nan|null|none|unknown)$)\\p{L}[\\p{L}_ ]*");

    private static final Pattern USUAL_NAME =
            Pattern.compile("(?i)(host|user)?_?name|host|id|key|sku|ip|(ip[ _])?address|cidr|domain|url|e-?mail");

    private record Row(TopRow source, List<Cell> cells) {}

    private final TopRow header;
    private final List<Cell> names;
    /** Those that have a cell for each name. Others are refused later, or skipped. */
    private final List<Row> rows;

    /** Where a byte-order mark begins another file, with a header of its own. */
    private final int joinedAtLine;

    Sample(TopRow header, List<Cell> names, List<TopRow> below, byte separator) {
        this.header = header;
        this.names = names;
        joinedAtLine = below.stream()
                .filter(row -> row.content().contains("\uFEFF"))
                .mapToInt(TopRow::line)
                .findFirst()
                .orElse(Integer.MAX_VALUE);
        rows = below.stream()
                .map(row -> new Row(row, row.cells(separator)))
                .filter(row -> row.cells().size() >= names.size() && !repeatsNames(row))
                .toList();
    }

    private boolean repeatsNames(Row row) {
        return IntStream.range(0, names.size())
                .allMatch(at -> row.cells().get(at).text().equals(names.get(at).text()));
    }

    /** The first row of a list without a header would otherwise be lost. */
    void refuseDataAsHeader() {
        for (int column = 0; column < names.size(); column++) {
            Cell name = names.get(column);
            Cell.Kind kind = name.kind();
            if (kind != null && isValue(column, kind)) {
                throw likeRow(name, "is " + kind.description);
            }
        }
    }

    /**
     * Weaker signs of the same: a value among other words, just where the next row has one, as in {@code 0.0.0.0
     * ads.example.com}; or a domain with a rare ending on top of a list of domains.
     */
    @Nullable
    CsvFault entryAsHeader() {
        for (int column = 0; column < names.size() && !rows.isEmpty(); column++) {
            Cell name = names.get(column);
            List<Cell> words = name.quoted() ? List.of() : name.words();
            List<Cell> below = rows.getFirst().cells().get(column).words();
            for (int at = 0; at < Math.min(words.size(), below.size()); at++) {
                Cell.Kind kind = kindOfWord(words, at, names.size());
                if (kind != null
                        && below.get(at).fits(kind)
                        && (kind == Cell.Kind.NUMBER || !below.get(at).fits(Cell.Kind.NUMBER))) {
                    return likeRow(name, "holds " + kind.description);
                }
                if (names.size() == 1 && words.get(at).mayBeDomain() && areMostlyDomains(at)) {
                    return likeRow(name, "is like the domains below it");
                }
            }
        }
        return null;
    }

    /** The first line of a file of words is a row too if one of its cells comes again in its column, or has the shape of those below. */
    @Nullable
    CsvFault rowAsHeader() {
        List<String> texts = names.stream().map(Cell::text).toList();
        boolean areNumbersUnordered = hasUnorderedNumbers();
        boolean mayGoByShape = !hasWordAboveCodes() && !hasNumberedNames();
        for (int column = 0; column < names.size(); column++) {
            Cell name = names.get(column);
            List<Cell> below = filledBelow(column);
            if (name.quoted() && CsvExport.quotesName(texts, column)) {
                // An export sets a cell apart from its column's name by quotes, which it can't where the name needs
                // them too.
                continue;
            }
            // A table's first column is its key as a rule, and one key may well be the column's own name.
            if (Collections.frequency(below, name) > (column == 0 ? 1 : 0)) {
                return likeRow(name, "comes again in its column");
            }
            if (areNumbersUnordered && isBareNumber(name) && below.stream().anyMatch(Sample::isBareNumber)) {
                return likeRow(name, "is a number");
            }
            if (mayGoByShape
                    && name.kind() == null
                    && Shapes.isOneOf(
                            name,
                            below.stream().filter(cell -> !cell.equals(name)).toList())) {
                return likeRow(name, "has the shape of the cells below it");
            }
        }
        return null;
    }

    /** Sizes and quantiles that name columns rise or fall, and a row's figures seldom do. */
    private boolean hasUnorderedNumbers() {
        List<Double> numbers = names.stream()
                .filter(Sample::isBareNumber)
                .map(name -> Double.valueOf(name.text()))
                .toList();
        List<Double> rising = numbers.stream().sorted().toList();
        return !numbers.equals(rising) && !numbers.equals(rising.reversed());
    }

    private static boolean isBareNumber(Cell cell) {
        return !cell.quoted() && cell.kind() == Cell.Kind.NUMBER && !isYear(cell.text());
    }

    private List<Cell> filledBelow(int column) {
        return rows.stream()
                .takeWhile(row -> row.source().line() < joinedAtLine)
                .map(row -> row.cells().get(column))
                .filter(cell -> !cell.text().isBlank())
                .toList();
    }

    /** As {@code host} above {@code web-01}. */
    private boolean hasWordAboveCodes() {
        return !rows.isEmpty()
                && IntStream.range(0, names.size())
                        .anyMatch(column ->
                                NAME.matcher(names.get(column).text()).matches() && all(column, Sample::isValueOrCode));
    }

    /** As {@code field_1,field_2}, unless a name is one of its column's series, as in a file of links between hosts. */
    private boolean hasNumberedNames() {
        List<String> stems = IntStream.range(0, names.size())
                .filter(column -> !Shapes.isInSeries(names.get(column), filledBelow(column)))
                .mapToObj(column -> names.get(column).text())
                .filter(Shapes::hasDigit)
                .map(Shapes::stem)
                .toList();
        return stems.stream().distinct().count() < stems.size();
    }

    /** Whether some rows below this name, unquoted, could make it look like an entry. */
    static boolean mayBeEntry(String name, int columns) {
        List<Cell> words = new Cell(name, false).words();
        return IntStream.range(0, words.size())
                .anyMatch(at -> kindOfWord(words, at, columns) != null
                        || (columns == 1 && words.get(at).mayBeDomain()));
    }

    /** Many names hold a number or a date, so those count only at the start of a list's line. */
    private static Cell.@Nullable Kind kindOfWord(List<Cell> words, int at, int columns) {
        Cell.Kind kind = words.get(at).kind();
        boolean startsEntry = columns == 1 && at == 0 && !isYear(words.get(at).text());
        return (kind == Cell.Kind.NUMBER || kind == Cell.Kind.DATE) && !startsEntry ? null : kind;
    }

    private boolean areMostlyDomains(int word) {
        long domains = rows.stream()
                .map(row -> row.cells().getFirst().words())
                .filter(words -> word < words.size() && words.get(word).kind() == Cell.Kind.DOMAIN)
                .count();
        return 2 * domains >= rows.size();
    }

    /** Whether a word stands above nothing but numbers, addresses or the like, as only a header's does. */
    boolean hasNameAboveValues() {
        return !rows.isEmpty()
                && IntStream.range(0, names.size())
                        .anyMatch(
                                column -> NAME.matcher(names.get(column).text()).matches()
                                        && all(column, cell -> cell.kind() != null));
    }

    /** Whether the header could not be one of these rows, since a name is a word where they all have a number, an address or a code. */
    boolean isHeaderUnlikeRows() {
        return IntStream.range(0, names.size()).anyMatch(column -> {
            List<Cell> below = filledBelow(column);
            return !below.isEmpty()
                    && !isValueOrCode(names.get(column))
                    && below.stream().allMatch(Sample::isValueOrCode);
        });
    }

    private static boolean isValueOrCode(Cell cell) {
        return cell.kind() != null || Shapes.hasDigit(cell.text());
    }

    private CsvFault likeRow(Cell name, String why) {
        return header.fault(Problem.quote(name.text()) + " " + why
                + ", so this looks like a row and not a header. If the file has no header, name its columns,"
                + " as with columns=" + (names.size() == 1 ? "name" : "first,second,…")
                + ". If this is the header, pass skip_lines=" + (header.line() - 1) + ".");
    }

    private boolean isValue(int column, Cell.Kind kind) {
        Cell name = names.get(column);
        if (rows.isEmpty()) {
            return !name.quoted() && column == 0 && !isSeries(column, kind);
        }
        Cell below = rows.getFirst().cells().get(column);
        boolean setApart = name.quoted() && !below.quoted();
        return (below.fits(kind) || (kind == Cell.Kind.ADDRESS && column == 0 && !name.quoted()))
                && !setApart
                && !isSeries(column, kind);
    }

    /** Years, dates and sizes do name columns, and so do the 0, 1, 2 of a data frame. */
    private boolean isSeries(int column, Cell.Kind kind) {
        if (kind != Cell.Kind.NUMBER && kind != Cell.Kind.DATE) {
            return false;
        }
        boolean frame = names.size() > 1
                && IntStream.range(0, names.size())
                        .allMatch(at -> names.get(at).text().equals("" + at));
        if (frame || column == 0) {
            return frame;
        }
        return isYear(names.get(column).text())
                || (names.getFirst().text().matches("(?s)\\D*")
                        && names.stream().filter(name -> name.kind() == kind).count() > 1);
    }

    static boolean isYear(String name) {
        return YEAR.matcher(name).matches();
    }

    /** The line of totals that ends a short file, though its label might be a key. Empty if there is none. */
    String lineOfSums() {
        return Totals.endWithSums(rows.stream().map(Row::cells).toList(), Totals.mayBeQuotedUnder(names))
                ? rows.getLast().source().content()
                : "";
    }

    /** A list's first line may be a title if it reads like one, and only the next is a usual name of a column. */
    @Nullable
    CsvFault titleAsHeader() {
        List<Cell> below = filledBelow(0);
        String first = names.getFirst().text();
        boolean isDoubtful = names.size() == 1
                && below.size() > 1
                && (first.contains(" ") || Character.isUpperCase(first.codePointAt(0)))
                && !USUAL_NAME.matcher(first).matches()
                && USUAL_NAME.matcher(below.getFirst().text()).matches()
                && below.stream()
                        .skip(1)
                        .noneMatch(cell -> USUAL_NAME.matcher(cell.text()).matches());
        if (!isDoubtful) {
            return null;
        }
        TopRow second = rows.getFirst().source();
        return second.fault(Problem.quote(below.getFirst().text()) + " looks like the header. If line " + header.line()
                + " is a title, pass skip_lines=" + (second.line() - 1) + ". If it names the column, pass skip_lines="
                + (header.line() - 1) + ".");
    }

    /** A spreadsheet that took a file for one column saves each line in quotes. */
    void refuseQuotedRows() {
        if (names.size() > 1 || rows.isEmpty() || rows.getFirst().source().line() > header.nextLine()) {
            return;
        }
        for (char separator : Separators.USUAL.toCharArray()) {
            if (looksLikeHeader(names.getFirst().text(), separator)
                    && all(0, cell -> cell.quoted() && cell.text().indexOf(separator) >= 0)) {
                throw header.fault("each whole line is in quotes, which makes the file one column. Save it again"
                        + " without them. If it does have one column, pass delimiter=comma.");
            }
        }
    }

    static boolean looksLikeHeader(String name, char separator) {
        return name.indexOf(separator) > 0 && !name.contains(separator + " ");
    }

    private boolean all(int column, Predicate<Cell> test) {
        return rows.stream().allMatch(row -> test.test(row.cells().get(column)));
    }
}
