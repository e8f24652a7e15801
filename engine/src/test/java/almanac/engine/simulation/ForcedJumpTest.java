package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static almanac.engine.simulation.Scene.file;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Erasure;
import almanac.engine.catalog.Recovered;
import almanac.engine.catalog.Transaction;
import almanac.engine.core.Caller;
import almanac.engine.core.ErrorCode;
import almanac.engine.protocol.UploadResult;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The jump of versions after a forced start takes away no way back. */
class ForcedJumpTest {
    static final long JUMP = Recovered.LEAST_JUMP + 5;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void droppedTableCanStillBeRestored(boolean isLarge) {
        Scene.withLateUndos(isLarge, scene -> {
            scene.replace("", file(6, "1"));
            long last = scene.patch("k0", "a=mine");
            List<String> rows = scene.rows();
            scene.drop();
            force(scene);

            assertThat(scene.restore(last)).isEqualTo(JUMP + 1);
            assertThat(scene.rows()).isEqualTo(rows);
        });
    }

    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void lastFileCanStillBeUndone(boolean isLarge, boolean hasHistoryExpired) {
        Scene.withLateUndos(isLarge, scene -> {
            scene.replace("", file(4, "1"));
            scene.patch("k0", "a=before");
            UploadResult wrong = scene.replace("overwrite_edits=true", file(4, "wrong"));
            scene.replace("mode=merge", "id,a", "k1,merged");
            force(scene);
            assertThat(scene.patch("k2", "a=after")).isEqualTo(JUMP + 1);
            scene.outside.sleep(hasHistoryExpired ? 5 * Scene.SHORT_HISTORY_MILLIS : 0);

            scene.undo(wrong);

            assertThat(scene.rows()).containsExactly("k0,before", "k1,merged", "k2,after", "k3,1");
        });
    }

    @Test
    void everySavedVersionStaysReadableAndNoSkippedOneIs() {
        Scene.largeForADay(scene -> {
            scene.replace("", file(1, "1"));
            for (int version = 2; version <= 40; version++) {
                scene.patch("k0", "a=" + version);
            }
            force(scene);
            for (int later = 0; later < 40; later++) {
                scene.patch("k0", "a=later");
            }

            for (long version = 1; version <= 40; version++) {
                assertThat(Scene.lines(scene.outside.await(scene.export(version, 0))))
                        .containsExactly("k0," + version);
            }
            for (long skipped : List.of(41L, 64L, JUMP - 1)) {
                assertRefused(ErrorCode.VERSION_EXPIRED, () -> scene.outside.await(scene.export(skipped, 0)));
                assertRefused(ErrorCode.VERSION_EXPIRED, () -> scene.restore(skipped));
            }
        });
    }

    @Test
    void uploadsThatWereOpenAreRefusedAndChangeNothing() {
        Scene.small(scene -> {
            scene.replace("", file(1, "1"));
            Scene.OpenUpload replace = scene.open("", file(1, "replaced"));
            Scene.OpenUpload merge = scene.open("mode=merge", file(1, "merged"));
            force(scene);
            scene.patch("k0", "a=after");

            assertRefused(ErrorCode.CONFLICT, replace::finish);
            assertRefused(ErrorCode.CONFLICT, merge::finish);
            assertThat(scene.rows()).containsExactly("k0,after");
        });
    }

    @Test
    void purgeErasesTheVersionsFromBeforeIt() {
        Scene.largeForADay(scene -> {
            long first = scene.replace("", file(6, "1")).version();
            List<String> files = scene.cluster.objects.names("base/");
            scene.replace("", file(6, "2"));
            force(scene);

            scene.call(engine -> engine.builder().purges().purge(TABLE, new Caller("", "purge")));

            scene.cluster.within(
                    Scene.HOUR_MILLIS,
                    "the erasure is done",
                    () -> scene.cluster
                            .pointers
                            .get(Erasure.FAMILY, TABLE.toString())
                            .isDone());
            assertThat(scene.cluster.objects.names("base/")).doesNotContainAnyElementsOf(files);
            assertRefused(ErrorCode.VERSION_EXPIRED, () -> scene.restore(first));
        });
    }

    /** The auditor counts versions one by one, so it stops here. */
    static void force(Scene scene) {
        scene.auditor.stop();
        boolean isSet = scene.call(engine -> {
            Catalog catalog = engine.node().catalog();
            catalog.sync();
            return catalog.swap(new Transaction().replace(catalog.read(Recovered.FAMILY, ""), new Recovered(JUMP)));
        });
        assertThat(isSet).isTrue();
    }
}
