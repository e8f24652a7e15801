package almanac.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class VersionJumpTest {
    private static final long BACKUP_MILLIS =
            Instant.parse("2027-01-05T02:00:00Z").toEpochMilli();
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
    private static final long COMMITS_IN_A_DAY = 10_000 * DAY_MILLIS / 1000;

    @Test
    void aSecondRecoveryPassesTheFirstWithoutKnowingOfIt() {
        long first = VersionJump.choose(BACKUP_MILLIS + DAY_MILLIS, BACKUP_MILLIS, 500);
        long second = VersionJump.choose(BACKUP_MILLIS + 2 * DAY_MILLIS, BACKUP_MILLIS, 500);
        assertThat(first).isGreaterThan(500 + COMMITS_IN_A_DAY);
        assertThat(second).isGreaterThan(first + COMMITS_IN_A_DAY);
    }

    @Test
    void aClockThatWasSetBackStillPassesAllThatIsKnown() {
        long first = VersionJump.choose(BACKUP_MILLIS + DAY_MILLIS, BACKUP_MILLIS, 500);
        assertThat(VersionJump.choose(0, BACKUP_MILLIS, 500)).isGreaterThan(500 + 1000 * COMMITS_IN_A_DAY);
        assertThat(VersionJump.choose(0, BACKUP_MILLIS, first)).isGreaterThan(first + 1000 * COMMITS_IN_A_DAY);
    }

    @Test
    void aClockFarAheadIsRefused() {
        long farAhead = Instant.parse("2300-01-01T00:00:00Z").toEpochMilli();
        assertThatThrownBy(() -> VersionJump.choose(farAhead, BACKUP_MILLIS, 500))
                .hasMessageContaining("clock");
    }
}
