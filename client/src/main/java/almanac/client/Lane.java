package almanac.client;

import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * Carries lookups to their answers on one thread, over that thread's connections. An unsettled lookup either counts on one
 * ready link or is paused until its next try. Overdue links may still owe it a reply, and the first to come wins.
 */
final class Lane {
    static final int TICKS_OF_PATIENCE = 4;

    private static final long FIRST_PAUSE_NANOS = TimeUnit.MICROSECONDS.toNanos(500);
    private static final int PAUSE_DOUBLINGS = 6;
    private static final Set<String> PASSING_CODES = Set.of(
            "no_reply", "unavailable", "version_not_reached", "too_many_requests", "request_timeout", "internal");

    private final EventLoop loop;
    private final String token;
    private final @Nullable SSLContext tls;
    private final LookupOptions options;
    private final Routes routes;
    private final SeenVersions seen;
    private final AtomicInteger pendingKeys;
    private final Map<Routes.Target, Link> links = new HashMap<>();
    private final Set<PendingLookup> paused = new HashSet<>();
    private boolean ticking;
    private boolean closed;

    Lane(
            EventLoop loop,
            String token,
            @Nullable SSLContext tls,
            LookupOptions options,
            Routes routes,
            SeenVersions seen,
            AtomicInteger pendingKeys) {
        this.loop = loop;
        this.token = token;
        this.tls = tls;
        this.options = options;
        this.routes = routes;
        this.seen = seen;
        this.pendingKeys = pendingKeys;
    }

    /** May be called from any thread. */
    void submit(PendingLookup lookup) {
        try {
            loop.execute(() -> dispatch(lookup));
        } catch (RejectedExecutionException shutDown) {
            failAsClosed(lookup);
        }
    }

    private void dispatch(PendingLookup lookup) {
        if (closed) {
            failAsClosed(lookup);
            return;
        }
        long ageNanos = System.nanoTime() - lookup.startedAtNanos;
        if (ageNanos > options.deadline().toNanos()) {
            fail(
                    lookup,
                    Objects.requireNonNullElseGet(
                            lookup.lastProblem,
                            () -> Problem.noReply("No copy of " + lookup.table + " answered in "
                                    + options.deadline().toMillis() + " ms.")));
            return;
        }
        Link link = readyLink(lookup.route, lookup);
        if (link == null && lookup.asked.isEmpty() && ageNanos > options.lateNanos()) {
            link = readyLink(routes.doubt(lookup.table), lookup);
        }
        if (link == null) {
            pause(lookup);
            return;
        }
        lookup.current = link;
        lookup.asked.add(link.target());
        link.send(lookup);
        startTicking();
    }

    private @Nullable Link readyLink(Routes.Route route, PendingLookup lookup) {
        Link lastResort = null;
        int first = route.preferred();
        for (int rank = 0; rank < route.targets.size(); rank++) {
            Routes.Target target = route.targets.get((first + rank) % route.targets.size());
            Link link = links.get(target);
            if (link == null || link.isDueForReconnect()) {
                if (link != null) {
                    routes.doubtAddresses();
                }
                links.put(target, new Link(this, target, loop, token, tls, link != null));
            } else if (link.isReady() && !lookup.sentOn.contains(link) && !lookup.asked.contains(target)) {
                if (!link.isOnProbation(route)) {
                    return link;
                }
                lastResort = lastResort == null || link.cameBackBefore(lastResort) ? link : lastResort;
            } else if (lookup.lastProblem == null) {
                lookup.lastProblem = link.failure();
            }
        }
        return lastResort;
    }

    private void pause(PendingLookup lookup) {
        lookup.asked.clear();
        paused.add(lookup);
        loop.schedule(
                () -> {
                    if (paused.remove(lookup) && !lookup.settled) {
                        dispatch(lookup);
                    }
                },
                FIRST_PAUSE_NANOS << Math.min(lookup.pauses++, PAUSE_DOUBLINGS),
                TimeUnit.NANOSECONDS);
    }

    void found(Link link, PendingLookup lookup, Rows rows) {
        if (rows.stale()) {
            lookup.route.avoid(link.target());
        }
        SeenVersions.Floor again = seen.answered(lookup.floor, rows.version());
        if (again != null) {
            repeat(lookup, again);
        } else if (settle(lookup)) {
            lookup.result.complete(rows);
        }
    }

    void failed(Link link, PendingLookup lookup, Problem problem) {
        if (PASSING_CODES.contains(problem.code())) {
            lookup.lastProblem = problem;
            lookup.route.avoid(link.target());
            stopCountingOn(link, lookup);
            return;
        }
        SeenVersions.Floor again = seen.refused(lookup.floor, problem);
        if (again != null) {
            repeat(lookup, again);
        } else {
            fail(lookup, problem);
        }
    }

    private void repeat(PendingLookup lookup, SeenVersions.Floor floor) {
        if (!lookup.settled) {
            lookup.settled = true;
            dispatch(new PendingLookup(lookup.query, floor, lookup.route, lookup.result));
        }
    }

    /** Tries the other copies at once, and pauses after each whole round of them. */
    void stopCountingOn(Link link, PendingLookup lookup) {
        if (lookup.settled || !link.equals(lookup.current)) {
            return;
        }
        lookup.current = null;
        dispatch(lookup);
    }

    private void fail(PendingLookup lookup, Problem problem) {
        if (settle(lookup)) {
            lookup.result.completeExceptionally(
                    PASSING_CODES.contains(problem.code())
                            ? new UnavailableException(problem)
                            : new RefusedException(problem));
        }
    }

    private void failAsClosed(PendingLookup lookup) {
        fail(lookup, Problem.noReply("These lookups have been closed."));
    }

    private boolean settle(PendingLookup lookup) {
        if (lookup.settled) {
            return false;
        }
        lookup.settled = true;
        pendingKeys.addAndGet(-lookup.keys);
        return true;
    }

    /** The clock runs only while replies are owed, so an idle client costs nothing. */
    private void startTicking() {
        if (!ticking) {
            ticking = true;
            loop.schedule(this::tick, options.patience().toNanos() / TICKS_OF_PATIENCE, TimeUnit.NANOSECONDS);
        }
    }

    private void tick() {
        ticking = false;
        long nowNanos = System.nanoTime();
        for (Link link : List.copyOf(links.values())) {
            if (link.tick(nowNanos, options)) {
                startTicking();
            }
        }
    }

    /** Fails every lookup that is unsettled. May be called from any thread. */
    void close() {
        loop.execute(() -> {
            closed = true;
            links.values().forEach(link -> link.close("is no longer needed"));
            paused.forEach(this::failAsClosed);
            paused.clear();
        });
    }
}
