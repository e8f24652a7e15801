package almanac.cli.api;

import java.util.List;
import org.junit.jupiter.api.Test;

class SmallNodesTest extends ApiContract {
    private static final String HUGE = "{'edits':[" + "0,".repeat(1_600_000) + "0]}";
    private static final String SMALL = "{'edits':[{'op':'delete','key':'a'}]}";

    @Test
    void bodyThatANodeCannotHoldIsRefusedAsTheOutcomeOfItsKey() {
        http.put(table, "{'key':'k','columns':['k']}").ok();
        http.with("Idempotency-Key", "one").post(table + "/edits", HUGE).fails(413, "too_large");
        http.with("Idempotency-Key", "one").post(table + "/edits", HUGE).fails(413, "too_large");
        http.with("Idempotency-Key", "one").post(table + "/edits", SMALL).fails(422, "idempotency_key_reused");
        http.post(table + "/edits", HUGE).fails(413, "too_large");
        http.with("Idempotency-Key", "two").post(table + "/lookup", HUGE).fails(413, "too_large");
        http.with("Idempotency-Key", "two").post(table + "/edits", SMALL).ok();
    }

    @Test
    void noOtherRequestTakesTheRefusalOfABodyThatANodeCannotHold() {
        http.put(table, "{'key':'k','columns':['k']}").ok();
        Http keyed = http.with("Idempotency-Key", "one");
        keyed.put(table + "/rows/a", HUGE).fails(413, "too_large");

        List.of(
                        keyed.put(table + "/rows/a", HUGE.replace("0]", "1]")),
                        keyed.put(table + "/rows/b", HUGE),
                        keyed.patch(table + "/rows/a", HUGE),
                        keyed.with("If-None-Match", "*").put(table + "/rows/a", HUGE),
                        keyed.post(table + "/replace", "k\na\n"),
                        keyed.delete(table))
                .forEach(reply -> reply.fails(422, "idempotency_key_reused"));
        via("serve-2")
                .with("Idempotency-Key", "one")
                .put(table + "/rows/a", HUGE)
                .fails(413, "too_large");
    }

    @Test
    void bodyThatANodeCannotHoldIsNotRefusedIfItMayBeTheOneThatItsKeySaved() {
        http.put(table, "{'key':'k','columns':['k']}").ok();
        http.with("Idempotency-Key", "one").post(table + "/edits", SMALL).ok();
        http.with("Idempotency-Key", "one").post(table + "/edits", HUGE).fails(507, "node_too_small");
        http.with("Idempotency-Key", "one").post(table + "/edits", SMALL).ok();
    }
}
