package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.starting;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.Caller;
import almanac.engine.protocol.UploadResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PracticeTest {
    private static final int ROWS = 1000;
    private static final int MERGED = 120;

    @Test
    void theCommitterPractisesItsRoundWhileAFileArrivesAndChangesNothing() {
        Scene.aged(scene -> {
            scene.replace("", Scene.file(ROWS, "old"));
            scene.put("k1", "a=early");
            Csv file = nextFile();
            long id = SmallPartsTest.open(scene, List.of(file));
            Network.Hold practice = scene.network.holdRequests(starting("Practise-last-round"));
            scene.outside.await(SmallPartsTest.put(scene, new Caller("", "part"), id, 1, file));
            scene.cluster.within(1000, "the builder has practised", () -> practice.count() > 0);
            long version = scene.put("k2", "a=late");
            scene.outside.sleep(100);
            List<Network.Message> seen = new ArrayList<>();
            scene.network.watch(seen::add);

            practice.release();

            String committer = scene.committer().id;
            scene.cluster.within(
                    1000,
                    "the committer reads the edited row",
                    () -> seen.stream()
                            .anyMatch(starting("Shard-rows")
                                    .and(message -> message.from().equals(committer))));
            scene.outside.sleep(500);
            assertThat(scene.snapshot().version()).isEqualTo(version);
            scene.call(engine -> engine.builder().parts().commitAndWait(TABLE, new Caller("", "commit"), id, 1));
            assertThat(scene.rows()).hasSize(ROWS).contains("k0,new", "k1,early", "k2,late");
        });
    }

    @Test
    void theBuilderPractisesOnStandingMergesWhileAFileArrivesAndChangesNothing() {
        Scene.aged(scene -> {
            scene.replace("", Scene.file(ROWS, "old"));
            long version =
                    scene.replace("mode=merge", Scene.file(MERGED, "merged")).version();
            Csv file = nextFile();
            long id = SmallPartsTest.open(scene, List.of(file));
            List<Network.Message> seen = new ArrayList<>();
            scene.network.watch(seen::add);

            scene.outside.await(SmallPartsTest.put(scene, new Caller("", "part"), id, 1, file));

            scene.cluster.within(
                    1000,
                    "the builder asks for the rows of merged keys",
                    () -> seen.stream().anyMatch(starting("Find-rows")));
            scene.outside.sleep(500);
            assertThat(scene.snapshot().version()).isEqualTo(version);
            UploadResult result = scene.call(
                    engine -> engine.builder().parts().commitAndWait(TABLE, new Caller("", "commit"), id, 1));
            assertThat(result.mergedRows().kept()).isEqualTo(MERGED);
            assertThat(scene.rows()).hasSize(ROWS).contains("k0,merged", "k" + MERGED + ",new");
        });
    }

    private static Csv nextFile() {
        return new Csv(
                List.of("id", "a"),
                IntStream.range(0, ROWS)
                        .mapToObj(row -> Map.of("id", "k" + row, "a", "new"))
                        .toList(),
                false);
    }
}
