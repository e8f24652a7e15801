package almanac.engine.task;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.port.Scheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The one hedged call. It asks the first of some candidates, and the next as well whenever one fails, or the last has been
 * silent for its head start. The first reply counts. Any thread, and the asking is done on whichever ends a wait.
 */
public final class Hedged<C, R> {
    private final Scheduler scheduler;
    private final List<C> candidates;
    private final IntToLongFunction headStartMillis;
    private final Function<C, CompletableFuture<R>> ask;
    private final Predicate<Throwable> isFinal;
    private final CompletableFuture<R> result = new CompletableFuture<>();
    private @Nullable CompletableFuture<Void> headStart;
    private int asked;
    private int open;

    /** Rises whenever a head start ends. */
    private int turn;

    private Hedged(
            Scheduler scheduler,
            List<C> candidates,
            IntToLongFunction headStartMillis,
            Function<C, CompletableFuture<R>> ask,
            Predicate<Throwable> isFinal) {
        this.scheduler = scheduler;
        this.candidates = candidates;
        this.headStartMillis = headStartMillis;
        this.ask = ask;
        this.isFinal = isFinal;
    }

    /** Fails as the last one did once all have, so each must end by itself. Completing the result stops the asking. */
    public static <C, R> CompletableFuture<R> first(
            Scheduler scheduler, List<C> candidates, long headStartMillis, Function<C, CompletableFuture<R>> ask) {
        return first(scheduler, candidates, headStartMillis, ask, _ -> false);
    }

    /** The same, but it also ends with a failure that no other candidate would mend. */
    public static <C, R> CompletableFuture<R> first(
            Scheduler scheduler,
            List<C> candidates,
            long headStartMillis,
            Function<C, CompletableFuture<R>> ask,
            Predicate<Throwable> isFinal) {
        return first(scheduler, candidates, _ -> headStartMillis, ask, isFinal);
    }

    /** The same with a head start for the candidate at each place, over the next. */
    public static <C, R> CompletableFuture<R> first(
            Scheduler scheduler,
            List<C> candidates,
            IntToLongFunction headStartMillis,
            Function<C, CompletableFuture<R>> ask,
            Predicate<Throwable> isFinal) {
        if (candidates.isEmpty()) {
            return CompletableFuture.failedFuture(ErrorCode.UNAVAILABLE.because("No node can answer. Try again."));
        }
        Hedged<C, R> call = new Hedged<>(scheduler, candidates, headStartMillis, ask, isFinal);
        call.askNext();
        call.result.whenComplete((_, _) -> call.endHeadStart());
        return call.result;
    }

    private void askNext() {
        C candidate;
        CompletableFuture<Void> timer;
        int ownTurn;
        synchronized (this) {
            endHeadStart();
            if (result.isDone() || asked == candidates.size()) {
                return;
            }
            candidate = candidates.get(asked++);
            open++;
            timer = asked < candidates.size() ? scheduler.timer(headStartMillis.applyAsLong(asked - 1)) : null;
            headStart = timer;
            ownTurn = turn;
        }
        begin(candidate).whenComplete(this::ended);
        if (timer != null) {
            timer.thenRun(() -> {
                if (isStill(ownTurn)) {
                    askNext();
                }
            });
        }
    }

    private CompletableFuture<R> begin(C candidate) {
        try {
            return ask.apply(candidate);
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private void ended(R reply, @Nullable Throwable failure) {
        if (failure == null) {
            result.complete(reply);
            return;
        }
        Throwable cause = AlmanacException.unwrap(failure);
        if (isFinal.test(cause) || wasLast()) {
            result.completeExceptionally(cause);
        } else {
            askNext();
        }
    }

    private synchronized boolean wasLast() {
        return --open == 0 && asked == candidates.size();
    }

    private synchronized boolean isStill(int ownTurn) {
        return turn == ownTurn;
    }

    private synchronized void endHeadStart() {
        CompletableFuture<Void> timer = headStart;
        headStart = null;
        turn++;
        if (timer != null) {
            timer.complete(null);
        }
    }
}
