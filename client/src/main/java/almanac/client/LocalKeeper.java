package almanac.client;

import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Has the {@link LocalTables} of one {@link Lookups}, and replaces them if their thread is {@linkplain Loop broken}. Nothing then tells which
 * rows were about to be erased, so all leave the process and the folder. Only what the application has asked for is kept. Thread-safe.
 */
final class LocalKeeper {
    private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** A call of {@link Lookups#keepLocal} that has yet to complete. */
    private record Request(String tenant, CompletableFuture<Void> kept) {}

    private final Transport transport;
    private final Routes routes;
    private final LookupOptions options;
    private final boolean ownsKnownTables;
    private final Set<String> keptTenants = ConcurrentHashMap.newKeySet();

    private final Set<Request> requests = ConcurrentHashMap.newKeySet();

    private volatile LocalTables tables;
    private volatile boolean isClosed;

    /** Returns once the folder has been read. */
    LocalKeeper(Transport transport, Routes routes, LookupOptions options) {
        this.transport = transport;
        this.routes = routes;
        this.options = options;
        this.ownsKnownTables = transport.seen().claimForLocalTables();
        this.tables = new LocalTables(transport, routes, options, ownsKnownTables);
        tables.folder.restore();
        tables.start();
    }

    LocalTables tables() {
        return tables;
    }

    /** See {@link Lookups#keepLocal}. */
    CompletableFuture<Void> keep(String tenant) {
        CompletableFuture<Void> kept = new CompletableFuture<>();
        keptTenants.add(tenant);
        Request request = new Request(tenant, kept);
        requests.add(request);
        var unused = kept.whenComplete((result, failure) -> requests.remove(request));
        if (isClosed) {
            refuse(kept);
        } else {
            tables.keep(tenant, kept);
        }
        return kept;
    }

    void noteEnricher() {
        tables.servesEnricher = true;
    }

    boolean isBroken() {
        return tables.loop.isBroken();
    }

    /** Returns false if a thread of theirs is still at work, or this is closed. */
    synchronized boolean discardBroken() {
        return !isClosed && tables.discard();
    }

    /** For when the broken ones have been discarded. */
    synchronized void renew() {
        if (isClosed) {
            return;
        }
        Throwable failure = Objects.requireNonNull(tables.loop.failure());
        LocalTables next = new LocalTables(transport, routes, options, ownsKnownTables);
        next.servesEnricher = tables.servesEnricher;
        tables = next;
        next.loop.guard(() -> {
            next.start();
            keptTenants.forEach(tenant -> next.keep(tenant, new CompletableFuture<>()));
            requests.forEach(request -> next.keep(request.tenant(), request.kept()));
        });
        System.getLogger(LocalKeeper.class.getName())
                .log(System.Logger.Level.WARNING, "Local tables met a failure, and are fetched again", failure);
    }

    /** Returns once the folder has the last versions, and is free for another process. */
    void close() {
        LocalTables last;
        synchronized (this) {
            isClosed = true;
            last = tables;
        }
        if (!last.tryClose()) {
            while (!last.discard()) {
                LockSupport.parkNanos(PAUSE_NANOS);
            }
        }
        requests.forEach(request -> refuse(request.kept()));
        if (ownsKnownTables) {
            transport.seen().releaseFromLocalTables();
        }
    }

    private static void refuse(CompletableFuture<Void> kept) {
        kept.completeExceptionally(new RefusedException(Problem.closed()));
    }
}
