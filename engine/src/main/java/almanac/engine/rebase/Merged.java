package almanac.engine.rebase;

import almanac.format.cells.Columns;
import almanac.format.keyed.Run;
import almanac.format.snapshot.Commit;
import almanac.format.snapshot.FileChanges;
import almanac.format.snapshot.FileLayer;
import java.util.List;

/**
 * What a merge brings beside its file.
 *
 * @param named a changed or a removed row for each key that it names. Only those meet their edits
 * @param traces of the same keys, for the table's trail
 * @param stamps of the same keys, by which they stand
 * @param opening its place in the order of the table's openings
 * @param superseded how many more keys it leaves alone, since a merge that was opened after it has saved them
 * @param keptCells the stored cells of the columns that it came without. Its rows have those from the file that it was built on
 */
public record Merged(
        Run named,
        Run traces,
        Run stamps,
        long opening,
        long superseded,
        List<Integer> keptCells,
        FileChanges changes) {
    /** All that it was sent with. */
    public long keys() {
        return named.inserts().rows() + named.deletes().rows() + superseded;
    }

    Merged changing(FileChanges more) {
        return new Merged(named, traces, stamps, opening, superseded, keptCells, changes.plus(more));
    }

    /** As a difference from the file that it has these changes against. */
    public Replacement over(FileLayer previous, Columns columns, boolean endsWithLineBreak, long erasedRows) {
        Run run = changes.equals(FileChanges.NONE) ? Commit.NO_CHANGE : named;
        long rows = previous.rows() + changes.added() - changes.removed();
        return Replacement.ofDifference(columns, run, changes, rows, endsWithLineBreak)
                .from(this, erasedRows);
    }
}
