package almanac.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TurnsTest {
    @Test
    void callStartsOnlyWhenAnotherHasEndedHoweverItEnded() {
        Turns turns = new Turns(2);
        List<CompletableFuture<Integer>> started = new ArrayList<>();
        List<CompletableFuture<Integer>> results = new ArrayList<>();
        for (int call = 0; call < 5; call++) {
            results.add(turns.take(() -> {
                started.add(new CompletableFuture<>());
                return started.getLast();
            }));
        }
        assertThat(started).hasSize(2);
        started.get(1).completeExceptionally(new IllegalStateException());
        assertThat(started).hasSize(3);
        started.get(2).complete(7);
        assertThat(started).hasSize(4);
        assertThat(results.get(1)).isCompletedExceptionally();
        assertThat(results.get(2)).isCompletedWithValue(7);
    }
}
