package almanac.server.store;

import almanac.engine.storage.ObjectNames;
import almanac.format.bytes.Address;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Holds up the bulk reads of a new file until its replica in the caller's zone has arrived. A put ends with a majority, and reading from those
 * would send the file to this zone a second time, over the link that is still bringing the first. Any thread.
 */
final class NearReplicas {
    /** Repair brings the replica within a few seconds if the put didn't. */
    private static final long WAIT_MILLIS = 5000;

    private static final long PAUSE_MILLIS = 50;
    private static final Executor AFTER_A_PAUSE =
            CompletableFuture.delayedExecutor(PAUSE_MILLIS, TimeUnit.MILLISECONDS, Runnable::run);
    private static final int REMEMBERED = 1024;
    private static final String FILES = ObjectNames.prefix(Address.Kind.BASE);

    /** What a replica says of an object. */
    private final BiFunction<Replica, String, CompletableFuture<Wire.Found>> ask;

    /** Fails unless some replica has it. */
    private final Function<String, CompletableFuture<?>> find;

    private final SequencedMap<String, CompletableFuture<Void>> waits = new LinkedHashMap<>();

    NearReplicas(
            BiFunction<Replica, String, CompletableFuture<Wire.Found>> ask,
            Function<String, CompletableFuture<?>> find) {
        this.ask = ask;
        this.find = find;
    }

    /** Null if there is nothing to wait for. It never fails. */
    @Nullable
    CompletableFuture<Void> arrival(Placement placement, String name) {
        Replica near = name.startsWith(FILES) ? placement.onlyNearHolder(name) : null;
        if (near == null || !near.streamsWell()) {
            return null;
        }
        CompletableFuture<Void> arrived = waitFor(near, name);
        return arrived.isDone() ? null : arrived;
    }

    private synchronized CompletableFuture<Void> waitFor(Replica near, String name) {
        if (waits.size() >= REMEMBERED) {
            waits.pollFirstEntry();
        }
        return waits.computeIfAbsent(
                name,
                _ -> ask.apply(near, name)
                        .thenCompose(found -> found == Wire.Found.NO
                                ? find.apply(name).thenCompose(_ -> askAgain(near, name, WAIT_MILLIS))
                                : CompletableFuture.<Void>completedFuture(null))
                        .exceptionally(_ -> null));
    }

    private CompletableFuture<Void> askAgain(Replica near, String name, long leftMillis) {
        if (leftMillis <= 0) {
            near.noteStalledStream();
            return CompletableFuture.completedFuture(null);
        }
        return CompletableFuture.runAsync(() -> {}, AFTER_A_PAUSE)
                .thenCompose(_ -> ask.apply(near, name))
                .thenCompose(found -> found == Wire.Found.NO
                        ? askAgain(near, name, leftMillis - PAUSE_MILLIS)
                        : CompletableFuture.completedFuture(null));
    }
}
