package almanac.cli.api;

import org.junit.jupiter.api.Test;

class SmallNodesTest extends ApiContract {
    private static final String HUGE = "{'edits':[" + "0,".repeat(1_600_000) + "0]}";
    private static final String SMALL = "{'edits':[{'op':'delete','key':'a'}]}";

    /** The small body stands for the same one at a node that can read it. */
    @Test
    void bodyThatANodeCannotHoldIsRefusedAsTheOutcomeOfItsKey() {
        http.put(table, "{'key':'k','columns':['k']}").ok();
        http.with("Idempotency-Key", "one").post(table + "/edits", HUGE).fails(413, "too_large");
        http.with("Idempotency-Key", "one").post(table + "/edits", HUGE).fails(413, "too_large");
        http.with("Idempotency-Key", "one").post(table + "/edits", SMALL).fails(413, "too_large");
        http.post(table + "/edits", HUGE).fails(413, "too_large");
        http.with("Idempotency-Key", "two").post(table + "/lookup", HUGE).fails(413, "too_large");
        http.with("Idempotency-Key", "two").post(table + "/edits", SMALL).ok();
    }

    @Test
    void bodyThatANodeCannotHoldIsNotRefusedIfItMayBeTheOneThatItsKeySaved() {
        http.put(table, "{'key':'k','columns':['k']}").ok();
        http.with("Idempotency-Key", "one").post(table + "/edits", SMALL).ok();
        http.with("Idempotency-Key", "one").post(table + "/edits", HUGE).fails(507, "node_too_small");
        http.with("Idempotency-Key", "one").post(table + "/edits", SMALL).ok();
    }
}
