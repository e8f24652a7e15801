package almanac.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Recovered;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class RepeatedJumpsTest {
    private static final long HOUR_MILLIS = 3_600_000;

    @Test
    void recoveryPassesTheVersionsOfAForcedStartThatFollowedItsBackup() {
        long backedUpMillis = 1_800_000_000_000L;
        long backedUp = Recovered.above(0, backedUpMillis - HOUR_MILLIS).version();
        long forced = backedUp;
        for (int start = 0; start < 3; start++) {
            forced = Recovered.above(forced + 1_000_000, backedUpMillis + HOUR_MILLIS)
                    .version();
        }

        long recovered = VersionJump.choose(
                backedUpMillis + 2 * HOUR_MILLIS,
                new VersionJump.Known(backedUpMillis, backedUp),
                OptionalLong.empty());

        assertThat(recovered).isGreaterThan(forced + 100);
    }
}
