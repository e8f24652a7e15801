package almanac.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.server.config.ClusterConfig;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NodeLaunchTest {
    private static final ClusterConfig CLUSTER =
            new ClusterConfig(Path.of("/cluster"), Layout.standard(7400).nodes(), Map.of());

    @Test
    void onlyBuildersYieldTheProcessor() {
        NodeLaunch large = new NodeLaunch(32, 256 << 10, Map.of());
        assertThat(command(large, "build-1")).contains("nice", "-XX:+UseZGC", "-Xmx32768m");
        assertThat(command(large, "serve-1")).contains("-XX:+UseZGC").doesNotContain("nice");
    }

    @Test
    void theDefaultClustersHeapsFitASmallMachine() {
        NodeLaunch small = new NodeLaunch(2, 8 << 10, Map.of());
        long megabytes = CLUSTER.nodes().stream()
                .flatMap(node -> command(small, node.id()).stream())
                .filter(word -> word.startsWith("-Xmx"))
                .mapToLong(word -> Long.parseLong(word.replaceAll("\\D", "")))
                .sum();
        assertThat(megabytes).isLessThan(8 << 10);
        assertThat(command(small, "serve-1")).contains("-XX:+UseSerialGC");
        assertThat(command(small, "build-1")).doesNotContain("nice");
    }

    @Test
    void theOperatorsOptionsWin() {
        NodeLaunch launch = new NodeLaunch(
                32,
                64 << 10,
                Map.of("ALMANAC_JAVA_OPTIONS", " -Xmx1g", "ALMANAC_BUILD_JAVA_OPTIONS", "-Xmx2g -XX:+UseG1GC"));
        assertThat(command(launch, "build-1"))
                .containsSubsequence("-Xmx16384m", "-Xmx1g", "-Xmx2g")
                .doesNotContain("-XX:+UseZGC");
        assertThat(command(launch, "serve-1")).contains("-Xmx1g").doesNotContain("-Xmx2g");
    }

    @Test
    void sixtyServingNodesFitTheClustersPortsAndAHundredAreRefused() {
        assertThat(new Layout(7400, 60, 3, 2, 2, Map.of(), null).nodes())
                .hasSize(70)
                .allMatch(node -> node.url().getPort() < 7600);
        assertThatThrownBy(new Layout(7400, 100, 3, 2, 2, Map.of(), null)::nodes)
                .hasMessageContaining("7400 to 7599");
    }

    private static List<String> command(NodeLaunch launch, String id) {
        return launch.command(CLUSTER, CLUSTER.node(id));
    }
}
