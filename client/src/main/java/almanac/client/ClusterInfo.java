package almanac.client;

import java.time.Duration;

/** What a program needs to know if it keeps an idempotency key for a later run. */
public record ClusterInfo(JsonTree json) implements Reply {
    /** The same at every node and address. */
    public String id() {
        return json.required("cluster").asString();
    }

    /** Changes when the cluster is recovered from a backup, which loses the outcomes of later writes. */
    public String line() {
        return json.required("line").asString();
    }

    /** For at least this long a key keeps its outcome. After that, the same request may be a new write. */
    public Duration idempotencyWindow() {
        return Duration.ofSeconds(json.required("idempotency_seconds").asLong());
    }
}
