package almanac.engine.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Draining;
import almanac.engine.catalog.Membership;
import almanac.engine.catalog.Placement;
import almanac.engine.catalog.Transaction;
import almanac.engine.catalog.Versioned;
import almanac.engine.core.ErrorCode;
import almanac.engine.members.Policy;
import almanac.engine.members.Reconciler;
import almanac.engine.members.Requests;
import almanac.reference.KnownBug;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** When the reconciler acts, and when it must not. */
class HealingTest {
    private static final long LONG_MILLIS = 2 * Fleet.REPLACE_AFTER_MILLIS;
    private static final Policy STANDARD = new Policy(0, Fleet.REPLACE_AFTER_MILLIS);
    private static final String FOUR_OF_EACH =
            "pointer-1 pointer-2 pointer-3 pointer-4 store-1 store-2 store-3 store-4";

    @Test
    void lostVoterIsReplacedByASpareAndReturnsAsOne() {
        play(STANDARD, FOUR_OF_EACH, (_, fleet) -> {
            fleet.crash("pointer-1");
            awaitVoters(fleet, 2, 3, 4);
            fleet.await("it is marked", () -> stateOf(fleet, "pointer-1") == Membership.State.REPLACED);
            Scene.assertRefused(
                    ErrorCode.CONFLICT, () -> fleet.request(new Requests.Remove("pointer-2", false, false)));

            fleet.start("pointer-1");
            fleet.pass(LONG_MILLIS);
            assertThat(fleet.voters).isEqualTo(pointers(2, 3, 4));

            fleet.crash("pointer-3");
            awaitVoters(fleet, 1, 2, 4);
        });
    }

    @ParameterizedTest
    @CsvSource({
        "returns, pointer-1 store-1",
        "is removed, pointer-1 store-1",
        "gets a successor, pointer-1 store-1",
        "outstays the history, pointer-1 store-1",
        "outstays the history, pointer-1+store store-1 store-2",
        "outstays it while members and builders change, pointer-1 store-1",
        "outstays it twice, pointer-1 store-1"
    })
    void filesOfAVoterThatWentWithNoSuccessorStayUntilIt(String end, String nodes) {
        long historyMillis = 600_000;
        Scene.play(historyMillis, Scene.TINY, 8, scene -> {
            Fleet fleet = new Fleet(scene, STANDARD, List.of(("pointer-2 pointer-3 " + nodes).split(" ", -1)));
            long rounds = 4 * scene.cluster.settings.cleaningMillis();
            if (end.equals("outstays it twice")) {
                fleet.crash("pointer-1");
                awaitVoters(fleet, 2, 3);
                fleet.pass(historyMillis + rounds);
                fleet.start("pointer-1");
                awaitVoters(fleet, 1, 2, 3);
            }
            scene.replace("", Scene.file(100, "named"));
            List<String> files = List.copyOf(scene.cluster.objects.names("base/"));
            fleet.crash("pointer-1");
            awaitVoters(fleet, 2, 3);
            IntStream.range(0, 5).forEach(night -> scene.replace("", Scene.file(100, "later" + night)));
            fleet.pass(rounds);
            assertThat(scene.cluster.objects.names("base/")).containsAll(files);

            switch (end) {
                case "returns" -> fleet.start("pointer-1");
                case "is removed" -> fleet.request(new Requests.Remove("pointer-1", false, true));
                case "gets a successor" -> fleet.add("pointer-4");
                case "outstays it while members and builders change" -> {
                    fleet.pass(historyMillis / 2);
                    fleet.add("store-2");
                    scene.cluster.machines.forEach(Machine::crash);
                    scene.cluster.machines.forEach(Machine::start);
                    fleet.pass(historyMillis / 2 + rounds);
                }
                default -> fleet.pass(historyMillis);
            }

            scene.cluster.within(
                    rounds, "they go", () -> Collections.disjoint(files, scene.cluster.objects.names("base/")));
        });
    }

    @Test
    @KnownBug("erasures-day-restarts-at-level-6")
    void changeOfTheMembersKeepsThoseFilesNoLongerAtLevel6Either() {
        long historyMillis = 600_000;
        Scene.atLevel(6, Scene.settings(7, historyMillis, historyMillis, Scene.TINY), scene -> {
            Fleet fleet = new Fleet(scene, STANDARD, List.of("pointer-1", "pointer-2", "pointer-3", "store-1"));
            long rounds = 4 * scene.cluster.settings.cleaningMillis();
            scene.replace("", Scene.file(100, "named"));
            List<String> files = List.copyOf(scene.cluster.objects.names("base/"));
            fleet.crash("pointer-1");
            awaitVoters(fleet, 2, 3);
            IntStream.range(0, 5).forEach(night -> scene.replace("", Scene.file(100, "later" + night)));
            fleet.pass(historyMillis / 2);
            fleet.add("store-2");
            fleet.pass(historyMillis / 2 + 2 * rounds);

            assertThat(scene.cluster.objects.names("base/")).doesNotContainAnyElementsOf(files);
        });
    }

