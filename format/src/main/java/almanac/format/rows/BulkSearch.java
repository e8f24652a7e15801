package almanac.format.rows;

import almanac.format.bytes.Span;
import almanac.format.cells.Keys;
import almanac.format.cells.Rows;
import almanac.format.keyed.Found;
import almanac.format.keyed.Slice;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of thousands of keys. It asks the index for all of them first, and reads the rows about as they are stored, so
 * that neighbours share their frame, their page and often their checked block.
 */
public final class BulkSearch {
    private static final int KEYS_PER_PASS = 64;

    private BulkSearch() {}

    /** Null if the rows hold more than so many bytes. */
    public static @Nullable Rows find(IndexedRows rows, Keys keys, int maxBytes) {
        long[] hashes = hashesOf(keys, rows);
        long[] positions = new long[hashes.length];
        RowSearch search = rows.search(KEYS_PER_PASS);
        for (int from = 0; from < hashes.length; from += KEYS_PER_PASS) {
            search.firstCandidates(hashes, from, Math.min(hashes.length, from + KEYS_PER_PASS), positions);
        }
        int[] order = roughOrder(positions, rows.all().positions());
        // Each span takes the place of its position, and both are -1 for a key that has none.
        long[] spans = positions;
        long likelyBytes = (long) rows.usualRowBytes() * hashes.length - keys.bytes().length;
        Found found = new Found(Math.clamp(likelyBytes, 0, maxBytes));
        for (int from = 0; from < order.length; from += KEYS_PER_PASS) {
            int to = Math.min(order.length, from + KEYS_PER_PASS);
            search.expectAt(positions, order, from, to);
            for (int at = from; at < to; at++) {
                int key = order[at];
                long span = search.cellsOfExpected(
                        at - from, hashes[key], keys.bytes(), keys.start(key), keys.ends()[key], found);
                spans[key] = span == Span.ABSENT ? span : found.keep(span);
                if (found.size() > maxBytes) {
                    return null;
                }
            }
        }
        return new Rows(Arrays.copyOf(found.array(), found.size()), spans);
    }

    private static long[] hashesOf(Keys keys, IndexedRows rows) {
        long[] hashes = new long[keys.count()];
        for (int key = 0; key < hashes.length; key++) {
            hashes[key] = rows.all().hash().of(keys.bytes(), keys.start(key), keys.length(key));
        }
        return hashes;
    }

    /** The places of those that aren't negative, sorted into about as many equal stretches as there are places. */
    private static int[] roughOrder(long[] positions, long end) {
        int shift = Slice.bitsToSplit(end, Math.max(1, positions.length));
        int[] starts = new int[(int) (end >>> shift) + 2];
        for (long position : positions) {
            if (position >= 0) {
                starts[(int) (position >>> shift) + 1]++;
            }
        }
        for (int stretch = 1; stretch < starts.length; stretch++) {
            starts[stretch] += starts[stretch - 1];
        }
        int[] order = new int[starts[starts.length - 1]];
        for (int key = 0; key < positions.length; key++) {
            if (positions[key] >= 0) {
                order[starts[(int) (positions[key] >>> shift)]++] = key;
            }
        }
        return order;
    }
}
