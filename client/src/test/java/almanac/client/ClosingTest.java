package almanac.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ClosingTest extends FakeCluster {
    /** A container closes the client's class loader next, so a thread that is still at work can load no more. */
    @Test
    void closeReturnsOnlyOnceTheThreadOfLookupsHasEnded() {
        lookups = almanac.openLookups(PATIENT);
        CompletableFuture<Thread> atWork = new CompletableFuture<>();
        CompletableFuture<Boolean> mayGoOn = new CompletableFuture<>();
        copies.forEach(FakeCopy::freeze);
        var unused = lookups.getAllAsync(List.of(query("k")), (rows, index) -> {
            atWork.complete(Thread.currentThread());
            mayGoOn.completeOnTimeout(true, 5, TimeUnit.SECONDS).join();
        });
        copies.forEach(FakeCopy::revive);
        Thread thread = atWork.join();

        almanac.close();

        boolean isAlive = thread.isAlive();
        mayGoOn.complete(true);
        assertThat(isAlive).as("%s runs on", thread.getName()).isFalse();
    }
}
