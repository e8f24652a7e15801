package almanac.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.core.Role;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NodeLaunchTest {
    private static final ClusterConfig CLUSTER =
            new ClusterConfig(Path.of("/cluster"), Layout.standard(7400).nodes(), Map.of());

    @Test
    void onlyBuildersYieldTheProcessor() {
        NodeLaunch large = new NodeLaunch(32, 256 << 10, Map.of());
        assertThat(command(large, "build-1")).contains("-XX:+UseZGC", "-Xmx32768m");
        assertThat(command(large, "serve-1")).contains("-XX:+UseZGC", "-XX:+AlwaysPreTouch");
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
        assertThat(command(small, "serve-1")).doesNotContain("-XX:+AlwaysPreTouch");
    }

    @Test
    void nodesWithoutRowsInlineLessWhereCoresAreScarce() {
        String less = "-XX:FreqInlineSize=50";
        NodeLaunch tight = new NodeLaunch(8, 64 << 10, Map.of());
        NodeLaunch ample = new NodeLaunch(32, 64 << 10, Map.of());
        assertThat(command(tight, "commit-1")).contains(less);
        assertThat(command(tight, "serve-1")).doesNotContain(less);
        assertThat(command(tight, "build-1")).doesNotContain(less);
        assertThat(command(ample, "commit-1")).doesNotContain(less);
    }

    @Test
    void compilersGoByANodesShareOfTheMachine() {
        String few = "-XX:CICompilerCount=3";
        NodeLaunch shared = new NodeLaunch(16, 64 << 10, Map.of());
        assertThat(command(shared, "serve-1")).contains(few);
        assertThat(command(shared, "build-1")).doesNotContain(few);
        assertThat(command(new NodeLaunch(256, 64 << 10, Map.of()), "serve-1")).doesNotContain(few);
    }

    @Test
    void escapeAnalysisIsOffWhereItCanCrashANode() {
        assertThat(Stream.of("25", "25.0.3", "25.0.4", "26.0.1", "26.0.2", "27")
                        .filter(java -> NodeLaunch.mayCrashInEscapeAnalysis(Runtime.Version.parse(java))))
                .containsExactly("25", "25.0.3", "26.0.1");
        assertThat(command(new NodeLaunch(32, 64 << 10, Map.of()), "serve-1").contains("-XX:-DoEscapeAnalysis"))
                .isEqualTo(NodeLaunch.mayCrashInEscapeAnalysis(Runtime.version()));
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
    void aCollectorThatIsSetForAllJavaProgramsLeavesANodeWithOne() {
        for (String variable : List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS")) {
            assertThat(command(new NodeLaunch(32, 64 << 10, Map.of(variable, "-Xss2m -XX:+UseG1GC")), "serve-1"))
                    .containsSubsequence("-XX:-UseG1GC", "-XX:+UseZGC");
        }
        assertThat(command(new NodeLaunch(32, 64 << 10, Map.of("_JAVA_OPTIONS", "-XX:+UseG1GC")), "serve-1"))
                .doesNotContain("-XX:+UseZGC");
    }

    @Test
    void onSeparateMachinesHeapsAreTouchedAtTheStartUnlessTheOperatorSizesThem() {
        NodeConfig committer = new NodeConfig(
                "commit-1",
                List.of(Role.COMMIT),
                URI.create("http://work1:7400"),
                "commit-1",
                null,
                null,
                null,
                null,
                null);
        ClusterConfig spread = new ClusterConfig(
                Path.of("/cluster"),
                Stream.concat(CLUSTER.nodes().stream().filter(node -> !node.has(Role.COMMIT)), Stream.of(committer))
                        .toList(),
                Map.of());
        NodeLaunch launch = new NodeLaunch(4, 16 << 10, Map.of());
        assertThat(launch.command(spread, committer))
                .containsSubsequence("-Xms128m", "-Xms2048m", "-XX:+AlwaysPreTouch");
        assertThat(new NodeLaunch(32, 32 << 10, Map.of()).command(spread, spread.node("build-1")))
                .containsSubsequence("-Xms2048m", "-XX:+AlwaysPreTouch");
        assertThat(command(new NodeLaunch(32, 128 << 10, Map.of()), "commit-1")).doesNotContain("-XX:+AlwaysPreTouch");
        assertThat(new NodeLaunch(4, 16 << 10, Map.of("ALMANAC_JAVA_OPTIONS", "-Xmx1g")).command(spread, committer))
                .doesNotContain("-Xms2048m");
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
