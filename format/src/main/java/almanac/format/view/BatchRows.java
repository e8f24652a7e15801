package almanac.format.view;

import almanac.format.bytes.Reused;
import almanac.format.bytes.Span;
import almanac.format.cells.Rows;
import almanac.format.keyed.Found;
import almanac.format.keyed.KeyBatch;
import almanac.format.keyed.Values;
import almanac.format.rows.IndexedRows;
import almanac.format.rows.RowSearch;
import java.util.Arrays;

/**
 * Finds the rows of a batch's keys in row files, a few at a time and always into the same array. So the rows are still in the
 * processor's cache when they are used, and millions of them leave no garbage. One thread at a time.
 */
public final class BatchRows {
    private final KeyBatch keys;
    private final Values hidden;
    private final RowSearch search;
    private final Found found = new Found(0);

    /** Of the keys that are looked up: their places in the batch, and their hashes. */
    private final int[] open = new int[Probe.KEYS_PER_PASS];

    private final long[] hashes = new long[Probe.KEYS_PER_PASS];
    private final long[] spans = new long[Probe.KEYS_PER_PASS];

    /** A key that has a value in {@code hidden} gets no row. */
    public BatchRows(IndexedRows rows, KeyBatch keys, Values hidden) {
        this.keys = keys;
        this.hidden = hidden;
        this.search = rows.search(Probe.KEYS_PER_PASS);
    }

    /**
     * The rows of some of the first keys between two places: of one at least, and of no more once they have passed so many bytes.
     * They are good until the next call.
     */
    public Rows find(int from, int to, int maxBytes) {
        int count = Math.min(to - from, spans.length);
        int openCount = 0;
        for (int index = from; index < from + count; index++) {
            spans[index - from] = Span.ABSENT;
            if (!hidden.has(index)) {
                open[openCount] = index;
                hashes[openCount++] = keys.hash(index);
            }
        }
        Reused.spoil(found.array(), found.size());
        found.truncate(0);
        search.expect(hashes, 0, openCount);
        for (int at = 0; at < openCount; at++) {
            int index = open[at];
            if (found.size() > maxBytes) {
                count = index - from;
                break;
            }
            long row = search.cellsOfExpected(
                    at, hashes[at], keys.array(), keys.start(index), keys.start(index + 1), found);
            spans[index - from] = found.keepUnder(Span.ABSENT, row);
        }
        return new Rows(found.array(), count == spans.length ? spans : Arrays.copyOf(spans, count));
    }
}
