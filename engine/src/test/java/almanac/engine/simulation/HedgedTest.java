package almanac.engine.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.ErrorCode;
import almanac.engine.task.Hedged;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class HedgedTest {
    private final List<CompletableFuture<String>> asked = new ArrayList<>();

    @Test
    void theNextIsAskedAfterSilenceOrAFailureAndALateFirstReplyStillCounts() {
        World.run(1, life -> {
            CompletableFuture<String> first = hedged(life, 4);
            life.sleep(9);
            assertThat(asked).hasSize(1);
            life.sleep(2);
            assertThat(asked).hasSize(2);
            asked.get(1).completeExceptionally(ErrorCode.UNAVAILABLE.because("down"));
            assertThat(asked).hasSize(3);

            asked.getFirst().complete("late");
            life.sleep(100);
            assertThat(first).isCompletedWithValue("late");
            assertThat(asked).hasSize(3);
        });
    }

    @Test
    void itFailsOnlyOnceAllHave() {
        World.run(1, life -> {
            CompletableFuture<String> first = hedged(life, 2);
            life.sleep(11);
            asked.get(1).completeExceptionally(ErrorCode.UNAVAILABLE.because("second"));
            assertThat(first).isNotDone();

            asked.getFirst().completeExceptionally(ErrorCode.UNAVAILABLE.because("first"));
            assertThat(first.exceptionNow()).hasMessageContaining("first");
        });
    }

    @Test
    void aFinalFailureOrACallerThatGivesUpEndsTheAsking() {
        World.run(1, life -> {
            CompletableFuture<String> refused = hedged(life, 3);
            asked.getFirst().completeExceptionally(new IllegalStateException("final"));
            hedged(life, 3).cancel(false);
            life.sleep(100);

            assertThat(refused.exceptionNow()).hasMessage("final");
            assertThat(asked).hasSize(2);
        });
    }

    private CompletableFuture<String> hedged(Life life, int candidates) {
        return Hedged.first(
                life,
                List.of(1, 2, 3, 4).subList(0, candidates),
                10,
                _ -> {
                    asked.add(new CompletableFuture<>());
                    return asked.getLast();
                },
                IllegalStateException.class::isInstance);
    }
}
