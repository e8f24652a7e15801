package almanac.engine.place;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Placement;
import almanac.engine.catalog.Sharding;
import almanac.engine.core.Cbor;
import almanac.engine.core.EditPolicy;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardingTest {
    @Test
    void everyShardGetsItsCopiesInAllZonesAndNoNodeMuchMoreThanItsShare() {
        for (int nodeCount = 1; nodeCount <= 40; nodeCount++) {
            for (int count = 1; count <= 64; count *= 2) {
                for (int zones : List.of(1, 3)) {
                    List<String> nodes = nodes(nodeCount);
                    UnaryOperator<String> zoneOf = node -> "z" + Integer.parseInt(node) % zones;
                    Sharding dealt = Sharding.deal(count, 3, nodes, zoneOf, _ -> Long.MAX_VALUE);

                    String what = nodeCount + " nodes in " + zones + " zones: " + dealt;
                    for (List<String> holders : dealt.shards()) {
                        assertThat(holders).as(what).doesNotHaveDuplicates().hasSize(Math.min(3, nodeCount));
                        assertThat(holders.stream().map(zoneOf).distinct())
                                .as(what)
                                .hasSize(Math.min(zones, nodeCount));
                    }
                    // With three zones, the smallest has to hold a whole copy.
                    int most = zones == 1
                            ? Math.ceilDiv(3 * count, nodeCount) + 1
                            : Math.ceilDiv(count, Math.max(1, nodeCount / 3)) + 1;
                    assertThat(nodes)
                            .as(what)
                            .allMatch(node -> dealt.shardsOf(node).size() <= most);
                }
            }
        }
    }

    @Test
    void nodesGetNeighbouringShardsSoThatFewHaveAll() {
        Sharding dealt = Sharding.deal(16, 3, nodes(12), _ -> "", _ -> 16);

        assertThat(dealt.shardsOf("0")).containsExactly(0, 1, 2, 3);
        assertThat(dealt.shards().stream().distinct()).hasSize(4);
        assertThat(Sharding.deal(16, 3, nodes(20), node -> "z" + Integer.parseInt(node) % 3, _ -> 16).shards().stream()
                        .map(Set::copyOf)
                        .distinct())
                .as("teams")
                .hasSize(6);
    }

    @Test
    void aNodeGetsNoMoreThanItHasRoomFor() {
        Sharding dealt = Sharding.deal(8, 2, nodes(4), _ -> "", node -> node.equals("0") ? 1 : 8);

        assertThat(dealt.shardsOf("0")).hasSize(1);
        assertThat(dealt.shards()).allMatch(holders -> holders.size() == 2);
    }

    @Test
    void aFileWithAnotherNumberOfShardsHasHoldersForEach() {
        Placement placement = Placement.DEFAULT.heldAs(List.of(new Sharding(List.of(List.of("a"), List.of("b")))));

        assertThat(placement.sharding(1).shards()).containsExactly(List.of("a", "b"));
        assertThat(placement.sharding(4).shards())
                .containsExactly(List.of("a"), List.of("a"), List.of("b"), List.of("b"));
    }

    @Test
    void settingsWithoutShardsKeepTheTagThatEarlierReleasesGaveThem() {
        record Earlier(int copies, boolean overwriteEdits, EditPolicy policy, List<String> holders) {}
        byte[] stored = Cbor.encode(new Earlier(3, false, EditPolicy.UNSET, List.of("a")));

        assertThat(Placement.FAMILY.decoder().apply(stored)).isEqualTo(Placement.DEFAULT.heldBy(List.of("a")));
        assertThat(Cbor.encode(Placement.DEFAULT.heldBy(List.of("a")))).isEqualTo(stored);
    }

    @Test
    void theBalancerLeavesShardsAsTheyWereDealt() {
        for (int nodeCount = 4; nodeCount <= 40; nodeCount++) {
            for (int count = 1; count <= 64; count *= 2) {
                Sharding dealt = Sharding.deal(count, 3, nodes(nodeCount), _ -> "", _ -> Long.MAX_VALUE);

                assertThat(balanced(dealt, nodeCount, false))
                        .as(nodeCount + " nodes")
                        .isEqualTo(dealt);
            }
        }
    }

    @Test
    void shardsSpreadToNewNodesButNotDuringAnUpload() {
        Sharding dealt = Sharding.deal(16, 3, nodes(6), _ -> "", _ -> 16);

        Sharding spread = balanced(dealt, 12, false);

        assertThat(nodes(12)).allMatch(node -> spread.shardsOf(node).size() == 4);
        assertThat(balanced(dealt, 12, true)).isEqualTo(dealt);
    }

    private static Sharding balanced(Sharding dealt, int nodeCount, boolean hasUpload) {
        List<String> nodes = nodes(nodeCount);
        Placement placement = Placement.DEFAULT.heldAs(List.of(dealt));
        for (int round = 0; round < 20; round++) {
            TableMoves table = new TableMoves("t", placement);
            List<Moves.Held> pieces = table.pieces(6L << 30, 0, hasUpload, nodes, _ -> 1);
            Map<String, List<String>> plan = Moves.plan(pieces, nodes, _ -> true, _ -> false, _ -> "", Map.of(), 1000);
            if (plan.isEmpty()) {
                return placement.present();
            }
            placement = table.after(plan);
        }
        throw new AssertionError("the placement keeps changing");
    }

    private static List<String> nodes(int count) {
        return IntStream.range(0, count).mapToObj(String::valueOf).toList();
    }
}
