package almanac.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.admit.Budget;
import almanac.engine.admit.Charge;
import almanac.server.node.TaskScheduler;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CutOffWatchTest {
    @Test
    void writeThatIsGivenUpStaysChargedUntilItsWorkEnds() {
        Budget budget = new Budget(new TaskScheduler(1), "build-1", 1 << 20);
        Charge charge = budget.charge("acme", 5000);
        CompletableFuture<Reply> work = new CompletableFuture<>();
        CutOffWatch watch = new CutOffWatch(work, () -> charge, () -> true, "build-1");
        // As an exchange does once its reply has left.
        var _ = watch.reply.whenComplete((_, _) -> charge.close());

        for (long millis = 0; millis <= Relay.GIVE_UP_MILLIS; millis += Relay.CHECK_MILLIS) {
            watch.check();
        }

        assertThat(watch.reply).isCompletedExceptionally();
        assertThat(budget.usedBytes()).isEqualTo(5000);
        work.completeExceptionally(new IllegalStateException());
        assertThat(budget.usedBytes()).isZero();
    }
}
