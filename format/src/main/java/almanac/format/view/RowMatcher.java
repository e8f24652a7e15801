package almanac.format.view;

import static java.util.Objects.requireNonNull;

import almanac.format.cells.KeyHash;
import almanac.format.cells.Keys;
import almanac.format.cells.Rows;
import almanac.format.codec.Codec;
import almanac.format.codec.Codecs;
import almanac.format.codec.PackedKeys;
import almanac.format.keyed.Value;
import almanac.format.rows.FramePart;
import almanac.format.rows.HiddenRows;
import almanac.format.rows.IndexedRows;
import almanac.format.rows.RowSearch;
import almanac.format.rows.StripeCursor;
import almanac.format.rows.UnpackedRow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of a new file's frame that the previous file has too, exactly. It first tries the rows after its last match in the
 * stripe, so a file in the same order needs the index only where rows were added or removed. Where both have the same codec, it
 * compares whole stretches as bytes, and unpacks only the rows that differ or that a difference may hide. One thread at a time.
 *
 * <p>A match is told by the row's number among the previous row files. A row that only their differences have has none,
 * and so never matches.
 */
public final class RowMatcher {
    private static final int ROWS_PER_PASS = PackedKeys.MAX_ROWS;

    private static final int STRIPES_PER_PASS = 32;
    /** After so many rows on end that didn't follow the one before, a pass of them is searched for together. */
    private static final int MOST_STRAYS = 4;

    /** Hears of the rows in any order. */
    public interface Matches {
        /** The new file repeats the rows between these numbers. */
        void add(long first, long end);

        /** The same for one row that is unlikely to be beside another of these. */
        default void addStray(long row) {
            add(row, row + 1);
        }

        /** If not, every row whose key a difference has is only {@linkplain #keep kept}. */
        default boolean mayRestOnDifferences() {
            return true;
        }

        /** The new file has that row's key with other cells. */
        void replace(long row);

        /** The row at that offset of the part is no repeat. */
        void keep(int offset);
    }

    private final KeyHash hash;
    private final TableView previous;
    private final boolean repeatsKeys;
    private final FramePart part;
    private final Codec codec;
    private final Matches matches;
    private final RowSearch search;
    private final StripeCursor cursor;
    private final PackedKeys keys;
    private final UnpackedRow sent = new UnpackedRow();
    private final Map<Codec, Boolean> sameCodecs = new HashMap<>();

    /** The rows whose keys have yet to be looked up in the differences. */
    private final List<byte[]> doubtfulKeys = new ArrayList<>();

    private final List<byte[]> doubtfulCells = new ArrayList<>();
    private final int[] doubtfulOffsets = new int[ROWS_PER_PASS];
    private final long[] doubtfulNumbers = new long[ROWS_PER_PASS];

    /** The matches that have not been told yet. */
    private long first;

    private long end;
    private int strays;
    private @Nullable Codec previousCodec;
    private boolean isSameCodec;

    private RowMatcher(TableView previous, HiddenRows hidden, FramePart part, Matches matches) {
        IndexedRows rows = requireNonNull(previous.rows());
        this.hash = previous.hash();
        // Without the cache of rows, which is for lookups.
        this.previous = new TableView(0, previous::schema, previous.projection(), hash, previous.layers(), rows);
        this.repeatsKeys = rows.repeatsKeys();
        this.part = part;
        this.codec = Codecs.fromBytes(part.codec());
        this.matches = matches;
        this.search = rows.search(ROWS_PER_PASS);
        this.cursor = new StripeCursor(hidden);
        this.keys = new PackedKeys(hash);
    }

    /**
     * The view is of a file alone, with row files. Returns the codec of the last previous row that it met, if that is another
     * than the part's.
     */
    public static @Nullable Codec match(TableView previous, HiddenRows hidden, FramePart part, Matches matches) {
        List<Integer> stripes = part.filled();
        hidden.mark(requireNonNull(previous.rows()), previous.layers(), stripes);
        RowMatcher matcher = new RowMatcher(previous, hidden, part, matches);
        for (int next = 0; next < stripes.size(); next += STRIPES_PER_PASS) {
            matcher.matchStripes(stripes.subList(next, Math.min(stripes.size(), next + STRIPES_PER_PASS)));
        }
        matcher.settleDoubts();
        matcher.startOver(0);
        return matcher.isSameCodec ? null : matcher.previousCodec;
    }

    /** Each begins with a search, so those are loaded together. */
    private void matchStripes(List<Integer> stripes) {
        long[] hashes = new long[stripes.size()];
        for (int index = 0; index < hashes.length; index++) {
            sent.unpack(codec, part.rows(), part.starts()[stripes.get(index)]);
            hashes[index] = sent.hash(hash);
        }
        search.expect(hashes, 0, hashes.length);
        stripes.forEach(this::matchStripe);
    }

