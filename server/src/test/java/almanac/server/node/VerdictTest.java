package almanac.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.Role;
import almanac.engine.members.Wait;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import almanac.server.node.NodeStatus.Report;
import java.net.URI;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Three nodes that each have every role. */
class VerdictTest {
    private static final Report LEADER = report(true, "leader");
    private static final Report FOLLOWER = report(true, "follower");

    @Test
    void wholeClusterIsOk() {
        assertThat(verdict(Map.of("a", LEADER, "b", FOLLOWER, "c", FOLLOWER))).containsExactly("ok", List.of());
    }

    @Test
    void clusterThatLacksANodeOrWaitsIsDegraded() {
        assertThat(verdict(
                        Map.of("a", LEADER, "b", report(false, "follower")), new Wait(Wait.SPARES, "Add one.", true)))
                .containsExactly("degraded", List.of("b is not ready.", "c is down.", "Add one."));
    }

    @Test
    void clusterThatCannotWriteIsDownAndSaysThatFirst() {
        assertThat(verdict(Map.of("a", FOLLOWER)))
                .containsExactly(
                        "down",
                        List.of(
                                "The pointer service has no leader, so nothing can be written.",
                                "Too few store nodes are up, so writes fail.",
                                "b is down.",
                                "c is down."));
    }

    @Test
    void clusterIsDownOnceMostDisksStallThoughTheirNodesAnswer() {
        Report stalled = with(NodeStatus.DISK_STALLED, true);
        assertThat(verdict(Map.of("a", LEADER, "b", FOLLOWER, "c", stalled)))
                .containsExactly("degraded", List.of("The disk of c fails or hangs."));
        assertThat(verdict(Map.of("a", LEADER, "b", stalled, "c", stalled)).toString())
                .startsWith("[down")
                .contains("Too few pointer nodes have a disk", "Too few store nodes have a disk");
    }

    @Test
    void clusterIsDownOnceMostStoresHaveNoRoomForEdits() {
        Report full = with("store", Map.of("takes_edits", false, "has_room", false));
        assertThat(verdict(Map.of("a", LEADER, "b", FOLLOWER, "c", full))).startsWith("degraded");
        assertThat(verdict(Map.of("a", LEADER, "b", full, "c", full))).startsWith("down");
    }

    @Test
    void clusterIsDownOnceNoCommitterReachesBothServices() {
        Report withoutStore = with(NodeStatus.CUT_OFF_FROM, List.of("store"));
        Report withoutMap = with(NodeStatus.CUT_OFF_FROM, List.of("pointer service"));
        Map<String, Object> leading = new HashMap<>(LEADER.details());
        leading.putAll(withoutStore.details());
        Report leader = new Report(true, false, 0, 1, List.of(), leading);

        assertThat(verdict(Map.of("a", leader, "b", FOLLOWER, "c", withoutMap)))
                .containsExactly(
                        "degraded", List.of("a doesn't reach the store.", "c doesn't reach the pointer service."));
        assertThat(verdict(Map.of("a", leader, "b", withoutStore, "c", withoutMap)))
                .startsWith("down");
    }

    @Test
    void nodeThatIsCutOffStandsInForNoOther() {
        StandIns nodes = standIns(Map.of("a", LEADER, "b", with(NodeStatus.CUT_OFF_FROM, List.of("pointer service"))));
        NodeConfig builder = new NodeConfig(
                "a", List.of(Role.BUILD), URI.create("http://127.0.0.1:1"), "a", null, null, null, null, null);

        assertThat(nodes.connected()).containsExactly("a");
        assertThat(nodes.canSpare(builder, null)).isFalse();
    }

    @Test
    void nodeThatMissedARotationIsNamed() {
        Report returned = with("config", Map.of(NodeStatus.OLD_ADMIN_TOKEN, true));

        assertThat(verdict(Map.of("a", LEADER, "b", FOLLOWER, "c", returned)))
                .containsExactly("degraded", List.of("c missed a rotation. Copy admin.token to it."));
    }

    private static Report with(String field, Object value) {
        return new Report(true, false, 0, 1, List.of(), Map.of(field, value));
    }

    private static Collection<Object> verdict(Map<String, Report> reports, Wait... waits) {
        return new Verdict(standIns(reports), List.of(waits)).status().values();
    }

    private static StandIns standIns(Map<String, Report> reports) {
        List<NodeConfig> nodes = Stream.of("a", "b", "c")
                .map(id ->
                        new NodeConfig(id, List.of(Role.values()), URI.create("http://127.0.0.1:1"), id, 2, 3, 4, 5, 6))
                .toList();
        return new StandIns(new ClusterConfig(Path.of(""), nodes, Map.of()), reports);
    }

    private static Report report(boolean ready, String role) {
        return new Report(
                ready,
                false,
                0,
                1,
                List.of(),
                Map.of("pointer", Map.of("role", role, "voters", List.of("a", "b", "c"))));
    }
}
