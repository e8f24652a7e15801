package almanac.engine.rebase;

import almanac.format.cells.Columns;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How an export that was changed by hand differs from the version that it was made from.
 *
 * @param columns those of the rows
 */
public record HandEdits(Columns columns, List<Change> changes) {
    /** About what a change takes in memory beside its bytes. */
    public static final int CHANGE_BYTES = 100;

    /**
     * Rows are in their stored form, since a short cell takes thirty times as much as a string. An added row has no
     * {@code before}, and a removed one no {@code after}.
     */
    public record Change(byte[] key, byte @Nullable [] before, byte @Nullable [] after) {}
}
