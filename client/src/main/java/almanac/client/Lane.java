package almanac.client;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries lookups to their answers on one thread, over that thread's connections. An unsettled lookup either counts on one
 * carrier, which has sent it or holds it in its backlog, or is paused until its next try. Overdue links may still owe it a reply, and
 * the first to come wins.
 *
 * <p>Under overload the backlogs grow, and the newest lookups of the tenants with the longest ones fail at once.
 */
final class Lane {
    static final int TICKS_OF_PATIENCE = 4;

    /** For how long a table leaves the client's zone when its copy there is short of a version, and when it is unwell. */
    private static final long BEHIND_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long UNWELL_NANOS = TimeUnit.SECONDS.toNanos(15);

    /** What a lookup gets that {@link Stalls} lets wait no longer, beyond a round trip. */
    private static final long MOMENT_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

    static final Problem CLOSED = Problem.noReply("These lookups have been closed.");
    private static final Problem OUTAGE =
            Problem.of(0, "unavailable", "No node answers. Check that the cluster is up.");
    private static final Problem BEFORE_DROP = Problem.of(
            0,
            "version_not_reached",
            "The table was dropped, and the copies that answer may have missed that. Try again.");
    private static final Problem SLOW_TENANT = Problem.of(
            0, "too_many_requests", "The copies have yet to answer this tenant's earlier lookups. Slow down.");

    final Loop loop;

    private final LookupOptions options;
    private final Routes routes;
    private final SeenVersions seen;
    private final Shares shares;
    private final Links links;
    private final HttpCarrier http;
    private final Pauses pauses;
    private final OutageWatch outage;
    private final Stalls stalls;
    private final ResendBudget resends = new ResendBudget();
    private final BatchResults results = new BatchResults();
    private final Problem full;
    private final Arrivals arrivals;
    private final Runnable takeArrivals;

    private int openLinks;
    private boolean hasHadLink;
    /** Since when lookups have found no link open. */
    private @Nullable Long cutOffAtNanos;

    private long movesSeen;
    private boolean ticking;
    private boolean closed;

    Lane(Loop loop, Transport transport, LookupOptions options, Routes routes, Shares shares) {
        this.loop = loop;
        this.options = options;
        this.routes = routes;
        this.seen = transport.seen();
        this.shares = shares;
        this.links = new Links(this, loop, transport, options, routes);
        this.http = new HttpCarrier(this, loop, transport, options);
        this.pauses = new Pauses(loop, this::dispatch);
        this.outage = new OutageWatch(this, loop);
        this.stalls = new Stalls(loop, this::probe, this::isUnknown);
        this.arrivals = new Arrivals(options.maxPendingKeys());
        this.takeArrivals = () -> arrivals.takeAll(this::begin);
        this.full = Problem.of(
                0,
                "too_many_requests",
                "At most " + options.maxPendingKeys() + " keys may await answers. Slow down, or raise maxPendingKeys.");
    }

    /**
     * Opens the first links. A process's first connection loads so much code that it could use up a lookup's deadline. The result
     * completes once one is ready, all have failed, or the nodes have had half a deadline. May be called from any thread.
     */
    CompletableFuture<Void> connect(List<Routes.Target> targets) {
        CompletableFuture<Void> settled = new CompletableFuture<>();
        loop.execute(() -> {
            targets.forEach(links::to);
            loop.schedule(() -> settled.complete(null), options.deadline().toNanos() / 2, TimeUnit.NANOSECONDS);
            var unused = CompletableFuture.allOf(links.all().stream()
                            .map(link -> link.ready.thenRun(() -> settled.complete(null)))
                            .toArray(CompletableFuture<?>[]::new))
                    .whenComplete((all, failure) -> settled.complete(null));
        });
        return settled;
    }

    /** May be called from any thread. The lane's thread is woken once for all that arrive before it looks. */
    void submit(Batch batch) {
        try {
            Arrivals.Added added = arrivals.add(batch);
            if (added == Arrivals.Added.REFUSED) {
                refuse(batch, full);
            } else if (added == Arrivals.Added.FIRST) {
                loop.execute(takeArrivals);
            }
        } catch (RejectedExecutionException shutDown) {
            // If it is broken, its lookups end by their deadlines' thread, which says why.
            if (!loop.isBroken()) {
                arrivals.takeAll(each -> refuse(each, CLOSED));
            }
        } catch (Error error) {
            // Nothing might ever wake the thread for later arrivals.
            loop.breakFor(error);
            throw error;
        }
    }

