package almanac.server.pointer;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.server.config.ClusterConfig;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.ratis.util.TimeDuration;
import org.junit.jupiter.api.Test;

class RaftSettingsTest {
    private static final ClusterConfig DEFAULTS = new ClusterConfig(Path.of("unused"), List.of(), Map.of());

    @Test
    void logAndFeedShrinkWithASmallHeapAndStopGrowingWithALargeOne() {
        RaftSettings small = RaftSettings.of(DEFAULTS, 256 << 20);
        RaftSettings large = RaftSettings.of(DEFAULTS, 8L << 30);

        assertThat(small.snapshotBytes()).isEqualTo(8 << 20);
        assertThat(small.ringBytes()).isEqualTo(8 << 20);
        assertThat(large.snapshotBytes()).isEqualTo(32 << 20);
        assertThat(large.ringBytes()).isEqualTo(64 << 20);
    }

    @Test
    void ratisKeepsItsLongestTimeoutWhereRatisTimersSetsIt() throws ReflectiveOperationException {
        Class<?> properties = Class.forName("org.apache.ratis.server.impl.DivisionPropertiesImpl");

        assertThat(properties.getDeclaredField("rpcTimeoutMax").getType()).isEqualTo(TimeDuration.class);
    }
}
