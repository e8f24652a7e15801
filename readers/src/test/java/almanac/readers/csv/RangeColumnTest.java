package almanac.readers.csv;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.reference.KnownBug;
import org.junit.jupiter.api.Test;

class RangeColumnTest {
    private final RangeColumn scores = new RangeColumn("score");

    @Test
    void oneHostAmongNetworksMakesNoScoreACountOfAddresses() {
        for (int network = 0; network < 100; network++) {
            scores.add("10.1." + network + ".0/24", "8", network + 2);
        }
        scores.add("192.0.2.16", "8", 102);

        assertThat(scores.doubt()).isNull();
    }

    @Test
    @KnownBug("lone-host-taken-for-a-range")
    void oneHostAloneMakesNoScoreACountOfAddresses() {
        scores.add("192.0.2.16", "8", 2);

        assertThat(scores.doubt()).isNull();
    }
}
