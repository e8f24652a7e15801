package almanac.engine.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;

import almanac.engine.port.Scheduler;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Finds out within half a second whether this node stands still for most of the time, while others don't. It takes short naps
 * and adds up how late each ends. Waits behind the node's own tasks don't count. Any thread.
 */
final class Stalls {
    private static final long NAP_MILLIS = 5;
    private static final long TRIAL_MILLIS = 210;

    /** A node that loses so much of a trial is stalled. */
    private static final int STALLED_PERCENT = 67;

    private static final int WELL_PERCENT = 30;
    private static final int MOST_WITNESSES = 3;

    /** A stalled node may be long in reading the answers. */
    private static final long ANSWER_MILLIS = 3000;

    enum Verdict {
        WELL,
        STALLED,
        LIKE_THE_OTHERS
    }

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
        calls.answerLater(Trial.class, _ -> lostPercent(TRIAL_MILLIS, 0, 0));
    }

    /** After a nap that ended so late, which counts as the first. It waits for no task, since a starved node's tasks wait long. */
    CompletableFuture<Verdict> judgeBeside(List<String> others, long lateMillis) {
        return lostPercent(TRIAL_MILLIS / 3, NAP_MILLIS, lateMillis)
                .thenCompose(lost -> lost < STALLED_PERCENT ? completedFuture(Verdict.WELL) : confirmBeside(others));
    }

    /** Most of the first few must be well. */
    private CompletableFuture<Verdict> confirmBeside(List<String> others) {
        CompletableFuture<Integer> wellOverStalled = completedFuture(0);
        for (String node : others.stream()
                .filter(other -> !other.equals(calls.self()))
                .limit(MOST_WITNESSES)
                .toList()) {
            wellOverStalled = calls.send(node, new Trial(), ANSWER_MILLIS)
                    .handle((lost, failure) -> failure == null && lost <= WELL_PERCENT ? 1 : -1)
                    .thenCombine(wellOverStalled, Integer::sum);
        }
        return lostPercent(TRIAL_MILLIS, 0, 0)
                .thenCombine(
                        wellOverStalled,
                        (lost, lead) -> lost < STALLED_PERCENT
                                ? Verdict.WELL
                                : lead > 0 ? Verdict.STALLED : Verdict.LIKE_THE_OTHERS);
    }

    /** It ends early once the naps alone show that the node isn't stalled. */
    private CompletableFuture<Integer> lostPercent(long trialMillis, long nappedMillis, long lostMillis) {
        if (nappedMillis + lostMillis >= trialMillis || 100 * nappedMillis > (100 - STALLED_PERCENT) * trialMillis) {
            return completedFuture((int) (100 * lostMillis / (nappedMillis + lostMillis)));
        }
        long dueMillis = scheduler.monotonicMillis() + NAP_MILLIS;
        return scheduler
                .timer(NAP_MILLIS)
                .thenCompose(_ -> lostPercent(
                        trialMillis,
                        nappedMillis + NAP_MILLIS,
                        lostMillis + Math.max(0, scheduler.monotonicMillis() - dueMillis)));
    }
}
