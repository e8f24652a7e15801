package almanac.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class LocalClockTest {
    private static final long HOUR = Duration.ofHours(1).toMillis();

    private long steady = 7;
    private long wall = 1000 * HOUR;
    private long pauseBeforeNextWall;
    private final LocalClock clock = new LocalClock(() -> steady, this::readWall);

    @Test
    void suspensionCountsAlsoAfterTheTimeOfDayWasSetBack() {
        long start = clock.millis();
        wall += 25 * HOUR;
        assertThat(clock.millis() - start).isEqualTo(25 * HOUR);

        wall -= 3 * HOUR;
        assertThat(clock.millis() - start).isEqualTo(25 * HOUR);

        wall += HOUR;
        assertThat(clock.millis() - start).isEqualTo(26 * HOUR);
    }

    @Test
    void pauseBetweenTwoReadingsCountsOnce() {
        long start = clock.millis();
        pauseBeforeNextWall = HOUR;

        assertThat(clock.millis() - start).isEqualTo(HOUR);
        assertThat(clock.millis() - start).isEqualTo(HOUR);
    }

    private long readWall() {
        steady += pauseBeforeNextWall;
        wall += pauseBeforeNextWall;
        pauseBeforeNextWall = 0;
        return wall;
    }
}
