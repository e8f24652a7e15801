package almanac.checker.record;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** One line of a record. Times are microseconds since 1970, on a clock that never jumps. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface Entry {
    record Run(String tenant, long seed, long historySeconds) implements Entry {}

    /**
     * One attempt at a request.
     *
     * @param key the idempotency key that ties a write's attempts and steps together; empty for a read
     * @param status the HTTP status, or 0 if no whole reply came
     */
    record Call(
            String table,
            String key,
            Step step,
            String node,
            long startMicros,
            long endMicros,
            int status,
            Request request,
            JsonNode reply)
            implements Entry {
        /** Whether the reply is a success or a refusal, as opposed to leaving the outcome open. */
        public boolean settled() {
            return status >= 200 && status < 500 && status != 408 && status != 429;
        }

        public String code() {
            return reply.path("error").path("code").asString("");
        }

        public long version() {
            return reply.path("version").asLong(-1);
        }
    }

    /** The nodes in remote zones, each with its zone. */
    record Remote(Map<String, String> zones) implements Entry {}

    /** A fault, from its start until it was undone. */
    record Fault(String kind, List<String> nodes, long startMicros, long endMicros) implements Entry {}

    /** A fault that was left out, or made without meeting what it aims at. */
    record Missed(String kind, String reason) implements Entry {}

    /** Whether all nodes were running, ready and safe to stop again after a fault. */
    record Recovery(boolean whole, String lastAwaited, long startMicros, long endMicros) implements Entry {}

    /** The cluster was destroyed, and all later calls went to one that was made from a backup. */
    record Recovered(long backupStartMicros, long backupEndMicros, long lostMicros) implements Entry {}

    /** Something that was asked outside the tables' model, with the answer that was due and the one that came. */
    record Probe(Topic topic, String what, String expected, String got, long micros) implements Entry {}

    enum Topic {
        ERASURE,
        LOCAL_CLIENT,
        FORCED_START
    }

    enum Step {
        /** A request whose reply gives a write's outcome. */
        WRITE,
        /** An upload whose body breaks off. */
        CUT,
        /** Another request under a key that has an outcome. */
        REUSE,
        /** It may be a whole upload that comes into review. */
        OPEN,
        PART,
        /** A lookup in an upload that is in review. The reply has its keys too. */
        LOOK,
        /** A commit that doesn't wait. */
        ACCEPT,
        POLL,
        ABORT,
        READ,
        /** A read of a recovered cluster, before any write. */
        RECOVERED,
        /** A read after all writes and faults have ended. */
        FINAL
    }
}
