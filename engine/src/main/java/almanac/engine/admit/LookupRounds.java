package almanac.engine.admit;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Shares one event loop's time among the tenants that look up over HTTP. The loop works in rounds, each of which reads all its sockets.
 *
 * <ol>
 *   <li>A lookup is cheapest in the round that reads it, so each round answers its first ones at once, however many others wait.
 *   <li>The rest wait. Their connections are silent meanwhile, which keeps the rounds short, and tenants with few waiting may go on for longer.
 *   <li>After each round a few of them are answered, from each tenant in turn, and so are those that are due.
 *   <li>One that has waited for two seconds is refused. From then on, what would wait too long is refused as it arrives.
 * </ol>
 *
 * <p>A refusal costs nearly as much as the answer for one key, and frees its connection for the next request. So waiting is preferred, and
 * refusals on arrival get a small part of the loop's time. See journal/http-surges.md. One thread.
 */
public final class LookupRounds {
    /** In {@linkplain Ticket#weight weights}. It takes about 2 ms. */
    static final int ROUND = 64;

    /** While none waits, a round may be so long. That is enough for the bursts of a load which the loop can carry. */
    private static final int LONGEST_ROUND = 4 * ROUND;

    /** The tenants' turns, and refusals on arrival, each get this part of a full round. */
    private static final int SMALL_PART = 8;

    /** The longer it is, the fewer lookups take the costlier way. It stays below the second that many clients wait. */
    static final long DUE_MILLIS = 750;

    /** Overload ends so long after the last refusal. */
    private static final long CALM_MILLIS = 1000;

    /** Wrapped once, since each future that had to wrap it would record a stack trace. */
    private final CompletionException refusal = new CompletionException(Admission.overloaded());

    private final CompletionException missed = new CompletionException(Deadlines.missed());
    private final Runnable onLongWait;

    /** Of the tenants whose lookups wait, in the order of their turns. */
    private final SequencedMap<String, Line> lines = new LinkedHashMap<>();

    /** This and each line keep a lookup that the other has ended, until it comes first. */
    private final Queue<Waiter> dueFirst = new PriorityQueue<>(comparingLong(waiter -> waiter.dueMillis));

    private long spent;
    private long waiting;
    private long endedAtMillis;
    private long refusedAtMillis = Long.MIN_VALUE / 2;
    private long refusedInRound;
    private long answeredInLastRound;

    /** The weight that was answered in about the last {@link #DUE_MILLIS}. */
    private double answeredLately;

    private static final class Line {
        final Deque<Waiter> waiters = new ArrayDeque<>();
        long weight;
    }

    private static final class Waiter {
        final Ticket ticket;
        final long sinceMillis;
        final long dueMillis;

        /** Null once it has ended, so that its request isn't kept. */
        @Nullable
        CompletableFuture<Boolean> turn;

        Waiter(Ticket ticket, long sinceMillis, CompletableFuture<Boolean> turn) {
            this.ticket = ticket;
            this.sinceMillis = sinceMillis;
            this.dueMillis = sinceMillis + Math.min(DUE_MILLIS, (ticket.deadlineMillis() - sinceMillis) / 2);
            this.turn = turn;
        }
    }

    LookupRounds(Runnable onLongWait) {
        this.onLongWait = onLongWait;
    }

    /** Whether to answer it at once. If not, it must {@link #await} its turn. */
    public boolean tryBegin(Ticket ticket) {
        boolean fits = spent < (waiting == 0 ? LONGEST_ROUND : ROUND)
                || (spent < 2 * ROUND && !isAmongLongest(lines.get(ticket.tenant())));
        spent += fits ? ticket.weight() : 0;
        return fits;
    }

    /** Succeeds within a later {@link #endRound}. Or fails, with 429 or 503. */
    public CompletableFuture<Boolean> await(Ticket ticket, long nowMillis) {
        boolean isOverloaded = nowMillis - refusedAtMillis < CALM_MILLIS && waiting > answeredLately;
        if (isOverloaded
                && refusedInRound < answeredInLastRound / SMALL_PART
                && isAmongLongest(lines.get(ticket.tenant()))) {
            refusedInRound++;
            refusedAtMillis = nowMillis;
            return CompletableFuture.failedFuture(refusal);
        }
        CompletableFuture<Boolean> turn = new CompletableFuture<>();
        Waiter waiter = new Waiter(ticket, nowMillis, turn);
        Line line = lines.computeIfAbsent(ticket.tenant(), _ -> new Line());
        line.waiters.add(waiter);
        dueFirst.add(waiter);
        line.weight += ticket.weight();
        waiting += ticket.weight();
        return turn;
    }

    private boolean isAmongLongest(@Nullable Line line) {
        return line != null && 2 * line.weight * lines.size() >= waiting;
    }

    /** Call it after each round that had a lookup, and again while this returns true, which means that some wait. */
    public boolean endRound(long nowMillis) {
        long answered = spent;
        spent = 0;
        refusedInRound = 0;
        if (waiting > 0) {
            answered += takeTurns(Math.max(ROUND / SMALL_PART, ROUND - answered), nowMillis);
            answered += takeDue(nowMillis);
        }
        answeredInLastRound = answered;
        answeredLately = answeredLately * Math.max(0, 1 - (double) (nowMillis - endedAtMillis) / DUE_MILLIS) + answered;
        endedAtMillis = nowMillis;
        if (waiting == 0) {
            dueFirst.clear();
        }
        return waiting > 0;
    }

    private long takeTurns(long room, long nowMillis) {
        long answered = 0;
        while (answered < room && waiting > 0) {
            String tenant = lines.firstEntry().getKey();
            Line line = lines.putLast(tenant, lines.firstEntry().getValue());
            answered += end(requireNonNull(line).waiters.element(), nowMillis);
        }
        return answered;
    }

    private long takeDue(long nowMillis) {
        long answered = 0;
        while (answered < ROUND && !dueFirst.isEmpty() && dueFirst.element().dueMillis <= nowMillis) {
            answered += end(dueFirst.remove(), nowMillis);
        }
        return answered;
    }

    /** Returns the weight that it answers. */
    private long end(Waiter waiter, long nowMillis) {
        CompletableFuture<Boolean> turn = waiter.turn;
        if (turn == null) {
            return 0;
        }
        leave(waiter);
        long waitedMillis = nowMillis - waiter.sinceMillis;
        if (waitedMillis >= DUE_MILLIS) {
            onLongWait.run();
        }
        if (nowMillis >= waiter.ticket.deadlineMillis()) {
            turn.completeExceptionally(missed);
            return 0;
        }
        if (waitedMillis > Work.LOOKUP.patienceMillis) {
            refusedAtMillis = nowMillis;
            turn.completeExceptionally(refusal);
            return 0;
        }
        turn.complete(true);
        return waiter.ticket.weight();
    }

    private void leave(Waiter waiter) {
        Line line = requireNonNull(lines.get(waiter.ticket.tenant()));
        waiter.turn = null;
        line.weight -= waiter.ticket.weight();
        waiting -= waiter.ticket.weight();
        if (line.weight == 0) {
            lines.remove(waiter.ticket.tenant());
        }
        while (!line.waiters.isEmpty() && line.waiters.element().turn == null) {
            line.waiters.remove();
        }
    }
}
