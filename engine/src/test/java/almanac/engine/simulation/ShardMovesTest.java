package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static almanac.engine.simulation.Scene.file;
import static almanac.engine.simulation.ShardLookupsTest.keys;
import static almanac.engine.simulation.ShardLookupsTest.lookup;
import static almanac.engine.simulation.ShardLookupsTest.sharding;
import static almanac.engine.simulation.ShardLookupsTest.valuesOf;
import static almanac.engine.simulation.ShardedFileTest.createInShards;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.Tables;
import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Draining;
import almanac.engine.catalog.Placement;
import almanac.engine.catalog.Transaction;
import almanac.engine.core.Caller;
import almanac.engine.core.EditPolicy;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Role;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardMovesTest {
    @Test
    void anUploadThatFitsNowhereIsRefusedAndTheTableStaysAsItWas() {
        for (int shards : List.of(1, 8)) {
            Scene.nightly(scene -> {
                createInShards(scene, shards, 2);
                long version = scene.replace("", file(500, "first")).version();
                scene.outside.sleep(12_000);
                scene.cluster.with(Role.SERVE).forEach(machine -> leaveRoom(machine, 500));

                assertRefused(ErrorCode.STORAGE_FULL, () -> scene.replace("", file(3000, "second")));

                assertThat(scene.ledger.now().version()).isEqualTo(version);
                assertThat(valuesOf(lookup(scene, scene.front, version, keys(0, 200))))
                        .containsOnly("first");
                scene.cluster.with(Role.SERVE).forEach(machine -> leaveRoom(machine, 1 << 30));
                assertThat(scene.replace("", file(3000, "second")).version()).isEqualTo(version + 1);
                scene.settle();
            });
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 100})
    void anUploadIsNotRefusedForRoomWhileTheNodesThatHaveItLackThePointerService(int seconds) {
        Scene.nightly(scene -> {
            createInShards(scene, 1, 1);
            long version = scene.replace("", file(500, "first")).version();
            scene.outside.sleep(12_000);
            Machine full = scene.cluster.machine(sharding(scene).holders().getFirst());
            leaveRoom(full, 500);
            List<Machine> others = scene.cluster.with(Role.SERVE).stream()
                    .filter(machine -> !machine.equals(full))
                    .toList();
            others.forEach(machine -> scene.network.cut(machine.id, Network.POINTER));
            scene.outside.sleep(6000);
            scene.outside.start("mend", () -> {
                scene.outside.sleep(1000L * seconds);
                others.forEach(machine -> scene.network.mend(machine.id, Network.POINTER));
            });

            assertThat(scene.replace("", file(3000, "second")).version()).isEqualTo(version + 1);
            assertThat(valuesOf(lookup(scene, scene.front, version + 1, keys(0, 200))))
                    .containsOnly("second");
        });
    }

    @Test
    void aCopyThatCannotFollowOnAHungDiskIsMadeElsewhere() {
        Scene.nightly(scene -> {
            createInShards(scene, 1, 1);
            scene.replace("", file(500, "first"));
            scene.outside.sleep(12_000);
            Machine hung = scene.cluster.machine(sharding(scene).holders().getFirst());
            hung.disk.hang();

            long version = scene.replace("", file(3000, "second")).version();
            scene.outside.sleep(60_000);

            assertThat(valuesOf(lookup(scene, scene.front, version, keys(0, 200))))
                    .containsOnly("second");
        });
    }

    @Test
    void anUploadThatFitsOnlyOnAnotherNodeIsStagedThereAndTheTableMoves() {
        Scene.nightly(scene -> {
            createInShards(scene, 1, 1);
            scene.replace("", file(500, "first"));
            scene.outside.sleep(12_000);
            Machine full = scene.cluster.machine(sharding(scene).holders().getFirst());
            leaveRoom(full, 500);

            long version = scene.replace("", file(3000, "second")).version();

            assertThat(sharding(scene).holders()).hasSize(2);
            assertThat(valuesOf(lookup(scene, scene.front, version, keys(0, 200))))
                    .containsOnly("second");
            scene.cluster.within(
                    10_000,
                    "the full node has let go",
                    () -> !sharding(scene).holders().contains(full.id));
            scene.settle();
        });
    }

    @Test
    void aCopyThatMissedTheStagingAndCannotLoadMoves() {
        Scene.nightly(scene -> {
            createInShards(scene, 1, 2);
            scene.replace("", file(500, "first"));
            scene.outside.sleep(12_000);
            Machine full = scene.cluster.machine(sharding(scene).holders().getFirst());
            leaveRoom(full, 500);
            Network.Hold staging =
                    scene.network.holdRequests(message -> message.to().equals(full.id)
                            && List.of("Stage", "Index-rows").contains(message.what()));

            scene.replace("", file(3000, "second"));
            assertThat(sharding(scene).holders()).contains(full.id);
            staging.release();

            scene.cluster.within(
                    10_000, "it has moved", () -> !sharding(scene).holders().contains(full.id));
            assertThat(sharding(scene).holders()).hasSize(2);
            scene.settle();
        });
    }

    @Test
    void theFormerHoldersStayUntilTheNewOnesHaveTheirShards() {
        Scene.nightly(scene -> {
            createInShards(scene, 1, 1);
            scene.replace("", file(500, "first"));
            scene.outside.sleep(12_000);
            ShardedFileTest.setShards(scene, 8, 1);

            long version = scene.replace("", file(500, "second")).version();

            assertThat(sharding(scene).count()).isEqualTo(8);
            assertThat(valuesOf(lookup(scene, scene.front, version, keys(0, 200))))
                    .containsOnly("second");
            scene.cluster.within(
                    10_000,
                    "only the present holders are listed",
                    () -> placement(scene).shardings().equals(List.of(sharding(scene))));

            ShardedFileTest.setShards(scene, 2, 1);
            scene.replace("allow_shrink=true", file(1, "small"));
            scene.cluster.within(
                    10_000,
                    "one node has the small file",
                    () -> placement(scene).holders().size() == 1);
            assertThat(placement(scene).shardings()).isEmpty();
            scene.settle();
        });
    }

    @Test
    void aHolderThatSeemsSpareStaysWhileAReplaceIsOpenButNotForGood() {
        Scene.nightly(scene -> {
            createInShards(scene, 4, 2);
            scene.replace("", file(500, "first"));
            scene.outside.sleep(12_000);
            scene.open("", file(500, "second"));

            ShardedFileTest.setShards(scene, 8, 1);
            scene.outside.sleep(5000);
            assertThat(sharding(scene).shards()).allMatch(holders -> holders.size() == 2);

            scene.cluster.within(
                    10_000,
                    "each has one holder",
                    () -> sharding(scene).shards().stream().allMatch(holders -> holders.size() == 1));
        });
    }

    @Test
    void aNodeThatGivesUpShardsFetchesNothing() {
        Scene.nightly(scene -> {
            createInShards(scene, 8, 2);
            scene.replace("", file(500, "first"));
            scene.outside.sleep(12_000);
            Network.Hold fetches = scene.network.holdRequests(message ->
                    message.from().startsWith("serve") && message.what().contains(" base/"));

            scene.call(engine -> engine.tables()
                    .configure(TABLE, new Caller("", "fewer"), 1, 8, null, EditPolicy.UNSET, List.of(), null));
            scene.outside.sleep(5000);

            assertThat(fetches.count()).isZero();
            assertThat(scene.call(engine -> engine.tables().inspect(TABLE)).copies().stream()
                            .mapToLong(Tables.CopyCheck::rows)
                            .sum())
                    .isEqualTo(500);
            assertThat(valuesOf(lookup(scene, scene.front, 0, keys(0, 500)))).containsOnly("first");
        });
    }

    static void drain(Scene scene, String node) {
        scene.call(engine -> {
            Catalog catalog = engine.node().catalog();
            return catalog.swap(new Transaction().replace(catalog.read(Draining.FAMILY, node), new Draining(0)));
        });
    }

    private static Placement placement(Scene scene) {
        return scene.cluster.pointers.get(Placement.FAMILY, TABLE.toString());
    }

    private static void leaveRoom(Machine machine, long bytes) {
        machine.disk.capacityBytes += bytes - machine.disk.usableBytes();
    }
}
