package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.file;
import static almanac.engine.simulation.Scene.starting;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.Role;
import almanac.engine.protocol.Edit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How soon edits go on, in simulated time. */
class FailoverTest {
    private static final long SETTLED_MILLIS = 15_000;

    @Test
    void editGetsRoundAFrozenCommitterEvenAfterAQuietSpell() {
        assertEditGoesOn((_, committer) -> committer.life.pause(60_000));
    }

    @Test
    void editGetsRoundACommitterThatIsCutOffFromThePointerServiceAlone() {
        assertEditGoesOn((scene, committer) -> scene.network.holdRequests(
                message -> message.from().equals(committer.id) && message.to().equals(Network.POINTER)));
    }

    @Test
    void editGetsRoundACommitterThatCannotReachTheStore() {
        assertEditGoesOn(FailoverTest::cutOffFromTheStore);
    }

    @Test
    void committerThatHasJustRestartedTakesOverFromOneThatIsCutOff() {
        assertEditGoesOn((scene, committer) -> {
            for (Machine other : scene.cluster.with(Role.COMMIT)) {
                if (!other.equals(committer)) {
                    other.crash();
                    other.start();
                }
            }
            scene.outside.sleep(2000);
            cutOffFromTheStore(scene, committer);
        });
    }

    @Test
    void editWaitsOutAnOutageInOnePlaceAndThenGoesOn() {
        Scene.small(scene -> {
            scene.replace("", file(1, "1"));
            scene.outside.sleep(SETTLED_MILLIS);
            scene.cluster.machines.forEach(machine -> scene.network.cut(machine.id, Network.POINTER));
            Ask ask = scene.edit(Scene.TABLE, Edit.Op.PUT, "k0", "a=2");
            var answered = scene.start(ask);
            scene.outside.sleep(5000);
            List<Network.Message> messages = new ArrayList<>();
            scene.network.watch(messages::add);

            scene.outside.sleep(3000);
            assertThat(messages).noneMatch(starting("Write"));

            scene.cluster.machines.forEach(machine -> scene.network.mend(machine.id, Network.POINTER));
            scene.outside.await(answered);
            assertThat(ask.commits).hasSize(1);
        });
    }

    @Test
    void committerThatIsCutOffKeepsNoTable() {
        Scene.small(scene -> {
            scene.outside.sleep(SETTLED_MILLIS);
            Machine committer = scene.committer();
            cutOffFromTheStore(scene, committer);
            scene.outside.sleep(3000);

            assertThat(tablesOf(scene, committer)).isZero();
        });
    }

    @Test
    void stoppingCommitterGivesItsTablesUpBitByBitAndEndsItsEdits() {
        Scene.small(scene -> {
            scene.replace("", file(1, "1"));
            scene.outside.sleep(SETTLED_MILLIS);
            Machine leaving = scene.committer();
            long usual = tablesOf(scene, leaving);
            Ask ask = scene.edit(Scene.TABLE, Edit.Op.PUT, "k0", "a=2");
            var answered = scene.start(ask);

            var left = leaving.engine.leave();
            scene.outside.sleep(1200);
            assertThat(tablesOf(scene, leaving)).isBetween(1L, usual - 1);
            assertThat(scene.outside.awaitDone(left, 2000)).isTrue();

            assertThat(tablesOf(scene, leaving)).isZero();
            assertThat(leaving.engine.isReady()).isFalse();
            assertThat(answered).isDone();
            assertThat(ask.commits).hasSize(1);
        });
    }

    @Test
    void restartedCommitterTakesItsTablesBackBitByBit() {
        Scene.small(scene -> {
            scene.outside.sleep(SETTLED_MILLIS);
            Machine restarted = scene.committer();
            long usual = tablesOf(scene, restarted);
            restarted.crash();
            restarted.start();

            scene.outside.sleep(3000);
            assertThat(tablesOf(scene, restarted)).isBetween(1L, usual / 2);
            scene.outside.sleep(SETTLED_MILLIS);
            assertThat(tablesOf(scene, restarted)).isEqualTo(usual);
        });
    }

    @Test
    void nodeThatCallsNoCommitterPingsEachOnlyOnceASecond() {
        Scene.small(scene -> {
            String committer = scene.committer().id;
            String idle = scene.cluster.with(Role.SERVE).getFirst().id;
            List<Network.Message> messages = new ArrayList<>();
            scene.network.watch(messages::add);
            scene.outside.sleep(10_000);

            assertThat(messages)
                    .filteredOn(starting("Ping"))
                    .filteredOn(ping -> ping.from().equals(idle) && ping.to().equals(committer))
                    .hasSizeBetween(9, 11);
        });
    }

    private static void assertEditGoesOn(BiConsumer<Scene, Machine> fault) {
        Scene.small(scene -> {
            scene.replace("", file(1, "1"));
            scene.outside.sleep(SETTLED_MILLIS);
            fault.accept(scene, scene.committer());

            Ask ask = scene.edit(Scene.TABLE, Edit.Op.PUT, "k0", "a=2");
            assertThat(scene.outside.awaitDone(scene.start(ask), 2000)).isTrue();
            assertThat(ask.commits).hasSize(1);
        });
    }

    private static void cutOffFromTheStore(Scene scene, Machine committer) {
        scene.network.holdRequests(
                message -> message.from().equals(committer.id) && message.to().equals(Network.STORE));
        scene.outside.after(700_000, () -> scene.cluster.objects.outOfReachOf.add(committer.life));
    }

    private static long tablesOf(Scene scene, Machine committer) {
        return IntStream.range(0, 1000)
                .mapToObj(table -> scene.front.engine.node().members().ranked(Role.COMMIT, "acme/t" + table))
                .filter(ranked -> ranked.getFirst().equals(committer.id))
                .count();
    }
}
