package almanac.server.http;

import almanac.engine.admit.Admission;
import almanac.engine.admit.FairQueue.Place;
import almanac.engine.admit.Ticket;
import almanac.engine.admit.Work;
import almanac.engine.core.Limits;
import io.netty.channel.EventLoop;
import io.vertx.core.Context;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.internal.ContextInternal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes one event loop's short requests to the {@link Admission}, before their bodies are read. Edits go there once they are parsed, so
 * that a slow sender holds no place.
 *
 * <p>A loop answers a lookup as it reads it, so a flood would queue in its sockets, where nobody can pass. Therefore it answers only a few
 * in each round of reading. The others wait for their turns, and meanwhile their connections are silent and the rounds short.
 */
final class RequestAdmission {
    /** So many lookups of a round need no ticket. They take about 5 ms. */
    private static final int FREE_LOOKUPS = 256;

    /** A key of a lookup's body costs about as much as this many times its bytes in an edit. */
    private static final int WORK_PER_KEY_BYTE = 4;

    final ContextInternal context;

    private final Admission admission;
    private final EventLoop loop;
    private List<Runnable> afterReading = new ArrayList<>();
    private int lookups;

    RequestAdmission(Admission admission, Context context) {
        this.admission = admission;
        this.context = (ContextInternal) context;
        this.loop = this.context.nettyEventLoop();
    }

    /** For any request, on the loop, before its body is read. */
    CompletableFuture<Reply> admit(Exchange exchange, String payer, Supplier<CompletableFuture<Reply>> answer) {
        Work work = workOf(exchange);
        if (work == null || (work == Work.LOOKUP && isFree())) {
            return answer.get();
        }
        long bodyBytes = Math.max(0, exchange.contentLength());
        long bytes = work == Work.LOOKUP ? WORK_PER_KEY_BYTE * bodyBytes : 0;
        // A request that waits reads on for a while.
        exchange.charge().add(bodyBytes);
        CompletableFuture<Place> turn = inTurn(exchange, new Ticket(payer, work, bytes, exchange.deadlineMillis()));
        if (!turn.isDone() && (work != Work.LOOKUP || !exchange.request.method().equals(HttpMethod.GET))) {
            exchange.request.pause();
        }
        return turn.thenCompose(place -> {
            exchange.charge().giveBack(bodyBytes);
            if (work != Work.LOOKUP) {
                return place.during(answer);
            }
            runAfterReading(place::close);
            return answer.get();
        });
    }

    /** For a request whose body has been read. It is in hand until it is back on the loop, which may be the bottleneck. Any thread. */
    <T> CompletableFuture<T> during(Exchange exchange, Ticket ticket, Supplier<CompletableFuture<T>> begin) {
        return inTurn(exchange, ticket)
                .thenCompose(
                        place -> place.during(() -> begin.get().whenCompleteAsync((_, _) -> {}, exchange::onLoop)));
    }

    /** After a wait it succeeds on the loop. */
    private CompletableFuture<Place> inTurn(Exchange exchange, Ticket ticket) {
        CompletableFuture<Place> turn = admission.admit(ticket);
        if (turn.isDone()) {
            return turn;
        }
        CompletableFuture<Place> begun = new CompletableFuture<>();
        turn.whenComplete((place, refusal) -> {
            if (refusal != null) {
                begun.completeExceptionally(refusal);
            } else {
                exchange.onLoop(() -> runAfterReading(() -> resume(exchange, place, begun)));
            }
        });
        return begun;
    }

    /** While it waited, its client may have gone, or its token ended. */
    private static void resume(Exchange exchange, Place place, CompletableFuture<Place> begun) {
        try {
            if (exchange.request.response().closed()
                    || Backlog.of(exchange.request).isClosed()) {
                throw StreamedBody.cut();
            }
            exchange.requireToken();
            begun.complete(place);
        } catch (RuntimeException e) {
            place.abandon();
            begun.completeExceptionally(e);
        }
    }

    private boolean isFree() {
        if (lookups++ == 0) {
            loop.execute(() -> lookups = 0);
        }
        return lookups <= FREE_LOOKUPS && !admission.hasWaiting(Work.LOOKUP);
    }

    /**
     * A loop runs the tasks that its tasks add before it looks at its sockets again, but not the timers that they set. A queue that was
     * worked off by tasks would keep newcomers unread until it was empty.
     */
    private void runAfterReading(Runnable action) {
        if (afterReading.isEmpty()) {
            var _ = loop.schedule(() -> context.dispatch(this::runGathered), 1, TimeUnit.NANOSECONDS);
        }
        afterReading.add(action);
    }

    private void runGathered() {
        List<Runnable> actions = afterReading;
        afterReading = new ArrayList<>();
        actions.forEach(Runnable::run);
    }

    /** Null also for one with a large body, or a body of unknown size. The budget has those take turns. */
    private static @Nullable Work workOf(Exchange exchange) {
        Route route = exchange.entry().route();
        String path = route.path();
        Work work;
        if (LookupRoutes.include(route)) {
            work = Work.LOOKUP;
        } else if (path.endsWith("/replace") || path.endsWith("/merge")) {
            work = Work.UPLOAD;
        } else {
            work = route.guard() == Route.Guard.READ && !path.endsWith("/changes") && !path.endsWith("/export")
                    ? Work.READ
                    : null;
        }
        boolean isSmall = work != null
                && exchange.contentLength() <= Limits.LIGHT_BYTES
                && (exchange.contentLength() >= 0 || exchange.request.method().equals(HttpMethod.GET));
        return isSmall ? work : null;
    }
}
