package almanac.engine.admit;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.AlmanacException;
import org.junit.jupiter.api.Test;

class SheddingTest {
    private long nowMillis;
    private final Shedding shedding = new Shedding(256, () -> nowMillis);

    @Test
    void patientClientsAndAFewThatGiveUpMeetNoLimit() {
        for (int edit = 0; edit < 100_000; edit++) {
            pass(edit % 500 == 0);
        }

        assertThat(taken("acme", 20_000)).isEqualTo(20_000);
    }

    @Test
    void stormOfEditsThatAreGivenUpNarrowsItButShutsNoOtherTenantOut() {
        for (int edit = 0; edit < 1000; edit++) {
            pass(true);
        }

        assertThat(taken("acme", 1000)).isEqualTo(256);
        assertThat(taken("other", 1000)).isBetween(64, 256);
    }

    @Test
    void manyInHandAreAStrainOnlyOnceOneIsGivenUp() {
        assertThat(taken("acme", 1000)).isEqualTo(1000);
        assertThat(shedding.isStrained()).isFalse();
        pass(true);
        assertThat(shedding.isStrained()).isTrue();
    }

    @Test
    void answersWidenItAgain() {
        for (int edit = 0; edit < 21_000; edit++) {
            pass(edit < 1000);
        }

        assertThat(shedding.isStrained()).isFalse();
        assertThat(taken("acme", 20_000)).isEqualTo(20_000);
    }

    @Test
    void calmOpensItWide() {
        for (int edit = 0; edit < 1000; edit++) {
            pass(true);
        }
        nowMillis += 11_000;

        assertThat(taken("acme", 100_000)).isEqualTo(100_000);
    }

    private void pass(boolean isGivenUp) {
        shedding.begin("acme");
        shedding.end("acme", isGivenUp);
    }

    private int taken(String tenant, int offered) {
        for (int edit = 0; edit < offered; edit++) {
            try {
                shedding.begin(tenant);
            } catch (AlmanacException refused) {
                assertThat(Budget.isOverload(refused)).isTrue();
                return edit;
            }
        }
        return offered;
    }
}
