package almanac.client;

import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Carries lookups to their answers on one thread, over that thread's connections. An unsettled lookup either counts on one
 * carrier or is paused until its next try. Overdue links may still owe it a reply, and the first to come wins.
 */
final class Lane {
    static final int TICKS_OF_PATIENCE = 4;

    private static final long FIRST_PAUSE_NANOS = TimeUnit.MICROSECONDS.toNanos(500);
    private static final int PAUSE_DOUBLINGS = 6;
    private static final long RECONNECT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long RECONNECT_BESIDE_HTTP_NANOS = TimeUnit.SECONDS.toNanos(1);
    /** For how long a table leaves the client's zone when its copy there is short of a version, and when it is unwell. */
    private static final long BEHIND_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long UNWELL_NANOS = TimeUnit.SECONDS.toNanos(15);

    private static final Set<String> PASSING_CODES = Set.of(
            "no_reply", "unavailable", "version_not_reached", "too_many_requests", "request_timeout", "internal");

    private static final Problem SLOW_TENANT = Problem.of(
            0, "too_many_requests", "The copies have yet to answer this tenant's earlier lookups. Slow down.");

    private final EventLoop loop;
    private final Transport transport;
    private final LookupOptions options;
    private final Routes routes;
    private final SeenVersions seen;
    private final AtomicInteger pendingKeys;
    private final Map<Routes.Target, Link> links = new HashMap<>();
    private final Set<PendingLookup> paused = new HashSet<>();
    private final Shares shares;
    private final HttpCarrier http;
    private int openLinks;
    /** Since when lookups have found no link open. */
    private @Nullable Long cutOffAtNanos;

    private boolean ticking;
    private boolean closed;

    Lane(EventLoop loop, Transport transport, LookupOptions options, Routes routes, AtomicInteger pendingKeys) {
        this.loop = loop;
        this.transport = transport;
        this.shares = new Shares(loop, options);
        this.http = new HttpCarrier(this, loop, transport, options);
        this.options = options;
        this.routes = routes;
        this.seen = transport.seen();
        this.pendingKeys = pendingKeys;
    }

    /**
     * Opens the first links. A process's first connection loads so much code that it could use up a lookup's deadline. The result
     * completes once one is ready, all have failed, or the nodes have had half a deadline. May be called from any thread.
     */
    CompletableFuture<Void> connect(List<Routes.Target> targets) {
        CompletableFuture<Void> settled = new CompletableFuture<>();
        var unused = CompletableFuture.runAsync(() -> targets.forEach(this::open), loop)
                .thenComposeAsync(
                        opened -> {
                            loop.schedule(
                                    () -> settled.complete(null),
                                    options.deadline().toNanos() / 2,
                                    TimeUnit.NANOSECONDS);
                            return CompletableFuture.allOf(links.values().stream()
                                    .map(link -> link.ready.thenRun(() -> settled.complete(null)))
                                    .toArray(CompletableFuture<?>[]::new));
                        },
                        loop)
                .whenComplete((all, failure) -> settled.complete(null));
        return settled;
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
        long ageNanos = lookup.ageNanos();
        if (ageNanos > options.deadline().toNanos()) {
            fail(
                    lookup,
                    Objects.requireNonNullElseGet(
                            lookup.lastProblem,
                            () -> Problem.noReply("No copy of " + lookup.table + " answered in "
                                    + options.deadline().toMillis() + " ms.")));
            return;
        }
        Carrier carrier = choose(lookup, ageNanos);
        if (carrier != null) {
            lookup.current = carrier;
            lookup.asked.add(carrier.target());
            carrier.send(lookup);
            startTicking();
        } else if (lookup.overQuota != null) {
            fail(lookup, lookup.overQuota);
        } else if (lookup.lastProblem != null
                && (openLinks > 0 || !lookup.asked.isEmpty())
                && ageNanos > options.longWaitNanos()
                && !shares.letWait(lookup)) {
            fail(lookup, lookup.lastProblem);
        } else {
            pause(lookup);
        }
    }

