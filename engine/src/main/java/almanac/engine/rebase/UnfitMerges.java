package almanac.engine.rebase;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.format.snapshot.Table;

/** Merges that an undo would have to put into a file whose columns they don't fit. */
public final class UnfitMerges {
    private UnfitMerges() {}

    /** {@code why} goes on from "Merges after version N". */
    public static AlmanacException refusal(Table current, long undone, String why) {
        return ErrorCode.CONFLICT
                .because("Merges after version " + undone + " " + why
                        + ", and don't fit the file that would come back. To give them up, restore version "
                        + (undone - 1) + ".")
                .with("version", current.version())
                .with("unfit_merges", true);
    }
}
