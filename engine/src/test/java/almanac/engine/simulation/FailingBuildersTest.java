package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.file;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Ids;
import almanac.engine.core.Caller;
import almanac.engine.core.Encoding;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Role;
import almanac.engine.protocol.Outcome;
import almanac.engine.protocol.Upload;
import almanac.engine.task.Tasks;
import almanac.engine.upload.MergePause;
import almanac.engine.upload.PartUploads;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class FailingBuildersTest {
    @Test
    void committedUploadMovesOffABuilderWhoseScratchDiskFails() {
        Scene.large(scene -> {
            Machine broken = scene.cluster.machine(scene.front.engine.builderFor(TABLE));
            scene.front = broken;
            leaveIndexesToBuilders(scene);
            broken.disk.breakDown();

            assertThat(end(scene, commit(scene)).state()).isEqualTo(Upload.State.COMMITTED);
            assertThat(scene.rows()).hasSize(20);
            assertThat(scene.cluster.machines)
                    .allMatch(machine -> !machine.engine.builderFor(TABLE).equals(broken.id));

            broken.disk.mend();
            scene.cluster.within(
                    2000,
                    "it gets work again",
                    () -> broken.engine.builderFor(TABLE).equals(broken.id));
            scene.cluster.with(Role.SERVE).forEach(machine -> machine.disk.mend());
            scene.settle();
        });
    }

    @Test
    void patchWithoutACopyGetsItsRowFromABuilderWhoseScratchDiskWorks() {
        for (String broken : List.of("build-1", "build-2")) {
            Scene.large(scene -> {
                scene.replace("", file(20, "1"));
                scene.cluster.with(Role.SERVE).forEach(Machine::crash);
                scene.cluster.machine(broken).disk.breakDown();
                scene.outside.sleep(5000);
                // A disk is known to fail only once it has been used.
                Tasks.attempt("patch", () -> scene.patch("k0", "a=2"));
                scene.outside.sleep(2000);

                scene.patch("k1", "a=2");
            });
        }
    }

    @Test
    void committedUploadMovesOffABuilderWhoseScratchDiskHangs() {
        Scene.large(scene -> {
            Machine hung = scene.cluster.machine(scene.front.engine.builderFor(TABLE));
            scene.front = hung;
            leaveIndexesToBuilders(scene);
            hung.disk.hang();

            assertThat(end(scene, commit(scene)).state()).isEqualTo(Upload.State.COMMITTED);

            assertThat(scene.rows()).hasSize(20);
            scene.cluster.machines.forEach(machine -> machine.disk.mend());
            scene.settle();
        });
    }

    @Test
    void mergeWaitsForNoPurgeOnABuilderWhoseScratchDiskHangs() {
        Scene.large(scene -> {
            scene.replace("", file(20, "1"));
            Machine hung = scene.cluster.with(Role.BUILD).stream()
                    .filter(machine -> !machine.equals(scene.front))
                    .findFirst()
                    .orElseThrow();
            MergePause pause = new MergePause(hung.engine.node(), TABLE);
            scene.outside.await(hung.serve(_ -> {
                pause.begin();
                return true;
            }));
            var merge = scene.outside.spawn(() -> scene.replace("mode=merge", "id,a", "merged,1"));
            scene.outside.sleep(3000);
            assertThat(merge).isNotDone();

            hung.disk.hang();

            scene.cluster.within(10_000, "the merge has ended", merge::isDone);
            assertThat(scene.rows()).contains("merged,1");
        });
    }

    @Test
    void uploadWaitsForTheSoundBuilderThatIsAway() {
        Scene.large(scene -> {
            Machine away = scene.cluster.machine("build-2");
            away.crash();
            scene.outside.sleep(2000);
            leaveIndexesToBuilders(scene);
            scene.front.disk.breakDown();
            long id = commit(scene);
            scene.outside.sleep(20_000);
            away.start();

            assertThat(end(scene, id).state()).isEqualTo(Upload.State.COMMITTED);
        });
    }

    @Test
    void uploadThatFailsOnEveryBuilderEndsWithTheCause() {
        Scene.large(scene -> {
            leaveIndexesToBuilders(scene);
            scene.cluster.with(Role.BUILD).forEach(builder -> builder.disk.breakDown());

            Outcome.Ended end = end(scene, commit(scene));

            assertThat(end.state()).isEqualTo(Upload.State.REFUSED);
            assertThat(end.problem().message()).contains("scratch disk");
        });
    }

    @Test
    void uploadThatKillsItsBuildersIsRefusedAfterFour() {
        Scene.large(scene -> {
            AtomicInteger deaths = new AtomicInteger();
            dieOfEachBuild(scene, deaths);

            Outcome.Ended end = end(scene, commit(scene));

            assertThat(end.problem().code()).isEqualTo(ErrorCode.TOO_LARGE);
            assertThat(deaths).hasValue(4);
        });
    }

    @Test
    void outageOfTheStoreCostsAnUploadNoAttempts() {
        Scene.large(scene -> {
            AtomicInteger outages = new AtomicInteger();
            whenIndexing(scene, builder -> {
                if (outages.getAndIncrement() == 0) {
                    scene.cluster.with(Role.COMMIT).forEach(committer -> cutOffFromStore(scene, committer));
                    cutOffFromStore(scene, builder);
                }
            });
            assertThat(end(scene, commit(scene)).state()).isEqualTo(Upload.State.COMMITTED);
        });
    }

    @Test
    void plannedStopsCostAnUploadNoAttempts() {
        Scene.large(scene -> {
            Network.Hold store = holdBuilders(scene, "Index-rows");
            long id = commit(scene);

            for (int stop = 0; stop < 5; stop++) {
                scene.outside.sleep(3000);
                Machine builder = builderOf(scene, id);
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

    @Test
    void buildersThatOnlySeemDownCostAnUploadNoAttempts() {
        Scene.large(scene -> {
            Network.Hold work = holdBuilders(scene, "Index-rows");
            long id = commit(scene);
            killItsBuilders(scene, id, 3);
            scene.outside.sleep(3000);
            Machine builder = builderOf(scene, id);
            Network.Hold pings = scene.network.holdRequests(
                    message -> message.to().equals(builder.id) && message.what().equals("Ping"));
            scene.cluster.within(
                    10_000, "another takes over", () -> !builderOf(scene, id).equals(builder));
            pings.release();
            work.release();

            assertThat(end(scene, id).state()).isEqualTo(Upload.State.COMMITTED);
        });
    }

    @Test
    void smallUploadIsNotBlamedForFourDeaths() {
        Scene.small(scene -> {
            long id = commit(scene);
            Network.Hold work = holdBuilders(scene, "Write");
            killItsBuilders(scene, id, 6);
            work.release();

            assertThat(end(scene, id).state()).isEqualTo(Upload.State.COMMITTED);
        });
    }

    private static Network.Hold holdBuilders(Scene scene, String call) {
        return scene.network.holdRequests(
                message -> message.from().startsWith("build") && message.what().startsWith(call));
    }

    private static void killItsBuilders(Scene scene, long upload, int times) {
        for (int death = 0; death < times; death++) {
            scene.outside.sleep(3000);
            Machine builder = builderOf(scene, upload);
            builder.crash();
            scene.outside.sleep(2000);
            builder.start();
        }
    }

    private static Machine builderOf(Scene scene, long upload) {
        return scene.cluster.machine(scene.cluster
                .pointers
                .get(Upload.FAMILY, Ids.text(upload))
                .progress()
                .builder());
    }

    /** A builder needs its own disk only for an upload that no copy can index. */
    private static void leaveIndexesToBuilders(Scene scene) {
        scene.cluster.with(Role.SERVE).forEach(machine -> machine.disk.breakDown());
    }

    private static void cutOffFromStore(Scene scene, Machine machine) {
        scene.network.cut(machine.id, Network.STORE);
        scene.outside.after(50_000_000, () -> scene.network.mend(machine.id, Network.STORE));
    }

    private static void dieOfEachBuild(Scene scene, AtomicInteger deaths) {
        whenIndexing(
                scene,
                builder -> scene.outside.after(0, () -> {
                    if (builder.life.isAlive()) {
                        deaths.incrementAndGet();
                        builder.crash();
                        scene.outside.after(3_000_000, builder::start);
                    }
                }));
    }

    private static void whenIndexing(Scene scene, Consumer<Machine> builder) {
        scene.network.holdRequests(message -> {
            if (message.what().startsWith("Index-rows")) {
                builder.accept(scene.cluster.machine(message.from()));
            }
            return false;
        });
    }

    static long commit(Scene scene) {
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
