package almanac.readers.csv;

import almanac.format.cells.IpPrefixes;
import almanac.format.cells.IpPrefixes.Point;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Tells by its values whether a column gives the extent of ranges whose first addresses are the keys: their last addresses, their
 * lengths or their sizes. No one row can, since a host and its gateway look like a range. One thread at a time.
 */
public final class RangeColumn {
    private static final int JUDGED_ROWS = 64;
    private static final int LONGEST_ADDRESS = 45;
    private static final int BLOCK_BITS = 8;
    private static final int TELLING_ZEROS = 6;
    private static final Pattern EXTENT = Pattern.compile("(?i)addresses|hosts|(?<![a-z])ips|size|mask|prefix|cidr");

    /** @param other null unless the cell is an address of the key's family */
    private record Row(
            String key,
            String cell,
            Point address,
            @Nullable Point other,
            long line) {}

    private final String name;
    private final List<Row> rows = new ArrayList<>();

    /** The keys among and before those rows that have a length of their own, so that no number beside them can be one. */
    private long networks;

    public RangeColumn(String name) {
        this.name = name;
    }

    /** Rules out most cells that are neither an address nor a number. */
    public static boolean mayBear(byte[] text, int from, int to) {
        boolean hasDigit = false;
        for (int at = from; at < to; at++) {
            if (at - from > LONGEST_ADDRESS || (Character.digit(text[at], 16) < 0 && ".:/ ".indexOf(text[at]) < 0)) {
                return false;
            }
            hasDigit |= Character.isDigit(text[at]);
        }
        return hasDigit;
    }

    /** Whether later rows change nothing. */
    public boolean isFull() {
        return rows.size() == JUDGED_ROWS;
    }

    /** Leaves out a row that says nothing either way, such as one whose range would be of a single address. */
    public void add(String key, String cell, long line) {
        if (key.indexOf('/') >= 0) {
            networks++;
            return;
        }
        Point address = IpPrefixes.pointOf(key);
        if (address == null || cell.equals("1") || cell.replace("/", "").equals(Integer.toString(address.bits()))) {
            return;
        }
        Point other = IpPrefixes.pointOf(cell);
        boolean isAlike = other != null && other.bits() == address.bits();
        if (isAlike ? !address.equals(other) : IpPrefixes.isNumber(cell.replace("/", ""))) {
            rows.add(new Row(key, cell, address, isAlike ? other : null, line));
        }
    }

    /** Takes the rows of the same column further on. */
    public void addAll(RangeColumn later, LongUnaryOperator lineOf) {
        networks += isFull() ? 0 : later.networks;
        later.rows.stream()
                .limit(JUDGED_ROWS - rows.size())
                .map(row -> new Row(row.key, row.cell, row.address, row.other, lineOf.applyAsLong(row.line)))
                .forEach(rows::add);
    }

    /** Null unless it looks like one. The fault counts lines from the file's start. */
    public @Nullable CsvFault doubt() {
        Row network = firstOfMost(row -> IpPrefixes.startsNetwork(row.key, row.cell));
        if (network != null) {
            return fault(network, SplitRanges.ofPrefix(network.key, network.cell, name));
        }
        Row counted = firstOfMost(RangeColumn::startsBlock);
        if (counted != null) {
            return fault(counted, SplitRanges.ofCount(counted.key, counted.cell));
        }
        // The ends of ranges never lie below their starts, as about half of any other addresses do.
        long below = rows.stream()
                .filter(row -> row.other != null && span(row).signum() < 0)
                .count();
        Row range = below > rows.size() / 10 ? null : firstOf(this::isRangeOfItsOwn, (rows.size() + 1) / 2);
        boolean hasWideOne = rows.stream().anyMatch(row -> span(row).compareTo(BigInteger.ONE) > 0);
        return range == null || !hasWideOne ? null : fault(range, SplitRanges.ofEnd(range.key, range.cell, name));
    }

    private @Nullable Row firstOfMost(Predicate<Row> test) {
        // One host in eight has three low bits of zero, so a few may all start blocks by chance.
        int zeros = rows.stream()
                .filter(test)
                .mapToInt(row -> row.address.value().setBit(BLOCK_BITS).getLowestSetBit())
                .sum();
        boolean mayBeChance = zeros < TELLING_ZEROS
                && rows.stream().filter(test).allMatch(row -> IpPrefixes.isNumber(row.cell))
                && !EXTENT.matcher(name).find();
        return mayBeChance || (networks > rows.size() && !isFull()) ? null : firstOf(test, rows.size() / 2 + 1);
    }

    private @Nullable Row firstOf(Predicate<Row> test, int fewest) {
        List<Row> passing = rows.stream().filter(test).toList();
        return passing.size() >= Math.max(1, fewest) ? passing.getFirst() : null;
    }

    /** Registries give out powers of two, and runs of whole blocks of 256. */
    private static boolean startsBlock(Row row) {
        if (!IpPrefixes.isNumber(row.cell)) {
            return false;
        }
        BigInteger count = new BigInteger(row.cell);
        int bits = count.bitCount() == 1 ? Math.min(count.getLowestSetBit(), BLOCK_BITS) : BLOCK_BITS;
        return bits > 1
                && count.getLowestSetBit() >= bits
                && row.address.value().getLowestSetBit() >= bits;
    }

    /** Most ranges lie beside each other. Hosts share their gateway, and the spans to their other addresses overlap. */
    private boolean isRangeOfItsOwn(Row row) {
        Point end = row.other;
        if (end == null || span(row).signum() < 0) {
            return false;
        }
        // An address far away is rather another host's.
        boolean isNear = span(row).bitLength() <= end.bits() - BLOCK_BITS;
        return isNear && rows.stream().noneMatch(next -> startsInside(next, row) || crosses(next, row));
    }

    private static boolean crosses(Row first, Row second) {
        return startsInside(second, first) && endOf(first).compareTo(endOf(second)) <= 0;
    }

    private static boolean startsInside(Row inner, Row outer) {
        BigInteger start = inner.address.value();
        return outer.address.value().compareTo(start) < 0 && start.compareTo(endOf(outer)) < 0;
    }

    private static BigInteger endOf(Row row) {
        return (row.other == null ? row.address : row.other).value();
    }

    private static BigInteger span(Row row) {
        return endOf(row).subtract(row.address.value());
    }

    private static CsvFault fault(Row row, String message) {
        return row.line == 0 ? CsvFault.ofFile(message) : new CsvFault(row.line - 1, message);
    }
}
