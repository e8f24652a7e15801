package almanac.engine.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.admit.Budget;
import almanac.engine.admit.Charge;
import almanac.engine.core.AlmanacException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A connection that closes takes its charge with it, while its lookups may still be waiting for room. */
class AbandonedWorkTest {
    private static final int BUDGET_BYTES = 1 << 20;

    @Test
    void workWhoseChargeIsClosedIsRefusedAtOnce() {
        World.run(1, outside -> {
            Budget budget = new Budget(outside, "node", BUDGET_BYTES);
            Charge charge = budget.open("acme");
            charge.close();
            assertThatThrownBy(() -> charge.awaitInTurn(100)).isInstanceOf(AlmanacException.class);
            assertThat(outside.world.nowMillis()).isLessThan(100);
            assertThat(budget.usedBytes()).isZero();
        });
    }

    @Test
    void waitersStopWhenTheirChargeIsClosed() {
        World.run(1, outside -> {
            Budget budget = new Budget(outside, "node", BUDGET_BYTES);
            Charge charge = budget.open("acme");
            Charge other = budget.open("other");
            other.force(BUDGET_BYTES);
            List<CompletableFuture<Boolean>> waiters = Stream.generate(() -> outside.spawn(() -> {
                        charge.awaitInTurn(100);
                        return true;
                    }))
                    .limit(3)
                    .toList();
            outside.sleep(100);
            assertThat(waiters).noneMatch(CompletableFuture::isDone);
            charge.close();
            other.close();
            outside.sleep(100);
            assertThat(waiters).allMatch(CompletableFuture::isCompletedExceptionally);
            assertThat(budget.usedBytes()).isZero();
        });
    }
}
