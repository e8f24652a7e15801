package almanac.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.internal.ThreadExecutorMap;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;

/** A client whose threads meet errors, end, or are held up. */
class ErrorsTest extends FakeCluster {
    @Test
    void deadlineHoldsWhileTheNetworkThreadIsHeldUp() {
        lookups = almanac.openLookups(LookupOptions.DEFAULT.withDeadline(Duration.ofMillis(400)));
        CompletableFuture<Void> held = new CompletableFuture<>();
        networkThread().execute(held::join);
        Queue<Integer> handedOver = new ConcurrentLinkedQueue<>();
        try {
            var all = lookups.getAllAsync(List.of(query("a"), query("b")));
            var each = lookups.getAllAsync(List.of(query("a"), query("b")), (rows, index) -> handedOver.add(index));

            assertThatThrownBy(() -> lookups.get(PRICES, "k")).isInstanceOf(UnavailableException.class);
            for (var batch : List.of(all, each)) {
                await(batch::isDone);
                assertThat(batch.join()).allMatch(rows -> rows.failure().orElseThrow() instanceof UnavailableException);
            }
        } finally {
            held.complete(null);
        }
        await(this::isAnswered);
        assertThat(handedOver).containsExactly(0, 1);
    }

    @Test
    void errorInTheNetworkThreadFailsItsLookupsAndLaterOnesKeepTheirVersion() {
        lookups = almanac.openLookups(PATIENT);
        copies.forEach(copy -> copy.version = 7);
        FakeCopy copy = answeringCopy(PRICES);
        EventExecutor thread = networkThread();
        copy.waitsByTable.put("acme/prices", new CompletableFuture<>());
        CompletableFuture<Rows> underWay = lookups.getAsync(query("k"));

        thread.execute(() -> {
            throw new OutOfMemoryError("for a test");
        });

        await(underWay::isDone);
        assertThatThrownBy(underWay::join).hasCauseInstanceOf(UnavailableException.class);
        await(thread::isTerminated);
        copy.waitsByTable.clear();
        await(this::isAnswered);
        FakeCopy next = answeringCopy(PRICES);
        assertThat(next.lookups.get(next.lookups.size() - 1).get(2)).isEqualTo("7");
    }

    @Test
    void callsGoOnAfterTheHttpClientsThreadHasEnded() throws InterruptedException {
        Set<Thread> before = Thread.getAllStackTraces().keySet();
        try (Almanac own = Almanac.connect(http.url().toString(), "secret")) {
            Thread selector = Thread.getAllStackTraces().keySet().stream()
                    .filter(thread ->
                            !before.contains(thread) && thread.getName().endsWith("SelectorManager"))
                    .findAny()
                    .orElseThrow();
            selector.interrupt();
            selector.join();

            assertThat(own.table(PRICES).delete("k").version()).isEqualTo(5);
        }
    }

    @Test
    void nameThatCannotBeSentNeverReachesTheLocalTablesThread() {
        lookups = almanac.openLookups(LookupOptions.LOCAL);

        assertThatThrownBy(() -> lookups.keepLocal("half\ud800")).isInstanceOf(IllegalArgumentException.class);
    }

    private boolean isAnswered() {
        return lookups.getAll(List.of(query("k"))).get(0).failure().isEmpty();
    }

    private EventExecutor networkThread() {
        CompletableFuture<EventExecutor> thread = new CompletableFuture<>();
        while (!thread.isDone()) {
            lookups.getAllAsync(List.of(query("k")), (rows, index) -> {
                        if (rows.failure().isEmpty()) {
                            thread.complete(ThreadExecutorMap.currentExecutor());
                        }
                    })
                    .join();
        }
        return thread.join();
    }
}
