package almanac.server.store;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.port.MissingObjectException;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NearReplicasTest {
    private static final List<String> ZONES = List.of("a", "b", "c");

    @Test
    void everyObjectIsFirstAskedOfTheCallersZone(@TempDir Path folder) {
        try (StoreCluster cluster = new StoreCluster(folder, 6, Map.of())) {
            ClusterConfig zoned = inZones(cluster);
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

    @Test
    void aPreferenceOrdersOnlyTheHoldersThatAreEquallyNear(@TempDir Path folder) {
        try (StoreCluster cluster = new StoreCluster(folder, 6, Map.of())) {
            for (String zone : List.of("", "a")) {
                Placement placement = new Placement(inZones(cluster), null, zone);
                for (int object = 0; object < 100; object++) {
                    List<Replica> usual = placement.nearFirst("pack/" + object);
                    Search search = new Search(placement, "pack/" + object);

                    search.prefer(node -> -usual.indexOf(node));

                    List<Replica> asked = Stream.generate(() -> search.next(_ -> true))
                            .limit(6)
                            .toList();
                    assertThat(asked.stream().map(usual::indexOf))
                            .isEqualTo(zone.isEmpty() ? List.of(2, 1, 0, 3, 4, 5) : List.of(0, 2, 1, 3, 4, 5));
                    asked.subList(3, 6).forEach(other -> search.record(other, Wire.Found.NO));
                    search.record(asked.getFirst(), Wire.Found.NO);
                    assertThat(search.isProvenMissing()).isFalse();
                    search.record(asked.get(1), Wire.Found.NO);
                    assertThat(search.isProvenMissing()).isTrue();
                }
            }
        }
    }

    @Test
    void readWaitsForTheNearReplicaOfAFileThatExists(@TempDir Path folder) {
        try (StoreCluster cluster = new StoreCluster(folder, 6, Map.of())) {
            Placement placement = new Placement(inZones(cluster), null, "a");
            CompletableFuture<Wire.Found> arrives = new CompletableFuture<>();
            Iterator<CompletableFuture<Wire.Found>> answers = List.of(
                            completedFuture(Wire.Found.NO), completedFuture(Wire.Found.NO), arrives)
                    .iterator();
            NearReplicas near = new NearReplicas(
                    (_, _) -> answers.next(),
                    name -> name.equals("base/gone")
                            ? CompletableFuture.failedFuture(new MissingObjectException(name))
                            : completedFuture(true));

            assertThat(near.arrival(placement, "base/gone")).isNull();
            CompletableFuture<Void> arrival = near.arrival(placement, "base/new");
            assertThat(arrival).isNotDone();
            arrives.complete(Wire.Found.YES);
            arrival.join();
            assertThat(near.arrival(placement, "base/new")).isNull();
        }
    }

    private static ClusterConfig inZones(StoreCluster cluster) {
        List<NodeConfig> nodes = IntStream.range(0, 6)
                .mapToObj(index -> cluster.config().nodes().get(index).in(ZONES.get(index % 3), null))
                .toList();
        return new ClusterConfig(cluster.config().folder(), nodes, Map.of());
    }
}
