package almanac.format.view;

import almanac.format.cells.KeyHash;
import almanac.format.keyed.OpenLayer;
import almanac.format.keyed.RecordBatch;
import almanac.format.keyed.Records;
import almanac.format.keyed.StoredRows;
import almanac.format.keyed.Value;
import almanac.format.rows.Packing;
import almanac.format.rows.RowFile;
import almanac.format.rows.RowPacker;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Packs the rows that a row file has once its table's differences are applied. A changed row keeps its place, so that a later
 * file in the same order still finds each row after the one before. One thread at a time.
 */
public final class StandingRows {
    private final List<OpenLayer> differences;
    private final KeyHash hash;
    private final RowPacker packer;
    private final @Nullable UnaryOperator<byte[]> change;

    /** @param change gives all rows as many cells, unless they have */
    public StandingRows(
            List<OpenLayer> differences, KeyHash hash, Packing packing, @Nullable UnaryOperator<byte[]> change) {
        this.change = change;
        this.differences = differences;
        this.hash = hash;
        this.packer = packing.packer();
    }

    /**
     * Those whose numbers are wanted. No two frames are joined, since that would sort them anew.
     *
     * @param isFirst tells of a row that a difference changes whether it is the first of its key
     */
    public RowFile.Frames of(
            List<StoredRows.Batches> frames, long firstRow, LongPredicate isWanted, LongPredicate isFirst) {
        long[] next = {firstRow};
        for (StoredRows.Batches frame : frames) {
            frame.forEach(records -> next[0] += add(records, next[0], isWanted, isFirst));
            packer.endFrame();
        }
        return packer.take();
    }

    /** Returns how many records there were. */
    private int add(Records records, long firstRow, LongPredicate isWanted, LongPredicate isFirst) {
        RecordBatch batch = RecordBatch.of(records, differences.isEmpty() ? null : hash);
        Value[] values = Overlay.newest(differences, batch.hashes(), batch::key);
        for (int index = 0; index < batch.count(); index++) {
            long row = firstRow + index;
            Value difference = values[index];
            if (!isWanted.test(row)) {
                continue;
            }
            if (difference == null && change == null) {
                packer.addAll(new Records(batch.bytes(), batch.starts()[index], batch.starts()[index + 1]));
            } else if (difference == null || (!difference.kind().deletes() && isFirst.test(row))) {
                byte[] cells = difference == null ? batch.at(index).value() : difference.bytes();
                packer.add(batch.key(index), change == null ? cells : change.apply(cells));
            }
        }
        return batch.count();
    }
}
