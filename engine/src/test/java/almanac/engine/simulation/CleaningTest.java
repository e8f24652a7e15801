package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.file;
import static almanac.engine.simulation.Scene.starting;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Pointer;
import almanac.engine.clean.StoredMaps;
import almanac.engine.history.History;
import almanac.engine.port.ObjectStore;
import almanac.engine.storage.ObjectNames;
import almanac.format.bytes.Address;
import almanac.format.snapshot.Snapshot;
import almanac.format.snapshot.Table;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CleaningTest {
    @Test
    void packThatItsSegmentLacksIsKeptAndRead() {
        Scene.large(scene -> {
            scene.replace("", file(1, "1"));
            scene.put("k1", "a=1");
            scene.auditor.stop();
            Address.Packed last = (Address.Packed) pointer(scene).snapshot().address();
            String first = ObjectNames.pack(last.claim(), 0);
            ObjectStore store = scene.front.engine.node().store();
            int length = (int)
                    scene.outside.await(store.list(first, "", 1)).getFirst().length();
            byte[] shortSegment = scene.outside.await(store.get(first, 0, length, ObjectStore.Lane.BULK));
            scene.outside.await(store.put(ObjectNames.segment(last.claim()), shortSegment, ObjectStore.Lane.BULK));

            scene.cluster.within(
                    4000,
                    "the first pack is folded",
                    () -> scene.cluster.objects.names(first).isEmpty());
            String kept = ObjectNames.pack(last.claim(), last.pack());
            assertThat(scene.cluster.objects.names(kept)).hasSize(1);
            scene.front.crash();
            scene.front.start();
            assertThat(scene.rows()).containsExactly("k0,1", "k1,1");
            scene.cluster.within(
                    10 * Scene.SHORT_HISTORY_MILLIS,
                    "the pack goes once nothing names it",
                    () -> scene.cluster.objects.names(kept).isEmpty());
            assertThat(scene.rows()).containsExactly("k0,1", "k1,1");
        });
    }

    @Test
    void filesOfAKilledBuilderGoWhileTheBaseOfItsUploadStays() {
        Scene.large(scene -> {
            Scene.OpenUpload upload = scene.open("", file(100, "1"));
            Network.Hold puts = scene.network.holdReplies(starting("put base/"));
            scene.outside.spawn(upload::finish);
            scene.cluster.within(2000, "a file is saved", () -> puts.count() > 0);
            List<String> abandoned = scene.cluster.objects.names("base/");
            scene.front.crash();
            puts.release();
            scene.front.start();
            scene.outside.sleep(1000);
            upload.finish();

            scene.outside.sleep(3 * scene.cluster.settings.cleaningMillis());
            assertThat(scene.cluster.objects.names("base/")).isNotEmpty().doesNotContainAnyElementsOf(abandoned);
            assertThat(scene.rows()).hasSize(100);
        });
    }

    @Test
    void droppedNameComesToRestAndKeepsItsVersion() {
        Scene.large(scene -> {
            scene.replace("", file(20, "1"));
            scene.drop();
            scene.passHours(72);
            scene.outside.sleep(10 * Scene.SHORT_HISTORY_MILLIS);
            Pointer atRest = pointer(scene);
            scene.outside.sleep(10 * Scene.SHORT_HISTORY_MILLIS);

            assertThat(pointer(scene).snapshot().checksum())
                    .isEqualTo(atRest.snapshot().checksum());
            assertThat(scene.cluster.objects.names(""))
                    .singleElement()
                    .asString()
                    .startsWith(StoredMaps.PREFIX);
            assertThat(scene.replace("", file(1, "2")).version()).isEqualTo(3);
            assertThat(scene.rows()).containsExactly("k0,2");
            scene.settle();
        });
    }

    @Test
    void historyReachesBackToALinkThatWasJustSwept() {
        Scene.large(scene -> {
            scene.replace("", file(1, "1"));
            scene.outside.sleep(2 * Scene.SHORT_HISTORY_MILLIS);
            IntStream.range(1, 40).forEach(row -> scene.put("k" + row, "a=1"));
            scene.auditor.stop();
            Table table = scene.call(engine -> new History(engine.node()).latest(TABLE));
            Snapshot.Link swept = table.snapshot().links().getLast();
            assertThat(swept.version()).isEqualTo(32);
            Address.Packed at = (Address.Packed) swept.snapshot().address();
            scene.outside.await(
                    scene.front.engine.node().store().delete(List.of(ObjectNames.pack(at.claim(), at.pack()))));

            assertThat(scene.<Long>call(engine -> new History(engine.node()).oldestVersion(table)))
                    .isEqualTo(33);
        });
    }

    private static Pointer pointer(Scene scene) {
        return scene.cluster.pointers.get(Pointer.FAMILY, TABLE.toString());
    }
}
