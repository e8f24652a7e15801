package almanac.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Horizon;
import almanac.server.config.ClusterConfig;
import almanac.server.node.OperatorMap;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ContentsTest {
    private static final String HORIZON = Horizon.FAMILY.key("");

    @Test
    void quietClusterDiffersByItsTimeAlone() {
        byte[] saved = contents(10, 1000, 0).lasting(Set.of()).get(HORIZON);

        assertThat(contents(11, 31_000, 0).lasting(Set.of()).get(HORIZON)).isNotEqualTo(saved);
        assertThat(contents(11, 1000, 5).lasting(Set.of()).get(HORIZON)).isEqualTo(saved);
    }

    @Test
    void purgeIsAssumedOnceItsRecordMayHaveComeAndGone() {
        Contents saved = contents(10, 1000, 0);

        assertThat(contents(90, 31_000, 10).mayHavePurgedSince(saved)).isFalse();
        assertThat(contents(90, 31_000, 11).mayHavePurgedSince(saved)).isTrue();
    }

    private static Contents contents(long revision, long elapsedMillis, long expiredBefore) {
        Horizon.Window window = new Horizon.Window(expiredBefore, List.of());
        Horizon horizon = new Horizon(elapsedMillis, window, window, window, window, window);
        return new Contents(
                new ClusterConfig(Path.of(""), List.of(), Map.of()),
                new OperatorMap.Records(
                        revision,
                        new TreeMap<>(Map.of(HORIZON, Horizon.FAMILY.encoder().apply(horizon)))));
    }
}
