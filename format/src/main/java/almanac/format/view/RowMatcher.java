package almanac.format.view;

import static java.util.Objects.requireNonNull;

import almanac.format.bytes.Span;
import almanac.format.cells.Key;
import almanac.format.cells.KeyHash;
import almanac.format.keyed.Found;
import almanac.format.keyed.OpenLayer;
import almanac.format.keyed.RecordBatch;
import almanac.format.keyed.Records;
import almanac.format.keyed.Value;
import almanac.format.rows.IndexedRows;
import almanac.format.rows.RowFile;
import almanac.format.rows.RowGroups;
import almanac.format.rows.RowHints;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of a new file that the previous one has too, exactly. It first tries the row after its last match, so a
 * file in the same order needs the index only where rows were added or removed. One thread at a time.
 *
 * <p>A match is told by the row's number among the previous row files. A row that only their differences have has none,
 * and so never matches.
 */
public final class RowMatcher {
    /** After so many searches in a row the file is taken to be in another order, and searches are prefetched. */
    private static final int SEARCHES_OUT_OF_ORDER = 4;

    private static final int PREFETCHED_KEYS = 64;

    public interface Matches {
        void add(long row);

        /** The new file has that row's key with other cells. */
        void replace(long row);
    }

    private final KeyHash hash;
    private final List<OpenLayer> differences;
    private final IndexedRows rows;
    private final IndexedRows.Search search;
    private final RowHints hints;
    private final boolean repeatsKeys;
    private final Found scratch = new Found(0);

    /** At the row after the last that was found, if {@link #hasNext}. */
    private RowGroups.@Nullable Cursor cursor;

    private boolean hasNext;
    private long firstRowOfFile;
    private int searchesInARow;
    private long foundRow;

    /** The view is of a file alone, with row files. */
    public RowMatcher(TableView previous) {
        this.hash = previous.hash();
        this.differences = previous.layers();
        this.rows = requireNonNull(previous.rows());
        this.search = rows.new Search();
        this.hints = rows.hints(PREFETCHED_KEYS);
        this.repeatsKeys = rows.repeatsKeys();
    }

    /** Tells of each record that matches, and adds the others to the packer. */
    public void match(Records records, Matches matches, RowFile.Packer others) {
        RecordBatch batch = RecordBatch.of(records, hash);
        Value[] changed = Overlay.newest(differences, batch.hashes(), batch::key);
        Records at = batch.all();
        for (int index = 0, firstHinted = 0, prefetched = 0; at.next(); index++) {
            if (searchesInARow >= SEARCHES_OUT_OF_ORDER && index >= prefetched) {
                firstHinted = index;
                prefetched = Math.min(batch.count(), index + PREFETCHED_KEYS);
                hints.load(batch.hashes(), index, prefetched);
            }
            Value difference = changed[index];
            // Of a key's several rows, the one that the index leads to stands for all.
            boolean isOnlyRow = difference == null || !repeatsKeys;
            Records old = isOnlyRow && index < prefetched && searchesInARow >= SEARCHES_OUT_OF_ORDER
                    ? followHint(at, index - firstHinted)
                    : null;
            boolean isAtCursor = old == null;
            old = old != null ? old : find(at, batch.hashes()[index], isOnlyRow);
            boolean same = old != null
                    && (difference == null
                            ? old.isLike(at)
                            : !difference.kind().deletes() && Arrays.equals(difference.bytes(), at.value()));
            if (same) {
                matches.add(foundRow);
            } else {
                others.add(at.array(), at.start(), at.end());
                if (old != null && (difference == null || !difference.kind().deletes())) {
                    matches.replace(foundRow);
                }
            }
            if (old != null && isAtCursor) {
                hasNext = requireNonNull(cursor).next();
            }
        }
    }

    /** The number of the row that stands for a key, or -1 if the row files lack it. */
    public long rowOf(Key key) {
        return seek(key.hash(), key.bytes(), 0, key.bytes().length) != null ? foundRow : -1;
    }

    /** Reads only the group that was loaded for the key, and leaves the cursor behind. Null if the key isn't there. */
    private @Nullable Records followHint(Records at, int hint) {
        int file = hints.file(hint);
        if (file == RowHints.NONE) {
            return null;
        }
        RowGroups groups = rows.file(file);
        int length = groups.groupBytes(hints.offset(hint));
        byte[] group = scratch.reserve(length);
        groups.copy(hints.offset(hint), length, group, 0);
        Records old = new Records(group, RowGroups.HEADER_BYTES, length);
        for (long row = rows.firstRow(file) + RowGroups.firstRow(group, 0); old.next(); row++) {
            if (old.hasKey(at.array(), at.keyStart(), at.keyLength())) {
                // Two neighbours show that the order is back.
                searchesInARow = row == foundRow + 1 ? 0 : searchesInARow;
                foundRow = row;
                hasNext = false;
                return old;
            }
        }
        return null;
    }

    private @Nullable Records find(Records at, long keyHash, boolean mayBeNext) {
        if (mayBeNext && hasNext && requireNonNull(cursor).record().hasKey(at.array(), at.keyStart(), at.keyLength())) {
            searchesInARow = 0;
            foundRow = firstRowOfFile + cursor.row();
            return cursor.record();
        }
        searchesInARow++;
        return seek(keyHash, at.array(), at.keyStart(), at.keyLength());
    }

    private @Nullable Records seek(long keyHash, byte[] bytes, int keyStart, int keyLength) {
        if (search.find(keyHash, bytes, keyStart, keyLength, scratch) == Span.ABSENT) {
            return null;
        }
        cursor = rows.file(search.file()).from(search.offset());
        firstRowOfFile = rows.firstRow(search.file());
        do {
            hasNext = cursor.next();
        } while (hasNext && !cursor.record().hasKey(bytes, keyStart, keyLength));
        foundRow = firstRowOfFile + cursor.row();
        return cursor.record();
    }
}
