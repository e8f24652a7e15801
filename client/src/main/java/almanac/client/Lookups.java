package almanac.client;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The fast way to read: pipelined, straight to a node that holds a copy, and around any node that is dead, frozen or
 * behind. Like the {@link Almanac} that it came from, it reads that client's writes, and a lookup never sees an older
 * version than one that ended before it began. Share one between all threads.
 *
 * <p>If an error such as {@link OutOfMemoryError} strikes one of its threads, the lookups under way fail, and it starts anew by itself.
 *
 * <p>Futures complete on a network thread, unless a local table answers at once. Don't block in their callbacks.
 */
public final class Lookups implements AutoCloseable {
    /** No tenant has a longer name, and a much longer one would end the connection that all local tables share. */
    private static final int MOST_NAME_CHARS = 128;

    /** While an error lasts, what it has broken is replaced only once in so many ticks. */
    private static final long TICKS_BETWEEN_RENEWALS = 1000 / Deadlines.TICK_MILLIS;

    /** A callback may be waiting for the thread that closes. */
    private static final long CLOSING_NANOS = TimeUnit.SECONDS.toNanos(10);

    final Deadlines deadlines;

    private final Almanac almanac;
    private final Transport transport;
    private final LookupOptions options;
    private final SeenVersions seen;
    private final Routes routes;
    private final AtomicBoolean closed = new AtomicBoolean();
    private final Object renewing = new Object();

    /** Keeps the deadlines, and replaces the other threads if they are broken. It ends after the last call. */
    private final Thread watchdog = Rounds.every(Deadlines.TICK_MILLIS, "almanac-watchdog", this::watch);

    /** Null if it keeps no tables in the process. */
    private final @Nullable LocalLookups local;

    private volatile Lanes lanes;
    private long ticksSinceRenewal = TICKS_BETWEEN_RENEWALS;

    Lookups(Almanac almanac, Transport transport, LookupOptions options) {
        this.almanac = almanac;
        this.transport = transport;
        this.options = options;
        this.seen = transport.seen();
        this.deadlines = new Deadlines(options);
        this.routes = new Routes(almanac, seen, options.zone());
        this.lanes = new Lanes(transport, options, routes);
        if (options.localBytes() > 0) {
            failFastInOutages();
            this.local = new LocalLookups(this, seen, new LocalKeeper(transport, routes, options));
        } else {
            this.local = null;
        }
        routes.awaitFirst(options.deadline().toNanos() / 2);
        CompletableFuture<Void> connected = lanes.connect(routes);
        deadlines.watchWhole(connected);
        watchdog.start();
        try {
            awaitEnd(connected);
            if (local != null) {
                local.keeper
                        .tables()
                        .awaitIdentity(
                                routes.someNearest().isEmpty()
                                        ? 0
                                        : options.deadline().toNanos() / 2);
            }
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
        }
    }

    public Rows get(TableName table, String... keys) {
        return get(new Query(table, List.of(keys)));
    }

    public Rows get(Query query) {
        return await(getAsync(query));
    }

    /** Looks up in many tables at once. Each query fails alone, and its {@link Rows#failure()} says why. */
    public List<Rows> getAll(List<Query> queries) {
        return await(getAllAsync(queries));
    }

    /** As {@link #getAll}, but never blocks. The future completes once every query has its rows or its failure. */
    public CompletableFuture<List<Rows>> getAllAsync(List<Query> queries) {
        return local == null ? sendAll(queries, null) : local.getAll(queries, null, LocalLookups.Network.MAY_ANSWER);
    }

    /**
     * Also hands {@code each} every query's answer and index as soon as it is there, so that a slow table holds up no other. It is
     * called once for each query, by one thread at a time. If it throws, the future fails with that.
     */
    public CompletableFuture<List<Rows>> getAllAsync(List<Query> queries, ObjIntConsumer<Rows> each) {
        return local == null ? sendAll(queries, each) : local.getAll(queries, each, LocalLookups.Network.MAY_ANSWER);
    }

