package almanac.server.backup;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.server.identity.Rebuff;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class PatienceTest {
    private static final Optional<Rebuff> CLOSED = Optional.of(new Rebuff("It closes every connection", false));

    @Test
    void outageIsWaitedOutAndBrokenConnectionsOnlyForAnHour() {
        Patience patience = new Patience();
        patience.note(CLOSED, minutes(0));
        patience.note(Optional.empty(), minutes(1));
        patience.note(Optional.empty(), minutes(10_000));
        patience.note(CLOSED, minutes(10_001));
        patience.note(CLOSED, minutes(10_060));

        assertThatThrownBy(() -> patience.note(CLOSED, minutes(10_061))).hasMessageContaining("closes every");
    }

    private static long minutes(int count) {
        return Duration.ofMinutes(count).toNanos();
    }
}
