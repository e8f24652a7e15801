package almanac.engine.rebase;

import static java.util.Objects.requireNonNull;

import almanac.format.cells.Row;
import almanac.format.cells.Schema;
import almanac.format.snapshot.FileChanges;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Compares the stored rows of two files by the columns that both have. Any thread. */
final class SharedColumns {
    private final int oldCells;

    /** For each of the new file's cells, its position in the old one, or -1. */
    private final int[] sources;

    private final boolean areSame;

    /** A column that is renamed must have its new name in both. */
    SharedColumns(Schema old, Schema fresh) {
        this.oldCells = old.cellCount();
        this.sources = fresh.cellsIn(old);
        this.areSame = old.equals(fresh);
    }

    /** Null is no row. */
    boolean areAlike(byte @Nullable [] old, byte @Nullable [] fresh) {
        if (old == null || fresh == null || areSame) {
            return Arrays.equals(old, fresh);
        }
        byte[][] was = requireNonNull(Row.decode(old, oldCells)).cells();
        byte[][] now = requireNonNull(Row.decode(fresh, sources.length)).cells();
        for (int cell = 0; cell < sources.length; cell++) {
            if (sources[cell] >= 0 && !Arrays.equals(was[sources[cell]], now[cell])) {
                return false;
            }
        }
        return true;
    }

    FileChanges between(byte @Nullable [] old, byte @Nullable [] fresh) {
        return areAlike(old, fresh)
                ? FileChanges.NONE
                : new FileChanges(old == null ? 1 : 0, old != null && fresh != null ? 1 : 0, fresh == null ? 1 : 0);
    }
}
