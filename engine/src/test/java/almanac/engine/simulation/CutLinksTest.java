package almanac.engine.simulation;

import static almanac.engine.simulation.FailingBuildersTest.commit;
import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.file;
import static almanac.engine.simulation.Scene.starting;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Ids;
import almanac.engine.core.Role;
import almanac.engine.core.TableName;
import almanac.engine.protocol.Edit;
import almanac.engine.protocol.Upload;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Nodes that answer pings and yet can't do their work, and nodes that only some others reach. In simulated time. */
class CutLinksTest {
    private static final long SETTLED_MILLIS = 15_000;

    @Test
    void writesGoRoundACutLinkToTheOneCommitter() {
        Scene.small(scene -> {
            scene.replace("", file(1, "1"));
            scene.outside.sleep(SETTLED_MILLIS);
            Machine committer = scene.committer();
            cut(scene, scene.front, committer);
            scene.outside.sleep(SETTLED_MILLIS);
            Set<String> swappers = new HashSet<>();
            scene.network.watch(message -> {
                if (message.what().startsWith("swap table/")) {
                    swappers.add(message.from());
                }
            });

            scene.put("k0", "a=2");
            scene.replace("", file(2, "3"));
            assertThat(swappers).containsExactly(committer.id);

            committer.life.pause(60_000);
            assertThat(scene.outside.awaitDone(scene.start(scene.edit(TABLE, Edit.Op.PUT, "k0", "a=4")), 2000))
                    .isTrue();
            assertThat(scene.rows()).containsExactly("k0,4", "k1,3");
        });
    }

    @Test
    void workMovesOffABuilderThatCannotReachTheStoreAndCostsNoAttempt() {
        Scene.large(scene -> {
            scene.outside.sleep(SETTLED_MILLIS);
            Network.Hold indexing = scene.network.holdRequests(starting("Index-rows"));
            long id = commit(scene);
            for (int cut = 0; cut < 6; cut++) {
                scene.outside.sleep(1500);
                Machine builder = builderOf(scene, id);
                Network.Hold former = indexing;
                former.stop();
                indexing = scene.network.holdRequests(starting("Index-rows"));
                scene.cluster.objects.outOfReachOf.add(builder.life);
                scene.cluster.within(
                        5000, "another takes it", () -> !builderOf(scene, id).equals(builder));
                scene.outside.sleep(500);
                for (Machine machine : scene.cluster.machines) {
                    assertThat(machine.engine.builderFor(TABLE)).isNotEqualTo(builder.id);
                    assertThat(machine.engine.node().members().ranked(Role.BUILD, "cleaner"))
                            .endsWith(builder.id);
                    assertThat(machine.engine.node().members().isWorthWaitingFor(builder.id))
                            .isFalse();
                }
                scene.cluster.objects.outOfReachOf.clear();
                former.release();
            }
            indexing.release();

            scene.call(engine -> engine.builder().parts().awaitResult(TABLE, id));
            assertThat(scene.rows()).hasSize(20);
        });
    }

    @Test
    void mergesAvoidACutOffBuilderThoughOneHasFailedAtTheOther() {
        Scene.largeForADay(scene -> {
            scene.replace("", file(1, "1"));
            scene.outside.sleep(SETTLED_MILLIS);
            List<String> workers = new ArrayList<>();
            scene.network.watch(message -> {
                if (message.what().startsWith("Merge")) {
                    workers.add(message.to());
                }
            });
            Runnable editUntilAMerge = () -> {
                for (workers.clear(); workers.isEmpty(); ) {
                    scene.put("k" + scene.ledger.now().version(), "a=" + "x".repeat(40));
                }
            };
            Network.Hold merges = scene.network.holdRequests(starting("Merge"));
            editUntilAMerge.run();
            merges.stop();
            Machine sound = scene.cluster.machine(workers.getFirst());
            sound.life.pause(3000);
            scene.outside.sleep(6000);
            scene.cluster.with(Role.BUILD).stream()
                    .filter(other -> !other.equals(sound))
                    .forEach(other -> scene.cluster.objects.outOfReachOf.add(other.life));
            scene.outside.sleep(5000);

            editUntilAMerge.run();
            assertThat(workers).containsOnly(sound.id);
            scene.cluster.objects.outOfReachOf.clear();
        });
    }

