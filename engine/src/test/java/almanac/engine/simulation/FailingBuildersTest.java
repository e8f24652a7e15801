package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.file;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.Caller;
import almanac.engine.ErrorCode;
import almanac.engine.Ids;
import almanac.engine.Role;
import almanac.engine.catalog.Catalog;
import almanac.engine.commit.Outcome;
import almanac.engine.port.Encoding;
import almanac.engine.upload.PartUploads;
import almanac.engine.upload.Upload;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class FailingBuildersTest {
    @Test
    void committedUploadMovesOffABuilderWhoseScratchDiskFails() {
        Scene.large(scene -> {
            Machine broken = scene.cluster.machine(scene.front.engine.builderFor(TABLE));
            scene.front = broken;
            broken.sorter.breakDisk();

            assertThat(end(scene, commit(scene)).state()).isEqualTo(Upload.State.COMMITTED);
            assertThat(scene.rows()).hasSize(20);
            assertThat(scene.cluster.machines)
                    .allMatch(machine -> !machine.engine.builderFor(TABLE).equals(broken.id));

            broken.sorter.mendDisk();
            scene.cluster.within(
                    2000,
                    "it gets work again",
                    () -> broken.engine.builderFor(TABLE).equals(broken.id));
            scene.settle();
        });
    }

    @Test
    void uploadWaitsForTheSoundBuilderThatIsAway() {
        Scene.large(scene -> {
            Machine away = scene.cluster.machine("build-2");
            away.crash();
            scene.outside.sleep(2000);
            scene.front.sorter.breakDisk();
            long id = commit(scene);
            scene.outside.sleep(20_000);
            away.start();

            assertThat(end(scene, id).state()).isEqualTo(Upload.State.COMMITTED);
        });
    }

    @Test
    void uploadThatFailsOnEveryBuilderEndsWithTheCause() {
        Scene.large(scene -> {
            scene.cluster.with(Role.BUILD).forEach(builder -> builder.sorter.breakDisk());

            Outcome.Ended end = end(scene, commit(scene));

            assertThat(end.state()).isEqualTo(Upload.State.REFUSED);
            assertThat(end.problem().message()).contains("scratch disk");
        });
    }

    @Test
    void uploadThatKillsItsBuildersIsRefusedAfterFour() {
        Scene.large(scene -> {
            AtomicInteger deaths = new AtomicInteger();
            scene.cluster.with(Role.BUILD).forEach(builder -> dieOfEachBuild(scene, builder, deaths));

            Outcome.Ended end = end(scene, commit(scene));

            assertThat(end.problem().code()).isEqualTo(ErrorCode.TOO_LARGE);
            assertThat(deaths).hasValue(4);
        });
    }

    @Test
    void outageOfTheStoreCostsAnUploadNoAttempts() {
        Scene.large(scene -> {
            scene.front.sorter.beforeFile = () -> {
                scene.front.sorter.mendDisk();
                scene.network.cut(scene.front.id, Network.STORE);
                scene.outside.after(50_000_000, () -> scene.network.mend(scene.front.id, Network.STORE));
            };
            assertThat(end(scene, commit(scene)).state()).isEqualTo(Upload.State.COMMITTED);
        });
    }

    @Test
    void plannedStopsCostAnUploadNoAttempts() {
        Scene.large(scene -> {
            Network.Hold store = scene.network.holdRequests(message ->
                    message.from().startsWith("build") && message.what().startsWith("put base"));
            long id = commit(scene);
            Catalog catalog = scene.cluster.machine("serve-1").engine.node().catalog();
            for (int stop = 0; stop < 5; stop++) {
                scene.outside.sleep(3000);
                Machine builder = scene.cluster.machine(
                        catalog.get(Upload.FAMILY, Ids.text(id)).progress().builder());
                scene.outside.await(builder.engine.leave());
                scene.outside.sleep(1000);
                builder.crash();
                scene.outside.sleep(2000);
                builder.start();
            }
            store.release();

            assertThat(end(scene, id).state()).isEqualTo(Upload.State.COMMITTED);
        });
    }

    private static void dieOfEachBuild(Scene scene, Machine builder, AtomicInteger deaths) {
        Life life = builder.life;
        builder.sorter.beforeFile = () -> scene.outside.after(0, () -> {
            if (life.isAlive()) {
                deaths.incrementAndGet();
                builder.crash();
                scene.outside.after(3_000_000, () -> {
                    builder.start();
                    dieOfEachBuild(scene, builder, deaths);
                });
            }
        });
    }

    private static long commit(Scene scene) {
        Ask ask = scene.upload(TABLE, "", file(20, "1"));
        return scene.call(engine -> {
            PartUploads parts = engine.builder().parts();
            long id = parts.open(TABLE, ask.caller, ask.options()).upload();
            Csv part = ((Intent.Replace) ask.intent).parts().getFirst();
            parts.putPart(
                    TABLE, new Caller("", "part-" + id), id, 1, part.body(scene.outside, 0, false), Encoding.PLAIN);
            parts.commit(TABLE, new Caller("", "commit"), id, 1);
            return id;
        });
    }

    private static Outcome.Ended end(Scene scene, long id) {
        scene.outside.sleep(1000);
        Machine onlooker = scene.cluster.machine("serve-1");
        scene.cluster.within(
                120_000,
                "the upload ends",
                () -> !Upload.isRecorded(onlooker.engine.node().catalog(), id));
        scene.outside.sleep(5000);
        return scene.call(engine -> engine.builder().log().status(TABLE, id)).end();
    }
}
