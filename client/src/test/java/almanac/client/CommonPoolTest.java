package almanac.client;

import static almanac.client.FakeCluster.PRICES;
import static almanac.client.FakeCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.client.FakeHttpNode.Answer;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Calls from a fork-join pool, and beside a common pool whose workers all wait. */
@Timeout(120)
class CommonPoolTest {
    private final FakeHttpNode node = new FakeHttpNode(request -> Answer.ok("{'version': 7}"));
    private final Almanac almanac = Almanac.connect(List.of(node.url()), "secret", ClientOptions.DEFAULT);
    private final ForkJoinPool withoutSpares = new ForkJoinPool(
            1, ForkJoinPool.defaultForkJoinWorkerThreadFactory, null, false, 0, 1, 1, null, 1, TimeUnit.MINUTES);

    @AfterEach
    void stop() {
        withoutSpares.shutdownNow();
        almanac.close();
        node.close();
    }

    @Test
    void editFromAPoolThatCanAddNoWorkerGetsItsOutcome() throws Exception {
        Future<Commit> saved = withoutSpares.submit(() -> almanac.table(PRICES).delete("k"));
        await(saved::isDone);
        assertThat(saved.get().version()).isEqualTo(7);
    }

    @Test
    void editFromAPoolThatCanAddNoWorkerWaitsItsTurn() throws Exception {
        EditTurns turns = new EditTurns();
        for (int turn = 0; turn < EditTurns.AT_ONCE; turn++) {
            turns.await(PRICES, System.nanoTime());
        }
        Future<Boolean> gotTurn = withoutSpares.submit(() -> turns.await(PRICES, System.nanoTime()));
        await(gotTurn::isDone);
        assertThat(gotTurn.get()).isFalse();
    }

    @Test
    void replyNeedsNoWorkerOfTheCommonPool() throws Exception {
        int workers = Math.max(
                ForkJoinPool.getCommonPoolParallelism(),
                ForkJoinPool.commonPool().getPoolSize());
        CountDownLatch busy = new CountDownLatch(ForkJoinPool.getCommonPoolParallelism());
        Semaphore ended = new Semaphore(0);
        try {
            for (int worker = 0; worker < workers; worker++) {
                ForkJoinPool.commonPool().execute(() -> {
                    busy.countDown();
                    ended.acquireUninterruptibly();
                });
            }
            busy.await();
            assertThat(almanac.table(PRICES).delete("k").version()).isEqualTo(7);
        } finally {
            ended.release(workers);
        }
    }
}
