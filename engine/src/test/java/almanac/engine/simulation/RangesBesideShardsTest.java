package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.ShardLookupsTest.lookup;
import static almanac.engine.simulation.ShardLookupsTest.valuesOf;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Placement;
import almanac.engine.core.Role;
import almanac.engine.core.Settings;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A table of ranges is never split, but a node that has shards of the file before it goes on following it for a while. */
class RangesBesideShardsTest {
    private static final int ROWS = 40;

    @Test
    void everyNodeFindsAddressesInRangesThatAreRestoredOverShards() {
        Scene.withSizes(new Settings.Sizes(100, 100, 2000, 4000, 12, 3000, 20_000, 20), 50, scene -> {
            scene.auditor.stop();
            scene.outside.world.keys = StoryKeys.RANGES;
            long ranges = scene.replace("key=id", ranges()).version();
            scene.drop();
            scene.outside.world.keys = StoryKeys.PLAIN;
            ShardedFileTest.createInShards(scene, 8, 2);
            scene.replace("", Scene.file(ROWS, "plain"));
            scene.cluster.within(
                    60_000,
                    "only the shards have holders",
                    () -> placement(scene).shardings().size() == 1);

            long restored = scene.restore(ranges);

            assertThat(placement(scene).holders())
                    .hasSizeGreaterThan(placement(scene).present().holders().size());
            for (int round = 0; round < 10; round++) {
                for (Machine machine : scene.cluster.with(Role.SERVE)) {
                    List<String> keys = List.of("10.7.1.2", "10.8.0.0/16", "11.0.0.1");
                    assertThat(valuesOf(lookup(scene, machine, restored, keys)))
                            .as(machine.id)
                            .containsExactly("owner 7", "owner 8", null);
                }
                scene.outside.sleep(50L << round);
            }
            assertThat(placement(scene).holders()).hasSize(2);
        });
    }

    private static Placement placement(Scene scene) {
        return scene.cluster.pointers.get(Placement.FAMILY, TABLE.toString());
    }

    private static String[] ranges() {
        return Stream.concat(
                        Stream.of("id,a"),
                        IntStream.range(0, ROWS).mapToObj(row -> "10." + row + ".0.0/16,owner " + row))
                .toArray(String[]::new);
    }
}