    /** A copy of the table, else any serving node, else the client's own URLs. Null if all that are open have been asked. */
    private @Nullable Carrier choose(PendingLookup lookup, long ageNanos) {
        if (lookup.route.targets.isEmpty()) {
            lookup.route = routes.of(lookup.table);
        }
        boolean cutOff = isCutOff();
        long reconnectNanos = cutOff ? RECONNECT_BESIDE_HTTP_NANOS : RECONNECT_NANOS;
        Link link = readyLink(lookup.route, lookup, reconnectNanos);
        if (link != null) {
            return link;
        }
        if (cutOff) {
            // This finds no link, but starts to open one to each node.
            link = readyLink(routes.throughAnyNode(lookup.table), lookup, reconnectNanos);
            return link == null && mayAsk(http, lookup) ? http : link;
        }
        if (lookup.asked.isEmpty()
                && lookup.overQuota == null
                && ageNanos > options.lateNanos()
                && !lookup.route.holders.isEmpty()) {
            routes.doubt(lookup.table);
            // These may each wait long for a silent copy, and hold up all that follow them on a link.
            Route detour = routes.throughAnyNode(lookup.table).toOneBesides(lookup.route.holders);
            return readyLink(detour, lookup, reconnectNanos);
        }
        return null;
    }

    private boolean isCutOff() {
        if (openLinks > 0) {
            return false;
        }
        if (cutOffAtNanos == null) {
            cutOffAtNanos = System.nanoTime();
        }
        return System.nanoTime() - cutOffAtNanos > options.longWaitNanos();
    }

    void linkOpened() {
        openLinks++;
        cutOffAtNanos = null;
    }

    void linkClosed() {
        openLinks--;
    }

    private @Nullable Link readyLink(Route route, PendingLookup lookup, long reconnectNanos) {
        Link lastResort = null;
        int first = route.preferred();
        for (int rank = 0; rank < route.targets.size(); rank++) {
            Routes.Target target = route.target(first, rank);
            Link link = links.get(target);
            if (link == null || link.hasBeenClosedFor(reconnectNanos)) {
                if (link != null) {
                    routes.doubtAddresses();
                }
                open(target);
            } else if (!link.hasRoomFor(lookup)) {
                lookup.lastProblem = SLOW_TENANT;
            } else if (link.isReady() && !lookup.sentOn.contains(link) && mayAsk(link, lookup)) {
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

    private void open(Routes.Target target) {
        links.put(
                target,
                new Link(
                        this,
                        target,
                        loop,
                        transport.token(),
                        transport.options().tls(),
                        links.containsKey(target)));
    }

    private boolean mayAsk(Carrier carrier, PendingLookup lookup) {
        Problem overQuota = shares.overQuota(lookup.table.tenant(), carrier.target());
        if (overQuota != null) {
            lookup.overQuota = overQuota;
        }
        return overQuota == null && !lookup.asked.contains(carrier.target());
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

    void found(Carrier carrier, PendingLookup lookup, Rows rows) {
        if (rows.stale()) {
            lookup.route.avoid(carrier.target(), UNWELL_NANOS);
        }
        if (lookup.route.holders.isEmpty()) {
            routes.noteFound(lookup.table);
        }
        SeenVersions.Floor again = seen.answered(lookup.floor, rows.version());
        if (again != null) {
            repeat(lookup, again);
        } else if (settle(lookup)) {
            lookup.result.complete(rows);
        }
    }

    void failed(Carrier carrier, PendingLookup lookup, Problem problem) {
        if (PASSING_CODES.contains(problem.code())) {
            lookup.lastProblem = problem;
            if (Shares.isOverQuota(problem)) {
                lookup.overQuota = problem;
                shares.noteOverQuota(lookup.table.tenant(), carrier.target(), problem);
            } else {
                lookup.route.avoid(
                        carrier.target(), problem.code().equals("version_not_reached") ? BEHIND_NANOS : UNWELL_NANOS);
            }
            stopCountingOn(carrier, lookup);
            return;
        }
        if (problem.stale()) {
            lookup.route.avoid(carrier.target(), UNWELL_NANOS);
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
            shares.settled(lookup);
            dispatch(new PendingLookup(lookup.query, floor, lookup.route, lookup.result));
        }
    }

    /** Tries the other copies at once, and pauses after each whole round of them. */
    void stopCountingOn(Carrier carrier, PendingLookup lookup) {
        if (lookup.settled || !carrier.equals(lookup.current)) {
            return;
        }
        lookup.current = null;
        dispatch(lookup);
    }

    private void fail(PendingLookup lookup, Problem problem) {
        if (settle(lookup)) {
            lookup.result.completeExceptionally(
                    PASSING_CODES.contains(problem.code())
                            ? new UnavailableException(problem, /* traced= */ false)
                            : new RefusedException(problem, /* traced= */ false));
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
        shares.settled(lookup);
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
            http.close();
            paused.forEach(this::failAsClosed);
            paused.clear();
        });
    }
}
