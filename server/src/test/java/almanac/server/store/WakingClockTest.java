package almanac.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WakingClockTest {
    private static final long MILLI = 1_000_000;

    private long now;
    private final WakingClock clock = new WakingClock(() -> now);

    @Test
    void keepsRealTimeWhileItsLoopRuns() {
        for (int tick = 0; tick < 100; tick++) {
            now += 50 * MILLI;
            clock.tick();
        }

        assertThat(clock.nanos()).isEqualTo(now);
        assertThat(clock.stillNanos()).isZero();
    }

    @Test
    void pauseCountsAsHalfASecondBeforeAndAfterTheLoopWakes() {
        now += 9000 * MILLI;
        assertThat(clock.nanos()).isEqualTo(500 * MILLI);

        clock.tick();
        now += 20 * MILLI;
        assertThat(clock.nanos()).isEqualTo(520 * MILLI);
        assertThat(clock.stillNanos()).isEqualTo(8500 * MILLI);
    }
}
