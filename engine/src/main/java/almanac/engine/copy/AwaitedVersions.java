package almanac.engine.copy;

import static java.util.Objects.requireNonNull;

import almanac.engine.port.Scheduler;
import almanac.format.view.TableView;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Lets other threads wait for a copy's next versions. A lookup that follows an edit nearly always comes before the edit has reached the
 * copy. Waking the engine's thread only for a task to go to sleep there costs more than the lookup.
 *
 * <p>A copy that is merely in the queue of a busy node is waited for longer than one that is held up. Asking other copies would take the
 * very thread that is behind. And their answer raises this node's floor, so that all later lookups of the table would be forwarded too, and
 * the node would never catch up. See journal/ten-times-the-load.md.
 */
public final class AwaitedVersions {
    /** Enough for an edit to arrive, unless something is wrong. */
    public static final long MILLIS = 100;

    /** The node counts as applying commits for so long after its last. */
    private static final long PROGRESS_MILLIS = 250;

    private static final class Waiter {
        final Copy copy;
        final long version;
        final long lastMillis;
        final CompletableFuture<Boolean> ended = new CompletableFuture<>();
        long untilMillis;

        Waiter(Copy copy, long version, long lastMillis) {
            this.copy = copy;
            this.version = version;
            this.lastMillis = lastMillis;
        }
    }

    private final Scheduler scheduler;
    /** Both in the order of the deadlines. */
    private final SequencedSet<Waiter> all = new LinkedHashSet<>();

    private final Map<Copy, Deque<Waiter>> byCopy = new HashMap<>();
    private boolean isTimed;
    private volatile long progressUntilMillis = Long.MIN_VALUE;

    AwaitedVersions(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /**
     * Completes once the copy is no longer short of the version, nor of the node's floor. Or else after {@link #MILLIS}, or after up to
     * {@code mostMillis} while the copy is on its way. Null if there is nothing to wait for. Any thread.
     */
    @Nullable
    CompletableFuture<Boolean> whileShortOf(Copy copy, long version, long mostMillis) {
        long floor = copy.relayedVersion();
        long wanted = isShortOf(copy, floor) && isOnItsWay(copy) ? Math.max(version, floor) : version;
        return isShortOf(copy, wanted) ? add(new Waiter(copy, wanted, scheduler.monotonicMillis() + mostMillis)) : null;
    }

    private synchronized @Nullable CompletableFuture<Boolean> add(Waiter waiter) {
        if (!isShortOf(waiter.copy, waiter.version)) {
            return null;
        }
        enqueue(waiter);
        if (!isTimed) {
            isTimed = true;
            scheduler.startVital("end waits for versions", this::endOverdue);
        }
        return waiter.ended;
    }

    private void enqueue(Waiter waiter) {
        waiter.untilMillis = scheduler.monotonicMillis() + MILLIS;
        all.add(waiter);
        byCopy.computeIfAbsent(waiter.copy, _ -> new ArrayDeque<>(2)).add(waiter);
    }

    /** Call it after the copy has got another view. */
    synchronized void published(Copy copy) {
        progressUntilMillis = scheduler.monotonicMillis() + PROGRESS_MILLIS;
        Deque<Waiter> waiters = byCopy.get(copy);
        if (waiters != null) {
            List<Waiter> reached = new ArrayList<>();
            waiters.removeIf(waiter -> !isShortOf(copy, waiter.version) && reached.add(waiter));
            for (Waiter waiter : reached) {
                remove(waiter, waiters);
                waiter.ended.complete(true);
            }
        }
    }

    private boolean isOnItsWay(Copy copy) {
        return !copy.isHeldUp && scheduler.monotonicMillis() < progressUntilMillis;
    }

    private void endOverdue() {
        for (long millis = endOverdueNow(); millis > 0; millis = endOverdueNow()) {
            scheduler.sleep(millis);
        }
    }

    /** Returns the time until the next is due, or 0 if none waits. */
    private synchronized long endOverdueNow() {
        for (long nowMillis = scheduler.monotonicMillis(); !all.isEmpty(); ) {
            Waiter first = all.getFirst();
            if (first.untilMillis > nowMillis) {
                return first.untilMillis - nowMillis;
            }
            Deque<Waiter> waiters = requireNonNull(byCopy.get(first.copy));
            remove(waiters.removeFirst(), waiters);
            if (nowMillis + MILLIS <= first.lastMillis
                    && isOnItsWay(first.copy)
                    && isShortOf(first.copy, first.version)) {
                enqueue(first);
            } else {
                first.ended.complete(true);
            }
        }
        isTimed = false;
        return 0;
    }

    private void remove(Waiter waiter, Deque<Waiter> othersOfItsCopy) {
        all.remove(waiter);
        if (othersOfItsCopy.isEmpty()) {
            byCopy.remove(waiter.copy, othersOfItsCopy);
        }
    }

    private static boolean isShortOf(Copy copy, long version) {
        TableView view = copy.view();
        return view != null && view.version() < version;
    }
}
