package almanac.client;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The fast way to read: pipelined, straight to a node that holds a copy, and around any node that is dead, frozen or
 * behind. Like the {@link Almanac} that it came from, it reads that client's writes, and a lookup never sees an older
 * version than one that ended before it began. Share one between all threads.
 *
 * <p>Futures complete on a network thread, unless a local table answers at once. Don't block in their callbacks.
 */
public final class Lookups implements AutoCloseable {
    private final Almanac almanac;
    private final SeenVersions seen;
    private final Routes routes;
    private final long deadlineNanos;
    private final EventLoopGroup threads;
    private final List<Lane> lanes = new ArrayList<>();
    private final AtomicBoolean closed = new AtomicBoolean();

    /** Null if it keeps no tables in the process. */
    private final @Nullable LocalLookups local;

    Lookups(Almanac almanac, Transport transport, LookupOptions options) {
        this.almanac = almanac;
        this.seen = transport.seen();
        this.deadlineNanos = options.deadline().toNanos();
        this.routes = new Routes(almanac, seen, options.zone());
        this.threads = new MultiThreadIoEventLoopGroup(
                options.threads(), new DefaultThreadFactory("almanac-lookups", true), NioIoHandler.newFactory());
        List<AtomicInteger> pendingKeys =
                Stream.generate(AtomicInteger::new).limit(options.threads()).toList();
        for (int i = 0; i < options.threads(); i++) {
            lanes.add(new Lane(threads.next(), transport, options, routes, new Shares(options, pendingKeys, i)));
        }
        if (options.localBytes() > 0) {
            failFastInOutages();
            this.local = new LocalLookups(this, seen, new LocalTables(transport, routes, options));
        } else {
            this.local = null;
        }
        routes.awaitFirst(options.deadline().toNanos() / 2);
        CompletableFuture<?>[] connected =
                lanes.stream().map(lane -> lane.connect(routes.someNearest())).toArray(CompletableFuture<?>[]::new);
        try {
            awaitEnd(CompletableFuture.allOf(connected));
            if (local != null) {
                local.tables.awaitIdentity(
                        routes.someNearest().isEmpty() ? 0 : options.deadline().toNanos() / 2);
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
        submit(batch);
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
        if (tenant.isEmpty() || tenant.contains("/") || tenant.contains(" ")) {
            throw new IllegalArgumentException("'" + tenant + "' is not a tenant's name.");
        }
        return local == null ? CompletableFuture.completedFuture(null) : local.tables.keep(tenant);
    }

    /** Goes over all local tables, so ask for it about as often as metrics are read. */
    public LocalStats localStats() {
        return local == null ? LocalStats.NONE : local.stats();
    }

    /** A stage that looks up through this, with its options. {@link Almanac#enricher} gives one that has local tables by default. */
    public <E> Enricher<E> enricher(EnrichmentPlan<E> plan) {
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
        for (Lane lane : lanes) {
            if (lane.isOutOrRecovering()) {
                return true;
            }
        }
        return false;
    }

    /** See {@link LocalTables#list}. */
    void followListOf(String tenant, boolean lacksTable) {
        if (local != null) {
            local.tables.list(tenant, lacksTable);
        }
    }

    /** Whether a lookup that began then and has failed fast should be asked again, since neither it nor the outage is past the deadline. */
    boolean isWorthWaiting(long startNanos) {
        long outageNanos = lanes.stream().mapToLong(Lane::outageNanos).max().orElse(0);
        return local != null && Math.max(outageNanos, System.nanoTime() - startNanos) < deadlineNanos;
    }

    /** As {@link #getAsync}, always over the network. */
    CompletableFuture<Rows> send(Query query) {
        Batch.One batch = new Batch.One(query, seen);
        submit(batch);
        return batch.result;
    }

    private void submit(Batch batch) {
        lanes.get(lanes.size() == 1 ? 0 : ThreadLocalRandom.current().nextInt(lanes.size()))
                .submit(batch);
    }

    /** From now on, while no node answers at all, lookups fail within 50 ms with {@code unavailable}. */
    void failFastInOutages() {
        lanes.forEach(Lane::failFastInOutages);
    }

    /** Whether lookups are being failed for that. It ends by itself once a node answers. */
    boolean isInOutage() {
        for (Lane lane : lanes) {
            if (lane.isInOutage()) {
                return true;
            }
        }
        return false;
    }

    <T> T await(CompletableFuture<T> result) {
        boolean isInCallback = local != null && local.tables.loop.inEventLoop();
        for (EventExecutor thread : threads) {
            isInCallback |= thread.inEventLoop();
        }
        if (isInCallback) {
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
            ended.acquire();
            return null;
        });
    }

    /** Closes the connections. Lookups that are still unanswered fail. */
    @Override
    public void close() {
        if (closed.compareAndSet(false, true)) {
            almanac.forget(this);
            if (local != null) {
                local.tables.close();
            }
            routes.close();
            lanes.forEach(Lane::close);
            threads.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        }
    }
}