    private void matchStripe(int stripe) {
        cursor.enter(stripe);
        for (int at = part.starts()[stripe], to = part.starts()[stripe + 1]; at < to; ) {
            at = strays > MOST_STRAYS ? matchStrays(at, to) : matchNext(at, to);
        }
    }

    /** Takes one row or more, and returns where the others start. */
    private int matchNext(int at, int to) {
        if (isSameCodec) {
            long next = cursor.number() + 1;
            int skipped = cursor.skipEqual(part.rows(), at, to);
            if (skipped > at) {
                strays = 0;
                repeat(next, cursor.number() + 1);
                return skipped;
            }
        }
        sent.unpack(codec, part.rows(), at);
        boolean isNext = cursor.peek(search.row()) && search.row().hasKeyOf(sent);
        if (isNext) {
            cursor.step();
        }
        strays = isNext ? 0 : strays + 1;
        // Of a key's several rows, the one that the index leads to stands for all.
        if (isNext && !(repeatsKeys && cursor.mayBeHidden())) {
            judge(at);
        } else {
            byte[] key = sent.key();
            judgeIf(search.find(sent.hash(hash), key, 0, key.length), at);
        }
        return at + codec.rowBytes(part.rows(), at);
    }

    private int matchStrays(int at, int to) {
        keys.read(codec, /* isEven= */ false, part.rows(), at, to);
        search.expect(keys.hashes(), 0, keys.count());
        cursor.expect(search, keys.count());
        for (int row = 0; row < keys.count(); row++, at += codec.rowBytes(part.rows(), at)) {
            long next = cursor.number() + 1;
            if (isCopyOfExpected(row, at)) {
                tell(at, cursor.number(), true);
            } else {
                sent.unpack(codec, part.rows(), at);
                byte[] key = sent.key();
                judgeIf(search.findExpected(row, keys.hashes()[row], key, 0, key.length), at);
            }
            strays = cursor.number() == next ? 0 : strays + 1;
        }
        return at;
    }

    /** Whether a previous row that is sure to stand has the sent one's bytes. Then the cursor is on it. */
    private boolean isCopyOfExpected(int row, int at) {
        if (!isSameCodec
                || !Objects.equals(search.codecOfExpected(row), previousCodec)
                || !search.findExpectedCopy(row, part.rows(), at, codec.rowBytes(part.rows(), at))) {
            return false;
        }
        search.place(cursor);
        return !cursor.mayBeHidden();
    }

    private void judgeIf(boolean isFound, int at) {
        if (!isFound) {
            matches.keep(at);
            return;
        }
        search.place(cursor);
        Codec found = requireNonNull(cursor.codec());
        if (!found.equals(previousCodec)) {
            previousCodec = found;
            isSameCodec = sameCodecs.computeIfAbsent(found, _ -> Arrays.equals(Codecs.toBytes(found), part.codec()));
        }
        judge(at);
    }

    /** The cursor is on the previous row of the sent one's key. */
    private void judge(int at) {

        if (!cursor.mayBeHidden()) {
            tell(at, cursor.number(), sent.isLike(search.row()));
            return;
        }
        int doubt = doubtfulKeys.size();
        doubtfulKeys.add(sent.key());
        doubtfulCells.add(sent.cells());
        doubtfulOffsets[doubt] = at;
        doubtfulNumbers[doubt] = cursor.number();

        if (doubt + 1 == ROWS_PER_PASS) {
            settleDoubts();
        }
    }

    private void settleDoubts() {
        Rows standing =
                requireNonNull(previous.lookup(Keys.of(doubtfulKeys.size(), doubtfulKeys::get), Integer.MAX_VALUE));
        Value[] barred = Overlay.newest(
                matches.mayRestOnDifferences() ? List.of() : previous.layers(),
                doubtfulKeys.stream().mapToLong(hash::of).toArray(),
                doubtfulKeys::get);
        for (int doubt = 0; doubt < standing.count(); doubt++) {
            byte[] cells = doubtfulCells.get(doubt);
            if (standing.found(doubt) && barred[doubt] == null) {
                tell(
                        doubtfulOffsets[doubt],
                        doubtfulNumbers[doubt],
                        Arrays.equals(
                                standing.bytes(), standing.start(doubt), standing.end(doubt), cells, 0, cells.length));
            } else {
                matches.keep(doubtfulOffsets[doubt]);
            }
        }
        doubtfulKeys.clear();
        doubtfulCells.clear();
    }

    private void tell(int at, long number, boolean isRepeat) {
        if (isRepeat && strays > MOST_STRAYS) {
            matches.addStray(number);
        } else if (isRepeat) {
            repeat(number, number + 1);
        } else {
            matches.replace(number);
            matches.keep(at);
        }
    }

    private void repeat(long from, long to) {
        if (from != end) {
            startOver(from);
        }
        end = to;
    }

    private void startOver(long number) {
        if (end > first) {
            matches.add(first, end);
        }
        first = number;
        end = number;
    }
}
