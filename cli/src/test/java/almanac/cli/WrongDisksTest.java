package almanac.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.cli.cluster.FreePorts;
import almanac.cli.cluster.LocalCluster;
import almanac.client.Almanac;
import almanac.client.Csv;
import almanac.client.Table;
import almanac.engine.core.Role;
import almanac.reference.KnownBug;
import almanac.server.config.ClusterConfig;
import almanac.server.config.ClusterFiles;
import almanac.server.config.NodeConfig;
import almanac.server.pointer.PointerService;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator's mistakes with the disk of a pointer node, beside a store whose cleaner runs every second. */
class WrongDisksTest {
    @TempDir
    Path home;

    private LocalCluster cluster;
    private NodeConfig pointer;

    @BeforeEach
    void start() throws Exception {
        ClusterConfig config = ClusterFiles.create(
                home.resolve("cluster"),
                List.of(
                        new ClusterFiles.Member("127.0.0.1", List.of(Role.STORE, Role.COMMIT, Role.BUILD, Role.SERVE)),
                        new ClusterFiles.Member("127.0.0.1", List.of(Role.POINTER))),
                FreePorts.find(),
                Map.of("history_seconds", "5"));
        pointer = config.nodes().getLast();
        PointerService.format(config, pointer);
        cluster = LocalCluster.open(config.folder());
        cluster.up();
    }

    @AfterEach
    void stop() throws Exception {
        cluster.retire();
    }

    @Test
    void formattedOrOldPointerDiskIsRefusedUntilTheRealOneIsBack() throws Exception {
        ClusterConfig config = cluster.config();
        Almanac admin = Almanac.connect(List.of(config.nodes().getFirst().url()), config.adminToken());
        admin.createTenant("acme");
        Table prices = admin.table("acme/prices");
        prices.replace(Csv.of("sku,price\na,1\n"));
        FrozenFormatsTest.copy(disk(), home.resolve("old"));
        long version = prices.put("a", Map.of("price", "2")).version();

        swapDisk("real", "old");
        assertThatThrownBy(cluster::up).hasMessageContaining("is older than what the store of node");

        cluster.killAll();
        Files.move(disk(), home.resolve("old"));
        PointerService.format(config, pointer);
        assertThatThrownBy(cluster::up).hasMessageContaining("newly formatted");

        swapDisk("formatted", "real");
        cluster.up();
        assertThat(prices.get("a").row()).contains(Map.of("sku", "a", "price", "2"));
        assertThat(prices.put("a", Map.of("price", "3")).version()).isEqualTo(version + 1);
    }

    @Test
    @KnownBug("upkeep-known11")
    void clusterWhoseEveryDiskWasRolledBackIsRefused() throws Exception {
        ClusterConfig config = cluster.config();
        cluster.killAll();
        for (NodeConfig node : config.nodes()) {
            FrozenFormatsTest.copy(config.folderOf(node), home.resolve("old-" + node.id()));
        }
        cluster.up();
        Almanac.connect(List.of(config.nodes().getFirst().url()), config.adminToken())
                .createTenant("acme");

        cluster.killAll();
        for (NodeConfig node : config.nodes()) {
            Files.move(config.folderOf(node), home.resolve("real-" + node.id()));
            Files.move(home.resolve("old-" + node.id()), config.folderOf(node));
        }
        assertThatThrownBy(cluster::up).hasMessageContaining("older");
    }

    private void swapDisk(String out, String in) throws IOException, InterruptedException {
        cluster.kill(pointer.id());
        Files.move(disk(), home.resolve(out));
        Files.move(home.resolve(in), disk());
    }

    private Path disk() {
        return cluster.config().folderOf(pointer).resolve("pointer");
    }
}