    private static void refuse(Batch batch, Problem problem) {
        for (int index = 0; index < batch.queries.length; index++) {
            batch.answer(index, Rows.failed(batch.queries[index], problem));
        }
    }

    private void begin(Batch batch) {
        if (closed) {
            refuse(batch, CLOSED);
            return;
        }
        shares.lookAtOtherLanes();
        for (SubBatch whole : batch.subBatches) {
            if (!outage.isOut() && !meetsStall(whole) && shares.hasRoomFor(whole.keys) && links.trySend(whole)) {
                shares.count(whole.keys);
            } else {
                whole.takeRest(null).forEach(this::begin);
            }
        }
        for (int index = 0; index < batch.lookups.size(); index++) {
            begin(batch.lookups.get(index));
        }
        startTicking();
        outage.watch();
    }

    private boolean meetsStall(SubBatch whole) {
        for (int place = 0; !stalls.isEmpty() && place < whole.size; place++) {
            if (stalls.cutsShort(whole.batch.queries[whole.index[place]])) {
                return true;
            }
        }
        return false;
    }

    private boolean isUnknown(TableName table) {
        KnownTable known = seen.find(table);
        return (known == null || known.seen() == 0) && routes.of(table).holders.isEmpty();
    }

    private CompletableFuture<Rows> probe(Query query) {
        Batch.One batch = new Batch.One(query, seen);
        begin(batch);
        return batch.result;
    }

    private void begin(PendingLookup lookup) {
        shares.count(lookup.keys);
        Problem unsendable = lookup.lastProblem();
        if (unsendable != null) {
            fail(lookup, unsendable);
        } else if (outage.isOut()) {
            http.tryOut(lookup.query);
            fail(lookup, OUTAGE);
        } else {
            if (stalls.cutsShort(lookup.query)) {
                loop.schedule(
                        () -> fail(lookup, Stalls.STALLED),
                        MOMENT_NANOS + longestRoundTripNanos(),
                        TimeUnit.NANOSECONDS);
            }
            admit(lookup);
        }
    }

    private void admit(PendingLookup lookup) {
        Carrier carrier = links.preferredBy(lookup);
        if (carrier == null) {
            carrier = choose(lookup);
            routes.notePreferred(lookup.table, routeOf(lookup));
        }
        if (!shares.hasRoomFor(0)
                && !shares.hasReserveFor(
                        lookup, carrier == null ? 0 : carrier.backlog().keysBefore(lookup))) {
            fail(lookup, full);
        } else if (carrier != null && carrier.backlog().nanosBefore(lookup) > 2 * options.lateNanos()) {
            fail(lookup, SLOW_TENANT);
        } else {
            goOn(lookup, carrier);
        }
    }

    /** For a lookup that has failed at a carrier, or has paused. */
    private void dispatch(PendingLookup lookup) {
        if (closed) {
            fail(lookup, CLOSED);
        } else if (lookup.ageNanos() > options.deadline().toNanos()) {
            Problem problem = Objects.requireNonNullElseGet(
                    lookup.lastProblem(),
                    () -> Problem.noReply("No copy of " + lookup.query.table() + " answered in "
                            + options.deadline().toMillis() + " ms."));
            if (outage.isOn() && Stalls.isOfOutage(problem)) {
                stalls.waitedInVain(lookup.query);
            }
            fail(lookup, problem);
        } else {
            // Its table may have moved meanwhile.
            lookup.route = null;
            goOn(lookup, choose(lookup));
            startTicking();
        }
    }

