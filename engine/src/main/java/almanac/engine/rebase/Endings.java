package almanac.engine.rebase;

import almanac.format.keyed.Run;
import java.util.List;

/**
 * The edits that an upload ends.
 *
 * @param unsettled the rows in which one ends other than by settling
 * @param traces for the table's trail, if the upload {@linkplain Replacement#leavesTraces leaves any}
 */
public record Endings(long unsettled, List<Run> traces) {
    static final Endings NONE = new Endings(0, List.of());

    Endings and(long moreUnsettled, Run moreTraces) {
        return new Endings(unsettled + moreUnsettled, Rebased.concat(traces, List.of(moreTraces)));
    }
}
