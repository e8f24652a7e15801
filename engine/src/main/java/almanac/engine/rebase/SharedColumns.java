package almanac.engine.rebase;

import static java.util.Objects.requireNonNull;

import almanac.format.cells.Columns;
import almanac.format.cells.Row;
import almanac.format.snapshot.FileChanges;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Compares the rows of two files by the columns that both show. Any thread. */
final class SharedColumns {
    private final Columns old;
    private final Columns fresh;

    /** For each of the new file's cells, its position in the old one, or -1. */
    private final int[] sources;

    private final boolean areSame;

    SharedColumns(Columns old, Columns fresh) {
        this.old = old;
        this.fresh = fresh;
        this.sources = fresh.shownCellsIn(old);
        this.areSame = old.ids().equals(fresh.ids());
    }

    /** Takes rows as they are shown. Null is no row. */
    boolean areAlike(byte @Nullable [] before, byte @Nullable [] after) {
        if (before == null || after == null || areSame) {
            return Arrays.equals(before, after);
        }
        byte[][] was =
                requireNonNull(Row.decode(before, old.schema().cellCount())).cells();
        byte[][] now = requireNonNull(Row.decode(after, sources.length)).cells();
        for (int cell = 0; cell < sources.length; cell++) {
            if (sources[cell] >= 0 && !Arrays.equals(was[sources[cell]], now[cell])) {
                return false;
            }
        }
        return true;
    }

    /** Takes rows as they are stored. */
    FileChanges between(byte @Nullable [] before, byte @Nullable [] after) {
        return areAlike(old.projection().shownIfAny(before), fresh.projection().shownIfAny(after))
                ? FileChanges.NONE
                : new FileChanges(
                        before == null ? 1 : 0, before != null && after != null ? 1 : 0, after == null ? 1 : 0);
    }
}
