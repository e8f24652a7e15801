package almanac.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Membership;
import almanac.engine.core.Role;
import almanac.server.config.ClusterConfig;
import almanac.server.config.ClusterFiles;
import almanac.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a command leaves in a cluster's folder for the next one. No node runs. */
class LeftoversOfCommandsTest {
    private final ClusterConfig file;

    LeftoversOfCommandsTest(@TempDir Path folder) throws IOException {
        file = ClusterFiles.create(
                folder, List.of(new ClusterFiles.Member("127.0.0.1", List.of(Role.values()))), 7000, Map.of());
    }

    @Test
    void rerunOfAJoinTakesUpTheEntryThatTheMapNeverGot() {
        Membership members = new Membership(
                0, List.of(file.nodes().getFirst().entry()), List.of("node-1"), file.stores(), List.of());
        ClusterFiles.Member joining = new ClusterFiles.Member("127.0.0.1", List.of(Role.SERVE));
        NodeConfig interrupted = ClusterFiles.next(file.beside(members), joining, null);

        NodeConfig again = ClusterFiles.next(file.plus(interrupted).beside(members), joining, null);

        assertThat(again.id()).isEqualTo(interrupted.id());
    }

    /** A node writes its pid over the old one, so as to need no free block. */
    @Test
    void downKeepsTheBlockThatAStartOnAFullDiskNeeds() throws Exception {
        Path pid =
                Files.createDirectories(file.folderOf(file.nodes().getFirst())).resolve("pid");
        Files.writeString(pid, "none\n");

        LocalCluster.open(file.folder()).down();

        assertThat(pid).isNotEmptyFile();
    }
}
