package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.StoreLists;
import almanac.engine.core.Role;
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
 * The nodes restart in any order, and after each step every store node in turn stops while the cleaner works. {@code
 * -Dsimulation.orders=20} tries more orders.
 */
class ChangingStoresTest {
    private static final int ORDERS = Integer.getInteger("simulation.orders", 1);

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void addingAStoreLosesNothing(int count) {
        inSomeOrders(count, story -> story.changeTo(stores(1, count + 1)));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 5})
    void removingAStoreLosesNothing(int count) {
        inSomeOrders(count, story -> story.changeTo(stores(2, count)));
    }

    @Test
    void replacingTheOnlyStoreLosesNothing() {
        inSomeOrders(1, story -> {
            story.changeTo(stores(1, 2));
            story.changeTo(stores(2, 2));
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 5})
    void replacingADiskLosesNothing(int count) {
        inSomeOrders(count, story -> {
            story.nodes.stop("store-1");
            story.nodes.loseDisk("store-1");
            story.work();
            story.nodes.restart("store-1");
            story.stopEachStore();
        });
    }

    @Test
    void twoStoresTakenOutAtOnceStopTheCleanerAndAreAskedBack() {
        inSomeOrders(3, story -> {
            story.work();
            story.nodes.configured = stores(1, 1);
            story.nodes.restart("store-1");
            story.restartMachines();
            List<String> objects = story.scene.cluster.objects.names("");
            story.scene.outside.sleep(2 * Troubles.LASTING_MILLIS);

            assertThat(story.scene.cluster.objects.names("")).containsAll(objects);
            assertThat(story.scene.front.life.troubles().lasting())
                    .anyMatch(trouble -> trouble.error().contains("Put them back"));
            story.nodes.configured = stores(1, 3);
            story.nodes.restart("store-1");
            story.restartMachines();
            story.awaitOneList();
        });
    }

    @Test
    void onceZonesAreAddedALostZoneCostsNoObjectNoEditAndNoCleaning() {
        inSomeOrders(6, story -> {
            story.work();
            story.nodes.configured = IntStream.rangeClosed(1, 6)
                    .mapToObj(n -> StoreNodes.entry("store-" + n, "zone-" + n % 3))
                    .toList();
            stores(1, 6).forEach(story.nodes::restart);
            story.restartMachines();
            story.awaitOneList();
            for (int zone = 1; zone <= 3; zone++) {
                List<String> lost = List.of("store-" + zone, "store-" + (zone + 3));
                lost.forEach(story.nodes::stop);
                story.scene.replace("", Scene.file(40, "zone" + zone));
                IntStream.range(0, 10).forEach(row -> story.scene.put("k" + row, "a=edited"));
                story.checkRows();
                story.scene.outside.sleep(2 * Troubles.LASTING_MILLIS);
                assertThat(story.scene.front.life.troubles().lasting()).isEmpty();
                lost.forEach(story.nodes::resume);
            }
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
                Story story = new Story(scene, stores(1, count), skipped);
                script.accept(story);
                story.checkRows();
            });
        }
    }

    private static final class Story {
        final Scene scene;
        final FakeStoreNodes nodes;
        private final int order;
        private int edits;

        Story(Scene scene, List<String> first, int order) {
            this.order = order;
            this.scene = scene;
            nodes = new FakeStoreNodes(scene.cluster.world, first);
            scene.cluster.storeNodes = nodes;
            restartMachines();
            scene.replace("", Scene.file(20, "1"));
        }

        void changeTo(List<String> next) {
            List<String> before = nodes.configured;
            nodes.configured = next;
            next.stream().filter(id -> !before.contains(id)).forEach(nodes::restart);
            List<Runnable> steps = new ArrayList<>();
            before.stream().filter(next::contains).forEach(id -> steps.add(() -> nodes.restart(id)));
            // The worst start has the cleaner on the longer list, and the edits on the shorter.
            Role first = next.size() > before.size() ? Role.BUILD : Role.COMMIT;
            Stream.of(Role.BUILD, Role.COMMIT, Role.SERVE)
                    .filter(role -> role != first || order > 0)
                    .forEach(role -> steps.add(() -> restart(scene.cluster.with(role))));
            if (order == 0) {
                restart(scene.cluster.with(first));
            }
            stopEachStore();
            for (Runnable step : scene.cluster.world.dice.shuffled(steps)) {
                step.run();
                stopEachStore();
            }
            before.stream().filter(id -> !next.contains(id)).forEach(nodes::stop);
            stopEachStore();
            awaitOneList();
            stopEachStore();
        }

        void stopEachStore() {
            for (String id : nodes.running()) {
                // Two packs of one claim that share no node, or with two nodes, of which only the first is on both.
                edit();
                if (nodes.running().size() <= 2) {
                    nodes.repair();
                }
                edit();
                nodes.stop(id);
                work();
                nodes.resume(id);
            }
        }

        /** Long enough for a claim to close and be folded. The edit may fail. */
        void work() {
            edit();
            scene.outside.sleep(3 * scene.cluster.settings.cleaningMillis());
        }

        void awaitOneList() {
            scene.cluster.within(10_000, "the old list is struck", () -> {
                nodes.repair();
                return scene.cluster
                        .pointers
                        .get(StoreLists.FAMILY, "")
                        .otherThan(nodes.configured)
                        .isEmpty();
            });
        }

        void restartMachines() {
            restart(scene.cluster.machines);
        }

        void checkRows() {
            restartMachines();
            scene.put("last", "a=1");
            assertThat(scene.rows()).hasSameSizeAs(scene.ledger.now().rows().keySet());
            scene.cluster.with(Role.SERVE).forEach(scene::awaitCopy);
        }

        private void restart(List<Machine> machines) {
            for (Machine machine : machines) {
                machine.crash();
                machine.start();
            }
            scene.outside.sleep(1500);
        }

        private void edit() {
            Ask ask = scene.edit(TABLE, Edit.Op.PUT, "new" + edits++ % 30, "a=" + edits);
            Tasks.attempt("edit", () -> scene.send(ask));
        }
    }
}
