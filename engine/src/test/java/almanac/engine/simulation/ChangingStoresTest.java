package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Membership;
import almanac.engine.cluster.Member;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Role;
import almanac.engine.members.Policy;
import almanac.engine.members.Requests;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.StoreNodes;
import almanac.engine.port.Troubles;
import almanac.engine.protocol.Edit;
import almanac.engine.task.Tasks;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * After every step of a change, the leader changes, writers restart, and each store node in turn stops while the cleaner
 * works. {@code -Dsimulation.orders=20} tries more orders.
 */
class ChangingStoresTest {
    private static final int ORDERS = Integer.getInteger("simulation.orders", 1);

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void addingAStoreLosesNothing(int count) {
        inSomeOrders(count, story -> story.change(stores(1, count + 1), () -> story.fleet.add("store-" + (count + 1))));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 5})
    void removingAStoreLosesNothing(int count) {
        inSomeOrders(count, story -> story.removeTheFirst(count));
    }

    @Test
    void replacingTheOnlyStoreLosesNothing() {
        inSomeOrders(1, story -> {
            story.change(stores(1, 2), () -> story.fleet.add("store-2"));
            story.removeTheFirst(2);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 5})
    void replacingADiskLosesNothing(int count) {
        inSomeOrders(count, story -> {
            story.destroy("store-1");
            story.work();
            story.fleet.start("store-1");
            story.fleet.pass(1000);
            story.stopEachStore();
        });
    }

    @Test
    void lostStoresAreReplacedOneAfterAnother() {
        inSomeOrders(5, story -> {
            story.change(stores(2, 5), () -> story.destroy("store-1"));
            story.change(stores(3, 5), () -> story.destroy("store-2"));
        });
    }

    @Test
    void oneOfThreeIsReplacedOnlyOnceAnotherJoins() {
        inSomeOrders(3, story -> {
            story.destroy("store-1");
            story.fleet.pass(2 * Fleet.REPLACE_AFTER_MILLIS);
            assertThat(story.fleet.listed()).isEqualTo(stores(1, 3));

            story.change(stores(2, 4), () -> story.fleet.add("store-4"));
        });
    }

    @Test
    void writerThatWasCutOffWithAReplacedStoreSavesNothingUnderTheOldList() {
        inSomeOrders(4, story -> {
            story.fleet.cutOff("store-1", "commit-1");
            story.awaitList(stores(2, 4));

            // It reaches the store nodes again before it hears from the map.
            story.fleet.stores.cutOff.clear();
            assertThat(story.putThrough("commit-1")).isEmpty();
            story.fleet.cutOff("store-1", "commit-1");
            story.fleet.heal();
            story.awaitList(stores(1, 4));
            assertThat(story.putThrough("commit-1")).isNotEmpty();
        });
    }

    @Test
    void needlessReplacementWaitsForTheNodeIfAnotherLosesItsDisk() {
        inSomeOrders(4, story -> {
            List<String> saved = story.putThrough("commit-1");
            story.fleet.cutOff("store-1");
            story.destroy("store-2");
            story.fleet.start("store-2");
            story.fleet.pass(3 * Fleet.REPLACE_AFTER_MILLIS);
            assertThat(story.fleet.listed()).isEqualTo(stores(2, 4));
            assertThat(story.fleet.membership().stores().former()).isNotEmpty();

            story.fleet.heal();
            story.awaitList(stores(1, 4));
            story.assertReplicated(saved);
        });
    }

    @Test
    void twoStoresThatMayHoldAnObjectAloneAreNotBothGivenUp() {
        inSomeOrders(5, story -> {
            story.fleet.crash("store-1", "store-2");
            story.fleet.request(new Requests.Remove("store-1", true, true));
            Scene.assertRefused(
                    ErrorCode.CONFLICT, () -> story.fleet.request(new Requests.Remove("store-2", true, true)));
            story.fleet.request(new Requests.Remove("store-2", false, true));
            story.fleet.pass(2 * Fleet.REPLACE_AFTER_MILLIS);
            assertThat(story.fleet.membership().stores().ids()).containsAll(stores(1, 5));

            story.fleet.start("store-2");
            story.awaitList(stores(3, 5));
        });
    }

    @Test
    void onceZonesAreAddedALostZoneCostsNoObjectNoEditAndNoCleaning() {
        inSomeOrders(6, story -> {
            story.work();
            for (int number = 1; number <= 6; number++) {
                Machine store = story.fleet.keepers.get("store-" + number);
                store.member = new Member(store.id, List.of(Role.STORE), "zone-" + number % 3);
                story.restart(List.of(store));
            }
            story.fleet.await(
                    "all have zones",
                    () -> story.fleet.membership().stores().list().stream()
                            .allMatch(entry -> entry.contains(StoreNodes.IN_ZONE)));
            story.awaitList(stores(1, 6));
            for (int zone = 1; zone <= 3; zone++) {
                story.fleet.cutOff("store-" + zone, "store-" + (zone + 3));
                story.scene.replace("", Scene.file(40, "zone" + zone));
                IntStream.range(0, 10).forEach(row -> story.scene.put("k" + row, "a=edited"));
                story.checkRows();
                story.scene.outside.sleep(2 * Troubles.LASTING_MILLIS);
                assertThat(story.scene.front.life.troubles().lasting()).isEmpty();
                story.fleet.heal();
                story.fleet.pass(5000);
            }
            story.destroy("store-1");
            story.destroy("store-4");
            story.awaitList(List.of("store-2", "store-3", "store-5", "store-6"));
        });
    }

    private static List<String> stores(int first, int last) {
        return IntStream.rangeClosed(first, last).mapToObj(n -> "store-" + n).toList();
    }

    private static void inSomeOrders(int count, Consumer<Story> script) {
        for (int order = 0; order < ORDERS; order++) {
            int skipped = order;
            Scene.large(scene -> {
                IntStream.range(0, skipped).forEach(_ -> scene.cluster.world.dice.any());
                Story story = new Story(scene, stores(1, count));
                script.accept(story);
                story.checkRows();
            });
        }
    }

    private static final class Story {
        final Scene scene;
        final Fleet fleet;
        private int edits;
        private int probes;
        private boolean stopsAtEachStep;

        Story(Scene scene, List<String> first) {
            this.scene = scene;
            fleet = new Fleet(
                    scene,
                    new Policy(0, Fleet.REPLACE_AFTER_MILLIS),
                    Stream.concat(Stream.of("pointer-1", "pointer-2", "pointer-3"), first.stream())
                            .toList());
            scene.cluster.pointers.watch(changes -> fleet.isLeaderless |= stopsAtEachStep
                    && changes.stream().anyMatch(change -> change.key().equals(Membership.FAMILY.prefix())));
            scene.replace("", Scene.file(20, "1"));
        }

        void removeTheFirst(int count) {
            change(stores(2, count), () -> fleet.request(new Requests.Remove("store-1", false, true)));
            fleet.await("it is retired", () -> fleet.membership().retired().contains("store-1"));
            destroy("store-1");
            stopEachStore();
        }

        void change(List<String> goal, Runnable cause) {
            List<String> saved = new ArrayList<>(putThrough("commit-1"));
            stopsAtEachStep = true;
            cause.run();
            while (!hasList(goal)) {
                fleet.await("the next step", () -> fleet.isLeaderless);
                if (fleet.listed().equals(goal)
                        && fleet.membership().stores().former().isEmpty()) {
                    assertReplicated(saved);
                }
                restart(scene.cluster.with(scene.cluster.world.dice.oneOf(Role.BUILD, Role.COMMIT, Role.SERVE)));
                stopEachStore();
                fleet.term++;
                fleet.isLeaderless = false;
            }
            stopsAtEachStep = false;
        }

        void stopEachStore() {
            List<String> running = fleet.membership().stores().ids().stream()
                    .filter(id -> fleet.keepers.get(id).life.isAlive())
                    .toList();
            for (String id : running) {
                // Two packs of one claim that share no node, or with two nodes, of which only the first is on both.
                edit();
                if (running.size() <= 2) {
                    fleet.stores.repair();
                }
                edit();
                fleet.stores.cutOff.add(id);
                work();
                fleet.stores.cutOff.remove(id);
            }
        }

        /** Long enough for a claim to close and be folded. The edit may fail. */
        void work() {
            edit();
            scene.outside.sleep(3 * scene.cluster.settings.cleaningMillis());
        }

        void destroy(String id) {
            fleet.crash(id);
            fleet.stores.loseDisk(id);
        }

        void awaitList(List<String> ids) {
            fleet.await("the only list is " + ids, () -> hasList(ids));
        }

        /** Puts objects that no cleaner knows, and returns those that were saved. */
        List<String> putThrough(String writer) {
            ObjectStore store = scene.cluster.machine(writer).engine.node().store();
            List<String> saved = new ArrayList<>();
            for (int count = 0; count < 30; count++) {
                String name = "probe/" + probes++;
                if (scene.outside.await(store.put(name, new byte[1], ObjectStore.Lane.PROMPT)
                        .handle((_, failure) -> failure == null))) {
                    saved.add(name);
                }
            }
            return saved;
        }

        void assertReplicated(List<String> names) {
            List<String> list = fleet.membership().stores().list();
            assertThat(names)
                    .allSatisfy(name -> assertThat(fleet.stores.replicas(name, list))
                            .isEqualTo(Math.min(StoreNodes.MAX_REPLICAS, list.size())));
        }

        void checkRows() {
            restart(scene.cluster.machines);
            scene.put("last", "a=1");
            assertThat(scene.rows()).hasSameSizeAs(scene.ledger.now().rows().keySet());
            scene.cluster.with(Role.SERVE).forEach(scene::awaitCopy);
        }

        void restart(List<Machine> machines) {
            for (Machine machine : machines) {
                machine.crash();
                machine.start();
            }
            scene.outside.sleep(1500);
        }

        private boolean hasList(List<String> ids) {
            return fleet.listed().equals(ids) && fleet.membership().stores().isSettled();
        }

        private void edit() {
            Ask ask = scene.edit(TABLE, Edit.Op.PUT, "new" + edits++ % 30, "a=" + edits);
            Tasks.attempt("edit", () -> scene.send(ask));
        }
    }
}
