package almanac.engine.place;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Placement;
import almanac.engine.copy.Capacity;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MovesTest {
    private static final long MEGABYTE = 1 << 20;

    private final Map<String, Moves.Held> tables = new TreeMap<>();
    private final Map<String, Capacity> capacities = new TreeMap<>();
    private long copiesMade;

    @Test
    void anEmptyNodeTakesItsShareAndNothingElseMoves() {
        SplittableRandom random = new SplittableRandom(1);
        for (int table = 0; table < 400; table++) {
            add("t" + table, random.nextLong(1, 100) * MEGABYTE, 0, "a", "b", "c");
        }
        settle("a", "b", "c", "d");

        long mean = (bytesOn("a") + bytesOn("b") + bytesOn("c") + bytesOn("d")) / 4;
        assertThat(List.of("a", "b", "c", "d")).allMatch(node -> Math.abs(bytesOn(node) - mean) <= mean / 10);
        assertThat(copiesMade).isEqualTo(holding("d").count());
        assertThat(tables.values())
                .allMatch(table -> table.placement().holders().size() == 3);
    }

    @Test
    void aCopyThatCannotLoadMovesToANodeWithRoomOrElseStays() {
        add("t", 100 * MEGABYTE, 0, "a", "b", "c");
        capacities.put("a", new Capacity(0, MEGABYTE, 0, List.of("t")));
        capacities.put("d", new Capacity(99 * MEGABYTE, MEGABYTE, 0, List.of()));
        assertThat(step("a", "b", "c", "d")).isEmpty();

        capacities.put("e", new Capacity(101 * MEGABYTE, MEGABYTE, 0, List.of()));
        settle("a", "b", "c", "d", "e");
        assertThat(holders("t")).containsExactlyInAnyOrder("b", "c", "e");
    }

    @Test
    void nodesHoldBytesInProportionToTheirMemory() {
        for (int table = 0; table < 300; table++) {
            add("t" + table, 50 * MEGABYTE, 0, "a", "b", "c");
        }
        List<String> nodes = List.of("a", "b", "c", "d", "e", "f");
        nodes.forEach(node -> capacities.put(
                node, new Capacity(Long.MAX_VALUE, node.equals("a") ? 4 << 20 : 16 << 20, 0, List.of())));
        settle(nodes.toArray(String[]::new));

        assertThat((double) bytesOn("d") / bytesOn("a")).isBetween(3.0, 5.0);
    }

    @Test
    void aDrainedNodeKeepsItsCopyUntilAnotherIsMade() {
        add("t", MEGABYTE, 0, "a", "b", "c");

        assertThat(step("b", "c", "d")).containsEntry("t", List.of("a", "b", "c", "d"));
        assertThat(step("b", "c", "d")).containsEntry("t", List.of("b", "c", "d"));
        assertThat(step("b", "c", "d")).isEmpty();
    }

    @Test
    void aDeadNodeThatIsDrainedGoesThoughNoOtherCanTakeItsCopy() {
        add("t", MEGABYTE, 0, "a", "b", "c");
        List<Moves.Held> held = List.copyOf(tables.values());
        List<String> usable = List.of("a", "c", "d");

        assertThat(Moves.plan(held, usable, List.of("a", "c")::contains, _ -> false, _ -> "", Map.of(), 10))
                .containsEntry("t", List.of("a", "c"));
        assertThat(Moves.plan(held, usable, List.of("a", "b", "c")::contains, _ -> false, _ -> "", Map.of(), 10))
                .isEmpty();
        assertThat(Moves.plan(held, usable, _ -> false, _ -> false, _ -> "", Map.of(), 10))
                .isEmpty();
    }

    @Test
    void aHotTableGainsCopiesAndGivesThemUpOnlyWhenWellCooled() {
        String[] nodes = {"a", "b", "c", "d", "e", "f"};
        add("t", MEGABYTE, 5 * Moves.KEYS_PER_COPY_SECOND, "a", "b", "c");
        settle(nodes);
        assertThat(holders("t")).hasSize(5);

        add("t", MEGABYTE, 3 * Moves.KEYS_PER_COPY_SECOND, holders("t").toArray(String[]::new));
        settle(nodes);
        assertThat(holders("t")).hasSize(5);

        add("t", MEGABYTE, 0, holders("t").toArray(String[]::new));
        settle(nodes);
        assertThat(holders("t")).hasSize(3);
    }

    @Test
    void aTableThatLacksACopyDoesNotWaitBehindThoseWithOneTooMany() {
        for (int table = 0; table < 1000; table++) {
            add("t" + table, MEGABYTE, 0, "a", "b", "c", "d");
        }
        add("z", MEGABYTE, 0, "a", "b", "lost");

        assertThat(step("a", "b", "c", "d")).containsKey("z");
    }

    @Test
    void aLargeTableDrivesNoSmallOnesOffItsNodes() {
        add("large", 1000 * MEGABYTE, 0, "a", "b", "c");
        for (int table = 0; table < 1000; table++) {
            add("first" + table, MEGABYTE / 10, 0, "a", "b", "c");
            add("second" + table, MEGABYTE / 10, 0, "d", "e", "f");
        }

        assertThat(step("a", "b", "c", "d", "e", "f")).isEmpty();
    }

    @Test
    void copiesSpreadOverZonesThatAreAddedAndStaySoWhileBytesAreLevelled() {
        SplittableRandom random = new SplittableRandom(2);
        for (int table = 0; table < 400; table++) {
            add("t" + table, random.nextLong(1, 100) * MEGABYTE, 0, "x1", "x2", "x3");
        }
        settle("x1", "x2", "x3", "y1");
        assertThat(tables.keySet())
                .allMatch(table -> zonesOf(table) == 2 && holders(table).size() == 3);

        settle("x1", "x2", "x3", "y1", "y2", "z1", "z2");
        assertThat(tables.keySet())
                .allMatch(table -> zonesOf(table) == 3 && holders(table).size() == 3);
        assertThat(bytesOn("y2")).isBetween(bytesOn("y1") * 8 / 10, bytesOn("y1") * 12 / 10);
    }

    @Test
    void aLostZoneGetsItsCopiesBackWhenItReturns() {
        add("t", MEGABYTE, 0, "x1", "y1", "z1");
        settle("x1", "x2", "y1", "y2");
        assertThat(holders("t")).hasSize(3).doesNotContain("z1");
        settle("x1", "x2", "y1", "y2", "z1");
        assertThat(holders("t")).hasSize(3).contains("z1");
        assertThat(zonesOf("t")).isEqualTo(3);
    }

    /** Nodes that are named by one letter have no zone. */
    private static String zoneOf(String node) {
        return node.length() == 2 ? node.substring(0, 1) : "";
    }

    private long zonesOf(String table) {
        return holders(table).stream().map(MovesTest::zoneOf).distinct().count();
    }

    private void settle(String... usable) {
        for (int round = 0; round < 20; round++) {
            if (step(usable).isEmpty()) {
                return;
            }
        }
        throw new AssertionError("the placement keeps changing");
    }

    private Map<String, List<String>> step(String... usable) {
        Map<String, List<String>> plan = Moves.plan(
                List.copyOf(tables.values()),
                List.of(usable),
                _ -> true,
                _ -> false,
                MovesTest::zoneOf,
                capacities,
                1000);
        plan.forEach((name, holders) -> {
            Moves.Held was = tables.get(name);
            copiesMade += Math.max(0, holders.size() - holders(name).size());
            add(name, was.bytes(), was.keysPerSecond(), holders.toArray(String[]::new));
        });
        return plan;
    }

    private void add(String name, long bytes, long keysPerSecond, String... holders) {
        tables.put(name, new Moves.Held(name, Placement.DEFAULT.heldBy(List.of(holders)), bytes, keysPerSecond));
    }

    private List<String> holders(String table) {
        return tables.get(table).placement().holders();
    }

    private Stream<Moves.Held> holding(String node) {
        return tables.values().stream()
                .filter(table -> table.placement().holders().contains(node));
    }

    private long bytesOn(String node) {
        return holding(node).mapToLong(Moves.Held::bytes).sum();
    }
}
