package almanac.format.view;

import static java.util.Objects.requireNonNull;

import almanac.format.cells.KeyHash;
import almanac.format.codec.Chunk;
import almanac.format.codec.Heads;
import almanac.format.codec.Stripes;
import almanac.format.keyed.OpenLayer;
import almanac.format.keyed.Value;
import almanac.format.rows.IndexedRows;
import almanac.format.rows.RowSearch;
import almanac.format.rows.StripeCursor;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of a new file that the previous one has too, exactly. It first tries the row after its last match in the key's
 * stripe, so a file in the same order needs the index only where rows were added or removed. One thread at a time.
 *
 * <p>A match is told by the row's number among the previous row files. A row that only their differences have has none,
 * and so never matches.
 */
public final class RowMatcher {
    private static final int ROWS_PER_PASS = 128;

    public interface Matches {
        /** The new file repeats the rows between these numbers. */
        void add(long first, long end);

        /** The new file has that row's key with other cells. */
        void replace(long row);
    }

    private final KeyHash hash;
    private final List<OpenLayer> differences;
    private final RowSearch search;
    private final boolean repeatsKeys;
    private final @Nullable StripeCursor[] cursors = new StripeCursor[Stripes.COUNT];

    /** For each stripe, the matches that have not been told yet. They end after the last row that was found. */
    private final long[] firsts = new long[Stripes.COUNT];

    private final long[] ends = new long[Stripes.COUNT];

    /** Otherwise all of a pass's rows are searched for together, and the cursors rest. */
    private boolean isInOrder = true;

    /** The rows of this pass that didn't follow the last of their stripe. */
    private int strays;

    /** The view is of a file alone, with row files. */
    public RowMatcher(TableView previous) {
        IndexedRows rows = requireNonNull(previous.rows());
        this.hash = previous.hash();
        this.differences = previous.layers();
        this.search = rows.search(ROWS_PER_PASS);
        this.repeatsKeys = rows.repeatsKeys();
    }

    /** Tells of the rows that match, at the latest by {@link #finish}, and hands over the others. */
    public void match(Chunk chunk, Matches matches, ObjIntConsumer<Chunk> others) {
        Heads heads = new Heads(chunk);
        for (int from = 0; from < chunk.rows(); from += ROWS_PER_PASS) {
            int first = from;
            long[] hashes = new long[Math.min(ROWS_PER_PASS, chunk.rows() - first)];
            for (int at = 0; at < hashes.length; at++) {
                int start = chunk.start(first + at, 0);
                hashes[at] = hash.of(chunk.text(), start, chunk.end(first + at, 0) - start);
            }
            Value[] changed = Overlay.newest(differences, hashes, at -> chunk.field(first + at, 0));
            if (!isInOrder) {
                search.expect(hashes, 0, hashes.length);
            }
            strays = 0;
            for (int at = 0; at < hashes.length; at++) {
                if (!match(chunk, heads, first + at, hashes[at], changed[at], matches)) {
                    others.accept(chunk, first + at);
                }
            }
            isInOrder = strays <= hashes.length / 4;
        }
    }

    public void finish(Matches matches) {
        for (int stripe = 0; stripe < Stripes.COUNT; stripe++) {
            startOver(stripe, 0, matches);
        }
    }

    private boolean match(
            Chunk chunk, Heads heads, int row, long keyHash, @Nullable Value difference, Matches matches) {
        int stripe = Stripes.of(keyHash);
        StripeCursor cursor = cursors[stripe];
        boolean isNext = isInOrder && difference == null && cursor != null && cursor.nextIfLike(heads, row);
        // Of a key's several rows, the one that the index leads to stands for all.
        long number = isNext
                ? requireNonNull(cursor).number()
                : isInOrder
                        ? follow(chunk, row, keyHash, difference == null || !repeatsKeys)
                        : lookUp(chunk, row, keyHash);
        if (number < 0) {
            strays++;
            return false;
        }
        if (number != ends[stripe]) {
            strays += ends[stripe] == 0 ? 0 : 1;
            startOver(stripe, number, matches);
        }
        boolean stands = difference == null || !difference.kind().deletes();
        if (difference == null
                ? isNext || search.row().isLike(chunk, row)
                : stands && Arrays.equals(difference.bytes(), chunk.cells(row))) {
            ends[stripe]++;
            return true;
        }
        startOver(stripe, number + 1, matches);
        if (stands) {
            matches.replace(number);
        }
        return false;
    }

    private void startOver(int stripe, long number, Matches matches) {
        if (ends[stripe] > firsts[stripe]) {
            matches.add(firsts[stripe], ends[stripe]);
        }
        firsts[stripe] = number;
        ends[stripe] = number;
    }

    /** Reads the previous row with that row's key, and returns its number, or -1. */
    private long follow(Chunk chunk, int row, long keyHash, boolean mayBeNext) {
        int start = chunk.start(row, 0);
        int end = chunk.end(row, 0);
        StripeCursor cursor = cursors[Stripes.of(keyHash)];
        if (cursor == null) {
            cursor = new StripeCursor();
            cursors[Stripes.of(keyHash)] = cursor;
        }
        if (!mayBeNext || !cursor.next(search.row()) || !search.row().hasKey(chunk.text(), start, end)) {
            if (!search.find(keyHash, chunk.text(), start, end)) {
                return -1;
            }
            search.place(cursor);
        }
        return cursor.number();
    }

    /** The same, for a row of a pass that was expected. */
    private long lookUp(Chunk chunk, int row, long keyHash) {
        return search.findExpected(row % ROWS_PER_PASS, keyHash, chunk.text(), chunk.start(row, 0), chunk.end(row, 0))
                ? search.number()
                : -1;
    }
}
