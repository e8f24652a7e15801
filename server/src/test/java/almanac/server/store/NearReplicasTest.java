package almanac.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NearReplicasTest {
    private static final List<String> ZONES = List.of("a", "b", "c");

    @Test
    void everyObjectIsFirstAskedOfTheCallersZone(@TempDir Path folder) {
        try (StoreCluster cluster = new StoreCluster(folder, 6, Map.of())) {
            List<NodeConfig> nodes = IntStream.range(0, 6)
                    .mapToObj(index -> cluster.config().nodes().get(index).in(ZONES.get(index % 3), null))
                    .toList();
            ClusterConfig zoned = new ClusterConfig(folder, nodes, Map.of());
            for (String zone : ZONES) {
                Placement placement = new Placement(zoned, new Placement(zoned, null, zone));
                for (int object = 0; object < 100; object++) {
                    Replica first = new Search(placement, "base/" + object).next(_ -> true);

                    assertThat(first.node().zone()).isEqualTo(zone);
                    assertThat(placement.holders("base/" + object)).contains(first);
                }
            }
        }
    }
}
