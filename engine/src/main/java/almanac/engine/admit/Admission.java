package almanac.engine.admit;

import static java.util.Objects.requireNonNull;

import almanac.engine.core.AlmanacException;
import almanac.engine.port.Scheduler;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Decides which requests a node begins, and in what order. A request is admitted once, at the node that its client asked.
 *
 * <ol>
 *   <li>Each class of {@link Work} but lookups has a {@link Window}, which lets in as much as keeps the cluster busy, and no more.
 *   <li>The rest waits in a {@link FairQueue}, so a tenant waits only behind its own work.
 *   <li>Only once a long queue has stood for seconds is that {@linkplain StandingQueue overload}. Then whatever has waited a moment is refused.
 * </ol>
 *
 * <p>Lookups cost only their event loop's time. So each loop has {@link LookupRounds} for those over HTTP, and each connection whose
 * commands must be answered in order has a {@link Pipeline}. Any thread.
 */
public final class Admission {
    /** After lookups were last refused or kept waiting long, edits get only their narrowest window for so long. */
    private static final long YIELD_MILLIS = 1000;

    /** The parts of uploads that are being read hold about this part of the budget. */
    private static final int BUDGET_PART = 4;

    /** So many keep a builder's link busy. Beyond them, parts get half as much, since they mostly wait for the store and grow the heap. */
    private static final int AMPLE_PARTS = 16;

    /** A part that is still arriving after this long gives up its place, so that slow senders don't keep the others waiting. */
    private static final long PLACE_MILLIS = 10_000;

    private final Scheduler scheduler;
    private final Budget budget;
    private final FairQueue parts = new FairQueue((load, own, bytes) -> own == 0 || fitsPart(load.inHand(), bytes));
    private final Map<Work, FairQueue> queues = new EnumMap<>(Work.class);
    private volatile long lookupsRefusedAtMillis = Long.MIN_VALUE / 2;

    public Admission(Scheduler scheduler, Budget budget) {
        this.scheduler = scheduler;
        this.budget = budget;
        for (Work work : EnumSet.complementOf(EnumSet.of(Work.LOOKUP))) {
            StandingQueue overload = new StandingQueue();
            Window window =
                    new Window(work.delayMillis, overload, work == Work.EDIT ? this::areLookupsRefused : () -> false);
            queues.put(
                    work,
                    new FairQueue(FairQueue.Clock.of(scheduler), window, overload, work.patienceMillis, overloaded()));
        }
    }

    static AlmanacException overloaded() {
        return Budget.tooMany("This node has more such requests than it can answer in time. Try again in a second.");
    }

    /** Completes, on any thread, when the work may begin. Fails with 429 or 503 if it must not. */
    public CompletableFuture<FairQueue.Place> admit(Ticket ticket) {
        return queueOf(ticket.work()).enter(ticket);
    }

    /** The places that are taken or waited for, in these queues and the budget's. */
    public int places() {
        return budget.turns()
                + parts.requests()
                + queues.values().stream().mapToInt(FairQueue::requests).sum();
    }

    /** For one event loop. */
    public LookupRounds newLookupRounds() {
        return new LookupRounds(this::refusedLookups);
    }

    /** For one connection. */
    public Pipeline newPipeline() {
        return new Pipeline(this::refusedLookups);
    }

    /**
     * Reads a part of an upload in its turn. Until then it waits unread, which slows its sender down. Each upload has a line of its own,
     * and one with nothing in hand never waits. Throws 429 if the tenant's share has no room even for it to wait. Tasks only.
     *
     * @param unreadBytes what it holds while it waits
     * @param bytes about what it holds while it is read
     */
    public <T> T readPart(
            String tenant, long upload, long unreadBytes, long bytes, BooleanSupplier hasArrived, Supplier<T> read) {
        CompletableFuture<FairQueue.Place> turn = parts.enter(Long.toString(upload), Math.max(1, bytes));
        CompletableFuture<T> result;
        try {
            if (!turn.isDone()) {
                try (Charge _ = budget.charge(tenant, unreadBytes)) {
                    scheduler.await(turn);
                }
            }
            result = scheduler.spawn(read);
            if (!scheduler.awaitDone(result, PLACE_MILLIS) && hasArrived.getAsBoolean()) {
                scheduler.await(result.handle((_, _) -> true));
            }
        } finally {
            turn.thenAccept(FairQueue.Place::close);
        }
        return scheduler.await(result);
    }

    private boolean fitsPart(long heldBytes, long bytes) {
        long mostBytes = budget.bytes() / BUDGET_PART;
        return heldBytes + bytes <= Math.clamp(AMPLE_PARTS * bytes, mostBytes / 2, mostBytes);
    }

    private FairQueue queueOf(Work work) {
        return requireNonNull(queues.get(work));
    }

    private void refusedLookups() {
        lookupsRefusedAtMillis = scheduler.monotonicMillis();
    }

    private boolean areLookupsRefused() {
        return scheduler.monotonicMillis() - lookupsRefusedAtMillis < YIELD_MILLIS;
    }
}
