package almanac.server.backup;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.core.Role;
import almanac.engine.port.PointerStore;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import almanac.server.pointer.PointerService;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecoveredMapTest {
    @Test
    void formattingByHabitDoesNotEraseIt(@TempDir Path folder) {
        NodeConfig node = new NodeConfig(
                "p", List.of(Role.POINTER), URI.create("http://127.0.0.1:1"), "p", null, null, null, 2, 3);
        ClusterConfig cluster = new ClusterConfig(folder, List.of(node), Map.of());
        PointerService.format(cluster, node, new PointerStore.Changes(100, true, List.of()));
        assertThatThrownBy(() -> PointerService.format(cluster, node)).hasMessageContaining("already holds data");
    }
}
