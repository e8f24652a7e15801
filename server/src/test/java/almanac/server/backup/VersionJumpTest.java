package almanac.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.server.backup.VersionJump.Known;
import java.time.Duration;
import java.time.Instant;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class VersionJumpTest {
    private static final long BACKUP_MILLIS =
            Instant.parse("2027-01-05T02:00:00Z").toEpochMilli();
    private static final Known BACKUP = new Known(BACKUP_MILLIS, 500);
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
    private static final long COMMITS_IN_A_YEAR = 365 * DAY_MILLIS;

    private final long first = choose(BACKUP_MILLIS + DAY_MILLIS, BACKUP);

    @Test
    void aSecondRecoveryPassesTheFirstWithoutKnowingOfIt() {
        assertThat(first).isGreaterThan(500 + COMMITS_IN_A_YEAR);
        assertThat(choose(BACKUP_MILLIS + 2 * DAY_MILLIS, BACKUP)).isGreaterThan(first + DAY_MILLIS);
    }

    @Test
    void aClockThatWasSetBackToAboutANotedRecoveryStillPassesAllThatFollowedIt() {
        for (long offsetMillis : new long[] {-DAY_MILLIS, 0, 1, 1000}) {
            assertThat(choose(BACKUP_MILLIS + DAY_MILLIS + offsetMillis, new Known(BACKUP_MILLIS, first)))
                    .isGreaterThan(first + COMMITS_IN_A_YEAR);
        }
    }

    @Test
    void aClockBeforeTheBackupIsRefusedUnlessTheOperatorSaysWhatToPass() {
        assertThatThrownBy(() -> choose(0, BACKUP)).hasMessageContainingAll("1970", "--above-version");
        assertThat(VersionJump.choose(0, BACKUP, OptionalLong.of(first))).isGreaterThan(first + COMMITS_IN_A_YEAR);
    }

    @Test
    void aClockOrVersionFarAheadIsRefused() {
        long farAhead = Instant.parse("2300-01-01T00:00:00Z").toEpochMilli();

        assertThatThrownBy(() -> choose(farAhead, BACKUP)).hasMessageContaining("clock");
        assertThatThrownBy(() -> VersionJump.choose(BACKUP_MILLIS, BACKUP, OptionalLong.of(Long.MAX_VALUE)))
                .hasMessageContaining("2^53");
    }

    private static long choose(long nowMillis, Known known) {
        return VersionJump.choose(nowMillis, known, OptionalLong.empty());
    }
}
