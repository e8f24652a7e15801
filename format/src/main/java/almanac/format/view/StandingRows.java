package almanac.format.view;

import static java.util.Objects.requireNonNull;

import almanac.format.cells.Key;
import almanac.format.cells.Keys;
import almanac.format.cells.Rows;
import almanac.format.keyed.MergeCursor;
import almanac.format.keyed.OpenLayer;
import almanac.format.keyed.RecordBatch;
import almanac.format.keyed.Slice;
import almanac.format.keyed.Value;
import almanac.format.rows.IndexedRows;
import almanac.format.rows.RowFile;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * Packs the rows that a table's file has once its differences are applied. A changed row keeps its place, so that a later
 * file in the same order still finds each row after the one before. One thread at a time.
 */
public final class StandingRows {
    private static final int PIECE_BYTES = 1 << 20;
    private static final int KEYS_AT_ONCE = 256;

    private final TableView file;
    private final RowFile.Packer packer = new RowFile.Packer();
    private final List<RowFile.Frames> pieces = new ArrayList<>();

    /** The view is of a file alone. */
    public StandingRows(TableView file) {
        this.file = file;
    }

    /** Those of one row file, as far as their numbers are wanted. */
    public List<RowFile.Frames> ofRowFile(int number, LongPredicate isWanted) {
        IndexedRows rows = requireNonNull(file.rows());
        RowMatcher numbers = rows.repeatsKeys() ? new RowMatcher(file) : null;
        List<OpenLayer> layers = file.layers();
        long[] next = {rows.firstRow(number)};
        rows.file(number).forEachBatch(records -> {
            RecordBatch batch = RecordBatch.of(records, layers.isEmpty() ? null : file.hash());
            Value[] differences = Overlay.newest(layers, batch.hashes(), batch::key);
            for (int index = 0; index < batch.count(); index++) {
                long row = next[0]++;
                Value difference = differences[index];
                if (!isWanted.test(row)) {
                    continue;
                }
                if (difference == null) {
                    packer.add(batch.bytes(), batch.starts()[index], batch.starts()[index + 1]);
                } else if (!difference.kind().deletes()
                        && (numbers == null
                                || numbers.rowOf(new Key(batch.hashes()[index], batch.key(index))) == row)) {
                    packer.add(batch.key(index), difference.bytes());
                }
                cutIfFull();
            }
        });
        return finish();
    }

    /** Those of a slice whose keys no row file has. */
    public List<RowFile.Frames> ofKeyed(Slice slice) {
        RecordBatch batch =
                RecordBatch.of(MergeCursor.of(file.layers(), file.hash(), slice).rows(), null);
        TableView rowFiles = file.below(file.layers().size());
        for (int next = 0; next < batch.count(); ) {
            int from = next;
            Rows found = rowFiles.lookupFirst(
                    Keys.of(Math.min(KEYS_AT_ONCE, batch.count() - from), index -> batch.key(from + index)),
                    PIECE_BYTES);
            for (int index = 0; index < found.count(); index++, next++) {
                if (!found.found(index)) {
                    packer.add(batch.bytes(), batch.starts()[next], batch.starts()[next + 1]);
                    cutIfFull();
                }
            }
        }
        return finish();
    }

    private void cutIfFull() {
        if (packer.recordBytes() >= PIECE_BYTES) {
            pieces.add(packer.take());
        }
    }

    private List<RowFile.Frames> finish() {
        pieces.add(packer.take());
        return pieces;
    }
}
