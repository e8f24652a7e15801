package almanac.readers.parse;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;

class RankedLaneTest {
    @Test
    void lowestRankGoesFirstAndTheOldestStillGetsTurns() {
        Deque<Runnable> thread = new ArrayDeque<>();
        RankedLane lane = new RankedLane(thread::add);
        List<String> order = new ArrayList<>();
        for (int chunk = 0; chunk < 3; chunk++) {
            lane.at(() -> 2).execute(() -> order.add("L"));
        }
        for (int chunk = 0; chunk < 10; chunk++) {
            lane.at(() -> 1).execute(() -> order.add("s"));
        }
        thread.forEach(Runnable::run);
        assertThat(String.join("", order)).isEqualTo("sssssssLsssLL");
    }
}
