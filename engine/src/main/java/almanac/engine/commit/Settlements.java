package almanac.engine.commit;

import almanac.engine.node.Node;
import almanac.engine.port.PointerStore;
import almanac.engine.protocol.Operation;
import almanac.engine.protocol.Outcome;
import almanac.engine.protocol.Remembered;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Enters a batch of {@link Operation.Settle}s in a draft, so that the parts of an upload share their commits. */
record Settlements(Node node, Draft draft) {
    /** Keeps a swap far below the pointer service's limit. */
    private static final long RECORD_BYTES = 1 << 20;

    /**
     * The outcomes of the first ones, and usually of all. One that rests on a record that this swap changes is left for the
     * next, where its condition fails.
     */
    List<Outcome> apply(List<Operation.Settle> batch) {
        draft.readOutcomes(batch.stream()
                .map(settle -> draft.keyOf(settle.request()))
                .distinct()
                .toList());
        List<Outcome> outcomes = new ArrayList<>();
        Set<String> changed = new HashSet<>();
        long bytes = 0;
        for (Operation.Settle settle : batch) {
            PointerStore.Swap records = settle.records();
            if (bytes > RECORD_BYTES
                    || records.conditions().stream().anyMatch(condition -> changed.contains(condition.key()))) {
                break;
            }
            outcomes.add(settle(settle));
            for (PointerStore.Update update : records.updates()) {
                changed.add(update.key());
                bytes += update.value() == null ? 0 : update.value().length;
            }
        }
        return outcomes;
    }

    private Outcome settle(Operation.Settle settle) {
        Remembered earlier = draft.outcome(draft.keyOf(settle.request()));
        if ((earlier == null || !earlier.isFinal())
                && !draft.guard(settle.records().conditions())) {
            return new Outcome.Fenced();
        }
        return draft.once(settle.request(), () -> {
            draft.transaction().updating(settle.records());
            if (settle.outcome() instanceof Outcome.PartRefused part) {
                new UploadNews(node, draft).failed(part.problem());
            }
            return settle.outcome();
        });
    }
}
