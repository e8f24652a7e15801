package almanac.server.pointer;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Identity;
import almanac.engine.port.PointerStore.Change;
import almanac.engine.port.PointerStore.SwapResult;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Clients that race to raise one counter by read and swap, and check that its history is linearizable: no value is won
 * twice, and no read returns less than was acknowledged or read before it began. Nothing else may write to the group,
 * so the revision must also equal the counter plus the cold starts and joins, each of which takes one.
 */
final class Counter implements AutoCloseable {
    private final PointerGroup group;
    private final AtomicLong highestSeen = new AtomicLong();
    private final AtomicLong acknowledged = new AtomicLong();
    private final Set<Long> won = ConcurrentHashMap.newKeySet();
    /** The revision of each join that a client has seen, by its key and number. */
    private final Map<String, Long> joins = new ConcurrentHashMap<>();

    private final Queue<Throwable> violations = new ConcurrentLinkedQueue<>();
    private final List<Thread> clients;
    private volatile boolean closed;

    Counter(PointerGroup group, int clients) {
        this.group = group;
        this.clients = Stream.generate(() -> Thread.ofPlatform()
                        .daemon()
                        .uncaughtExceptionHandler((_, violation) -> violations.add(violation))
                        .start(this::race))
                .limit(clients)
                .toList();
    }

    void awaitIncrements(int count) {
        long target = acknowledged.get() + count;
        PointerGroup.await("the counter rises", () -> acknowledged.get() >= target || !violations.isEmpty());
        assertThat(violations).isEmpty();
    }

    private void race() {
        PointerGroup.Mirror mirror = group.new Mirror();
        while (!closed) {
            try {
                increment(mirror);
            } catch (CompletionException unavailable) {
                assertThat(unavailable).hasMessageContaining("unavailable");
            }
        }
    }

    private void increment(PointerGroup.Mirror mirror) {
        long floor = highestSeen.get();
        long barrier = group.store.barrier().join();
        mirror.catchUp(barrier);
        assertThat(incrementsUpTo(barrier, mirror)).as("a barrier's revision").isGreaterThanOrEqualTo(floor);
        Change read = mirror.entries.get("counter");
        long value = read == null ? 0 : Long.parseLong(new String(read.value(), StandardCharsets.UTF_8));
        assertThat(value)
                .as("the counter")
                .isGreaterThanOrEqualTo(floor)
                .isEqualTo(incrementsUpTo(mirror.revision, mirror));
        highestSeen.accumulateAndGet(value, Math::max);

        SwapResult result = group.store
                .swap(List.of(
                        PointerGroup.swap("counter", read == null ? 0 : read.generation(), Long.toString(value + 1))))
                .join()
                .getFirst();
        if (result instanceof SwapResult.Applied(long revision)) {
            assertThat(won.add(value + 1)).as("%d is won once", value + 1).isTrue();
            highestSeen.accumulateAndGet(value + 1, Math::max);
            acknowledged.incrementAndGet();
            assertThat(incrementsUpTo(revision, mirror)).isEqualTo(value + 1);
        } else if (result instanceof SwapResult.Conflict(long revision)) {
            assertThat(incrementsUpTo(revision, mirror))
                    .as("a conflict's revision")
                    .isGreaterThan(value);
        }
    }

    private long incrementsUpTo(long revision, PointerGroup.Mirror mirror) {
        PointerGroup.await("the mirror catches up", () -> mirror.catchUp(revision));
        Change record = mirror.entries.get(Identity.FAMILY.key(""));
        return revision
                - Identity.FAMILY.decoder().apply(record.value()).eras().stream()
                        .filter(era -> era.after() < revision)
                        .count()
                - mirror.entries.values().stream()
                        .filter(change -> change.key().startsWith(Runs.FAMILY.prefix()))
                        .mapToLong(run -> joinsUpTo(revision, run))
                        .sum();
    }

    private long joinsUpTo(long revision, Change latest) {
        long number = Runs.FAMILY.decoder().apply(latest.value()) % Runs.SERIES;
        joins.put(latest.key() + " " + number, latest.generation());
        while (joins.getOrDefault(latest.key() + " " + number, 0L) > revision) {
            number--;
        }
        return number;
    }

    @Override
    public void close() throws InterruptedException {
        closed = true;
        for (Thread client : clients) {
            client.join();
        }
        assertThat(violations).isEmpty();
    }
}
