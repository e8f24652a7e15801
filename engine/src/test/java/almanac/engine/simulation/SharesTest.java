package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.file;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Draining;
import almanac.engine.catalog.Placement;
import almanac.engine.catalog.Pointer;
import almanac.engine.catalog.Transaction;
import almanac.engine.catalog.Whereabouts;
import almanac.engine.core.Caller;
import almanac.engine.core.EditPolicy;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Role;
import almanac.engine.core.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A node that only serves mirrors the tables that it holds, and still knows where the others are. */
class SharesTest {
    @Test
    void nodeHearsNothingOfATableThatItDoesNotHoldUntilItComes() {
        Scene.small(scene -> {
            Machine other = nonHolder(scene);
            List<String> heard = new ArrayList<>();
            other.engine.node().catalog().onChange(heard::add);
            IntStream.range(0, 20).forEach(row -> scene.put("k" + row, "a=2"));
            scene.outside.sleep(1000);
            assertThat(heard).noneMatch(key -> key.endsWith(TABLE.toString()));
            assertThat(other.engine.node().catalog().has(Pointer.FAMILY.key(TABLE.toString())))
                    .isFalse();

            setCopies(scene, 3);
            scene.awaitCopy(other);
        });
    }

    @Test
    void whatIsRememberedFollowsADropAReturnAndAMove() {
        Scene.large(scene -> {
            Machine other = nonHolder(scene);
            String holder = holders(scene).getFirst();
            assertThat(find(scene, other, TABLE).holders()).containsExactly(holder);
            scene.drop();
            assertThat(findAfterBarrier(scene, other).exists()).isFalse();
            scene.replace("", file(3, "2"));
            assertThat(findAfterBarrier(scene, other).exists()).isTrue();

            setCopies(scene, 1);
            for (String leaving : List.of(holder, other.id)) {
                scene.call(engine -> engine.node()
                        .catalog()
                        .swap(new Transaction()
                                .replace(engine.node().catalog().read(Draining.FAMILY, leaving), new Draining(0))));
            }
            scene.cluster.within(
                    20_000,
                    "it has moved",
                    () -> holders(scene).size() == 1 && !holders(scene).contains(holder));
            assertThat(findAfterBarrier(scene, other).holders()).isEqualTo(holders(scene));
        });
    }

    @Test
    void answerThatWasOvertakenByTheFeedIsNotRemembered() {
        Scene.small(scene -> {
            Machine other = nonHolder(scene);
            Network.Hold late = scene.network.holdReplies(Scene.starting("Whereabouts"));
            var overtaken = other.serve(engine -> engine.node().directory().find(TABLE));
            scene.outside.sleep(20);
            scene.drop();
            scene.outside.sleep(50);
            late.release();
            assertThat(scene.outside.await(overtaken).exists()).isTrue();
            assertThat(find(scene, other, TABLE).exists()).isFalse();
        });
    }

    @Test
    void tablesAreFoundWithoutThePointerServiceOrACommitterButNotWithoutAnyone() {
        Scene.small(scene -> {
            Machine other = nonHolder(scene);
            scene.outside.sleep(500);
            scene.cluster.machines.forEach(machine -> scene.network.cut(machine.id, Network.POINTER));
            scene.cluster.with(Role.COMMIT).forEach(machine -> machine.life.pause(60_000));
            assertThat(find(scene, other, TABLE).holders()).isEqualTo(holders(scene));
            assertThat(find(scene, other, new TableName("acme", "none")).exists())
                    .isFalse();

            scene.isolate(other);
            assertThat(find(scene, other, TABLE).exists()).isTrue();
            Scene.assertRefused(ErrorCode.UNAVAILABLE, () -> find(scene, other, new TableName("acme", "unasked")));
        });
    }

    @Test
    void onlySoManyTablesAreRememberedAndThoseInUseStay() {
        Scene.small(scene -> {
            Machine other = nonHolder(scene);
            List<TableName> names = IntStream.range(0, 2000)
                    .mapToObj(number -> new TableName("acme", "t" + number))
                    .toList();
            for (TableName name : names) {
                find(scene, other, TABLE);
                find(scene, other, name);
                assertThat(other.engine.node().directory().known(TABLE)).isNotNull();
            }
            assertThat(names)
                    .filteredOn(name -> other.engine.node().directory().known(name) != null)
                    .hasSizeBetween(100, 1000);
        });
    }

    @Test
    void twoCopiesGoToTwoZonesSoEitherMayBeLost() {
        for (String zone : List.of("a", "b")) {
            Scene.large(scene -> {
                nonHolder(scene);
                setCopies(scene, 2);
                assertThat(holders(scene)).hasSize(2).contains("serve-3");
                scene.front = scene.cluster.machine(zone.equals("a") ? "build-2" : "build-1");
                Scene.OpenUpload upload = scene.open("", file(20, "2"));
                scene.put("edited", "a=3");
                scene.cluster.in(zone).forEach(Machine::crash);
                upload.finish();
                assertThat(scene.rows()).hasSize(21).contains("edited,3");
                holders(scene).stream()
                        .map(scene.cluster::machine)
                        .filter(machine -> machine.life.isAlive())
                        .forEach(scene::awaitCopy);
            });
        }
    }

    /** Makes the table, with one copy. */
    private static Machine nonHolder(Scene scene) {
        scene.replace("", file(20, "1"));
        setCopies(scene, 1);
        scene.cluster.within(20_000, "one copy is left", () -> holders(scene).size() == 1);
        scene.outside.sleep(500);
        return scene.cluster.with(Role.SERVE).stream()
                .filter(machine -> !holders(scene).contains(machine.id))
                .findFirst()
                .orElseThrow();
    }

    private static void setCopies(Scene scene, int copies) {
        Caller caller = new Caller("admin", "copies at " + scene.cluster.pointers.revision());
        scene.call(engine -> engine.tables().configure(TABLE, caller, copies, null, EditPolicy.UNSET));
    }

    private static Whereabouts find(Scene scene, Machine node, TableName table) {
        return scene.outside.await(
                node.serve(engine -> engine.node().directory().find(table)));
    }

    private static Whereabouts findAfterBarrier(Scene scene, Machine node) {
        return scene.outside.await(node.serve(engine -> {
            engine.node().catalog().sync();
            return engine.node().directory().find(TABLE);
        }));
    }

    private static List<String> holders(Scene scene) {
        return scene.cluster.pointers.get(Placement.FAMILY, TABLE.toString()).holders();
    }
}
