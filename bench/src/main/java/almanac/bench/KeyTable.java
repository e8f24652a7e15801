package almanac.bench;

import almanac.client.Match;
import almanac.client.UploadOptions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * A table with one kind of key, whose rows hold their numbers, and lookups with their answers. All kinds are made of
 * random addresses. Ranges nest and have lengths as in a routing table: half have the commonest, and the rest spread out.
 */
final class KeyTable {
    enum Kind {
        EXACT,
        COLUMNS,
        IGNORE_CASE,
        IPV4,
        IPV6;

        String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** {@code row} is -1 for a miss. */
    record Question(String key, int row) {}

    /** Only the first 64 bits of an address count. */
    private record Range(long address, int length) {
        static Range of(long address, int length) {
            return new Range(address & -1L << -length, length);
        }
    }

    private final Kind kind;
    private final SplittableRandom random;
    private final List<Range> ranges = new ArrayList<>();
    private final Map<Range, Integer> rows = new HashMap<>();

    KeyTable(Kind kind, int count, long seed) {
        this.kind = kind;
        random = new SplittableRandom(seed);
        while (ranges.size() < count) {
            Range range = Range.of(anyAddress(random.nextInt(4) == 0), anyLength());
            if (rows.putIfAbsent(range, ranges.size()) == null) {
                ranges.add(range);
            }
        }
    }

    UploadOptions options() {
        return switch (kind) {
            case EXACT -> UploadOptions.DEFAULT;
            case COLUMNS -> UploadOptions.DEFAULT.keyColumns(List.of("key", "protocol"));
            case IGNORE_CASE -> UploadOptions.DEFAULT.match(Match.IGNORE_CASE);
            case IPV4, IPV6 -> UploadOptions.DEFAULT.match(Match.CIDR);
        };
    }

    String csv() {
        StringBuilder text = new StringBuilder(kind == Kind.COLUMNS ? "key,protocol,row\n" : "key,row\n");
        for (int row = 0; row < ranges.size(); row++) {
            Range range = ranges.get(row);
            text.append(text(range.address())).append(isRanges() ? "/" + range.length() : "");
            text.append(',').append(row).append('\n');
        }
        return text.toString();
    }

    /** Nine in ten ask for an address of some row, and the others for any. */
    Question ask() {
        long address = anyAddress(random.nextInt(10) > 0);
        int row = -1;
        for (int length = longest(); row < 0 && length > (isRanges() ? 0 : longest() - 1); length--) {
            row = rows.getOrDefault(Range.of(address, length), -1);
        }
        return new Question(kind == Kind.IGNORE_CASE ? text(address).toUpperCase(Locale.ROOT) : text(address), row);
    }

    private boolean isRanges() {
        return kind == Kind.IPV4 || kind == Kind.IPV6;
    }

    private int longest() {
        return kind == Kind.IPV6 ? 64 : 32;
    }

    private int anyLength() {
        if (!isRanges()) {
            return longest();
        }
        return random.nextBoolean() ? longest() * 3 / 4 : random.nextInt(longest() * 3 / 8, longest() + 1);
    }

    private long anyAddress(boolean insideARow) {
        long any = random.nextLong();
        if (!insideARow || ranges.isEmpty()) {
            return kind == Kind.IPV6 ? 1L << 61 | any >>> 3 : any;
        }
        Range range = ranges.get(random.nextInt(ranges.size()));
        return range.address() | any & ~(-1L << -range.length());
    }

    private String text(long address) {
        if (kind == Kind.IPV6) {
            return Long.toHexString(address >>> 48) + ":" + Long.toHexString(address >>> 32 & 0xffff) + ":"
                    + Long.toHexString(address >>> 16 & 0xffff) + ":" + Long.toHexString(address & 0xffff) + "::";
        }
        String dotted = (address >>> 56) + "." + (address >>> 48 & 255) + "." + (address >>> 40 & 255) + "."
                + (address >>> 32 & 255);
        return kind == Kind.COLUMNS ? dotted + ",tcp" : kind == Kind.IGNORE_CASE ? "pc-" + dotted : dotted;
    }
}