    @Test
    void anotherSpareStepsInForOneThatDiesAsItIsCalled() {
        play(new Policy(3, Fleet.REPLACE_AFTER_MILLIS), FOUR_OF_EACH + " pointer-5", (scene, fleet) -> {
            fleet.crash("pointer-1");
            scene.cluster.within(
                    LONG_MILLIS,
                    "a spare is called",
                    () -> fleet.membership().voters().contains("pointer-4"));
            fleet.crash("pointer-4");
            fleet.term++;

            awaitVoters(fleet, 2, 3, 5);
        });
    }

    @Test
    void changeThatACutLinkHoldsUpSaysSo() {
        play(STANDARD, FOUR_OF_EACH, (_, fleet) -> {
            fleet.stores.cutOff.add("store-4");
            fleet.request(new Requests.Remove("store-4", false, false));
            fleet.pass(LONG_MILLIS);

            assertThat(fleet.membership().isLeaving("store-4")).isTrue();
            assertThat(fleet.request(new Reconciler.AskOutlook()).waits())
                    .anyMatch(wait -> wait.needsPerson() && wait.text().contains("can't copy from store-4"));
        });
    }

    @Test
    void shortPartitionsSetOffNothing() {
        assertNoStep(STANDARD, FOUR_OF_EACH, fleet -> {
            for (int count = 0; count < 3; count++) {
                fleet.cutOff("pointer-3", "store-1");
                fleet.pass(Fleet.REPLACE_AFTER_MILLIS * 2 / 3);
                fleet.heal();
                fleet.pass(8000);
            }
        });
    }

    @Test
    void massRestartSetsOffNothingThoughTheLastNodesAreLate() {
        assertNoStep(STANDARD, FOUR_OF_EACH, fleet -> {
            fleet.crash("pointer-3", "store-1", "store-2");
            fleet.pass(LONG_MILLIS);
            fleet.start("store-2");
            fleet.pass(Fleet.REPLACE_AFTER_MILLIS / 2);
            fleet.start("pointer-3", "store-1");
        });
    }

    @Test
    void nodesOfTwoZonesAreNotReplaced() {
        assertNoStep(
                STANDARD,
                "pointer-1@a pointer-2@b pointer-3@c pointer-4@a store-1@a store-2@b store-3@c store-4@a",
                fleet -> fleet.crash("pointer-3", "store-1"));
    }

    @Test
    void nothingIsReplacedWithoutASpareOrRoom() {
        assertNoStep(STANDARD, FOUR_OF_EACH + " pointer-5", fleet -> {
            fleet.full.add("store-2");
            fleet.crash("pointer-3", "store-1");
        });
    }

    @Test
    void withThreeVotersAndNoSpareOrRoomOnlyTheLostVoteGoes() {
        play(STANDARD, "pointer-1 pointer-2 pointer-3 store-1 store-2 store-3 store-4", (_, fleet) -> {
            Membership before = fleet.membership();
            fleet.full.add("store-2");
            fleet.crash("pointer-3", "store-1");

            fleet.pass(LONG_MILLIS);

            Membership after = fleet.membership();
            assertThat(fleet.voters).isEqualTo(pointers(1, 2));
            assertThat(after.stores()).isEqualTo(before.stores());
            assertThat(after.nodes())
                    .isEqualTo(before.nodes().stream()
                            .map(node -> node.id().equals("pointer-3") ? node.in(Membership.State.REPLACED) : node)
                            .toList());
        });
    }

    @Test
    void twoOfThreeVoteAloneUntilTheLostOneReturns() {
        play(STANDARD, "pointer-1 pointer-2 pointer-3 store-1", (_, fleet) -> {
            fleet.crash("pointer-3");
            awaitVoters(fleet, 1, 2);
            fleet.pass(LONG_MILLIS);
            assertThat(fleet.voters).isEqualTo(pointers(1, 2));
            assertThat(fleet.request(new Reconciler.AskOutlook()).waits())
                    .anyMatch(wait -> wait.needsPerson() && wait.text().contains("can replace pointer-3"));

            fleet.start("pointer-3");
            awaitVoters(fleet, 1, 2, 3);
        });
    }

    @Test
    void zeroLeavesItToAPerson() {
        assertNoStep(new Policy(0, 0), FOUR_OF_EACH, fleet -> fleet.crash("pointer-3", "store-1"));
    }

