package almanac.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Membership;
import almanac.engine.catalog.Placement;
import almanac.engine.catalog.Placements;
import almanac.engine.catalog.Sharding;
import almanac.engine.core.Role;
import almanac.engine.port.StoreEpoch;
import almanac.engine.port.StoreNodes;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import java.net.URI;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each node has every role, and its id starts with its zone. */
class ZoneRisksTest {
    private static final List<List<String>> SETTLED = List.of();

    private final Exposure exposure = new Exposure(new HashSet<>(), new HashMap<>());
    private final Set<String> weakStores = new HashSet<>();

    @Test
    void onlyItsOwnZoneIsSafeToLoseWhileAStoreIsFullOrBehind() {
        weakStores.add("c1");
        assertThat(unsafe(SETTLED, "a1", "b1", "c1")).containsExactly("a", "b");
    }

    @Test
    void eachOfThreeZonesIsSafeToLoseAndOfTwoOnlyTheSmaller() {
        assertThat(unsafe(SETTLED, "a1", "a2", "b1", "b2", "c1")).isEmpty();
        assertThat(unsafe(SETTLED, "a1", "a2", "b1")).containsExactly("a");
    }

    @Test
    void tablesOfOnePlacementCountTogetherButForThoseThatAreLoading() {
        Placement spread = Placement.DEFAULT.heldBy(List.of("a1", "b1"));
        List<Placements.Group> groups =
                List.of(new Placements.Group(spread, 10), new Placements.Group(spread.heldBy(List.of("b1", "b2")), 7));
        Map<String, Set<String>> loading = Map.of("a1", Set.of(), "b1", Set.of("acme/new"), "b2", Set.of());

        assertThat(Exposure.of(groups, Map.of("acme/new", spread), loading, ZoneRisksTest::zoneOf, _ -> ""))
                .isEqualTo(new Exposure(Set.of("a1"), Map.of("a", 1L, "b", 7L)));
    }

    @Test
    void copyThatWasPlacedAfterItsHoldersReportDoesNotCount() {
        Exposure.Ask ask = new Exposure.Ask(
                Map.of("current", Set.of(), "early", Set.of(), "ancient", Set.of()),
                Map.of("current", 9L, "early", 8L, "ancient", 1L));

        assertThat(ask.withThosePlacedSince(Map.of(9L, List.<String>of(), 8L, List.of("acme/lent"))::get))
                .isEqualTo(Map.of("current", Set.of(), "early", Set.of("acme/lent")));
    }

    @Test
    void eachShardNeedsACopyOfItsOwnElsewhere() {
        Sharding sharding =
                new Sharding(List.of(List.of("a1", "b1"), List.of("b1", "b2"), List.of("b1", "b2"), List.of("a1")));
        exposure.count(
                "acme/big",
                1,
                sharding,
                Map.of("a1", Set.of(), "b1", Set.of(), "b2", Set.of()),
                ZoneRisksTest::zoneOf,
                _ -> "");

        assertThat(exposure).isEqualTo(new Exposure(Set.of("a1"), Map.of("a", 1L, "b", 1L)));
    }

    @Test
    void copyOnAnotherSideStandsInOnlyForASidesSoleHolder() {
        Map<String, Set<String>> loading = Map.of("a1", Set.of(), "b1", Set.of(), "b2", Set.of("acme/t"));
        exposure.count(
                "acme/t",
                1,
                Sharding.whole(List.of("a1", "b1", "b2")),
                loading,
                ZoneRisksTest::zoneOf,
                ZoneRisksTest::zoneOf);

        assertThat(exposure.lastHolders()).containsExactly("b1");
    }

    @Test
    void noZoneIsSafeWhileObjectsMove() {
        List<List<String>> withoutZones = List.of(List.of("a1", "b1", "c1"));
        assertThat(unsafe(withoutZones, "a1", "b1", "c1")).containsExactly("a", "b", "c");
    }

    @Test
    void aCopyThatIsStillLoadingStandsInForNoOther() {
        Map<String, Set<String>> loading = Map.of("a1", Set.of(), "b1", Set.of("acme/new"));
        exposure.count("acme/old", 1, Sharding.whole(List.of("a1", "b1")), loading, ZoneRisksTest::zoneOf, _ -> "");
        assertThat(exposure.lastHolders()).isEmpty();

        exposure.count("acme/new", 1, Sharding.whole(List.of("a1", "b1")), loading, ZoneRisksTest::zoneOf, _ -> "");
        assertThat(exposure.lastHolders()).containsExactly("a1");
        assertThat(unsafe(SETTLED, "a1", "b1", "c1")).containsExactly("a");
    }

    private List<Object> unsafe(List<List<String>> former, String... ids) {
        URI url = URI.create("http://127.0.0.1:1");
        List<NodeConfig> nodes = Stream.of(ids)
                .map(id -> new NodeConfig(id, List.of(Role.values()), url, id, 2, 3, 4, 5, 6, zoneOf(id), null))
                .toList();
        StoreEpoch stores = StoreEpoch.first(
                1, Stream.of(ids).map(id -> StoreNodes.entry(id, zoneOf(id))).toList(), former);
        Membership members = new Membership(1, List.of(), List.of(ids), stores, List.of());
        return new ZoneRisks(
                        new ClusterConfig(Path.of(""), nodes, Map.of(), members), Set.of(ids), weakStores, exposure)
                .status().stream()
                        .filter(zone -> Boolean.FALSE.equals(zone.get("safe_to_lose")))
                        .<Object>map(zone -> String.valueOf(zone.get("zone")))
                        .toList();
    }

    private static String zoneOf(String id) {
        return id.substring(0, 1);
    }
}
