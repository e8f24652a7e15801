package almanac.engine.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.protocol.Edit;
import almanac.reference.KnownBug;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The pointer service answers every call, but late, as members with little processor time do. */
class StarvedPointersTest {
    private static final long STEP_MILLIS = 100;

    @Test
    void editIsSavedThoughEachAnswerTakesASecond() {
        assertEditIsSaved(1000);
    }

    @Test
    @KnownBug("starved-pointer-nodes")
    void editIsSavedThoughEachAnswerTakesFiveSeconds() {
        assertEditIsSaved(5000);
    }

    private static void assertEditIsSaved(long delayMillis) {
        Scene.small(scene -> {
            scene.auditor.stop();
            scene.replace("", "id,a", "k,1");
            Deque<Network.Hold> answers = new ArrayDeque<>();
            delayAnswers(scene, answers, delayMillis, delayMillis);
            CompletableFuture<Long> saved = scene.start(scene.edit(Scene.TABLE, Edit.Op.PUT, "k", "a=2"));
            delayAnswers(scene, answers, delayMillis, 8 * delayMillis);

            assertThat(saved).isCompleted();
        });
    }

    private static void delayAnswers(Scene scene, Deque<Network.Hold> answers, long byMillis, long forMillis) {
        for (long passed = 0; passed < forMillis; passed += STEP_MILLIS) {
            answers.add(scene.network.holdReplies(message -> message.to().equals(Network.POINTER)));
            scene.outside.sleep(STEP_MILLIS);
            answers.getLast().stop();
            if (answers.size() > byMillis / STEP_MILLIS) {
                answers.remove().release();
            }
        }
    }
}
