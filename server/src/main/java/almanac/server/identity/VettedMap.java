package almanac.server.identity;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.PointerStore;
import almanac.engine.storage.ObjectNames;
import almanac.engine.tenant.Tenants;
import almanac.engine.tenant.Token;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The pointer service, as far as its history leads on from what this node has seen, and the store has taken its mark.
 * Each era begins with a whole map, which the mirror gets only after those checks. Any thread.
 */
final class VettedMap implements PointerStore {
    /** The feed speaks at least every 300 ms. */
    private static final long FOLLOWING_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

    private static final long REFUSED_PAUSE_MILLIS = 1000;
    private static final Executor OWN_THREAD =
            task -> Thread.ofPlatform().name("identity-check").daemon().start(task);

    private final PointerStore pointers;
    private final UnaryOperator<Changes> toWhole;
    private final Witness witness;
    private final StoreMarks marks;
    private final ObjectStore store;
    private final Function<Point, CompletableFuture<?>> admission;

    private volatile @Nullable Point followed;
    private volatile @Nullable String refusal;
    private volatile boolean wentBack;
    private volatile long heardNanos = System.nanoTime() - FOLLOWING_NANOS;

    /**
     * @param toWhole gives the whole map for one from the feed, which may be only this node's share. It may block
     * @param admission completes if this node's folder may take the mark
     */
    VettedMap(
            PointerStore pointers,
            UnaryOperator<Changes> toWhole,
            Witness witness,
            StoreMarks marks,
            ObjectStore store,
            Function<Point, CompletableFuture<?>> admission) {
        this.admission = admission;
        this.toWhole = toWhole;
        this.pointers = pointers;
        this.witness = witness;
        this.marks = marks;
        this.store = store;
    }

    /** How far the mirror has come. Null until a map has passed. */
    @Nullable
    Point followed() {
        return followed;
    }

    @Nullable
    String refusal() {
        return refusal;
    }

    /** Whether the group has given a lower revision than before, as when its machines are restored with their memory. */
    boolean wentBack() {
        return wentBack;
    }

    boolean isFollowing() {
        return System.nanoTime() - heardNanos < FOLLOWING_NANOS;
    }

    /** Null if this node may write. */
    @Nullable
    AlmanacException obstacle() {
        String reason = refusal;
        return reason == null && followed != null
                ? null
                : ErrorCode.UNAVAILABLE.because(reason == null ? "This node is starting. Try again." : reason + ".");
    }

    /** Has the store hold the point. If that has gone on to another era, or has lost its mark, this node stops. */
    CompletableFuture<Boolean> confirm(Point point) {
        return marks.renew(point).handle((_, failure) -> {
            Point now = followed;
            Throwable cause = failure == null ? null : AlmanacException.unwrap(failure);
            if (now != null && now.sharesEra(point) && !wentBack && (cause == null || cause instanceof Refusal)) {
                refusal = cause == null ? null : cause.getMessage();
            }
            if (cause != null) {
                throw unavailable(cause);
            }
            return true;
        });
    }

    /** The same for the first revision of the map's era. The store has that already, so this costs it no write. */
    CompletableFuture<Boolean> confirmEra() {
        Point now = Objects.requireNonNull(followed);
        return confirm(now.at(now.era().after() + 1));
    }

    @Override
    public CompletableFuture<List<SwapResult>> swap(List<Swap> swaps) {
        AlmanacException obstacle = obstacle();
        if (obstacle != null) {
            return completedFuture(Collections.nCopies(
                    swaps.size(), new SwapResult.Unknown(obstacle.problem().message())));
        }
        return changesTenants(swaps) ? requireLatestEra().thenCompose(_ -> pointers.swap(swaps)) : pointers.swap(swaps);
    }

    private static boolean changesTenants(List<Swap> swaps) {
        for (Swap swap : swaps) {
            for (Update update : swap.updates()) {
                if (Tenants.isTheirs(update.key()) && !revokes(update)) {
                    return true;
                }
            }
        }
        return false;
    }

    private static boolean revokes(Update update) {
        byte[] value = update.value();
        return value != null
                && update.key().startsWith(Token.FAMILY.prefix())
                && Token.FAMILY.decoder().apply(value).revoked();
    }

