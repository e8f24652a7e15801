package almanac.engine.cluster;

import almanac.engine.port.Scheduler;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Finds out within half a second whether this node stands still for most of the time, while others don't. It takes short naps
 * and adds up how late each ends. Waits behind the node's own tasks don't count. Tasks only.
 */
final class Stalls {
    private static final long NAP_MILLIS = 5;
    private static final long TRIAL_MILLIS = 200;

    /** A node that loses so much of a trial is stalled. */
    private static final int STALLED_PERCENT = 67;

    private static final int WELL_PERCENT = 20;
    private static final int MOST_WITNESSES = 3;

    /** Has a node make a trial now, and gives the percentage of it that was lost. */
    @JsonTypeName("stall-trial")
    record Trial() implements Call<Integer> {
        @Override
        public Class<Integer> replyType() {
            return Integer.class;
        }
    }

    private final Scheduler scheduler;
    private final Calls calls;

    Stalls(Scheduler scheduler, Calls calls) {
        this.scheduler = scheduler;
        this.calls = calls;
    }

    void answerOthers() {
        calls.answerLater(Trial.class, _ -> lostPercent(0, 0));
    }

    boolean isStalled() {
        return scheduler.await(lostPercent(0, 0)) >= STALLED_PERCENT;
    }

    /** Whether it is stalled while most of the first few of these nodes are well. One that is late to say so isn't. */
    boolean isStalledBeside(List<String> others) {
        List<CompletableFuture<Boolean>> areWell = others.stream()
                .limit(MOST_WITNESSES)
                .map(node -> calls.send(node, new Trial(), 3 * TRIAL_MILLIS)
                        .handle((lost, failure) -> failure == null && lost <= WELL_PERCENT))
                .toList();
        return isStalled() && areWell.stream().filter(scheduler::await).count() > areWell.size() / 2;
    }

    /** It goes on from timer to timer, since a starved node's tasks wait long. It ends early once the naps alone show that the node isn't stalled. */
    private CompletableFuture<Integer> lostPercent(long nappedMillis, long lostMillis) {
        if (nappedMillis + lostMillis >= TRIAL_MILLIS || 100 * nappedMillis > (100 - STALLED_PERCENT) * TRIAL_MILLIS) {
            return CompletableFuture.completedFuture((int) (100 * lostMillis / (nappedMillis + lostMillis)));
        }
        long dueMillis = scheduler.monotonicMillis() + NAP_MILLIS;
        return scheduler
                .timer(NAP_MILLIS)
                .thenCompose(_ -> lostPercent(
                        nappedMillis + NAP_MILLIS, lostMillis + Math.max(0, scheduler.monotonicMillis() - dueMillis)));
    }
}
