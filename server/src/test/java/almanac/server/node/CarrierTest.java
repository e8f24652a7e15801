package almanac.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

@SuppressWarnings("ThreadPriorityCheck") // On one carrier, a yield lets exactly the next thread run.
class CarrierTest {
    @Test
    void pinnedThreadKeepsItsCarrierWhereItWouldOtherwiseGiveWay() {
        Carrier carrier = Carrier.named("carrier");
        AtomicBoolean hasOtherRun = new AtomicBoolean();

        List<Boolean> seen = CompletableFuture.supplyAsync(
                        () -> {
                            carrier.virtualThreads()
                                    .newThread(() -> hasOtherRun.set(true))
                                    .start();
                            carrier.pin();
                            Thread.yield();
                            boolean whilePinned = hasOtherRun.get();
                            carrier.unpin();
                            Thread.yield();
                            return List.of(whilePinned, hasOtherRun.get());
                        },
                        work -> carrier.virtualThreads().newThread(work).start())
                .join();

        assertThat(seen).containsExactly(false, true);
    }
}
