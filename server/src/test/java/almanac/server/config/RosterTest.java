package almanac.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.Role;
import almanac.engine.port.Troubles;
import almanac.server.store.StoreCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RosterTest {
    @Test
    void unusableFileIsATroubleUntilItIsMended(@TempDir Path folder) throws IOException {
        NodeConfig node =
                new NodeConfig("node-1", List.of(Role.values()), URI.create("http://127.0.0.1:1"), "n", 2, 3, 4, 5, 6);
        ClusterConfig cluster = new ClusterConfig(folder, List.of(node), Map.of());
        Files.writeString(folder.resolve(ClusterConfig.FILE), "{");
        AtomicLong clockMillis = new AtomicLong();
        Troubles troubles = new Troubles(() -> clockMillis.addAndGet(Troubles.LASTING_MILLIS));
        try (Roster roster = new Roster(cluster, node.id())) {
            roster.follow(troubles, _ -> {});

            StoreCluster.await("it shows", () -> !troubles.lasting().isEmpty());
            assertThat(troubles.lasting().getFirst().error()).contains("cluster.json");
            assertThat(roster.current()).isEqualTo(cluster);
            cluster.write();
            StoreCluster.await("it has ended", () -> troubles.lasting().isEmpty());
        }
    }
}
