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
 * Lets other threads wait a short while for a copy's next versions. A lookup that follows an edit nearly always comes before the
 * edit has reached the copy. Waking the engine's thread only for a task to go to sleep there costs more than the lookup.
 */
public final class AwaitedVersions {
    /** Enough for an edit to arrive, unless something is wrong. */
    public static final long MILLIS = 100;

    private record Waiter(Copy copy, long version, long untilMillis, CompletableFuture<Boolean> ended) {}

    private final Scheduler scheduler;
    /** Both in the order of arrival, which is that of the deadlines. */
    private final SequencedSet<Waiter> all = new LinkedHashSet<>();

    private final Map<Copy, Deque<Waiter>> byCopy = new HashMap<>();
    private boolean isTimed;

    AwaitedVersions(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Completes once the copy is no longer short of the version, or after {@link #MILLIS}. Null if it isn't short now. Any thread. */
    synchronized @Nullable CompletableFuture<Boolean> whileShortOf(Copy copy, long version) {
        if (!isShortOf(copy, version)) {
            return null;
        }
        Waiter waiter = new Waiter(copy, version, scheduler.monotonicMillis() + MILLIS, new CompletableFuture<>());
        all.add(waiter);
        byCopy.computeIfAbsent(copy, _ -> new ArrayDeque<>(2)).add(waiter);
        if (!isTimed) {
            isTimed = true;
            scheduler.start("end waits for versions", this::endOverdue);
        }
        return waiter.ended();
    }

    /** Call it after the copy has got another view. */
    synchronized void published(Copy copy) {
        Deque<Waiter> waiters = byCopy.get(copy);
        if (waiters != null) {
            List<Waiter> reached = new ArrayList<>();
            waiters.removeIf(waiter -> !isShortOf(copy, waiter.version()) && reached.add(waiter));
            reached.forEach(waiter -> end(waiter, waiters));
        }
    }

    private void endOverdue() {
        for (long millis = endOverdueNow(); millis > 0; millis = endOverdueNow()) {
            scheduler.sleep(millis);
        }
    }

    /** Returns the time until the next is due, or 0 if none waits. */
    private synchronized long endOverdueNow() {
        while (!all.isEmpty()) {
            long leftMillis = all.getFirst().untilMillis() - scheduler.monotonicMillis();
            if (leftMillis > 0) {
                return leftMillis;
            }
            Deque<Waiter> waiters = requireNonNull(byCopy.get(all.getFirst().copy()));
            end(waiters.removeFirst(), waiters);
        }
        isTimed = false;
        return 0;
    }

    private void end(Waiter waiter, Deque<Waiter> othersOfItsCopy) {
        all.remove(waiter);
        if (othersOfItsCopy.isEmpty()) {
            byCopy.remove(waiter.copy(), othersOfItsCopy);
        }
        waiter.ended().complete(true);
    }

    private static boolean isShortOf(Copy copy, long version) {
        TableView view = copy.view();
        return view != null && view.version() < version;
    }
}
