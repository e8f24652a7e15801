package almanac.cli.api;

import org.junit.jupiter.api.Test;

class SmallNodesTest extends ApiContract {
    /** A larger node may have saved another attempt under the key, or may yet. */
    @Test
    void bodyThatANodeCannotHoldIsRefusedOnlyIfNoOtherAttemptCanBeSaved() {
        String body = "{'edits':[" + "0,".repeat(1_600_000) + "0]}";
        http.with("Idempotency-Key", "one").post(table + "/edits", body).fails(507, "node_too_small");
        http.post(table + "/edits", body).fails(413, "too_large");
        http.with("Idempotency-Key", "one").post(table + "/lookup", body).fails(413, "too_large");
    }
}
