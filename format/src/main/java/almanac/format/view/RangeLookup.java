package almanac.format.view;

import almanac.format.bytes.Encoder;
import almanac.format.bytes.Span;
import almanac.format.cells.IpRange;
import almanac.format.cells.Keys;
import almanac.format.cells.Rows;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds, for each address, the row of the longest range that holds it. Each round looks up the longest range that the
 * filter still allows, so one that was deleted falls through to the next. A key with a length finds only that range.
 */
public final class RangeLookup {
    private final TableView view;
    private final Keys keys;

    /** Null once a key is decided. */
    private final @Nullable IpRange[] open;

    /** For each open key, the greatest length that it has yet to try. */
    private final int[] lengths;

    /** For each key of a round, whose it is. */
    private final int[] asked;

    RangeLookup(TableView view, Keys keys) {
        this.view = view;
        this.keys = keys;
        open = new IpRange[keys.count()];
        lengths = new int[open.length];
        asked = new int[open.length];
    }

    /** For a reader that has no view: the stored keys that a key would find, in the order in which they are tried. */
    public static List<byte[]> candidates(String text) {
        Keys one = Keys.of(List.of(text));
        IpRange key = IpRange.parse(one.bytes(), 0, one.ends()[0]);
        if (key == null) {
            return List.of();
        }
        Stream<IpRange> ranges = key.isAddress() ? holding(key) : Stream.of(key);
        if (key.isAddress() && key.isV4() && wasWrittenAsV6(one, 0)) {
            ranges = Stream.concat(ranges, holding(IpRange.MAPPED));
        }
        return ranges.map(range -> {
                    Encoder stored = new Encoder();
                    range.write(stored);
                    return stored.toBytes();
                })
                .toList();
    }

    private static Stream<IpRange> holding(IpRange address) {
        return IntStream.rangeClosed(0, address.length()).mapToObj(less -> address.cutTo(address.length() - less));
    }

    /** Null if the rows hold more than {@code maxBytes}. */
    @Nullable
    Rows run(int maxBytes) {
        for (int index = 0; index < open.length; index++) {
            IpRange key = IpRange.parse(keys.bytes(), keys.start(index), keys.ends()[index]);
            open[index] = key;
            lengths[index] = key == null ? -1 : key.length();
        }
        long[] spans = new long[open.length];
        Arrays.fill(spans, Span.ABSENT);
        byte[] bytes = {};
        for (int left = open.length; left > 0; left = keepOpen()) {
            Keys round = nextRound(left);
            Rows rows = view.lookup(round, maxBytes - bytes.length);
            if (rows == null) {
                return null;
            }
            for (int at = 0; at < round.count(); at++) {
                if (rows.found(at)) {
                    spans[asked[at]] = rows.spans()[at] + ((long) bytes.length << Integer.SIZE);
                    open[asked[at]] = null;
                }
            }
            bytes = join(bytes, rows.bytes());
        }
        return new Rows(bytes, spans);
    }

    private Keys nextRound(int most) {
        RangeFilter filter = view.ranges();
        if (filter != null) {
            filter.lower(open, lengths);
        }
        Encoder text = new Encoder(24 * most + 48);
        int[] ends = new int[most];
        int count = 0;
        for (int index = 0; index < open.length; index++) {
            IpRange key = open[index];
            if (key != null && (key.isAddress() ? lengths[index] >= 0 : lengths[index] == key.length())) {
                key.cutTo(lengths[index]).write(text);
                asked[count] = index;
                ends[count++] = text.size();
            }
        }
        return new Keys(text.array(), count == most ? ends : Arrays.copyOf(ends, count));
    }

    /** Moves the keys that missed on to shorter ranges, and returns how many have any. */
    private int keepOpen() {
        int count = 0;
        for (int index = 0; index < open.length; index++) {
            IpRange key = open[index];
            if (key == null) {
                continue;
            }
            lengths[index]--;
            if (key.isAddress() && lengths[index] < 0 && key.isV4() && wasWrittenAsV6(keys, index)) {
                open[index] = IpRange.MAPPED;
                lengths[index] = IpRange.MAPPED.length();
            } else if (!key.isAddress() || lengths[index] < 0) {
                open[index] = null;
                continue;
            }
            count++;
        }
        return count;
    }

    private static boolean wasWrittenAsV6(Keys keys, int index) {
        boolean colon = false;
        for (int at = keys.start(index), end = Math.min(at + 5, keys.ends()[index]); at < end; at++) {
            colon |= keys.bytes()[at] == ':';
        }
        return colon;
    }

    private static byte[] join(byte[] first, byte[] second) {
        if (first.length == 0 || second.length == 0) {
            return first.length == 0 ? second : first;
        }
        byte[] both = Arrays.copyOf(first, first.length + second.length);
        System.arraycopy(second, 0, both, first.length, second.length);
        return both;
    }
}
