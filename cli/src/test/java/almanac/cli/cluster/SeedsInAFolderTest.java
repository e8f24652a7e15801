package almanac.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Membership;
import almanac.engine.core.Role;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SeedsInAFolderTest {
    @Test
    void seedOfAnotherHostLeavesAStoppedClusterLocalAndDown(@TempDir Path dir) throws IOException {
        int port = FreePorts.find();
        NodeConfig seed = NodeConfig.of(node("joined", "127.0.0.2", port + 10).entry());
        new ClusterConfig(dir, List.of(node("own", "127.0.0.1", port), seed), Map.of()).write();

        assertThat(LocalCluster.open(dir).isOnThisMachine()).isTrue();
        assertThat(LocalCluster.open(dir).isDown()).isTrue();
    }

    @Test
    void endOfASecondRemovalDoesNotBringTheFirstBack(@TempDir Path dir) throws IOException {
        List<NodeConfig> nodes =
                List.of(node("a", "127.0.0.1", 10), node("b", "127.0.0.1", 20), node("stays", "127.0.0.1", 30));
        ClusterConfig file = new ClusterConfig(dir, nodes, Map.of());
        file.write();
        List<Membership.Entry> entries = nodes.stream()
                .map(NodeConfig::entry)
                .map(entry -> entry.id().equals("stays") ? entry : entry.in(Membership.State.LEAVING))
                .toList();
        Membership members = new Membership(1, entries, List.of("stays"), file.stores(), List.of());

        LocalCluster.open(dir).forget("a", members);
        LocalCluster.open(dir).forget("b", members);

        assertThat(LocalCluster.open(dir).config().nodes()).map(NodeConfig::id).containsExactly("stays");
    }

    private static NodeConfig node(String id, String host, int port) {
        return new NodeConfig(
                id,
                List.of(Role.values()),
                URI.create("http://" + host + ":" + port),
                id,
                port + 1,
                port + 2,
                port + 3,
                port + 4,
                port + 5);
    }
}
