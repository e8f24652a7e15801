package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.file;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Erasure;
import almanac.engine.core.Caller;
import almanac.engine.core.Role;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.storage.ObjectNames;
import almanac.reference.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The parts of a node's status on which scripts wait. */
class TrueStatusTest {
    @Test
    void copyThatAFullDiskKeepsStaleStandsInForNoOther() {
        Scene.largeForADay(scene -> {
            Machine full = scene.cluster.machine("serve-1");
            scene.replace("", file(20, "1"));
            scene.awaitCopy(full);
            scene.auditor.stop();
            assertThat(full.engine.copies().loading(10)).isEmpty();

            full.disk.capacityBytes = 1;
            scene.replace("", file(100, "2"));
            scene.outside.sleep(20_000);
            assertThat(full.engine.copies().loading(10)).containsExactly(TABLE.toString());

            full.disk.capacityBytes = 1 << 30;
            scene.cluster.within(
                    60_000,
                    "it counts again",
                    () -> full.engine.copies().loading(10).isEmpty());
        });
    }

    @Test
    void builderThatHasNotHeardOfAPurgeDoesNotCountItAsDone() {
        Scene.largeForADay(scene -> {
            scene.auditor.stop();
            scene.replace("", file(20, "1"));
            Machine behind = scene.cluster.with(Role.BUILD).getFirst();
            assertThat(pending(scene, behind)).isZero();

            scene.isolate(behind);
            assertThat(pending(scene, behind)).isOne();

            scene.reconnect(behind);
            scene.cluster.within(60_000, "it is current", () -> pending(scene, behind) == 0);
        });
    }

    @Test
    void erasureEndsThoughAnotherTablesOnlyPackIsDamaged() {
        assertErasureEndsBesideADamagedPack(List.of());
    }

    @Test
    @KnownBug("damaged-pack-without-a-label")
    void erasureEndsThoughTheDamagedPacksCommitterStoppedBeforeItListedItsTables() {
        assertErasureEndsBesideADamagedPack(List.of(Role.COMMIT));
    }

    private static void assertErasureEndsBesideADamagedPack(List<Role> restarted) {
        Scene.largeForADay(scene -> {
            scene.auditor.stop();
            TableName other = new TableName("other", "stock");
            scene.send(scene.upload(other, "", "id,a", "k,1"));
            scene.cluster.objects.rot(
                    scene.cluster.objects.names(ObjectNames.PACKS).getLast());
            restarted.forEach(role -> scene.cluster.with(role).forEach(machine -> {
                machine.crash();
                machine.start();
            }));
            scene.replace("", file(2, "1"));
            scene.delete("k0");
            scene.call(engine -> engine.builder().purges().purge(TABLE, new Caller("", "purge")));
            scene.outside.sleep(10 * 60_000);

            assertThat(scene.cluster
                            .pointers
                            .get(Erasure.FAMILY, TABLE.toString())
                            .isDone())
                    .isTrue();
        });
    }

    @Test
    void descriptionThatRacesAnEditAndAReplaceTellsTheWholeHistory() {
        Scene.largeForADay(scene -> {
            scene.passHours(26);
            scene.replace("", file(2, "1"));
            scene.put("k0", "a=2");
            Network.Hold questions = scene.network.holdRequests(Scene.starting("Count-rows"));
            Network.Hold replies = scene.network.holdReplies(Scene.starting("Count-rows"));
            var described = scene.front.serve(engine -> engine.tables().describe(TABLE));
            scene.cluster.within(1000, "a copy is asked", () -> questions.count() > 0);
            scene.put("k0", "a=3");
            scene.outside.sleep(200);
            questions.release();
            scene.cluster.within(1000, "it has counted", () -> replies.count() > 0);
            scene.replace("", file(2, "4"));
            replies.release();

            assertThat(scene.outside.await(described).oldestVersion()).isEqualTo(1);
        });
    }

    private static long pending(Scene scene, Machine builder) {
        Node node = builder.engine.node();
        return scene.outside.await(
                node.scheduler().spawn(() -> Erasure.pending(node.scheduler(), node.catalog(), 500)));
    }
}
