package almanac.engine.lookup;

import almanac.engine.admit.Budget;
import almanac.engine.copy.Copies;
import almanac.engine.copy.Copy;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.node.Node;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Bounds a lookup's wait for this node's disk. A read that stalls can't be stopped, so the lookup leaves it behind with {@code
 * UNAVAILABLE}, and may go on to another copy. Tasks only.
 */
final class ColdReads {
    /** Longer than the wait for a turn, and short enough for another copy to answer. */
    static final long BESIDE_OTHERS_MILLIS = 1250;

    /** The disk's own watch writes and reads only a cached page, so it may miss that reads hang. */
    private static final long STALLED_MILLIS = 5000;

    private final Node node;
    private final Copies copies;
    private final Budget budget;

    /** When each of the reads was left behind that have yet to end, the oldest first. */
    private final Deque<Long> leftBehind = new ArrayDeque<>();

    ColdReads(Node node, Copies copies, Budget budget) {
        this.node = node;
        this.copies = copies;
        this.budget = budget;
    }

    /** A light read. It keeps the tenant's turn until it ends, so that stalled ones don't pile up. */
    <T> T inTurn(Copy copy, long millis, Supplier<T> read) {
        CompletableFuture<T> reading = node.scheduler().spawn(() -> budget.inDiskTurn(copy.name.tenant(), read));
        if (!node.scheduler().awaitDone(reading, millis)) {
            throw leaveBehind(copy, reading);
        }
        try {
            return node.await(reading);
        } catch (AlmanacException e) {
            throw Budget.isOverload(e) && isStalled() ? stalled() : e;
        }
    }

    /** A slice of a heavy lookup, which may take long on a disk that works. */
    <T> T inBulk(Copy copy, Supplier<T> read) {
        if (isStalled()) {
            throw stalled();
        }
        CompletableFuture<T> reading = copies.diskWaits().readElsewhere(true, read);
        while (!node.scheduler().awaitDone(reading, BESIDE_OTHERS_MILLIS)) {
            if (isStalled() || !copies.isDiskSound()) {
                throw leaveBehind(copy, reading);
            }
        }
        return node.await(reading);
    }

    private boolean isStalled() {
        return !leftBehind.isEmpty()
                && (!copies.isDiskSound() || node.nowMillis() - leftBehind.getFirst() > STALLED_MILLIS);
    }

    private AlmanacException leaveBehind(Copy copy, CompletableFuture<?> reading) {
        Long sinceMillis = node.nowMillis();
        leftBehind.add(sinceMillis);
        copy.warmth.stayColdDuring(reading, copies.diskWaits());
        reading.whenComplete((_, _) -> node.scheduler().start("late read", () -> leftBehind.remove(sinceMillis)));
        return stalled();
    }

    private AlmanacException stalled() {
        return ErrorCode.UNAVAILABLE.because("The disk of node " + node.id() + " doesn't answer in time. Try again.");
    }
}
