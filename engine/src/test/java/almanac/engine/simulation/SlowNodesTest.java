package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.file;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.cluster.Members;
import almanac.engine.core.Role;
import almanac.engine.protocol.Edit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A slow node runs for 20 ms in each 220, so it is never silent for long enough to be taken for dead. */
class SlowNodesTest {
    private static final long SETTLED_MILLIS = 15_000;

    @Test
    void slowCommitterLosesItsTablesWithinTenSecondsAndGetsThemBack() {
        Scene.small(scene -> {
            scene.outside.sleep(SETTLED_MILLIS);
            Machine committer = scene.committer();
            List<String> usual = firsts(scene, Role.COMMIT);

            stutter(scene, List.of(committer), 10_000, () -> true);
            stutter(
                    scene,
                    List.of(committer),
                    60_000,
                    () -> !firsts(scene, Role.COMMIT).contains(committer.id));
            // Or no other node would be safe to stop.
            assertThat(committer.engine.isWarmingUp()).isFalse();

            scene.cluster.within(
                    25_000,
                    "the tables are back",
                    () -> firsts(scene, Role.COMMIT).equals(usual));
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {50, 100, 220})
    void committerThatRunsATenthOfTheTimeSaysSoWithinASecond(int periodMillis) {
        Scene.small(scene -> {
            scene.outside.sleep(SETTLED_MILLIS);
            Machine committer = scene.committer();

            for (long passed = 0; passed < 1000; passed += periodMillis) {
                committer.life.pause(periodMillis * 9L / 10);
                scene.outside.sleep(periodMillis);
            }

            assertThat(committer.engine.node().members().isSlow(committer.id)).isTrue();
        });
    }

    /**
     * It answers each ping just in time, and needs several of its short runs to find that it is slow. How many depends on when
     * its timers fall, so the story is played with many beginnings.
     */
    @Test
    void committerThatMostlyStandsStillStallsNoEditForTwoSeconds() {
        IntStream.range(0, 100)
                .forEach(story -> Scene.small(scene -> {
                    scene.auditor.stop();
                    scene.replace("", file(1, "1"));
                    scene.outside.sleep(SETTLED_MILLIS + 37L * story);
                    Machine committer = scene.committer();
                    List<CompletableFuture<Long>> waits = new ArrayList<>();
                    for (int run = 0; run < 20; run++) {
                        committer.life.pause(380);
                        long sentMillis = scene.outside.monotonicMillis();
                        waits.add(scene.start(scene.edit(Scene.TABLE, Edit.Op.PUT, "k0", "a=" + run))
                                .thenApply(_ -> scene.outside.monotonicMillis() - sentMillis));
                        scene.outside.sleep(382);
                    }

                    assertThat(waits.stream().map(scene.outside::await))
                            .as("the edits' waits in simulated milliseconds")
                            .allMatch(millis -> millis <= 2000);
                }));
    }

    @Test
    void nothingMovesWhenAllAreSlow() {
        Scene.small(scene -> {
            scene.outside.sleep(SETTLED_MILLIS);

            stutter(
                    scene,
                    scene.cluster.machines,
                    60_000,
                    () -> scene.cluster.machines.stream()
                            .noneMatch(machine -> members(scene).isSlow(machine.id)));
        });
    }

    @Test
    void builderWithASlowDiskLosesItsUploadsUnlessAllDisksAreSlow() {
        Scene.small(scene -> {
            scene.outside.sleep(SETTLED_MILLIS);
            List<String> usual = firsts(scene, Role.BUILD);
            Machine builder = scene.cluster.machine(usual.getFirst());

            builder.engine.node().members().watchDisk(() -> 200);
            scene.cluster.within(
                    8000, "its uploads move", () -> !firsts(scene, Role.BUILD).contains(builder.id));

            scene.cluster.machines.forEach(
                    machine -> machine.engine.node().members().watchDisk(() -> 200));
            scene.cluster.within(
                    15_000, "they are back", () -> firsts(scene, Role.BUILD).equals(usual));
        });
    }

    @Test
    void singlePausesMakeNoNodeSlow() {
        Scene.small(scene -> {
            Machine committer = scene.committer();
            for (int pause = 0; pause < 30; pause++) {
                committer.life.pause(300);
                scene.outside.sleep(1500);
                assertThat(members(scene).isSlow(committer.id)).isFalse();
            }
        });
    }

    @Test
    void nodeThatKeepsRelapsingWaitsEverLonger() {
        Scene.small(scene -> {
            scene.outside.sleep(SETTLED_MILLIS);
            Machine committer = scene.committer();
            int returns = 0;
            for (int spell = 0; spell < 10; spell++) {
                stutter(scene, List.of(committer), 10_000, () -> true);
                scene.outside.sleep(15_000);
                returns += members(scene).isSlow(committer.id) ? 0 : 1;
            }
            assertThat(returns).isEqualTo(2);
        });
    }

    @Test
    void slowBuilderAndSlowCopyComeLast() {
        Scene.small(scene -> {
            scene.outside.sleep(SETTLED_MILLIS);
            List<String> servers = members(scene).with(Role.SERVE);
            Machine builder = scene.cluster.machine("build-2");

            stutter(scene, List.of(builder, scene.cluster.machine(servers.getFirst())), 10_000, () -> true);

            assertThat(firsts(scene, Role.BUILD)).doesNotContain(builder.id);
            assertThat(members(scene).isFitFor(builder.id, 0)).isFalse();
            assertThat(scene.front.engine.buildersFor(Scene.TABLE)).doesNotContain(builder.id);
            assertThat(members(scene).liveFirst(servers)).endsWith(servers.getFirst());
        });
    }

    @Test
    void replaceDoesNotWaitForASlowCopy() {
        Scene.large(scene -> {
            scene.replace("", file(200, "1"));
            scene.outside.sleep(SETTLED_MILLIS);
            Machine slow = scene.cluster.machine(
                    scene.front.engine.node().holders().all(Scene.TABLE).getFirst());
            stutter(scene, List.of(slow), 10_000, () -> true);
            scene.network.holdRequests(Scene.starting("Stage")
                    .or(Scene.starting("Index"))
                    .and(message -> message.to().equals(slow.id)));

            var replaced = scene.start(scene.upload(Scene.TABLE, "", file(200, "2")));
            stutter(scene, List.of(slow), 4000, () -> true);

            assertThat(replaced).isCompleted();
        });
    }

    private static void stutter(Scene scene, List<Machine> machines, long millis, BooleanSupplier holds) {
        for (long passed = 0; passed < millis; passed += 220) {
            machines.forEach(machine -> machine.life.pause(200));
            scene.outside.sleep(220);
            assertThat(holds.getAsBoolean()).as("after %d ms", passed).isTrue();
        }
    }

    private static List<String> firsts(Scene scene, Role role) {
        return IntStream.range(0, 200)
                .mapToObj(table -> members(scene).ranked(role, "acme/t" + table).getFirst())
                .toList();
    }

    private static Members members(Scene scene) {
        return scene.front.engine.node().members();
    }
}
