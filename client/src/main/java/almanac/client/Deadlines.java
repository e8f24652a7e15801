package almanac.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Ends the calls that the threads which work on them have failed to end: because those are broken, are held up by a callback, or have lost
 * the call to an error. Time is counted in {@linkplain #tick ticks}, so that a pause of this process isn't held against a call. Thread-safe, but one
 * thread ticks.
 */
final class Deadlines {
    static final long TICK_MILLIS = 50;

    /** A lane that is well ends a lookup by itself, and knows better why. */
    private static final long GRACE_MILLIS = 250;

    private static final int STRIPES = 16;

    /** Keeps the stripes in cache lines of their own. */
    private static final int SPACING = 16;

    /** Ends a call with that problem, or leaves it if it is known to be getting on. It is asked again at each tick until the call has ended. */
    interface Expiry {
        void expire(Problem why);
    }

    /** It lets go of its call when that ends, so that no answer is kept until the next tick. */
    private static final class Ticket implements BiFunction<Object, Throwable, @Nullable Void> {
        volatile @Nullable Expiry expiry;

        @Nullable
        Loop loop;

        @Nullable
        Ticket next;

        long ticksLeft;

        @Override
        public @Nullable Void apply(@Nullable Object result, @Nullable Throwable failure) {
            expiry = null;
            return null;
        }
    }

    private final AtomicReferenceArray<@Nullable Ticket> arrived = new AtomicReferenceArray<>(STRIPES * SPACING);
    private final long limitTicks;
    private final Problem late;
    private final Problem broken =
            Problem.of(0, "unavailable", "The client's network thread met an error, and starts anew. Try again.");

    private @Nullable Ticket watched;

    Deadlines(LookupOptions options) {
        long millis = options.deadline().toMillis();
        limitTicks = (millis + TimeUnit.NANOSECONDS.toMillis(options.lateNanos()) + GRACE_MILLIS) / TICK_MILLIS + 1;
        late = Problem.noReply("The lookup did not end in " + millis
                + " ms. A callback may be holding up the client's thread, or the application may be short of memory.");
    }

    /** For a call in the hands of that loop. */
    void watch(CompletableFuture<?> call, Loop loop, Expiry expiry) {
        watch(call, loop, limitTicks, expiry);
    }

    /** For a call that is made of such calls, which have their chance first. An error may have cut the way from their ends to its own. */
    void watchWhole(CompletableFuture<?> call, Expiry expiry) {
        watch(call, null, wholeTicks(), expiry);
    }

    /** Ends the call by failing it. */
    void watchWhole(CompletableFuture<?> call) {
        watchWhole(call, why -> call.completeExceptionally(new UnavailableException(why, /* traced= */ false)));
    }

    /** How long {@link #watchWhole} waits. */
    long wholeTicks() {
        return 2 * limitTicks;
    }

    private void watch(CompletableFuture<?> call, @Nullable Loop loop, long ticks, Expiry expiry) {
        Ticket ticket = new Ticket();
        ticket.loop = loop;
        ticket.ticksLeft = ticks;
        ticket.expiry = expiry;
        var unused = call.handle(ticket);
        int stripe = (System.identityHashCode(Thread.currentThread()) & (STRIPES - 1)) * SPACING;
        Ticket newest;
        do {
            newest = arrived.get(stripe);
            ticket.next = newest != null && newest.expiry == null ? newest.next : newest;
        } while (!arrived.compareAndSet(stripe, newest, ticket));
    }

    /** Returns whether any call is still watched. If it throws, it has lost none. */
    boolean tick() {
        for (int stripe = 0; stripe < arrived.length(); stripe += SPACING) {
            for (Ticket ticket = arrived.getAndSet(stripe, null), next; ticket != null; ticket = next) {
                next = ticket.next;
                if (ticket.expiry != null) {
                    ticket.next = watched;
                    watched = ticket;
                }
            }
        }
        Ticket before = null;
        for (Ticket ticket = watched; ticket != null; ticket = ticket.next) {
            Expiry expiry = ticket.expiry;
            boolean isBroken = ticket.loop != null && ticket.loop.isBroken();
            if (expiry != null && (--ticket.ticksLeft < 0 || isBroken)) {
                expiry.expire(isBroken ? broken : late);
            }
            if (ticket.expiry != null) {
                before = ticket;
            } else if (before == null) {
                watched = ticket.next;
            } else {
                before.next = ticket.next;
            }
        }
        return watched != null;
    }
}