    private void goOn(PendingLookup lookup, @Nullable Carrier carrier) {
        if (carrier != null) {
            if (lookup.trouble != null && carrier.rests().of(lookup.tenant) != null) {
                // The rest serves as its pause.
                lookup.trouble.asked.clear();
            }
            lookup.current = carrier;
            carrier.send(lookup);
            return;
        }
        PendingLookup.Trouble trouble = lookup.trouble();
        boolean reachesNodes = openLinks > 0 || lookup.hasAskedAny();
        if (trouble.overQuota != null) {
            fail(lookup, trouble.overQuota);
        } else if (reachesNodes && stalls.cutsShort(lookup.query) && Stalls.isOfOutage(trouble.lastProblem)) {
            fail(lookup, Stalls.STALLED);
        } else if (trouble.lastProblem != null
                && reachesNodes
                && lookup.ageNanos() > options.longWaitNanos()
                && !shares.letWait(lookup)) {
            fail(lookup, trouble.lastProblem);
        } else {
            trouble.asked.clear();
            pauses.add(lookup);
        }
    }

    private Route routeOf(PendingLookup lookup) {
        if (lookup.route == null || lookup.route.targets.isEmpty()) {
            lookup.route = routes.of(lookup.query.table());
        }
        return lookup.route;
    }

    /**
     * A copy of the table that is ready, else one that is busy, else any serving node, else the client's own URLs. Null if all that are
     * open have been asked.
     */
    private @Nullable Carrier choose(PendingLookup lookup) {
        Route route = routeOf(lookup);
        Link link = links.ready(route, lookup);
        if (link != null) {
            return link;
        }
        TableName table = lookup.query.table();
        if (isCutOff()) {
            // This finds no link, but starts to open one to each node.
            link = links.ready(routes.throughAnyNode(table), lookup);
            return link == null ? overHttp(lookup) : link;
        }
        if (lookup.trouble != null && lookup.trouble.overQuota != null) {
            return null;
        }
        boolean isLate = lookup.ageNanos() > options.lateNanos();
        link = links.busy(route, lookup, !isLate);
        if (link == null && isLate && !lookup.hasAskedAny() && !route.holders.isEmpty()) {
            routes.doubt(table);
            // These may each wait long for a silent copy, and take up the room that a node has for those that wait.
            return links.ready(routes.throughAnyNode(table).toOneBesides(route.holders), lookup);
        }
        return link;
    }

    /**
     * If links have worked, the serving nodes are probably down, and the other nodes could only pass lookups on to them. Those have
     * edits to save, so they get no more than a trial until one is answered.
     */
    private @Nullable Carrier overHttp(PendingLookup lookup) {
        if ((hasHadLink || outage.isOn()) && !http.hasAnswered()) {
            http.tryOut(lookup.query);
            return null;
        }
        return Links.mayAsk(http, lookup) ? http : null;
    }

    private boolean isCutOff() {
        if (openLinks > 0) {
            return false;
        }
        if (cutOffAtNanos == null) {
            cutOffAtNanos = System.nanoTime();
        }
        return http.hasAnswered() || System.nanoTime() - cutOffAtNanos > options.longWaitNanos();
    }

    void linkOpened() {
        openLinks++;
        hasHadLink = true;
        cutOffAtNanos = null;
        http.forgetAnswers();
        http.reroute();
    }

    boolean hasHadLink() {
        return hasHadLink;
    }

    void linkClosed() {
        if (--openLinks == 0) {
            http.forgetAnswers();
        }
    }

    void notePutOff() {
        routes.noteWait();
    }

    ResendBudget resends() {
        return resends;
    }

    BatchResults results() {
        return results;
    }

    /** Hands over a usual answer to a query of a sub-batch. Returns false, and does nothing, if there is more to learn from it or to do. */
    boolean tryAnswer(SubBatch whole, int place, Rows rows) {
        int index = whole.index[place];
        if (rows.problem() != null) {
            if (!rows.isNoTable() || rows.stale()) {
                return false;
            }
            seen.noteDropped(whole.batch.queries[index].table(), rows.droppedAt());
        } else {
            KnownTable table = whole.batch.tables[index];
            if (table == null
                    || rows.stale()
                    || rows.version() < whole.seen[place]
                    || rows.layout().digest() != whole.columns[place].digest()) {
                return false;
            }
            if (rows.version() > whole.seen[place]) {
                table.saw(rows.version());
            }
        }
        resends.earn(whole.keysOf[place]);
        shares.count(-whole.keysOf[place]);
        whole.batch.answer(index, rows);
        return true;
    }

