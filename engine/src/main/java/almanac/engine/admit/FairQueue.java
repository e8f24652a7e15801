package almanac.engine.admit;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import almanac.engine.core.AlmanacException;
import almanac.engine.port.Scheduler;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Where work waits until a {@link Limit} lets it begin. The tenant with the least in hand goes next, with its oldest work. Under
 * {@linkplain StandingQueue overload} it goes with its newest, whose client is the likeliest to be still waiting. Work is refused once it has waited too long,
 * or its deadline has passed. Any thread.
 *
 * <p>Work that has been {@linkplain Limit#leadMillis overtaken} waits for something of its own, such as a lost copy. It goes on, but
 * gives up its place.
 */
public final class FairQueue {
    /** Refusals that are put off are looked at again after so long. */
    private static final long RECHECK_MILLIS = 10;

    /** @param tenants those that have work in hand or waiting */
    public record Load(long inHand, int tenants, int waitingTenants) {}

    /** It is asked under the queue's lock. Amounts are in the unit of the work's weights. */
    public interface Limit {
        /** @param held what this work's tenant has in hand */
        boolean admits(Load load, long held, long weight);

        /** Work is overtaken when other work ends that began more than so long after it. */
        default long leadMillis() {
            return Long.MAX_VALUE;
        }

        /** {@code inHand} is what remains. */
        default void ended(Place place, long inHand, long nowMillis) {}
    }

    /** @param alarm runs an action after so many milliseconds */
    record Clock(LongSupplier now, BiConsumer<Long, Runnable> alarm) {
        static Clock of(Scheduler scheduler) {
            return new Clock(
                    scheduler::monotonicMillis,
                    (millis, action) -> scheduler.timer(millis).thenRun(action));
        }

        long millis() {
            return now.getAsLong();
        }
    }

    /** One piece of work. Once it has begun, it counts as in hand until it is closed. */
    public final class Place implements AutoCloseable {
        final long weight;
        long startMillis;
        long inHandAtStart;

        private final CompletableFuture<Place> turn = new CompletableFuture<>();
        private final long number = ++lastNumber;
        private final Line line;
        private final long sinceMillis;
        private final long deadlineMillis;
        private boolean isClosed;

        private Place(Line line, long weight, long sinceMillis, long deadlineMillis) {
            this.line = line;
            this.weight = weight;
            this.sinceMillis = sinceMillis;
            this.deadlineMillis = deadlineMillis;
        }

        String tenant() {
            return line.name.tenant();
        }

        /** Begins the work, and closes the place when that has ended. */
        public <T> CompletableFuture<T> during(Supplier<CompletableFuture<T>> work) {
            try {
                return work.get().whenComplete((_, _) -> close());
            } catch (RuntimeException | Error e) {
                close();
                throw e;
            }
        }

        @Override
        public void close() {
            end(this, /* wasDone= */ true);
            tellTheDecided();
        }

        /** Closes it for work that was never done, and so says nothing of how fast work ends. */
        public void abandon() {
            end(this, /* wasDone= */ false);
            tellTheDecided();
        }
    }

    /** A tenant's edits that read rows have a line of their own, so that its puts never stand behind those that wait for a copy. */
    private record LineName(String tenant, boolean readsRows) {}

    /** One tenant's work. */
    private static final class Line {
        final LineName name;
        final SequencedSet<Place> waiting = new LinkedHashSet<>(0);
        long held;

        /** Among those that hold the same, the lowest goes first. */
        long rank;

        /** When its work last began or ended, in {@linkplain StandingQueue#workedMillis working time}. */
        long movedAtMillis;

        Line(LineName name) {
            this.name = name;
        }
    }

    private final Clock clock;
    private final Limit limit;
    private final StandingQueue overload;
    private final long patienceMillis;

    /** Wrapped once, since each future that had to wrap it would record a stack trace. */
    private final CompletionException refusal;

    private final CompletionException missed = new CompletionException(Deadlines.missed());

    /** Of the tenants that have work in hand or waiting. */
    private final Map<LineName, Line> lines = new HashMap<>();

    /** Those in which work waits. A line is taken out before its place in the order changes. */
    private final NavigableSet<Line> nextFirst =
            new TreeSet<>(comparingLong((Line line) -> line.held).thenComparingLong(line -> line.rank));

    private final SequencedSet<Place> oldestFirst = new LinkedHashSet<>();
    private final NavigableSet<Place> byDeadline = new TreeSet<>(
            comparingLong((Place place) -> place.deadlineMillis).thenComparingLong(place -> place.number));

    /** In the order in which they began. */
    private final SequencedSet<Place> begun = new LinkedHashSet<>();

    /** Completions, which run outside the lock. */
    private final Deque<Runnable> decided = new ArrayDeque<>();

    private boolean isTelling;
    private boolean hasWaiting;
    private long lastNumber;
    private long inHand;
    private int requests;
    private long alarmMillis = Long.MAX_VALUE;

    FairQueue(Clock clock, Limit limit, StandingQueue overload, long patienceMillis, AlmanacException refusal) {
        this.clock = clock;
        this.limit = limit;
        this.overload = overload;
        this.patienceMillis = patienceMillis;
        this.refusal = new CompletionException(refusal);
    }

    /** One that refuses only what has waited for {@code patienceMillis}. */
    FairQueue(Scheduler scheduler, Limit limit, long patienceMillis, AlmanacException refusal) {
        this(Clock.of(scheduler), limit, StandingQueue.never(), patienceMillis, refusal);
    }

    /** One that refuses nothing. Its callers bound how much waits. */
    public FairQueue(Limit limit) {
        this(
                new Clock(() -> 0, (_, _) -> {}),
                limit,
                StandingQueue.never(),
                Deadlines.LONGEST_MILLIS,
                Deadlines.missed());
    }

    /** The same, with so many in hand for each tenant. */
    public static FairQueue ofEach(int atOnce) {
        return new FairQueue((_, own, _) -> own < atOnce);
    }

    /** Completes when the work may begin, on the thread that made room for it. */
    public CompletableFuture<Place> enter(String tenant, long weight) {
        return enter(tenant, weight, Deadlines.NONE);
    }

    /** Runs work of weight 1 in its turn. Tasks only. */
    public <T> T inTurn(Scheduler scheduler, String tenant, Supplier<T> work) {
        CompletableFuture<Place> turn = enter(tenant, 1);
        try (Place _ = turn.state() == CompletableFuture.State.SUCCESS ? turn.resultNow() : scheduler.await(turn)) {
            return work.get();
        }
    }

    /** The same for a call that ends later. It blocks no thread. */
    public <T> CompletableFuture<T> callInTurn(String tenant, Supplier<CompletableFuture<T>> call) {
        return enter(tenant, 1).thenCompose(place -> place.during(call));
    }

    CompletableFuture<Place> enter(Ticket ticket) {
        return enter(new LineName(ticket.tenant(), ticket.readsRows()), ticket.weight(), ticket.deadlineMillis());
    }

    CompletableFuture<Place> enter(String tenant, long weight, long deadlineMillis) {
        return enter(new LineName(tenant, false), weight, deadlineMillis);
    }

    private CompletableFuture<Place> enter(LineName name, long weight, long deadlineMillis) {
        Place place;
        synchronized (this) {
            long nowMillis = clock.millis();
            overload.endIfCalm(nowMillis);
            place = new Place(lines.computeIfAbsent(name, Line::new), weight, nowMillis, deadlineMillis);
            requests++;
            if (!hasWaiting && nowMillis < deadlineMillis && admits(place)) {
                begin(place, nowMillis);
                return CompletableFuture.completedFuture(place);
            }
            add(place);
            decide(nowMillis);
        }
        tellTheDecided();
        return place.turn;
    }

    /** Those in hand, and those that wait. */
    synchronized int requests() {
        return requests;
    }

    synchronized boolean hasWaiting() {
        return hasWaiting;
    }

    private boolean admits(Place place) {
        return limit.admits(new Load(inHand, lines.size(), nextFirst.size()), place.line.held, place.weight);
    }

    private void begin(Place place, long nowMillis) {
        place.startMillis = nowMillis;
        place.inHandAtStart = inHand;
        begun.add(place);
        hold(place.line, place.weight);
    }

    private synchronized void end(Place place, boolean wasDone) {
        if (place.isClosed) {
            return;
        }
        long nowMillis = clock.millis();
        release(place);
        if (wasDone) {
            while (!begun.isEmpty() && place.startMillis - begun.getFirst().startMillis > limit.leadMillis()) {
                release(begun.getFirst());
            }
            limit.ended(place, inHand, nowMillis);
        }
        overload.endIfCalm(nowMillis);
        overload.ended(nowMillis, requests, hasWaiting ? nowMillis - oldestFirst.getFirst().sinceMillis : 0);
        decide(nowMillis);
    }

    private void release(Place place) {
        place.isClosed = true;
        begun.remove(place);
        hold(place.line, -place.weight);
        forget(place);
    }

    private void hold(Line line, long more) {
        boolean waits = !line.waiting.isEmpty() && nextFirst.remove(line);
        line.held += more;
        line.movedAtMillis = overload.workedMillis();
        inHand += more;
        if (waits) {
            line.rank = more > 0 ? ++lastNumber : line.rank;
            nextFirst.add(line);
        }
    }

    private void decide(long nowMillis) {
        if (oldestFirst.isEmpty()) {
            return;
        }
        while (!byDeadline.isEmpty() && byDeadline.first().deadlineMillis <= nowMillis) {
            refuse(byDeadline.first(), missed);
        }
        while (!oldestFirst.isEmpty() && isHopeless(oldestFirst.getFirst(), nowMillis)) {
            refuse(oldestFirst.getFirst(), refusal);
        }
        while (!nextFirst.isEmpty()) {
            SequencedSet<Place> waiting = nextFirst.first().waiting;
            Place next = overload.isOn() ? waiting.getLast() : waiting.getFirst();
            if (!admits(next) && !mayOvertake(next, nowMillis)) {
                break;
            }
            if (overload.isStale(nowMillis - next.sinceMillis)) {
                refuse(next, refusal);
            } else {
                remove(next);
                begin(next, nowMillis);
                decided.add(() -> next.turn.complete(next));
            }
        }
        while (overload.isOn()
                && !oldestFirst.isEmpty()
                && nowMillis - oldestFirst.getFirst().sinceMillis > StandingQueue.PATIENCE_MILLIS
                && overload.tryRefuse(nowMillis)) {
            refuse(oldestFirst.getFirst(), refusal);
        }
        hasWaiting = !oldestFirst.isEmpty();
        if (hasWaiting) {
            setAlarm(nowMillis);
        }
    }

    /** Work that fills every place can be overtaken only if some other begins. */
    private boolean mayOvertake(Place place, long nowMillis) {
        return place.line.held == 0 && !begun.isEmpty() && nowMillis - begun.getLast().startMillis > limit.leadMillis();
    }

    /** A pause holds up all tenants, and is waited out. One whose own work is stuck while others' ends hears of that sooner. */
    private boolean isHopeless(Place place, long nowMillis) {
        return nowMillis - place.sinceMillis > patienceMillis
                || (place.line.held > 0 && overload.hasWorkedLongSince(place.line.movedAtMillis));
    }

    /** The work in hand may never end. */
    private void setAlarm(long nowMillis) {
        long waitMillis = overload.isCrowded() ? StandingQueue.PATIENCE_MILLIS : patienceMillis;
        long oldestEndMillis = oldestFirst.getFirst().sinceMillis + waitMillis + 1;
        long endMillis =
                Math.min(oldestEndMillis, byDeadline.isEmpty() ? Long.MAX_VALUE : byDeadline.first().deadlineMillis);
        long dueMillis = endMillis > nowMillis ? endMillis : nowMillis + RECHECK_MILLIS;
        if (dueMillis < alarmMillis) {
            alarmMillis = dueMillis;
            clock.alarm().accept(dueMillis - nowMillis, () -> ring(dueMillis));
        }
    }

    private void ring(long dueMillis) {
        synchronized (this) {
            if (dueMillis == alarmMillis) {
                alarmMillis = Long.MAX_VALUE;
                long nowMillis = clock.millis();
                overload.rang(dueMillis, nowMillis);
                decide(nowMillis);
            }
        }
        tellTheDecided();
    }

    private void refuse(Place place, CompletionException why) {
        remove(place);
        forget(place);
        decided.add(() -> place.turn.completeExceptionally(why));
    }

    private void add(Place place) {
        Line line = place.line;
        if (line.waiting.isEmpty()) {
            line.rank = ++lastNumber;
            nextFirst.add(line);
        }
        line.waiting.add(place);
        oldestFirst.add(place);
        if (place.deadlineMillis != Deadlines.NONE) {
            byDeadline.add(place);
        }
    }

    private void remove(Place place) {
        place.line.waiting.remove(place);
        if (place.line.waiting.isEmpty()) {
            nextFirst.remove(place.line);
        }
        oldestFirst.remove(place);
        byDeadline.remove(place);
    }

    private void forget(Place place) {
        if (place.line.held == 0 && place.line.waiting.isEmpty()) {
            lines.remove(place.line.name, place.line);
        }
        requests--;
    }

    /** One thread tells them all, so that work which ends as it begins comes back here without using up the stack. */
    private void tellTheDecided() {
        for (boolean isMine = false; ; isMine = true) {
            Runnable next;
            synchronized (this) {
                if (isTelling && !isMine) {
                    return;
                }
                isTelling = !decided.isEmpty();
                if (!isTelling) {
                    return;
                }
                next = requireNonNull(decided.poll());
            }
            next.run();
        }
    }
}
