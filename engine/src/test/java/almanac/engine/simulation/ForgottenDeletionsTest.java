package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.SHORT_HISTORY_MILLIS;
import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static almanac.engine.simulation.Scene.file;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.ErrorCode;
import almanac.engine.port.Body;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A deletion of a key that the file lacks may be forgotten, but not at the cost of an upload that it raced. */
class ForgottenDeletionsTest {
    @Test
    void deletionOutlastsTheHistoryWhileAnUploadThatItRacesIsOpen() {
        Scene.large(scene -> {
            scene.replace("", file(1, "1"));
            Scene.OpenUpload upload = scene.open("", file(2, "2"));
            deleteLongAgo(scene, "k1");
            upload.finish();
            assertThat(scene.rows()).contains("k0,2").doesNotContain("k1,2");
        });
    }

    @Test
    void retryWhoseBaseIsBeforeAForgottenDeletionIsRefused() {
        Scene.large(scene -> {
            scene.replace("", file(1, "1"));
            Ask ask = scene.upload(TABLE, "", file(2, "2"));
            Body cut = ((Intent.Replace) ask.intent).parts().getFirst().body(scene.outside, 0, true);
            assertRefused(ErrorCode.REQUEST_TIMEOUT, () -> scene.call(engine -> Scene.replace(engine, ask, cut)));
            deleteLongAgo(scene, "k1");
            assertRefused(ErrorCode.VERSION_EXPIRED, () -> scene.send(ask));
            assertThat(scene.rows()).contains("k0,1");
        });
    }

    /** The later edits have the deletion's run merged. */
    private static void deleteLongAgo(Scene scene, String key) {
        scene.delete(key);
        scene.put("later", "a=1");
        scene.outside.sleep(2 * SHORT_HISTORY_MILLIS);
        IntStream.range(0, 30).forEach(row -> scene.put("new" + row, "a=1"));
        scene.outside.sleep(1000);
    }
}