    /**
     * A write to a table learns from its put that another group has taken the store. A change of the map alone has to ask. It asks
     * first, since its retry would take a swap that had landed for a success. Only a revocation asks afterwards, at each try.
     */
    @Override
    public CompletableFuture<Boolean> requireLatestEra() {
        return confirmEra()
                .exceptionallyCompose(failure -> refusal != null || store.nodes() == null
                        ? failedFuture(failure)
                        // Without a large zone no majority answers. But an object's holders answer only callers of
                        // their era.
                        : store.get(ObjectNames.PACKS + "probe", 0, 1, ObjectStore.Lane.PROMPT)
                                .handle((_, miss) -> {
                                    if (miss == null
                                            || !(AlmanacException.unwrap(miss) instanceof MissingObjectException)) {
                                        throw unavailable(AlmanacException.unwrap(failure));
                                    }
                                    return true;
                                }));
    }

    @Override
    public CompletableFuture<Long> barrier() {
        return vetted(pointers::barrier);
    }

    @Override
    public CompletableFuture<Long> barrierOfAllVoters() {
        return vetted(pointers::barrierOfAllVoters);
    }

    @Override
    public CompletableFuture<List<String>> forgetThrough(long revision, List<String> members) {
        return pointers.forgetThrough(revision, members);
    }

    private CompletableFuture<Long> vetted(Supplier<CompletableFuture<Long>> barrier) {
        String reason = refusal;
        if (reason != null) {
            return failedFuture(ErrorCode.UNAVAILABLE.because(reason + "."));
        }
        Point seen = witness.point();
        return barrier.get().thenApply(revision -> {
            if (seen != null && revision < seen.revision()) {
                Refusal behind = Refusal.of(seen.at(revision), "this node", seen);
                wentBack = true;
                refusal = behind.getMessage();
                throw unavailable(behind);
            }
            return revision;
        });
    }

    @Override
    public CompletableFuture<Changes> changesAfter(long revision) {
        return pointers.changesAfter(revision).thenCompose(changes -> {
            Point before = followed;
            if (changes.complete()) {
                return CompletableFuture.supplyAsync(() -> vet(changes), OWN_THREAD)
                        .exceptionallyCompose(this::turnDown);
            }
            if (before == null || wentBack) {
                return turnDown(ErrorCode.UNAVAILABLE.because("The pointer service's map has not been checked."));
            }
            follow(before.at(changes.revision()));
            return completedFuture(changes);
        });
    }

    private Changes vet(Changes map) {
        Point point = Point.of(map);
        if (point == null) {
            throw new IllegalStateException("a running map has no identity");
        }
        Point seen = witness.point();
        if (seen != null
                && (point.judgeRunning(seen) != Point.Verdict.LEADS_ON || (wentBack && point.sharesEra(seen)))) {
            throw Refusal.of(point, "this node's folder", seen);
        }
        Point before = followed;
        if (before == null || !before.sharesEra(point)) {
            marks.glimpse(map);
            List<Testimony> ofStore = marks.read().join();
            if (Inquest.isUnmarked(ofStore)) {
                Changes whole = toWhole.apply(map);
                Point later = Point.of(whole);
                if (later == null || !later.sharesEra(point)) {
                    throw ErrorCode.UNAVAILABLE.because("The pointer service's map has just changed.");
                }
                Adoption.check(whole, store, ofStore);
            }
            admission.apply(point).join();
            marks.advance(point).join();
            wentBack = false;
            refusal = null;
        }
        follow(point);
        return map;
    }

    private void follow(Point point) {
        witness.see(point);
        followed = point;
        heardNanos = System.nanoTime();
    }

    /** After a pause, since the mirror asks again at once, and each try moves the whole map. */
    private CompletableFuture<Changes> turnDown(Throwable failure) {
        Throwable cause = AlmanacException.unwrap(failure);
        if (cause instanceof Refusal) {
            refusal = cause.getMessage();
        }
        return CompletableFuture.supplyAsync(
                () -> {
                    throw unavailable(cause);
                },
                CompletableFuture.delayedExecutor(refusal == null ? 0 : REFUSED_PAUSE_MILLIS, TimeUnit.MILLISECONDS));
    }

    private static RuntimeException unavailable(Throwable cause) {
        return switch (cause) {
            case Refusal _ -> ErrorCode.UNAVAILABLE.because(cause.getMessage() + ".");
            case RuntimeException other -> other;
            default -> new IllegalStateException(cause);
        };
    }
}
