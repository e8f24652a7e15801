package almanac.server.pointer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ProgressWatchTest {
    private static final List<String> VOTERS = List.of("a", "b", "c");

    @Test
    void groupThatKeepsElectingIsSlowAndNotStuck() throws InterruptedException {
        ProgressWatch watch = new ProgressWatch(new RaftSettings(1, 0, 0));
        for (int poll = 0; poll < 100; poll++) {
            Thread.sleep(2);
            assertThat(watch.isStuck(leaderless(poll / 5), false, 1)).isFalse();
        }

        PointerGroup.await("it is stuck", () -> watch.isStuck(leaderless(100), false, 1));
    }

    private static Census leaderless(long term) {
        return new Census(report("a", term), List.of(report("b", term)), List.of());
    }

    private static Report report(String id, long term) {
        Position start = Position.firstOf(2, 7);
        return new Report(
                id,
                VOTERS,
                VOTERS,
                Report.Phase.RUNNING,
                1,
                start,
                term,
                false,
                false,
                false,
                false,
                false,
                List.of(),
                0,
                0);
    }
}