    /** @param rows may be a failure */
    void answered(Carrier carrier, PendingLookup lookup, Rows rows) {
        resends.earn(lookup.keys);
        Problem problem = rows.problem();
        if (problem != null && !rows.isNoTable()) {
            failed(carrier, lookup, problem);
            return;
        }
        stalls.answered(lookup.query.table());
        if (rows.stale()) {
            avoid(carrier, lookup, UNWELL_NANOS);
        } else if (problem == null && lookup.trouble != null && carrier instanceof Link link) {
            followIfAhead(link, lookup, rows.version());
        }
        if (problem == null && mayPredateDrop(lookup, rows)) {
            repeatOnceConfirmed(carrier, lookup);
        } else if (problem == null && !learn(lookup, rows)) {
            repeat(lookup, 0);
        } else if (settle(lookup)) {
            if (problem != null && !rows.stale()) {
                seen.noteDropped(lookup.query.table(), rows.droppedAt());
            }
            lookup.answer(rows);
        }
    }

    /** A table's record, which its first rows make, takes over what was said of its name. */
    private boolean mayPredateDrop(PendingLookup lookup, Rows rows) {
        if (lookup.table != null && !lookup.followsDenial) {
            return false;
        }
        KnownTable table = seen.known(lookup.query.table());
        return table.wasEverDenied()
                && !table.admits(rows.version(), rows.stale(), KnownTable.at(lookup.startedAtNanos()));
    }

    /** Meanwhile it goes on to the other copies, which may know of the drop. */
    private void repeatOnceConfirmed(Carrier carrier, PendingLookup lookup) {
        KnownTable table = seen.known(lookup.query.table());
        if (table.isDenied()) {
            http.confirm(table);
            failed(carrier, lookup, BEFORE_DROP);
        } else {
            repeat(lookup, lookup.query.minVersion());
        }
    }

    /** Returns false if the rows are older than some that the client has seen, as after a recovery. */
    private boolean learn(PendingLookup lookup, Rows rows) {
        if ((lookup.table == null || lookup.route != null)
                && routeOf(lookup).holders.isEmpty()) {
            routes.noteFound(lookup.query.table());
        }
        Columns columns = rows.layout();
        boolean hasNewColumns = columns.digest() != lookup.columns.digest() && columns.digest() != 0;
        if (rows.version() > lookup.seen || hasNewColumns) {
            KnownTable table = lookup.table == null ? seen.known(lookup.query.table()) : lookup.table;
            table.saw(rows.version());
            if (hasNewColumns) {
                table.columns = columns;
            }
        }
        return rows.version() >= lookup.seen || lookup.floor().isMetBy(rows.version());
    }

    void failed(Carrier carrier, PendingLookup lookup, Problem problem) {
        if (problem.isPassing()) {
            lookup.trouble().lastProblem = problem;
            if (problem.isTooMany()) {
                carrier.rests().begin(lookup.tenant, problem, 0);
                if (Rests.isOverQuota(problem)) {
                    lookup.trouble().overQuota = problem;
                }
            } else if (!isOfLag(problem)) {
                avoid(carrier, lookup, UNWELL_NANOS);
            }
            stopCountingOn(carrier, lookup);
            return;
        }
        stalls.answered(lookup.query.table());
        if (problem.stale()) {
            avoid(carrier, lookup, UNWELL_NANOS);
        }
        seen.noteIfDenied(lookup.query.table(), problem);
        SeenVersions.Floor again = seen.refused(lookup.floor(), problem);
        if (again != null) {
            repeat(lookup, again.given());
        } else {
            fail(lookup, problem);
        }
    }

    static boolean isOfLag(@Nullable Problem problem) {
        return problem != null && problem.code().equals("version_not_reached");
    }

    /**
     * For an answer that a lookup has got elsewhere than it first asked. The table's next lookups need the newest version that the
     * client has seen, and only the copy that gave it is sure to have it.
     */
    private void followIfAhead(Link link, PendingLookup lookup, long version) {
        TableName table = lookup.query.table();
        if ((version > lookup.seen || isOfLag(lookup.lastProblem()))
                && version >= seen.known(table).seen()) {
            routeOf(lookup).prefer(link.target(), BEHIND_NANOS);
            routes.forgetPreferred(table);
        }
    }

