package almanac.server.resp;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.admit.Budget;
import almanac.server.node.TaskScheduler;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class RepliesTest {
    @Test
    void commandWhoseConnectionHasEndedStaysChargedUntilItsWorkEnds() {
        Budget budget = new Budget(new TaskScheduler(1), "serve-1", 1 << 20);
        Replies replies = new Replies(new EmbeddedChannel(), new RespWriter(), new Outbox());
        CompletableFuture<BooleanSupplier> answered = new CompletableFuture<>();
        CompletableFuture<BooleanSupplier> failed = new CompletableFuture<>();
        replies.reserve(
                new Replies.Slot(),
                new Session.Later(answered, 1, false, budget.charge("acme", 5000)),
                1,
                /* inOrder= */ true);
        replies.reserve(
                new Replies.Slot(),
                new Session.Later(failed, 1, false, budget.charge("acme", 300)),
                1,
                /* inOrder= */ true);

        replies.discard();

        assertThat(budget.usedBytes()).isEqualTo(5300);
        answered.complete(() -> false);
        assertThat(budget.usedBytes()).isEqualTo(300);
        failed.completeExceptionally(new IllegalStateException());
        assertThat(budget.usedBytes()).isZero();
    }
}
