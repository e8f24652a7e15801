package almanac.format.view;

import static java.util.Objects.requireNonNull;

import almanac.format.cells.Key;
import almanac.format.cells.Keys;
import almanac.format.cells.Rows;
import almanac.format.keyed.MergeCursor;
import almanac.format.keyed.OpenLayer;
import almanac.format.keyed.RecordBatch;
import almanac.format.keyed.Records;
import almanac.format.keyed.Slice;
import almanac.format.keyed.StoredRows;
import almanac.format.keyed.Value;
import almanac.format.rows.IndexedRows;
import almanac.format.rows.Packing;
import almanac.format.rows.RowFile;
import almanac.format.rows.RowPacker;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Packs the rows that a table's file has once its differences are applied. A changed row keeps its place, so that a later
 * file in the same order still finds each row after the one before. One thread at a time.
 */
public final class StandingRows {
    private static final int PIECE_BYTES = 1 << 20;
    private static final int KEYS_AT_ONCE = 256;

    private final TableView file;
    private final RowPacker packer;

    /** The view is of a file alone. */
    public StandingRows(TableView file, Packing packing) {
        this.file = file;
        this.packer = packing.packer();
    }

    /** Those of one row file, as far as their numbers are wanted. No two frames are joined, since that would sort them anew. */
    public RowFile.Frames ofRowFile(int number, LongPredicate isWanted) {
        IndexedRows rows = requireNonNull(file.rows());
        RowMatcher numbers = rows.repeatsKeys() ? new RowMatcher(file) : null;

        long[] next = {rows.all().firstRow(number)};
        for (StoredRows.Batches frame : rows.all().framesOf(number)) {
            frame.forEach(records -> next[0] += add(records, next[0], isWanted, numbers));
            packer.endFrame();
        }
        return packer.take();
    }

    /** Those of a slice whose keys no row file has. */
    public RowFile.Frames ofKeyed(Slice slice) {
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
                    add(batch, next);
                }
            }
        }
        return packer.take();
    }

    /** Returns how many records there were. {@code numbers} is null unless some key has several rows. */
    private int add(Records records, long firstRow, LongPredicate isWanted, @Nullable RowMatcher numbers) {
        List<OpenLayer> layers = file.layers();
        RecordBatch batch = RecordBatch.of(records, layers.isEmpty() ? null : file.hash());
        Value[] differences = Overlay.newest(layers, batch.hashes(), batch::key);
        for (int index = 0; index < batch.count(); index++) {
            long row = firstRow + index;
            Value difference = differences[index];
            if (!isWanted.test(row)) {
                continue;
            }
            if (difference == null) {
                add(batch, index);
            } else if (!difference.kind().deletes()
                    && (numbers == null || numbers.rowOf(new Key(batch.hashes()[index], batch.key(index))) == row)) {
                packer.add(batch.key(index), difference.bytes());
            }
        }
        return batch.count();
    }

    private void add(RecordBatch batch, int index) {
        packer.addAll(new Records(batch.bytes(), batch.starts()[index], batch.starts()[index + 1]));
    }
}
