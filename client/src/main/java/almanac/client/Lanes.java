package almanac.client;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@link Lane}s of one {@link Lookups}. They share their room for keys, so they are replaced together if one is broken. Thread-safe. */
final class Lanes {
    private final List<Lane> all = new ArrayList<>();

    /** Starts no thread yet. */
    Lanes(Transport transport, LookupOptions options, Routes routes) {
        List<AtomicInteger> pendingKeys =
                Stream.generate(AtomicInteger::new).limit(options.threads()).toList();
        for (int i = 0; i < options.threads(); i++) {
            all.add(new Lane(
                    new Loop("almanac-lookups"), transport, options, routes, new Shares(options, pendingKeys, i)));
        }
    }

    /** See {@link Lane#connect}. */
    CompletableFuture<Void> connect(Routes routes) {
        return CompletableFuture.allOf(
                all.stream().map(lane -> lane.connect(routes.someNearest())).toArray(CompletableFuture<?>[]::new));
    }

    Lane any() {
        return all.get(all.size() == 1 ? 0 : ThreadLocalRandom.current().nextInt(all.size()));
    }

    boolean anyMatch(Predicate<Lane> test) {
        for (int i = 0; i < all.size(); i++) {
            if (test.test(all.get(i))) {
                return true;
            }
        }
        return false;
    }

    long outageNanos() {
        return all.stream().mapToLong(Lane::outageNanos).max().orElse(0);
    }

    void failFastInOutages() {
        all.forEach(Lane::failFastInOutages);
    }

    /** Null unless one is broken. */
    @Nullable
    Throwable failure() {
        for (int i = 0; i < all.size(); i++) {
            if (all.get(i).loop.isBroken()) {
                return all.get(i).loop.failure();
            }
        }
        return null;
    }

    /** Breaks them all, so that {@link Deadlines} ends their lookups. */
    void discard(Throwable failure) {
        for (Lane lane : all) {
            lane.loop.breakFor(failure);
            var unused = lane.loop.discard();
        }
    }

    void awaitEnd(long untilNanos) {
        all.forEach(lane -> lane.loop.awaitEnd(untilNanos));
    }

    void close() {
        Throwable failure = failure();
        if (failure != null) {
            discard(failure);
        } else {
            all.forEach(Lane::close);
        }
    }
}
