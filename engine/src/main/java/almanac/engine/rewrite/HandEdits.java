package almanac.engine.rewrite;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How an export that was changed by hand differs from the version that it was made from.
 *
 * @param columns the names of the rows' cells
 */
public record HandEdits(List<String> columns, List<Change> changes) {
    /** An added row has no {@code before}, and a removed one no {@code after}. */
    public record Change(
            String key,
            @Nullable List<String> before,
            @Nullable List<String> after) {}
}
