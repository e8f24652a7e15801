package almanac.format.rows;

import almanac.format.bytes.Encoder;
import almanac.format.bytes.Span;
import almanac.format.bytes.Words;
import almanac.format.cells.Keys;
import almanac.format.cells.Rows;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What the row files have for some keys, with the number of each key's first row.
 *
 * @param rows each has its number, in eight bytes, before its cells
 */
public record NumberedRows(Rows rows) {
    private static final int KEYS_PER_PASS = 128;
    private static final int NEAR_ROWS = 1 << 16;

    /** Of as many of the first keys as have about so many bytes of rows, and of one at least. */
    public static NumberedRows find(IndexedRows rows, Keys keys, int maxBytes) {
        long[] hashes = new long[keys.count()];
        Arrays.setAll(hashes, index -> rows.all().hash().of(keys.bytes(), keys.start(index), keys.length(index)));
        RowSearch search = rows.search(KEYS_PER_PASS);
        Encoder out = new Encoder();
        long[] spans = new long[hashes.length];
        int count = 0;
        for (; count < spans.length && out.size() <= maxBytes; count++) {
            if (count % KEYS_PER_PASS == 0) {
                search.expect(hashes, count, Math.min(hashes.length, count + KEYS_PER_PASS));
            }
            int start = out.size();
            spans[count] = Span.ABSENT;
            if (search.findExpected(
                    count % KEYS_PER_PASS, hashes[count], keys.bytes(), keys.start(count), keys.ends()[count])) {
                byte[] cells = search.row().cells();
                Words.set(out.skip(Long.BYTES).array(), start, search.number());
                spans[count] = Span.of(start, out.raw(cells, 0, cells.length).size() - start);
            }
        }
        return new NumberedRows(new Rows(out.toBytes(), Arrays.copyOf(spans, count)));
    }

    public int count() {
        return rows.count();
    }

    /** -1 if the key has no row. */
    public long number(int index) {
        return rows.found(index) ? Words.get(rows.bytes(), rows.start(index)) : -1;
    }

    /** Whether over a third of the rows that were found don't come soon after the one before. */
    public boolean areScattered() {
        long[] found = IntStream.range(0, count())
                .filter(rows::found)
                .mapToLong(this::number)
                .toArray();
        long jumps = IntStream.range(1, found.length)
                .filter(row -> found[row] < found[row - 1] || found[row] > found[row - 1] + NEAR_ROWS)
                .count();
        return 3 * jumps > found.length;
    }

    public byte @Nullable [] cells(int index) {
        return rows.found(index)
                ? Arrays.copyOfRange(rows.bytes(), rows.start(index) + Long.BYTES, rows.end(index))
                : null;
    }
}
