package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.file;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.Caller;
import almanac.engine.Ids;
import almanac.engine.TableName;
import almanac.engine.catalog.Erasure;
import almanac.engine.catalog.Pointer;
import almanac.engine.port.ObjectStore;
import almanac.engine.storage.ObjectNames;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the cleaner leaves in the store once a purge counts as done. */
class ErasedBytesTest {
    private static final TableName OTHER = new TableName("other", "stock");
    private static final long MINUTES = 10 * 60_000;

    /** A server that keeps objects in a tree of files can't hold {@code a} beside {@code a/b}. */
    @Test
    void erasedSegmentIsNotSavedUnderTheOneThatItReplaces() {
        Scene.largeForADay(scene -> {
            scene.replace("", file(20, "1"));
            scene.auditor.stop();
            scene.delete("k0");
            String first = awaitSegment(scene);
            purge(scene, "purge");
            awaitDone(scene);

            assertThat(scene.cluster.objects.names(first))
                    .singleElement()
                    .asString()
                    .isNotEqualTo(first)
                    .doesNotStartWith(first + "/");
        });
    }

    @Test
    void segmentThatWasSavedUnderItsFirstFormIsReadAndMoved() {
        Scene.largeForADay(scene -> {
            scene.replace("", file(2, "1"));
            scene.auditor.stop();
            String first = awaitSegment(scene);
            String nested = first + "/" + Ids.text(7);
            ObjectStore store = scene.front.engine.node().store();
            scene.outside.await(store.put(nested, scene.cluster.objects.saved(first), ObjectStore.Lane.BULK));
            scene.outside.await(store.delete(List.of(first)));
            restartAll(scene);
            assertThat(scene.rows()).containsExactly("k0,1", "k1,1");

            scene.cluster.within(MINUTES, "the segment has moved", () -> !scene.cluster.objects.isSaved(nested));
            assertThat(scene.cluster.objects.names(first)).singleElement().matches(name -> name.compareTo(nested) > 0);
            restartAll(scene);
            assertThat(scene.rows()).containsExactly("k0,1", "k1,1");
        });
    }

    /** The cleaner has never seen the table as it was before these purges. Its files are of two uploads, or of a purge. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void purgedFilesGoThoughAnotherTablesSnapshotIsLost(boolean wasPurgedBefore) {
        Scene.largeForADay(scene -> {
            scene.auditor.stop();
            scene.replace("", file(20, "1"));
            scene.replace("", file(20, "2"));
            if (wasPurgedBefore) {
                scene.delete("k0");
                purge(scene, "earlier");
                awaitDone(scene);
            }
            List<String> erased = scene.cluster.objects.names("base/");
            scene.send(scene.upload(OTHER, "", file(20, "1")));
            List<String> suspects = scene.cluster.objects.names("base/").stream()
                    .filter(name -> !erased.contains(name))
                    .toList();
            Network.Hold cleaning = scene.network.holdRequests(Scene.starting("list " + ObjectNames.PACKS));
            for (String key : List.of("k1", "k2")) {
                scene.delete(key);
                purge(scene, key);
            }
            scene.cluster.objects.lose(
                    scene.cluster.pointers.get(Pointer.FAMILY, OTHER.toString()).snapshot());
            restartAll(scene);
            cleaning.stop();
            awaitDone(scene);

            assertThat(scene.cluster.objects.names("base/"))
                    .containsAll(suspects)
                    .doesNotContainAnyElementsOf(erased);
            assertThat(scene.rows()).contains("k3,2").doesNotContain("k1,2", "k2,2");
        });
    }

    @Test
    void fileThatAPurgeKeptIsSparedWhileItsOwnTableCannotBeRead() {
        Scene.largeForADay(scene -> {
            scene.auditor.stop();
            scene.replace("", file(20, "1"));
            List<String> kept = scene.cluster.objects.names("base/");
            purge(scene, "purge");
            scene.cluster.objects.lose(
                    scene.cluster.pointers.get(Pointer.FAMILY, TABLE.toString()).snapshot());
            restartAll(scene);
            awaitDone(scene);

            assertThat(scene.cluster.objects.names("base/")).isNotEmpty().isEqualTo(kept);
        });
    }

    private static String awaitSegment(Scene scene) {
        scene.cluster.within(
                MINUTES,
                "a claim is folded",
                () -> !scene.cluster.objects.names(ObjectNames.SEGMENTS).isEmpty()
                        && scene.cluster.objects.names(ObjectNames.PACKS).isEmpty());
        return scene.cluster.objects.names(ObjectNames.SEGMENTS).getFirst();
    }

    private static void purge(Scene scene, String key) {
        scene.call(engine -> engine.builder().purges().purge(TABLE, new Caller("", key)));
    }

    private static void awaitDone(Scene scene) {
        scene.cluster.within(
                MINUTES,
                "the erasure is done",
                () -> scene.cluster
                        .pointers
                        .get(Erasure.FAMILY, TABLE.toString())
                        .isDone());
    }

    private static void restartAll(Scene scene) {
        scene.cluster.machines.forEach(Machine::crash);
        scene.cluster.machines.forEach(Machine::start);
        scene.outside.sleep(5000);
    }
}
