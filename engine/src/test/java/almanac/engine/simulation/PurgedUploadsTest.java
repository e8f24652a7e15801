package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static almanac.engine.simulation.Scene.file;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Erasure;
import almanac.engine.core.Caller;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Settings;
import almanac.engine.port.Body;
import almanac.engine.protocol.Upload;
import almanac.engine.protocol.UploadResult;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Purges beside what uploads that never committed have left behind. */
class PurgedUploadsTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void purgeErasesWhatWasSentToANameThatNeverBecameATable(boolean isDryRun) {
        Scene.small(scene -> {
            scene.auditor.stop();
            if (isDryRun) {
                new ScriptedTable(scene).inOneRequest("dry_run=true", "id,a", "k,secret");
            } else {
                assertRefused(ErrorCode.DUPLICATE_KEY, () -> scene.replace("", "id,a", "secret,1", "secret,2"));
            }
            assertThat(storeHas(scene, "secret")).isTrue();

            assertThat(purge(scene, "purge")).isZero();

            scene.cluster.within(
                    600_000,
                    "the erasure is done",
                    () -> scene.cluster
                            .pointers
                            .get(Erasure.FAMILY, TABLE.toString())
                            .isDone());
            assertThat(storeHas(scene, "secret")).isFalse();
            assertThat(scene.replace("", file(1, "1")).version()).isEqualTo(1);
            assertThat(scene.rows()).containsExactly("k0,1");
        });
    }

    @Test
    void soItDoesForAsLongAsTheHistoryHasThoseRows() {
        Scene.play(3 * Scene.DAY_MILLIS, Settings.Sizes.DEFAULT, 8, scene -> {
            scene.auditor.stop();
            new ScriptedTable(scene).inOneRequest("dry_run=true", "id,a", "k,secret");
            scene.passHours(36);
            // Any commit drops the outcomes that have expired.
            assertRefused(ErrorCode.TABLE_NOT_FOUND, () -> scene.delete("k"));
            assertThat(storeHas(scene, "secret")).isTrue();

            purge(scene, "purge");

            scene.cluster.within(600_000, "they are erased", () -> !storeHas(scene, "secret"));
        });
    }

    @Test
    void soItDoesOnceTheirOutcomeHasExpired() {
        withAnExpiredDryRun(scene -> assertRefused(ErrorCode.TABLE_NOT_FOUND, () -> purge(scene, "purge")));
    }

    @Test
    void soDoesTheDeletionOfItsTenant() {
        withAnExpiredDryRun(scene -> scene.call(engine -> {
            engine.tenantRemoval().delete(TABLE.tenant(), new Caller("", "delete"));
            return true;
        }));
    }

    @Test
    void mistypedNameIsNotFoundHoweverOftenItIsPurged() {
        Scene.small(scene -> {
            scene.auditor.stop();
            assertRefused(ErrorCode.TABLE_NOT_FOUND, () -> scene.delete("k"));
            assertRefused(ErrorCode.TABLE_NOT_FOUND, () -> purge(scene, "first"));
            assertRefused(ErrorCode.TABLE_NOT_FOUND, () -> purge(scene, "second"));

            assertThat(scene.replace("base=0", file(1, "1")).version()).isEqualTo(1);
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"rebooted", "dead", "retried"})
    void attemptThatCanNoLongerCommitHoldsUpNoPurge(String fate) {
        Scene.largeForADay(scene -> {
            scene.replace("", file(20, "1"));
            Ask ask = scene.upload(TABLE, "", file(20, "2"));
            var _ = sendSlowly(scene, ask);
            if (fate.equals("retried")) {
                scene.send(ask);
            } else {
                scene.cluster.machine("build-2").crash();
            }
            if (fate.equals("rebooted")) {
                scene.cluster.machine("build-2").start();
            }
            scene.outside.sleep(fate.equals("retried") ? 0 : 5000);
            assertThat(scene.cluster.pointers.names(Upload.FAMILY)).hasSize(1);

            purge(scene, "purge");

            assertThat(scene.send(ask)).isEqualTo(2);
        });
    }

    @Test
    void attemptThatIsUnderWayStillDoes() {
        Scene.largeForADay(scene -> {
            scene.replace("", file(20, "1"));
            CompletableFuture<UploadResult> slow = sendSlowly(scene, scene.upload(TABLE, "", file(20, "2")));

            assertRefused(ErrorCode.CONFLICT, () -> purge(scene, "purge"));

            assertThat(scene.outside.await(slow).version()).isEqualTo(2);
        });
    }

    private static void withAnExpiredDryRun(Consumer<Scene> erase) {
        Scene.small(scene -> {
            scene.auditor.stop();
            scene.call(engine -> {
                Scene.makeTenant(engine, TABLE.tenant());
                return true;
            });
            new ScriptedTable(scene).inOneRequest("dry_run=true", "id,a", "k,secret");
            scene.passHours(30);
            assertThat(storeHas(scene, "secret")).isTrue();

            erase.accept(scene);

            scene.cluster.within(600_000, "they are erased", () -> !storeHas(scene, "secret"));
        });
    }

    private static CompletableFuture<UploadResult> sendSlowly(Scene scene, Ask ask) {
        Body body = ((Intent.Replace) ask.intent).parts().getFirst().body(scene.outside, 5000, false);
        CompletableFuture<UploadResult> result =
                scene.cluster.machine("build-2").serve(engine -> Scene.replace(engine, ask, body));
        scene.cluster.within(
                10_000,
                "it is open",
                () -> !scene.cluster.pointers.names(Upload.FAMILY).isEmpty());
        return result;
    }

    private static long purge(Scene scene, String key) {
        return scene.call(engine -> engine.builder().purges().purge(TABLE, new Caller("admin", key)))
                .through();
    }

    private static boolean storeHas(Scene scene, String text) {
        return scene.cluster.objects.names("").stream()
                .anyMatch(name -> new String(scene.cluster.objects.saved(name), ISO_8859_1).contains(text));
    }
}