    private void avoid(Carrier carrier, PendingLookup lookup, long awayNanos) {
        if (carrier instanceof Link link) {
            routeOf(lookup).avoid(link.target(), awayNanos);
            routes.forgetPreferred(lookup.query.table());
        }
    }

    private void repeat(PendingLookup lookup, long minVersion) {
        if (settle(lookup)) {
            begin(new Batch.Repeat(lookup, minVersion, seen));
        }
    }

    /** Tries the other copies at once, and pauses after each whole round of them. */
    void stopCountingOn(Carrier carrier, PendingLookup lookup) {
        if (!lookup.settled && carrier.equals(lookup.current)) {
            lookup.trouble().asked.add(carrier);
            sendElsewhere(carrier, lookup);
        }
    }

    /** For a lookup that the carrier has not asked its node. */
    void sendElsewhere(Carrier carrier, PendingLookup lookup) {
        if (!lookup.settled && carrier.equals(lookup.current)) {
            lookup.current = null;
            dispatch(lookup);
        }
    }

    /** Whether a lookup should leave the backlog of that overdue link. */
    boolean isBetterOffElsewhere(Link link, PendingLookup lookup) {
        return !link.equals(choose(lookup));
    }

    /** Fails a lookup whose turn has come too late. */
    void shed(PendingLookup lookup) {
        fail(lookup, Objects.requireNonNullElse(lookup.lastProblem(), SLOW_TENANT));
    }

    private void fail(PendingLookup lookup, Problem problem) {
        if (settle(lookup)) {
            lookup.answer(Rows.failed(lookup.query, problem));
        }
    }

    private boolean settle(PendingLookup lookup) {
        if (lookup.settled) {
            return false;
        }
        lookup.settled = true;
        shares.settled(lookup);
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
        long moves = routes.moves();
        if (moves != movesSeen) {
            movesSeen = moves;
            links.all().forEach(Link::reroute);
        }
        for (Link link : links.all()) {
            if (link.tick(nowNanos)) {
                startTicking();
            }
        }
    }

    /** May be called from any thread. */
    void failFastInOutages() {
        loop.execute(outage::turnOn);
    }

    /** May be called from any thread. */
    boolean isInOutage() {
        return outage.isOut();
    }

    /** May be called from any thread. */
    boolean isOutOrRecovering() {
        return outage.isOutOrRecovering();
    }

    /** For how long no node has answered, or 0. May be called from any thread. */
    long outageNanos() {
        return outage.isOut() ? System.nanoTime() - outage.outAtNanos : 0;
    }

    /** Some node has sent something. */
    void heard() {
        outage.heard();
    }

    boolean hasPendingLookups() {
        return shares.pendingKeys() > 0;
    }

    /** Pings the nodes that it has links to, and opens links to more. In an outage no lookup opens any, so those are of all zones. */
    void callNodes() {
        if (!closed) {
            routes.someNearest().forEach(links::to);
            if (outage.isOut()) {
                routes.someOfAnyZone().forEach(links::to);
            }
            links.all().forEach(Link::ping);
            startTicking();
        }
    }

    /** How long a node that is well may take, beyond the time for a near one. */
    long slowestAnswerNanos() {
        boolean isHttpUntried = !hasHadLink && !http.hasFailed() && routes.hasPlacement();
        boolean isOverHttp = openLinks == 0 && (http.hasAnswered() || isHttpUntried);
        return isOverHttp || links.all().stream().anyMatch(Link::owesLargeLookup)
                ? options.lateNanos()
                : longestRoundTripNanos();
    }

    private long longestRoundTripNanos() {
        return links.all().stream().mapToLong(Link::roundTripNanos).max().orElse(0);
    }

    void failAllForOutage() {
        http.forgetAnswers();
        failAll(OUTAGE);
    }

    private void failAll(Problem problem) {
        Consumer<PendingLookup> fail = lookup -> fail(lookup, problem);
        links.all().forEach(link -> link.abandonAll(fail));
        http.abandonAll(fail);
        pauses.removeAll(fail);
    }

    /** Fails every lookup that is unsettled. May be called from any thread. */
    void close() {
        loop.execute(() -> {
            closed = true;
            failAll(CLOSED);
            links.all().forEach(link -> link.close("is no longer needed"));
        });
        loop.stop();
    }
}
