package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.file;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.lookup.Answer;
import almanac.engine.lookup.Lookups;
import almanac.format.cells.Keys;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Copies that are awake and have not changed for a while are on the shelf too. */
class ReserveTest {
    @Test
    void restartNeedsNoStoreForASmallTable() {
        Scene.small(scene -> {
            Machine node = withUnchangedCopy(scene);
            restartWithoutStore(scene, node);
            assertAnswers(scene, node, "secret");
        });
    }

    @Test
    void mappedFilesOutlastTwoRestartsThoughNobodyAsksForThem() {
        Scene.largeForADay(scene -> {
            Machine node = withUnchangedCopy(scene);
            long freeBytes = node.disk.usableBytes();
            assertThat(freeBytes).isLessThan(node.disk.capacityBytes);
            for (int restart = 0; restart < 2; restart++) {
                restartWithoutStore(scene, node);
                scene.outside.sleep(5000);
                assertThat(node.engine.copies().dormantCount()).isZero();
                assertThat(node.disk.usableBytes()).isEqualTo(freeBytes);
            }
            assertAnswers(scene, node, "secret");
        });
    }

    @Test
    void filesOfATableThatWasDroppedMeanwhileAreDeleted() {
        Scene.largeForADay(scene -> {
            Machine node = withUnchangedCopy(scene);
            node.crash();
            scene.drop();
            node.start();
            scene.outside.sleep(5000);

            assertThat(node.disk.shelved).isEmpty();
            assertThat(node.disk.usableBytes()).isEqualTo(node.disk.capacityBytes);
        });
    }

    @Test
    void copyThatAPowerCutBringsBackHidesNoEdit() {
        Scene.small(scene -> {
            Machine node = withUnchangedCopy(scene);
            byte[] before = node.disk.shelved.firstEntry().getValue();
            scene.put("k1", "a=new");
            scene.awaitCopy(node);
            node.crash();
            node.disk.shelved.put(1000L, before);
            node.start();
            scene.cluster.within(5000, "it is ready", node.engine::isReady);

            assertAnswers(scene, node, "new");
            assertThat(node.disk.shelved).isEmpty();
        });
    }

    @Test
    void tableThatKeepsChangingLeavesTheShelfAndStaysOff() {
        Scene.small(scene -> {
            Machine node = withUnchangedCopy(scene);
            for (int minute = 0; minute < 6; minute++) {
                scene.put("k1", "a=" + minute);
                scene.outside.sleep(60_000);
                assertThat(node.disk.shelved).isEmpty();
            }
        });
    }

    private static Machine withUnchangedCopy(Scene scene) {
        Machine node = scene.cluster.machine("serve-1");
        scene.replace("", file(3, "old"));
        scene.patch("k1", "a=secret");
        scene.outside.sleep(330_000);
        assertThat(node.engine.copies().dormantCount()).isZero();
        assertThat(node.disk.shelved.values())
                .singleElement()
                .matches(bundle -> new String(bundle, ISO_8859_1).contains(TABLE.toString()));
        return node;
    }

    private static void restartWithoutStore(Scene scene, Machine node) {
        node.crash();
        scene.network.cut(node.id, Network.STORE);
        node.start();
        scene.cluster.within(5000, "it is ready", node.engine::isReady);
    }

    private static void assertAnswers(Scene scene, Machine node, String edited) {
        Lookups.Lookup lookup = new Lookups.Lookup(TABLE, Keys.of(List.of("k0", "k1")), 0, 0);
        Answer answer = scene.outside.await(node.serve(engine -> Readers.lookUp(engine, lookup)));
        assertThat(answer.copy()).isEqualTo(node.id);
        assertThat(answer.stale()).isFalse();
        assertThat(answer.rows().cells(0)).containsExactly("old");
        assertThat(answer.rows().cells(1)).containsExactly(edited);
    }
}
