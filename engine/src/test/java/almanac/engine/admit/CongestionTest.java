package almanac.engine.admit;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.AlmanacException;
import org.junit.jupiter.api.Test;

class CongestionTest {
    private long nowMillis;
    private int waiting;
    private final Congestion congestion = new Congestion(() -> nowMillis);

    @Test
    void editsBeyondWhatIsSavedWaitHalfASecondOrNotAtAll() {
        assertThat(refusedIn(10_000, 20, 10)).isBetween(90_000, 100_000);

        assertThat(waiting).isBetween(4900, 5000);
        assertThat(taken("quiet", 10)).isEqualTo(10);
    }

    @Test
    void limitEndsWithTheOverload() {
        refusedIn(10_000, 20, 10);
        refusedIn(3000, 1, 10);

        assertThat(taken("acme", 20_000)).isEqualTo(20_000);
    }

    @Test
    void electionIsNoCongestion() {
        assertThat(refusedIn(4600, 10, 20) + refusedIn(900, 10, 0) + refusedIn(4000, 10, 20))
                .isZero();
    }

    /** The rates are for each millisecond. */
    private int refusedIn(long millis, int sent, int saved) {
        int refused = 0;
        for (long endMillis = nowMillis + millis; nowMillis < endMillis; nowMillis++) {
            int taken = taken("acme", sent);
            refused += sent - taken;
            waiting += taken;
            for (int edit = 0; edit < saved && waiting > 0; edit++, waiting--) {
                congestion.end("acme");
            }
        }
        return refused;
    }

    private int taken(String tenant, int offered) {
        for (int edit = 0; edit < offered; edit++) {
            try {
                congestion.begin(tenant);
            } catch (AlmanacException refused) {
                assertThat(Budget.isOverload(refused)).isTrue();
                return edit;
            }
        }
        return offered;
    }
}
