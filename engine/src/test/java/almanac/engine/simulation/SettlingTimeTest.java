package almanac.engine.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.Caller;
import almanac.engine.core.EditPolicy;
import almanac.engine.core.Role;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that doesn't know when the shared time last moved must not date an agreement too early. */
class SettlingTimeTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodesThatRestartWhileTheCleanerIsHeldUpSettleNoEditEarly(boolean inParts) {
        Scene.small(scene -> {
            scene.replace("", "id,a", "x,1");
            scene.patch("x", "a=2");
            scene.outside.sleep(60_000);
            Network.Hold listings = scene.network.holdRequests(Scene.starting("list "));
            scene.passHours(13);
            for (Machine machine : allButTheCleaner(scene)) {
                machine.crash();
                machine.start();
            }
            scene.outside.sleep(15_000);
            sendOddFileTwice(scene, inParts, listings);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodesThatHearOfTheTimeLateSettleNoEditEarly(boolean inParts) {
        Scene.small(scene -> {
            scene.replace("", "id,a", "x,1");
            scene.patch("x", "a=2");
            scene.outside.sleep(60_000);
            allButTheCleaner(scene).forEach(machine -> machine.life.pause(120_000));
            scene.outside.sleep(100_000);
            Network.Hold listings = scene.network.holdRequests(Scene.starting("list "));
            scene.outside.sleep(1000);
            scene.cluster.machines.forEach(machine -> machine.life.pause(13 * Scene.HOUR_MILLIS));
            scene.outside.sleep(13 * Scene.HOUR_MILLIS + 15_000);
            sendOddFileTwice(scene, inParts, listings);
        });
    }

    /** Each time, the nodes hear of the time 2.5 s later than the time before. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void oddFileThatComesAgainInTheLastSecondOfTheHoursCostsNoEdit(int delays) {
        Scene.small(scene -> {
            long settleMillis = Scene.HOUR_MILLIS / 20;
            scene.front = allButTheCleaner(scene).getLast();
            Consumer<String> upload = row -> scene.send(scene.upload(Scene.TABLE, "", "id,a", row));
            upload.accept("x,1");
            scene.call(engine -> engine.tables()
                    .configure(
                            Scene.TABLE, new Caller("admin", "hours"), null, null, new EditPolicy(null, 0.05, null)));
            scene.patch("x", "a=2");
            for (int delay = 1; delay <= delays; delay++) {
                long lateMillis = delay * 2500L;
                Network.Hold listings = scene.network.holdRequests(Scene.starting("list "));
                scene.outside.sleep(scene.cluster.settings.cleaningMillis());
                allButTheCleaner(scene).forEach(machine -> machine.life.pause(lateMillis));
                listings.release();
                scene.outside.sleep(lateMillis + 100);
            }

            long endMillis = scene.cluster.world.nowMillis() + settleMillis;
            upload.accept("x,2");
            scene.outside.sleep(endMillis - 1000 - scene.cluster.world.nowMillis());
            upload.accept("x,2");
            upload.accept("x,1");
            assertThat(scene.rows()).containsExactly("x,2");
        });
    }

    private static void sendOddFileTwice(Scene scene, boolean inParts, Network.Hold listings) {
        scene.front = allButTheCleaner(scene).getLast();
        Consumer<String> upload = row -> {
            if (inParts) {
                scene.replace("", "id,a", row);
            } else {
                scene.send(scene.upload(Scene.TABLE, "", "id,a", row));
            }
        };
        upload.accept("x,2");
        listings.release();
        scene.outside.sleep(60_000);
        upload.accept("x,2");
        upload.accept("x,1");
        assertThat(scene.rows()).containsExactly("x,2");
    }

    /** The committers, and last the other builder. */
    private static List<Machine> allButTheCleaner(Scene scene) {
        String cleaner = scene.front
                .engine
                .node()
                .members()
                .ranked(Role.BUILD, "cleaner")
                .getFirst();
        return scene.cluster.machines.stream()
                .filter(machine -> machine.role != Role.SERVE && !machine.id.equals(cleaner))
                .toList();
    }
}
