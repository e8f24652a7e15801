package almanac.engine.cluster;

import almanac.engine.core.Caller;
import almanac.engine.port.Scheduler;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The writes that clients have sent to a node, and that it has yet to answer. A client behind a load balancer can't probe
 * the node that has its write, so it has any node ask all the others.
 */
public final class WritesInHand {
    private static final long TIMEOUT_MILLIS = 2000;

    @JsonTypeName("has-write")
    record HasWrite(String token, String idempotencyKey) implements Call<Boolean> {
        HasWrite(Caller caller) {
            this(caller.token(), caller.idempotencyKey());
        }

        @Override
        public Class<Boolean> replyType() {
            return Boolean.class;
        }
    }

    private final Scheduler scheduler;
    private final Members members;
    private final Calls calls;
    private final Map<HasWrite, Integer> attempts = new ConcurrentHashMap<>();

    public WritesInHand(Scheduler scheduler, Members members, Calls calls) {
        this.scheduler = scheduler;
        this.members = members;
        this.calls = calls;
        calls.answer(HasWrite.class, attempts::containsKey);
    }

    /** Returns what to run once the write is answered. Any thread. */
    public Runnable take(String token, String idempotencyKey) {
        HasWrite write = new HasWrite(token, idempotencyKey);
        attempts.merge(write, 1, Integer::sum);
        return () -> attempts.computeIfPresent(write, (_, count) -> count == 1 ? null : count - 1);
    }

    /** Whether a node that answers has it. Tasks only. */
    public boolean isAnywhere(Caller caller) {
        CompletableFuture<Boolean> found = new CompletableFuture<>();
        CompletableFuture<?>[] answers = members.all().stream()
                .map(node -> calls.send(node, new HasWrite(caller), TIMEOUT_MILLIS)
                        .thenApply(has -> has && found.complete(true)))
                .toArray(CompletableFuture[]::new);
        CompletableFuture.allOf(answers).whenComplete((_, _) -> found.complete(false));
        return scheduler.await(found);
    }
}
