package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static almanac.engine.simulation.Scene.file;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.Tables;
import almanac.engine.core.ErrorCode;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Versions last for as long as they are promised. */
class KeptVersionsTest {
    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void keptVersionsOutlastADrop(boolean isLarge, boolean isMadeAgain) {
        Scene.withLateUndos(isLarge, scene -> {
            IntStream.rangeClosed(1, 4).forEach(version -> scene.replace("", file(6, "v" + version)));
            scene.drop();
            if (isMadeAgain) {
                scene.replace("", file(6, "again"));
            }
            scene.outside.sleep(5 * Scene.SHORT_HISTORY_MILLIS);
            scene.cluster.machines.forEach(Machine::crash);
            scene.cluster.machines.forEach(Machine::start);
            scene.outside.sleep(2000);

            for (long version = 1; version <= 3; version++) {
                assertThat(Scene.lines(scene.outside.await(scene.export(version, 0))))
                        .contains("k5,v" + version);
            }
            scene.restore(1);
            assertThat(scene.rows()).contains("k5,v1");
        });
    }

    @Test
    void droppedNameIsForgottenOnlyOnceItsKeptVersionsHaveExpired() {
        Scene.play(Scene.DAY_MILLIS, 2 * Scene.DAY_MILLIS, Scene.TINY, 8, scene -> {
            scene.replace("", file(6, "1"));
            long kept = scene.patch("k0", "a=mine");
            scene.replace("", file(6, "2"));
            scene.drop();

            scene.passHours(40);
            assertThat(Scene.lines(scene.outside.await(scene.export(kept, 0)))).startsWith("k0,mine", "k1,1");

            scene.passHours(20);
            assertRefused(ErrorCode.VERSION_EXPIRED, () -> scene.outside.await(scene.export(kept, 0)));
            assertThat(scene.cluster.objects.names("base/")).isEmpty();
        });
    }

    @Test
    void mergesThatEachChangeAllRowsExpireNoVersion() {
        Scene.aged(scene -> {
            scene.auditor.stop();
            String wide = "x".repeat(60);
            scene.replace("", file(3, wide));
            for (int merge = 1; merge <= 1010; merge++) {
                scene.send(scene.upload(TABLE, "mode=merge", file(3, wide + merge)));
            }

            Tables.Description table = scene.call(engine -> engine.tables().describe(TABLE));
            assertThat(table.table().base().past()).hasSize(1000);
            assertThat(Scene.lines(scene.outside.await(scene.export(1L, 0)))).contains("k0," + wide);
            assertThat(Scene.lines(scene.outside.await(scene.export(1005L, 0)))).contains("k0," + wide + 1004);
            assertThat(scene.rows()).contains("k0," + wide + 1010);
        });
    }
}
