package almanac.readers.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import almanac.engine.port.CsvLayout;
import almanac.format.cells.IpPrefixes;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Notices a row whose range is written in two columns. Its key alone is a valid one, but of a single address, so that lookups
 * of all the others would miss. Where one row can't tell, {@link RangeColumn} goes by several. One thread.
 */
final class SplitRanges {
    private static final String ADDRESS = "(ip|v4|v6|addr|address|range|net|network|subnet){0,3}";
    private static final Pattern END =
            Pattern.compile(ADDRESS + "(end|ending|last|to|stop|high|hi|max|upper)" + ADDRESS);
    private static final Pattern PREFIX =
            Pattern.compile(ADDRESS + "((prefix|mask|cidr)(len|length|bits|size)?|p?len|length|bits)");
    private static final String OTHERWISE =
            " If the keys are single addresses, pass range_end=" + CsvLayout.NO_RANGE_END + ".";

    private final List<String> names;
    private final int key;
    private final int[] starts;
    private final int[] lengths;
    private final int[] ends;
    private final int[] prefixes;

    /** The arrays are those of a {@link RecordWriter}. */
    SplitRanges(Places places, int[] starts, int[] lengths) {
        this.names = places.names();
        this.key = places.key()[0];
        this.starts = starts;
        this.lengths = lengths;
        ends = named(END);
        prefixes = named(PREFIX);
    }

    /** Why the current row is refused, or null. It is judged by its columns' names, or else by the value next to its key. */
    @Nullable
    String doubt(byte[] text) {
        int end = starts[key] + lengths[key];
        if (lengths[key] < 4 || text[end - 2] == '/' || text[end - 3] == '/' || text[end - 4] == '/') {
            return null;
        }
        for (int column : ends) {
            if (spans(text, column)) {
                return ofEnd(text, column);
            }
        }
        for (int column : prefixes) {
            if (IpPrefixes.startsNetwork(cell(text, key), cell(text, column))) {
                return ofPrefix(text, column);
            }
        }
        boolean likeNetwork = text[end - 1] == ':' || (text[end - 2] == '.' && text[end - 1] == '0');
        return likeNetwork && key + 1 < names.size() ? doubtOfNeighbour(text, key + 1) : null;
    }

    /** For a key that is not valid. Empty if no option would read it. */
    String cure(byte[] text) {
        String written = cell(text, key);
        if (IpPrefixes.isNumber(written)) {
            return " If it is a range's first address as a number, name the column of the last with range_end=.";
        }
        return written.matches("[\\p{XDigit}.:]{1,45} ?- ?[\\p{XDigit}.:]{1,45}")
                ? " If it has a range's first and last address, read it with range_end=" + names.get(key) + "."
                : "";
    }

    private @Nullable String doubtOfNeighbour(byte[] text, int column) {
        String value = cell(text, column);
        if (value.startsWith("255.")) {
            return IpPrefixes.startsNetwork(cell(text, key), value) ? ofPrefix(text, column) : null;
        }
        boolean likeEnd =
                value.endsWith(".255") || value.toLowerCase(Locale.ROOT).endsWith("ffff");
        return likeEnd && spans(text, column) ? ofEnd(text, column) : null;
    }

    private boolean spans(byte[] text, int column) {
        String first = cell(text, key);
        String last = cell(text, column);
        return !first.equals(last) && !IpPrefixes.between(first, last).isEmpty();
    }

    private String ofEnd(byte[] text, int column) {
        return ofEnd(cell(text, key), cell(text, column), names.get(column));
    }

    private String ofPrefix(byte[] text, int column) {
        return ofPrefix(cell(text, key), cell(text, column), names.get(column));
    }

    static String ofEnd(String first, String last, String column) {
        return first + " and " + last + " look like a range's first and last address. Load such ranges with range_end="
                + column + "." + OTHERWISE;
    }

    static String ofPrefix(String network, String length, String column) {
        return network + " and " + length + " look like a network and its length. Load such ranges with range_prefix="
                + column + "." + OTHERWISE;
    }

    static String ofCount(String first, String count) {
        return first + " and " + count + " look like a range's first address and its number of addresses. Write each"
                + " range's last address into the file, and name that column with range_end=." + OTHERWISE;
    }

    private int[] named(Pattern name) {
        return IntStream.range(0, names.size())
                .filter(column -> column != key
                        && name.matcher(names.get(column)
                                        .toLowerCase(Locale.ROOT)
                                        .replaceAll("[\\W_]", ""))
                                .matches())
                .toArray();
    }

    private String cell(byte[] text, int column) {
        return new String(text, starts[column], lengths[column], UTF_8).strip();
    }
}