    @Test
    void lostZonesVoteMovesAwayAndReturnsWithIt() {
        play(STANDARD, "pointer-1@a pointer-2@b pointer-3@c pointer-4@a store-1", (_, fleet) -> {
            fleet.cutOff("pointer-3");
            awaitVoters(fleet, 1, 2, 4);
            fleet.heal();
            awaitVoters(fleet, 1, 2, 3);
        });
    }

    @Test
    void votersFollowTheNumberOfPointerNodes() {
        play(STANDARD, FOUR_OF_EACH, (_, fleet) -> {
            fleet.add("pointer-5");
            awaitVoters(fleet, 1, 2, 3, 4, 5);

            fleet.request(new Requests.Remove("pointer-1", false, false));
            awaitVoters(fleet, 2, 3, 4);
            fleet.await("it is retired", () -> fleet.membership().retired().contains("pointer-1"));

            fleet.crash("pointer-1");
            fleet.start("pointer-1");
            fleet.pass(5000);
            assertThat(fleet.membership().find("pointer-1")).isEmpty();
        });
    }

    @Test
    void servingNodeIsRetiredOnlyOnceAnotherHasItsCopy() {
        play(STANDARD, "pointer-1 store-1", (scene, fleet) -> {
            String only = withOneCopy(scene, fleet);
            fleet.request(new Requests.Remove(only, false, false));
            scene.cluster.within(
                    LONG_MILLIS,
                    "it is retired",
                    () -> fleet.membership().retired().contains(only));

            assertThat(holders(scene)).hasSize(1).doesNotContain(only);
            assertThat(scene.cluster.pointers.names(Draining.FAMILY)).isEmpty();
        });
    }

    @Test
    void onlyCopyGetsASecondWhileItsNodeIsToRestart() {
        play(STANDARD, "pointer-1 store-1", (scene, fleet) -> {
            fleet.request(new Requests.Restart(List.of(withOneCopy(scene, fleet))));
            fleet.await("it has two", () -> holders(scene).size() == 2);
            fleet.pass(10_000);
            assertThat(holders(scene)).hasSize(2);

            fleet.request(new Requests.Restart(List.of()));
            fleet.await("it has one again", () -> holders(scene).size() == 1);
        });
    }

    @Test
    void secondCopyOfARestartThatNeverEndedGoesAfterADay() {
        play(STANDARD, "pointer-1 store-1", (scene, fleet) -> {
            fleet.request(new Requests.Restart(List.of(withOneCopy(scene, fleet))));
            fleet.await("it has two", () -> holders(scene).size() == 2);

            // A day of running would take millions of events.
            scene.auditor.stop();
            scene.cluster.machines.forEach(machine -> machine.life.monotonicOffsetMillis += 25 * 60 * 60 * 1000);

            fleet.await("it has one again", () -> holders(scene).size() == 1);
        });
    }

    private static String withOneCopy(Scene scene, Fleet fleet) {
        scene.replace("", Scene.file(5, "1"));
        scene.call(engine -> {
            Versioned<Placement> record = engine.node().catalog().read(Placement.FAMILY, Scene.TABLE.toString());
            return engine.node()
                    .catalog()
                    .swap(new Transaction()
                            .replace(record, Placement.of(1).heldBy(record.get().holders())));
        });
        fleet.await("it has one copy", () -> holders(scene).size() == 1);
        return holders(scene).getFirst();
    }

    private static List<String> holders(Scene scene) {
        return scene.cluster
                .pointers
                .get(Placement.FAMILY, Scene.TABLE.toString())
                .holders();
    }

    private static void assertNoStep(Policy policy, String nodes, Consumer<Fleet> faults) {
        play(policy, nodes, (_, fleet) -> {
            Membership before = fleet.membership();
            faults.accept(fleet);
            fleet.pass(LONG_MILLIS);
            assertThat(fleet.membership()).isEqualTo(before);
        });
    }

    private static void play(Policy policy, String nodes, BiConsumer<Scene, Fleet> script) {
        Scene.largeForADay(scene -> script.accept(scene, new Fleet(scene, policy, List.of(nodes.split(" ", -1)))));
    }

    private static void awaitVoters(Fleet fleet, int... numbers) {
        fleet.await("the voters are " + pointers(numbers), () -> fleet.voters.equals(pointers(numbers)));
    }

    private static List<String> pointers(int... numbers) {
        return IntStream.of(numbers).mapToObj(number -> "pointer-" + number).toList();
    }

    private static Membership.State stateOf(Fleet fleet, String id) {
        return fleet.membership().find(id).orElseThrow().state();
    }
}
