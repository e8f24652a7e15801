package almanac.client;

import static almanac.client.FakeCluster.PRICES;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class EditTurnsTest {
    /** The JDK hands replies over in the common pool, where callers may be waiting for the turns that those replies end. */
    @Test
    void callerThatWaitsInAForkJoinPoolLeavesItAbleToEndATurn() throws Exception {
        EditTurns turns = new EditTurns();
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
        for (int turn = 0; turn < EditTurns.AT_ONCE; turn++) {
            turns.await(PRICES, deadlineNanos);
        }
        ForkJoinPool pool = new ForkJoinPool(1);
        try {
            CountDownLatch begun = new CountDownLatch(1);
            Future<Boolean> gotTurn = pool.submit(() -> {
                begun.countDown();
                return turns.await(PRICES, deadlineNanos);
            });
            begun.await();
            pool.execute(() -> turns.end(PRICES));

            assertThat(gotTurn.get()).isTrue();
        } finally {
            pool.shutdownNow();
        }
    }
}