    /** As {@link #getAllAsync}, always over the network. */
    CompletableFuture<List<Rows>> sendAll(List<Query> queries, @Nullable ObjIntConsumer<Rows> each) {
        if (queries.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        Batch.Many batch = new Batch.Many(queries.toArray(new Query[0]), seen, routes, each);
        submit(batch, batch.result);
        return batch.result;
    }

    /** Never blocks. The future fails with a {@link RefusedException} or an {@link UnavailableException}. */
    public CompletableFuture<Rows> getAsync(Query query) {
        return local == null ? send(query) : local.get(query);
    }

    /**
     * Prefers all of a tenant's tables as {@linkplain LookupOptions#withLocalBytes local} ones, later ones too, and answers {@code
     * table_not_found} by itself for names that the tenant doesn't have. The future completes once the tables that fit are here, which in an
     * outage takes a folder that has them. It fails if the token may not read the tenant.
     */
    public CompletableFuture<Void> keepLocal(String tenant) {
        if (tenant.isEmpty()
                || tenant.length() > MOST_NAME_CHARS
                || tenant.chars().anyMatch(c -> c == '/' || c <= ' ')
                || !ExactText.isWhole(tenant)) {
            throw new IllegalArgumentException("'" + tenant + "' is not a tenant's name.");
        }
        return local == null ? CompletableFuture.completedFuture(null) : local.keeper.keep(tenant);
    }

    /** Goes over all local tables, so ask for it about as often as metrics are read. */
    public LocalStats localStats() {
        return local == null ? LocalStats.NONE : local.stats();
    }

    /** A stage that looks up through this, with its options. {@link Almanac#enricher} gives one that has local tables by default. */
    public <E> Enricher<E> enricher(EnrichmentPlan<E> plan) {
        if (local != null) {
            local.keeper.noteEnricher();
        }
        return new Enricher<>(this, seen, plan);
    }

    /** See {@link LocalLookups#answerAtOnce}. */
    boolean answerAtOnce(@Nullable KnownTable[] known, Answers answers, int from, int to) {
        return local != null && local.answerAtOnce(known, answers, from, to);
    }

    /** As {@link #getAllAsync}, but stale tables answer while {@link #isOutOrRecovering}. */
    CompletableFuture<List<Rows>> getAllForEnricher(List<Query> queries) {
        return local != null && isOutOrRecovering()
                ? local.getAll(queries, null, LocalLookups.Network.IS_SPARED)
                : getAllAsync(queries);
    }

    /**
     * Whether no node answers, or none did a moment ago. Every local table is stale then, and a pipeline that turned to the nodes would stall,
     * and hold up its tables' catching up.
     */
    boolean isOutOrRecovering() {
        return lanes.anyMatch(Lane::isOutOrRecovering);
    }

    /** See {@link LocalTables#list}. */
    void followListOf(String tenant, boolean lacksTable) {
        if (local != null) {
            local.keeper.tables().list(tenant, lacksTable);
        }
    }

    /** Whether a lookup that began then and has failed fast should be asked again, since neither it nor the outage is past the deadline. */
    boolean isWorthWaiting(long startNanos) {
        return local != null
                && Math.max(lanes.outageNanos(), System.nanoTime() - startNanos)
                        < options.deadline().toNanos();
    }

    /** As {@link #getAsync}, always over the network. */
    CompletableFuture<Rows> send(Query query) {
        Batch.One batch = new Batch.One(query, seen);
        submit(batch, batch.result);
        return batch.result;
    }

    private <B extends Batch & Deadlines.Expiry> void submit(B batch, CompletableFuture<?> result) {
        Lane lane = lanes.any();
        deadlines.watch(result, lane.loop, batch);
        if (closed.get()) {
            // The watchdog may have ended.
            batch.expire(Lane.CLOSED);
        } else {
            lane.submit(batch);
        }
    }

    /** From now on, while no node answers at all, lookups fail within 50 ms with {@code unavailable}. */
    void failFastInOutages() {
        lanes.failFastInOutages();
    }

    /** Whether lookups are being failed for that. It ends by itself once a node answers. */
    boolean isInOutage() {
        return lanes.anyMatch(Lane::isInOutage);
    }

    private boolean isInCallback() {
        return Thread.currentThread().equals(watchdog)
                || lanes.anyMatch(lane -> lane.loop.inEventLoop())
                || (local != null && local.keeper.tables().loop.inEventLoop());
    }

    <T> T await(CompletableFuture<T> result) {
        if (isInCallback()) {
            throw new IllegalStateException("A lookup's callback can't wait for another lookup. Use getAsync.");
        }
        try {
            if (!result.isDone()) {
                awaitEnd(result);
            }
            return result.get();
        } catch (ExecutionException failed) {
            Throwable cause = Objects.requireNonNull(failed.getCause());
            if (cause instanceof Error error) {
                throw error;
            }
            throw cause instanceof AlmanacClientException own ? own.here() : (RuntimeException) cause;
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new UnavailableException(Problem.interrupted());
        }
    }

    private static void awaitEnd(CompletableFuture<?> future) throws InterruptedException {
        Semaphore ended = new Semaphore(0);
        future.whenComplete((result, failure) -> ended.release());
        Waits.of(() -> {
            // An error in the thread that completes it may keep its callbacks from being run.
            while (!future.isDone()) {
                var unused = ended.tryAcquire(1, TimeUnit.SECONDS);
            }
            return null;
        });
    }

    /** The watchdog's round. */
    private boolean watch() {
        // A caller's callback may have set the flag, which would end every later pause at once.
        var unused = Thread.interrupted();
        boolean wasClosed = closed.get();
        boolean hasCalls = deadlines.tick();
        if (++ticksSinceRenewal >= TICKS_BETWEEN_RENEWALS) {
            renewLanes();
            if (local != null && local.keeper.isBroken() && local.keeper.discardBroken()) {
                ticksSinceRenewal = 0;
                local.keeper.renew();
            }
        }
        return hasCalls || !wasClosed;
    }

    private void renewLanes() {
        Throwable failure = lanes.failure();
        if (failure == null) {
            return;
        }
        ticksSinceRenewal = 0;
        synchronized (renewing) {
            lanes.discard(failure);
            if (closed.get()) {
                return;
            }
            Lanes next = new Lanes(transport, options, routes);
            if (local != null) {
                next.failFastInOutages();
            }
            lanes = next;
            var unused = next.connect(routes);
        }
        System.getLogger(Lookups.class.getName())
                .log(System.Logger.Level.WARNING, "The lookups' threads met a failure, and start anew", failure);
    }

    /**
     * Closes the connections. Lookups that are still unanswered fail. Unless a callback calls it, it waits up to 10 s for its threads to end,
     * so that a container may close their class loader next.
     */
    @Override
    public void close() {
        if (closed.compareAndSet(false, true)) {
            almanac.forget(this);
            if (local != null) {
                local.keeper.close();
            }
            routes.close();
            synchronized (renewing) {
                lanes.close();
            }
            if (!isInCallback()) {
                awaitThreads(System.nanoTime() + CLOSING_NANOS);
            }
        }
    }

    private void awaitThreads(long untilNanos) {
        lanes.awaitEnd(untilNanos);
        if (local != null) {
            local.keeper.tables().loop.awaitEnd(untilNanos);
        }
        routes.awaitEnd(untilNanos);
        LockSupport.unpark(watchdog);
        Waits.forEnd(watchdog, untilNanos);
    }
}
