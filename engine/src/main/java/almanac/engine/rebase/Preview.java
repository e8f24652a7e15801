package almanac.engine.rebase;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a dry run found: how many rows the table would have added, changed and removed, and some of each. */
public record Preview(long added, long changed, long removed, List<Sample> samples) {

    /** Rows by column name. An added row has no {@code before}, and a removed one no {@code after}. */
    public record Sample(
            String key,
            @Nullable Map<String, String> before,
            @Nullable Map<String, String> after) {}
}
