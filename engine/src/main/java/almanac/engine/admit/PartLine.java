package almanac.engine.admit;

import almanac.engine.port.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Where parts wait, unread, while a builder has enough of them in hand. That slows their senders down. Otherwise they would fill the
 * {@link Budget}, be refused half read, and shut small uploads out. The upload with the least in hand goes next, and one with nothing
 * never waits. Tasks only.
 */
public final class PartLine {
    /** The parts in hand hold about this part of the budget. */
    private static final int BUDGET_PART = 4;

    /** So many keep a builder's link busy. Beyond them, parts get half as much, since they mostly wait for the store and grow the heap. */
    private static final int AMPLE_PARTS = 16;

    /** A part that is still arriving after this long gives up its place, so that slow senders don't keep the others waiting. */
    private static final long PLACE_MILLIS = 10_000;

    private record Place(long upload, long bytes, CompletableFuture<Boolean> taken) {}

    private final Scheduler scheduler;
    private final Budget budget;
    private final List<Place> waiting = new ArrayList<>();

    /** Of the uploads that have a part in hand. */
    private final Map<Long, Long> held = new HashMap<>();

    private long heldBytes;

    public PartLine(Scheduler scheduler, Budget budget) {
        this.scheduler = scheduler;
        this.budget = budget;
    }

    /**
     * Reads a part in its turn. Throws 429 if the tenant's share has no room even for it to wait.
     *
     * @param unreadBytes what it holds while it waits
     * @param bytes about what it holds while it is read
     */
    public <T> T inTurn(
            String tenant, long upload, long unreadBytes, long bytes, BooleanSupplier hasArrived, Supplier<T> read) {
        Place place = new Place(upload, bytes, new CompletableFuture<>());
        if (heldFor(place) == 0 || (waiting.isEmpty() && fits(place))) {
            count(place, bytes);
        } else {
            try (Charge _ = budget.charge(tenant, unreadBytes)) {
                waiting.add(place);
                admit();
                scheduler.await(place.taken());
            }
        }
        CompletableFuture<T> result = scheduler.spawn(read);
        if (!scheduler.awaitDone(result, PLACE_MILLIS) && hasArrived.getAsBoolean()) {
            scheduler.await(result.handle((_, _) -> true));
        }
        count(place, -bytes);
        admit();
        return scheduler.await(result);
    }

    private void admit() {
        while (!waiting.isEmpty()) {
            Place next = Collections.min(waiting, Comparator.comparingLong(this::heldFor));
            if (heldFor(next) > 0 && !fits(next)) {
                return;
            }
            waiting.remove(next);
            count(next, next.bytes());
            next.taken().complete(true);
        }
    }

    private boolean fits(Place place) {
        long mostBytes = budget.bytes() / BUDGET_PART;
        return heldBytes + place.bytes() <= Math.clamp(AMPLE_PARTS * place.bytes(), mostBytes / 2, mostBytes);
    }

    private long heldFor(Place place) {
        return held.getOrDefault(place.upload(), 0L);
    }

    private void count(Place place, long more) {
        heldBytes += more;
        held.put(place.upload(), heldFor(place) + more);
        held.remove(place.upload(), 0L);
    }
}
