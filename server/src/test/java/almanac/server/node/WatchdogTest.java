package almanac.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.reference.Soon;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The looks come without a pause here, so to the watchdog each may stand for a second. */
class WatchdogTest {
    private final TaskScheduler scheduler = new TaskScheduler(1);
    private final List<Throwable> wedges = new ArrayList<>();
    private final Watchdog watchdog = new Watchdog(scheduler, wedges::add);
    private final CompletableFuture<Boolean> release = new CompletableFuture<>();

    @Test
    void taskThatBlocksWithTheTurnIsFoundAfterAMinuteOfLooksAndNamed() throws Exception {
        var _ = scheduler.spawn(this::blockWithTheTurn);
        awaitHolder(Thread.State.WAITING);

        look(Watchdog.WEDGED_LOOKS);
        assertThat(wedges).isEmpty();
        look(1);

        assertThat(wedges)
                .singleElement()
                .satisfies(wedge -> assertThat(wedge).hasStackTraceContaining("blockWithTheTurn"));
        release.complete(true);
    }

    @Test
    void runningTaskThatGetsLittleProcessorTimeIsNotWedged() throws Exception {
        var _ = scheduler.spawn(() -> {
            while (!release.isDone()) {
                Thread.onSpinWait();
            }
            return true;
        });
        awaitHolder(Thread.State.RUNNABLE);

        look(5 * Watchdog.WEDGED_LOOKS);

        release.complete(true);
        assertThat(wedges).isEmpty();
    }

    @Test
    void longQueueThatMovesIsNotWedged() throws Exception {
        CompletableFuture<Boolean> secondBegun = new CompletableFuture<>();
        CompletableFuture<Boolean> first = new CompletableFuture<>();
        var _ = scheduler.spawn(first::join);
        var _ = scheduler.spawn(() -> secondBegun.complete(true) && blockWithTheTurn());
        awaitHolder(Thread.State.WAITING);

        look(Watchdog.WEDGED_LOOKS);
        first.complete(true);
        secondBegun.get(60, TimeUnit.SECONDS);
        look(Watchdog.WEDGED_LOOKS);

        release.complete(true);
        assertThat(wedges).isEmpty();
    }

    private boolean blockWithTheTurn() {
        return release.join();
    }

    private void look(int times) {
        for (int look = 0; look < times; look++) {
            watchdog.look();
        }
    }

    private void awaitHolder(Thread.State state) throws Exception {
        assertThat(Soon.holds(
                        Duration.ofSeconds(60),
                        () -> scheduler.turns() > 0
                                && Stream.ofNullable(scheduler.holder())
                                        .anyMatch(holder -> holder.getState() == state)))
                .isTrue();
    }
}
