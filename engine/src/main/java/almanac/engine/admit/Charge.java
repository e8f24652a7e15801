package almanac.engine.admit;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Limits;
import almanac.engine.port.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The bytes that one piece of work holds of a {@link Budget}, until it is closed. After that it holds nothing and gets
 * nothing. Any thread, unless a method says otherwise.
 */
public final class Charge implements AutoCloseable {
    private static final long CLOSED = Long.MIN_VALUE;

    private final Budget budget;
    private final String tenant;
    private final long besideBytes;
    private final boolean isOfCommit;
    private final AtomicLong bytes = new AtomicLong();
    private volatile @Nullable CompletableFuture<?> abandoned;

    Charge(Budget budget, String tenant, long besideBytes, boolean isOfCommit) {
        this.isOfCommit = isOfCommit;
        this.besideBytes = besideBytes;
        this.budget = budget;
        this.tenant = tenant;
    }

    public String tenant() {
        return tenant;
    }

    public long bytes() {
        return Math.max(0, bytes.get());
    }

    public boolean tryAdd(long amount) {
        return tryAddFor(0, amount);
    }

    /**
     * For what carries work that has been let in, and holds so many bytes under a charge of its own. It doesn't wait for
     * those, and counts as light while it is no larger.
     */
    public boolean tryAddFor(long workBytes, long amount) {
        return tryAdd(workBytes, amount, Math.max(Limits.LIGHT_BYTES, workBytes));
    }

    /** As {@link #tryAddFor}, for what only queues behind that work, and so is no lighter for it. */
    public boolean tryAddBehind(long workBytes, long amount) {
        return tryAdd(workBytes, amount, Limits.LIGHT_BYTES);
    }

    private boolean tryAdd(long workBytes, long amount, long mostLightBytes) {
        long own = bytes();
        boolean light = own + amount <= mostLightBytes;
        long senderBytes = isOfCommit ? budget.senderBytes(tenant) : 0;
        return budget.tryTake(tenant, own + besideBytes + workBytes + senderBytes, amount, light) && keep(amount);
    }

    /** For memory that is kept for as long as a client likes. It never grows as a lone request may, and leaves room for light work. */
    public boolean tryAddLasting(long amount) {
        return budget.tryTake(tenant, 0, amount, budget.heldBy(tenant) + amount <= Limits.LIGHT_BYTES) && keep(amount);
    }

    /** Throws 429 unless there is room now. */
    public void add(long amount) {
        if (!tryAdd(amount)) {
            throw refusalOf(amount);
        }
    }

    /** Waits a little for room, then throws 429. For work that has its {@link Budget#inTurn turn}. Tasks only. */
    public void await(long amount) {
        budget.requireEverFits(bytes() + amount);
        if (!budget.awaitRoom(this, amount)) {
            throw refusalOf(amount);
        }
    }

    /**
     * As {@link #await}, behind the tenant's earlier heavy work. Work that is heavy already goes ahead of that, which may be
     * waiting for it to end.
     */
    public void awaitInTurn(long amount) {
        requireWanted();
        if (bytes() > Limits.LIGHT_BYTES) {
            await(amount);
        } else if (bytes() + amount > Limits.LIGHT_BYTES || !tryAdd(amount)) {
            budget.inTurn(tenant, () -> {
                await(amount);
                return true;
            });
        }
    }

    /** For a read, before it begins: the future completes when its client has gone. */
    public void abandonAt(CompletableFuture<?> hangUp) {
        abandoned = hangUp;
    }

    public boolean isAbandoned() {
        CompletableFuture<?> hangUp = abandoned;
        return hangUp != null && hangUp.isDone();
    }

    /** Ends a read whose client has gone. It is called between the read's steps. */
    public void requireWanted() {
        if (isAbandoned()) {
            throw ErrorCode.REQUEST_TIMEOUT.because("The client left before its reply. Send the request again.");
        }
    }

    /** Runs that, on any thread, if the client goes. */
    public void onAbandon(Runnable action) {
        CompletableFuture<?> hangUp = abandoned;
        if (hangUp != null) {
            hangUp.thenRun(action);
        }
    }

    /** Runs a step in its turn in one of a queue's lines, unless the client goes first. Tasks only. */
    public <T> T inTurn(Scheduler scheduler, FairQueue queue, String line, Supplier<T> step) {
        CompletableFuture<FairQueue.Place> turn = queue.enter(line, 1);
        try {
            if (!turn.isDone()) {
                CompletableFuture<Boolean> woken = turn.thenApply(_ -> true);
                onAbandon(() -> woken.complete(false));
                scheduler.await(woken);
            }
            requireWanted();
            return step.get();
        } finally {
            turn.thenAccept(FairQueue.Place::close);
        }
    }

    /** Counts memory that is held already, room or not. */
    public void force(long amount) {
        budget.take(tenant, amount);
        keep(amount);
    }

    public void giveBack(long amount) {
        force(-amount);
    }

    /** Holds nothing while work runs that takes a charge of its own for the same memory. */
    public <T extends @Nullable Object> T handOver(Supplier<T> work) {
        long held = bytes();
        giveBack(held);
        try {
            return work.get();
        } finally {
            force(held);
        }
    }

    /** Runs work that sends parts of what this holds to committers. One on this node doesn't wait for the rest. */
    public <T> T whileSending(Supplier<T> work) {
        return budget.whileSending(tenant, bytes(), work);
    }

    /** How much more its request could hold on an idle node. Throws 413 if that is under {@code leastBytes}. */
    public long spareBytes(long leastBytes) {
        budget.requireEverFits(bytes() + leastBytes);
        return budget.mostForOne() - bytes();
    }

    /** Closes it, but what it holds now stays counted until the work has ended. */
    public void keepUntil(CompletableFuture<?> work) {
        long held = end();
        work.whenComplete((_, _) -> budget.take(tenant, -held));
    }

    @Override
    public void close() {
        budget.take(tenant, -end());
    }

    /** What it held. That is less than nothing if two threads gave back the same bytes, and the budget gets that right too. */
    private long end() {
        long held = bytes.getAndSet(CLOSED);
        return held == CLOSED ? 0 : held;
    }

    boolean isClosed() {
        return bytes.get() == CLOSED;
    }

    public AlmanacException refusal() {
        return budget.refusal();
    }

    /** For an amount that found no room: 429, or 413 if an idle node might have none either. */
    public AlmanacException refusalOf(long amount) {
        return budget.refusalOf(besideBytes + bytes() + amount);
    }

    private boolean keep(long taken) {
        for (long was = bytes.get(); was != CLOSED; was = bytes.get()) {
            if (bytes.compareAndSet(was, was + taken)) {
                return true;
            }
        }
        budget.take(tenant, -taken);
        return false;
    }
}
