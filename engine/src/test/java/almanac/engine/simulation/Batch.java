package almanac.engine.simulation;

import almanac.engine.protocol.Edit;
import java.util.List;

/** Edits that are sent as one request. */
record Batch(List<Step> steps) implements Intent {
    /** {@code expected} is the row whose ETag the edit names, if it names one. */
    record Step(Edit edit, Readers.Seen expected) {}

    List<Edit> edits() {
        return steps.stream().map(Step::edit).toList();
    }
}
