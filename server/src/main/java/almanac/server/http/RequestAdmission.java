package almanac.server.http;

import almanac.engine.admit.Admission;
import almanac.engine.admit.FairQueue.Place;
import almanac.engine.admit.LookupRounds;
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
 * that a slow sender holds no place. Lookups go to the loop's own {@link LookupRounds}.
 */
final class RequestAdmission {
    /** A key of a lookup's body costs about as much as this many times its bytes in an edit. */
    private static final int WORK_PER_KEY_BYTE = 4;

    final ContextInternal context;

    private final Admission admission;
    private final EventLoop loop;
    private final LookupRounds rounds;
    private List<Runnable> afterReading = new ArrayList<>();
    private boolean isInRound;

    RequestAdmission(Admission admission, Context context) {
        this.admission = admission;
        this.context = (ContextInternal) context;
        this.loop = this.context.nettyEventLoop();
        this.rounds = admission.newLookupRounds();
    }

    /** For any request, on the loop, before its body is read. */
    CompletableFuture<Reply> admit(Exchange exchange, String payer, Supplier<CompletableFuture<Reply>> answer) {
        Work work = workOf(exchange);
        if (work == null) {
            return answer.get();
        }
        long bodyBytes = Math.max(0, exchange.contentLength());
        if (work == Work.LOOKUP) {
            Ticket ticket = new Ticket(payer, work, WORK_PER_KEY_BYTE * bodyBytes, exchange.deadlineMillis());
            beginRound();
            return rounds.tryBegin(ticket) ? answer.get() : lookUpLater(exchange, ticket, bodyBytes, answer);
        }
        // A request that waits reads on for a while.
        exchange.charge().add(bodyBytes);
        CompletableFuture<Place> turn = inTurn(exchange, new Ticket(payer, work, 0, exchange.deadlineMillis()));
        if (!turn.isDone()) {
            exchange.request.pause();
        }
        return turn.thenCompose(place -> {
            exchange.charge().giveBack(bodyBytes);
            return place.during(answer);
        });
    }

    private CompletableFuture<Reply> lookUpLater(
            Exchange exchange, Ticket ticket, long bodyBytes, Supplier<CompletableFuture<Reply>> answer) {
        exchange.charge().add(bodyBytes);
        CompletableFuture<Boolean> turn = rounds.await(ticket, nowMillis());
        if (!turn.isDone() && !exchange.request.method().equals(HttpMethod.GET)) {
            exchange.request.pause();
        }
        return turn.thenCompose(_ -> {
            exchange.charge().giveBack(bodyBytes);
            requireStillWanted(exchange);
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

    private static void resume(Exchange exchange, Place place, CompletableFuture<Place> begun) {
        try {
            requireStillWanted(exchange);
            begun.complete(place);
        } catch (RuntimeException e) {
            place.abandon();
            begun.completeExceptionally(e);
        }
    }

    /** While it waited, its client may have gone, or its token ended. */
    private static void requireStillWanted(Exchange exchange) {
        if (exchange.hasClientGone()) {
            throw StreamedBody.cut();
        }
        exchange.requireToken();
    }

    private void beginRound() {
        if (!isInRound) {
            isInRound = true;
            loop.execute(() -> context.dispatch(this::endRound));
        }
    }

    private void endRound() {
        isInRound = rounds.endRound(nowMillis());
        if (isInRound) {
            runAfterReading(this::endRound);
        }
    }

    private static long nowMillis() {
        return System.nanoTime() / 1_000_000;
    }

    /**
     * A loop runs the tasks that its tasks add before it looks at its sockets again, but not the timers that they set. A queue that was
     * worked off by tasks would keep newcomers unread until it was empty.
     */
    private void runAfterReading(Runnable action) {
        if (afterReading.isEmpty()) {
            var _ = loop.schedule(this::runGathered, 1, TimeUnit.NANOSECONDS);
        }
        afterReading.add(action);
    }

    /** The context reports a failure of one, and the others go on. */
    private void runGathered() {
        List<Runnable> actions = afterReading;
        afterReading = new ArrayList<>();
        actions.forEach(context::dispatch);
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
