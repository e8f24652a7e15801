package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.file;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Draining;
import almanac.engine.catalog.Placement;
import almanac.engine.catalog.Transaction;
import almanac.engine.core.Caller;
import almanac.engine.core.EditPolicy;
import almanac.engine.core.Role;
import almanac.engine.tenant.Crowding;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class MovingCopiesTest {
    @Test
    void onlyCopyStaysOnADrainingNodeUntilItsSuccessorHasCaughtUp() {
        Scene.large(scene -> {
            scene.replace("", file(20, "1"));
            scene.call(engine ->
                    engine.tables().configure(TABLE, new Caller("admin", "one copy"), 1, null, EditPolicy.UNSET));
            scene.cluster.within(
                    10_000, "one copy is left", () -> holders(scene).size() == 1);
            Machine draining = scene.cluster.machine(holders(scene).getFirst());
            scene.replace("", file(20, "2"));
            scene.awaitCopy(draining);
            Network.Hold fetches = scene.network.holdRequests(message ->
                    message.from().startsWith("serve") && message.to().equals(Network.STORE));
            scene.call(engine -> {
                Catalog catalog = engine.node().catalog();
                return catalog.swap(
                        new Transaction().replace(catalog.read(Draining.FAMILY, draining.id), new Draining(0)));
            });
            scene.outside.sleep(10_000);
            assertThat(holders(scene)).hasSize(2).contains(draining.id);
            assertThat(Scene.copy(draining, "k0").version()).isEqualTo(2);
            fetches.release();
            scene.cluster.within(
                    20_000, "the copy has moved", () -> !holders(scene).contains(draining.id));
            assertThat(Scene.copy(scene.cluster.machine(holders(scene).getFirst()), "k0")
                            .version())
                    .isEqualTo(2);
        });
    }

    @Test
    void newTableGetsACopyOnADrainingNodeOnlyIfNoOtherIsAlive() {
        Scene.large(scene -> {
            List<Machine> servers = scene.cluster.with(Role.SERVE);
            List<Machine> draining = servers.subList(2, servers.size());
            for (Machine machine : draining) {
                scene.call(engine -> {
                    Catalog catalog = engine.node().catalog();
                    return catalog.swap(
                            new Transaction().replace(catalog.read(Draining.FAMILY, machine.id), new Draining(0)));
                });
            }
            scene.outside.sleep(1000);
            Supplier<List<String>> chosen = () -> scene.call(engine -> Placement.DEFAULT
                    .on(engine.node().members(), engine.node().catalog(), TABLE)
                    .holders());

            assertThat(chosen.get()).containsExactlyInAnyOrder(servers.get(0).id, servers.get(1).id);

            servers.subList(0, 2).forEach(Machine::crash);
            scene.outside.sleep(10_000);
            assertThat(chosen.get())
                    .containsAnyElementsOf(
                            draining.stream().map(machine -> machine.id).toList());
        });
    }

    @Test
    void deadNodeIsDrainedOfATableThatNoOtherNodeCanLoad() {
        Scene.large(scene -> {
            scene.replace("", file(20, "1"));
            scene.call(engine ->
                    engine.tables().configure(TABLE, new Caller("admin", "one copy"), 1, null, EditPolicy.UNSET));
            scene.cluster.within(
                    10_000, "one copy is left", () -> holders(scene).size() == 1);
            Machine dead = scene.cluster.machine(holders(scene).getFirst());
            scene.replace("", file(20, "2"));
            Network.Hold fetches = scene.network.holdRequests(message ->
                    message.from().startsWith("serve") && message.to().equals(Network.STORE));
            dead.crash();
            scene.call(engine -> {
                Catalog catalog = engine.node().catalog();
                return catalog.swap(new Transaction().replace(catalog.read(Draining.FAMILY, dead.id), new Draining(0)));
            });
            scene.cluster.within(
                    30_000, "it holds no copy", () -> !holders(scene).contains(dead.id));
            assertThat(holders(scene)).hasSize(1);
            fetches.release();
        });
    }

    @Test
    void fullNodesGetNoCopyByAMoveOrASettingUntilTheyHaveRoom() {
        Scene.large(scene -> {
            scene.replace("", file(20, "1"));
            scene.call(engine ->
                    engine.tables().configure(TABLE, new Caller("admin", "one copy"), 1, null, EditPolicy.UNSET));
            scene.cluster.within(
                    10_000, "one copy is left", () -> holders(scene).size() == 1);
            List<String> before = holders(scene);
            int[] copies = {1_000_000};
            scene.cluster
                    .with(Role.SERVE)
                    .forEach(machine -> Crowding.watch(machine.engine.node(), () -> copies[0], 256 << 20));
            scene.outside.sleep(1000);

            scene.call(engine ->
                    engine.tables().configure(TABLE, new Caller("admin", "three copies"), 3, null, EditPolicy.UNSET));
            assertThat(holders(scene)).isEqualTo(before);
            scene.outside.sleep(10_000);
            assertThat(holders(scene)).isEqualTo(before);

            copies[0] = 1;
            scene.cluster.within(
                    10_000, "it has three copies", () -> holders(scene).size() == 3);
        });
    }

    private static List<String> holders(Scene scene) {
        return scene.cluster.pointers.get(Placement.FAMILY, TABLE.toString()).holders();
    }
}
