package almanac.engine.copy;

import almanac.engine.cluster.Call;
import almanac.engine.cluster.Calls;
import almanac.engine.port.Scheduler;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * What a serving node has room for.
 *
 * @param freeBytes of its disk, or 0 while that fails
 * @param memoryBytes how much of its files it can keep in memory
 * @param heldBytes of the row files that it has open
 * @param stuck tables that it can't load, through its own disk's fault
 */
public record Capacity(long freeBytes, long memoryBytes, long heldBytes, List<String> stuck) {
    private static final long ASK_MILLIS = 1000;

    @JsonTypeName("capacity")
    public record Ask() implements Call<Capacity> {
        @Override
        public Class<Capacity> replyType() {
            return Capacity.class;
        }
    }

    /** Of those of the nodes that answer, in their order. Tasks only. */
    public static Map<String, Capacity> of(List<String> nodes, Scheduler scheduler, Calls calls) {
        Map<String, CompletableFuture<Optional<Capacity>>> asked = new LinkedHashMap<>();
        nodes.forEach(node -> asked.put(
                node,
                calls.send(node, new Ask(), ASK_MILLIS).thenApply(Optional::of).exceptionally(_ -> Optional.empty())));
        Map<String, Capacity> answered = new LinkedHashMap<>();
        asked.forEach((node, reply) -> scheduler.await(reply).ifPresent(capacity -> answered.put(node, capacity)));
        return answered;
    }
}
