package almanac.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.Role;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import almanac.server.node.NodeStatus.Report;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The cluster has the nodes a, b and c. */
class StandInsTest {
    private static final Report SOUND = report(0, true);

    @ParameterizedTest
    @EnumSource(names = {"POINTER", "STORE"})
    void nodeThatIsSlowToAnswerIsSafeToStopOnlyIfTheOthersCanStandIn(Role role) {
        assertThat(safe(role, Map.of("c", SOUND))).isEmpty();
        assertThat(safe(role, Map.of("b", SOUND, "c", SOUND))).containsExactly("a");
    }

    @Test
    void lastHolderOfATableIsNotSafeToStopThoughItDoesNotAnswer() {
        assertThat(safe(Role.SERVE, Map.of("c", SOUND))).containsExactly("b", "c");
    }

    @Test
    void storeThatLacksObjectsIsTheOnlyOneSafeToStop() {
        assertThat(safe(Role.STORE, Map.of("a", SOUND, "b", SOUND, "c", report(1, false))))
                .containsExactly("c");
    }

    @Test
    void storeThatLacksOnlyRoomStandsInOnlyIfRepairsAreLeftAside() {
        Report full = new Report(false, false, 0, 1, List.of(), Map.of(StandIns.READY_BUT_FOR_ROOM, true));
        StandIns standIns = new StandIns(cluster(Role.STORE), Map.of("a", SOUND, "b", SOUND, "c", full));
        NodeConfig node = standIns.cluster().node("a");

        assertThat(standIns.canSpare(node, null)).isFalse();
        assertThat(standIns.canSpareButForRepairs(node, null)).isTrue();
    }

    @Test
    void storeIsWeakIfItLacksObjectsOrRoom() {
        Map<String, Report> reports = Map.of("a", SOUND, "b", report(1, true), "c", report(0, false));
        assertThat(new StandIns(cluster(Role.STORE), reports).weakStores()).containsExactlyInAnyOrder("b", "c");
    }

    @Test
    void storeThatIsCutOffFromItsPeersIsTheOnlyOneSafeToStop() {
        Map<String, Report> reports = Map.of("a", cutOffFrom("c"), "b", cutOffFrom("c"), "c", cutOffFrom("a", "b"));
        assertThat(safe(Role.STORE, reports)).containsExactly("c");
        assertThat(new StandIns(cluster(Role.STORE), reports).weakStores()).contains("c");
    }

    @Test
    void deadStoreIsSafeToStopAndWeakensNoOther() {
        Map<String, Report> reports = Map.of("a", cutOffFrom("c"), "b", cutOffFrom("c", "removed"));
        assertThat(safe(Role.STORE, reports)).containsExactly("c");
        assertThat(new StandIns(cluster(Role.STORE), reports).weakStores()).isEmpty();
    }

    @Test
    void storeThatHidesRecordsStandsInForNoOther() {
        Map<String, Report> reports = Map.of("a", SOUND, "b", SOUND, "c", store("hides_records", true));
        assertThat(safe(Role.STORE, reports)).containsExactly("c");
        assertThat(new StandIns(cluster(Role.STORE), reports).weakStores()).containsExactly("c");
    }

    @Test
    void noStoreIsSafeToStopWhileHiddenRecordsMayBeTheOnlyReplicas() {
        Report unsure = store("unsure_of", List.of("c"));
        Map<String, Report> reports = Map.of("a", SOUND, "b", unsure, "c", store("hides_records", true));
        assertThat(safe(Role.STORE, reports)).isEmpty();
        assertThat(new StandIns(cluster(Role.STORE), reports).weakStores()).containsExactlyInAnyOrder("b", "c");
    }

    private static Report cutOffFrom(String... peers) {
        return store("cut_off_from", List.of(peers));
    }

    private static Report store(String field, Object value) {
        return new Report(true, false, 0, 1, List.of(), Map.of("store", Map.of(field, value)));
    }

    private static List<String> safe(Role role, Map<String, Report> reports) {
        StandIns standIns = new StandIns(cluster(role), reports);
        return standIns.cluster().nodes().stream()
                .filter(node -> standIns.canSpare(node, new Exposure(Set.of("a"), Map.of())))
                .map(NodeConfig::id)
                .toList();
    }

    private static ClusterConfig cluster(Role role) {
        URI url = URI.create("http://127.0.0.1:1");
        return new ClusterConfig(
                Path.of(""),
                Stream.of("a", "b", "c")
                        .map(id -> new NodeConfig(id, List.of(role), url, id, 2, 3, 4, 5, 6))
                        .toList(),
                Map.of());
    }

    private static Report report(long backlog, boolean hasRoom) {
        Map<String, Object> details = Map.of(
                "pointer",
                Map.of("safe_to_stop", true),
                "store",
                Map.of("repair_backlog", backlog, "has_room", hasRoom));
        return new Report(true, false, 0, 1, List.of(), details);
    }
}