    @Test
    void uploadStaysWhereItIsWhileNoBuilderReachesTheStore() {
        Scene.large(scene -> {
            scene.outside.sleep(SETTLED_MILLIS);
            scene.network.holdRequests(starting("Index-rows"));
            long id = commit(scene);
            scene.outside.sleep(1500);
            Upload.Progress before = progressOf(scene, id);

            scene.cluster.machines.forEach(machine -> scene.cluster.objects.outOfReachOf.add(machine.life));
            scene.outside.sleep(10_000);
            scene.cluster.objects.outOfReachOf.clear();
            scene.outside.sleep(3000);

            assertThat(progressOf(scene, id)).isEqualTo(before);
        });
    }

    @Test
    void buildersThatCannotSeeEachOtherLeaveEachOthersUploadsAlone() {
        Scene.large(scene -> {
            scene.outside.sleep(SETTLED_MILLIS);
            cut(scene, scene.cluster.machine("build-1"), scene.cluster.machine("build-2"));
            scene.outside.sleep(5000);
            Network.Hold indexing = scene.network.holdRequests(starting("Index-rows"));
            long id = commit(scene);
            CompletableFuture<Long> inOneRequest =
                    scene.start(scene.upload(new TableName("acme", "other"), "", file(20, "1")));
            scene.outside.sleep(1500);
            Upload.Progress before = progressOf(scene, id);

            scene.outside.sleep(20_000);
            assertThat(progressOf(scene, id)).isEqualTo(before);
            indexing.release();

            scene.call(engine -> engine.builder().parts().awaitResult(TABLE, id));
            assertThat(scene.outside.await(inOneRequest)).isPositive();
        });
    }

    @Test
    void copyThatCannotFetchMergedRunsHoldsUpNoEdit() {
        Scene.largeForADay(scene -> {
            scene.replace("", file(1, "1"));
            scene.outside.sleep(SETTLED_MILLIS);
            String copy = scene.front.engine.node().placement(TABLE).holders().getFirst();
            Network.Hold fetches = scene.network.holdRequests(
                    message -> message.to().equals(copy) && message.what().startsWith("Stage"));

            List<Long> waits = new ArrayList<>();
            for (int edit = 0; edit < 300; edit++) {
                long startMillis = scene.cluster.world.nowMillis();
                scene.put("k" + edit, "a=" + "x".repeat(40));
                waits.add(scene.cluster.world.nowMillis() - startMillis);
                scene.outside.sleep(20);
            }

            assertThat(fetches.count()).isPositive();
            assertThat(waits).allMatch(millis -> millis < 2000);
        });
    }

    @Test
    void patchesThatWaitForTheRowsOfLostCopiesHoldUpNoPut() {
        Scene.largeForADay(scene -> {
            scene.replace("", file(100, "1"));
            scene.cluster.with(Role.SERVE).forEach(Machine::crash);
            scene.outside.sleep(5000);
            Network.Hold download = scene.network.holdRequests(starting("stream"));

            for (int edit = 0; edit < 10; edit++) {
                var _ = scene.start(scene.edit(TABLE, Edit.Op.PATCH, "k" + edit, "a=2"));
                scene.outside.sleep(100);
                CompletableFuture<Long> put = scene.start(scene.edit(TABLE, Edit.Op.PUT, "new" + edit, "a=2"));
                scene.outside.sleep(500);
                assertThat(put).isCompleted();
            }

            download.release();
            assertThat(scene.patch("k99", "a=2")).isPositive();
        });
    }

    private static void cut(Scene scene, Machine one, Machine other) {
        scene.network.cut(one.id, other.id);
        scene.network.cut(other.id, one.id);
    }

    private static Machine builderOf(Scene scene, long id) {
        return scene.cluster.machine(progressOf(scene, id).builder());
    }

    private static Upload.Progress progressOf(Scene scene, long id) {
        return scene.cluster
                .machine("commit-1")
                .engine
                .node()
                .catalog()
                .get(Upload.FAMILY, Ids.text(id))
                .progress();
    }
}
