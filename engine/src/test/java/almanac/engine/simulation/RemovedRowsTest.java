package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.file;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.core.Caller;
import almanac.engine.core.EditPolicy;
import almanac.engine.core.Encoding;
import almanac.engine.core.Settings;
import almanac.engine.history.History;
import almanac.engine.port.Body;
import almanac.engine.protocol.UploadResult;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code max_removed_percent} sets the file as it was sent against the file at its base, however either is stored. */
class RemovedRowsTest {
    private static final String OLD = "x".repeat(40);
    private static final String DELETING = "mode=merge&delete_column=gone&allow_shrink=true";

    @ParameterizedTest
    @CsvSource({"20,false", "1000,false", "1000,true"})
    void keysThatLaterMergesNameStillCount(int rows, boolean isAlike) {
        Scene.aged(scene -> {
            guarded(scene, rows, 5);
            Scene.OpenUpload replace = scene.open("", file(rows * 9 / 10, isAlike ? OLD : "new"));
            scene.replace("mode=merge", lines("id,a", rows * 9 / 10, rows - 1, ",merged"));
            scene.replace(DELETING, lines("id,a,gone", rows - 1, rows, ",,1"));
            scene.replace("mode=merge", lines("id,a", rows, rows + 3, ",added"));

            assertRemoves(replace::finish, rows / 10, rows);
        });
    }

    @ParameterizedTest
    @CsvSource({"20,false", "1000,false", "1000,true"})
    void keysThatLaterMergesAddDoNotCount(int rows, boolean isAlike) {
        Scene.aged(scene -> {
            guarded(scene, rows, 0);
            Scene.OpenUpload replace = scene.open("", file(rows, isAlike ? OLD : "new"));
            scene.replace("mode=merge", lines("id,a", rows, rows + 3, ",added"));

            replace.finish();

            assertThat(scene.rows()).hasSize(rows + 3);
        });
    }

    @Test
    void fileThatLacksFewOfTheMergedKeysPassesAfterItsBaseHasLeftTheHistory() {
        assertPassesOnceItsBaseHasExpired(930, 965);
    }

    @Test
    void soDoesOneThatLacksManyKeysWhichTheMergesAdded() {
        assertPassesOnceItsBaseHasExpired(1000, 995);
    }

    private static void assertPassesOnceItsBaseHasExpired(int firstMerged, int rowsLeft) {
        Scene.nightly(scene -> {
            guarded(scene, 1000, 5);
            long base = scene.snapshot().version();
            Scene.OpenUpload replace = scene.open("", file(960, "new"));
            scene.replace("mode=merge", lines("id,a", firstMerged, firstMerged + 35, ",merged"));
            do {
                scene.outside.sleep(1000);
                scene.put("k1", "a=later");
            } while (scene.call(
                    engine -> new History(engine.node()).recorded(engine.node().table(TABLE), base) != null));

            replace.finish();

            assertThat(scene.rows()).hasSize(rowsLeft);
        });
    }

    @Test
    void repeatedRowThatAMergeThenRemovesWasSentAllTheSame() {
        Scene.aged(scene -> {
            guarded(scene, 1000, 0);
            Ask ask = scene.upload(TABLE, "", file(1000, OLD));
            Body body = ((Intent.Replace) ask.intent).parts().getFirst().body(scene.outside, 0, false);
            long id = scene.call(engine -> engine.builder().parts().open(TABLE, ask.caller, ask.options()))
                    .upload();
            scene.call(engine ->
                    engine.builder().parts().putPart(TABLE, new Caller("", "part"), id, 1, body, Encoding.PLAIN));
            scene.replace(DELETING, lines("id,a,gone", 500, 503, ",,1"));

            UploadResult result = scene.call(engine -> {
                engine.builder().parts().commit(TABLE, new Caller("", "commit"), id, 1);
                return engine.builder().parts().awaitResult(TABLE, id);
            });

            assertThat(result.rows()).isEqualTo(1000);
            assertThat(scene.rows()).hasSize(997);
        });
    }

    @Test
    void largeFileIsCountedOnlyIfItComesNearTheLimit() {
        Scene.withSizes(
                new Settings.Sizes(1000, 1000, 1 << 18, 1 << 20, 1 << 18, 1 << 19, 1 << 20, 20), 10_000, scene -> {
                    scene.auditor.stop();
                    guarded(scene, 110_000, 10);

                    assertRemoves(() -> scene.replace("", lines("id,a", 11_001, 121_001, ",new")), 11_001, 110_000);
                    assertThat(scene.replace("", lines("id,a", 1000, 111_000, ",new"))
                                    .changes())
                            .isNull();
                });
    }

    private static void guarded(Scene scene, int rows, double percent) {
        scene.replace("", file(rows, OLD));
        EditPolicy policy = new EditPolicy(null, null, null, percent, null, null, null, null);
        scene.call(engine -> engine.tables().configure(TABLE, new Caller("", "guard"), null, null, policy));
        scene.outside.sleep(200);
    }

    private static String[] lines(String header, int from, int to, String cells) {
        return Stream.concat(Stream.of(header), IntStream.range(from, to).mapToObj(row -> "k" + row + cells))
                .toArray(String[]::new);
    }

    private static void assertRemoves(Runnable upload, int removed, int of) {
        assertThatThrownBy(upload::run)
                .hasMessageContaining("take out " + removed + " of the previous one's " + of + " ");
    }
}
