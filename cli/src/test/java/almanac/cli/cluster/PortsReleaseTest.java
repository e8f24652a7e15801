package almanac.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.RepeatedTest;

class PortsReleaseTest {
    @RepeatedTest(60)
    void moreTestsThanThereAreBlocksEachGetOne() {
        assertThat(FreePorts.find()).isBetween(10_000, 19_999);
    }
}
