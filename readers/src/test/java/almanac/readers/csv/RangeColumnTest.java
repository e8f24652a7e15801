package almanac.readers.csv;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.reference.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    void oneHostAloneMakesNoScoreACountOfAddresses() {
        scores.add("192.0.2.16", "8", 2);

        assertThat(scores.doubt()).isNull();
    }

    @Test
    void oneRangeIsDoubtedIfItIsAWholeBlockOrItsColumnSaysSo() {
        RangeColumn sizes = new RangeColumn("pool_size");
        sizes.add("192.0.2.16", "8", 2);
        scores.add("192.0.2.0", "256", 2);

        assertThat(sizes.doubt()).isNotNull();
        assertThat(scores.doubt()).isNotNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"255.255.255.224", "/27"})
    void maskOrSlashIsNoScore(String cell) {
        scores.add("192.0.2.32", cell, 2);

        assertThat(scores.doubt()).isNotNull();
    }

    /** The same cells are the network 10.0.0.64/26, which {@code RangeFilesTest} demands to be doubted. */
    @Test
    @KnownBug("lone-host-taken-for-a-range")
    void oneHostIsTakenThoughItsScoreWouldFitAsALength() {
        scores.add("10.0.0.64", "26", 2);

        assertThat(scores.doubt()).isNull();
    }

    /** The same bytes are the two ends of links between routers. */
    @Test
    @KnownBug("ranges-that-look-like-hosts")
    void rangesOfTwoAddressesAreDoubted() {
        RangeColumn ends = new RangeColumn("b");
        for (int first = 0; first < 100; first += 2) {
            ends.add("192.0.2." + first, "192.0.2." + (first + 1), first + 2);
        }

        assertThat(ends.doubt()).isNotNull();
    }
}
