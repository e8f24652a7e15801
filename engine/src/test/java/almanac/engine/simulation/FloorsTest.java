package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static almanac.engine.simulation.Scene.file;
import static almanac.engine.simulation.Scene.starting;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Role;
import almanac.engine.core.TableName;
import almanac.engine.lookup.Lookups;
import almanac.format.cells.Keys;
import almanac.reference.Seeds;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node never answers from an older version than it has forwarded, though only a copy that is behind is in reach. */
class FloorsTest {
    private static final String BEHIND = "serve-1";

    @ParameterizedTest
    @ValueSource(strings = {"commit-1", "build-2"})
    void nodeThatDoesNotServeRefusesRatherThanGoBack(String id) {
        Scene.large(scene -> {
            Machine asked = scene.cluster.machine(id);
            Network.Hold news = leaveOneCopyBehind(scene);
            assertThat(versionFrom(scene, asked, TABLE, 2)).isEqualTo(2);

            assertWaitsForTheCopyBehind(scene, asked, news);
        });
    }

    @Test
    void nodeWithoutAMapRefusesRatherThanGoBack() {
        Scene.large(scene -> {
            Machine asked = scene.cluster.machine("build-2");
            Network.Hold news = leaveOneCopyBehind(scene);
            restartWithoutAMap(scene, asked);
            assertThat(versionFrom(scene, asked, TABLE, 2)).isEqualTo(2);

            assertWaitsForTheCopyBehind(scene, asked, news);
        });
    }

    @Test
    void nodeThatHasRestartedRefusesRatherThanGoBack() {
        Scene.large(scene -> {
            Machine asked = scene.cluster.machine("build-2");
            Network.Hold news = leaveOneCopyBehind(scene);
            assertThat(versionFrom(scene, asked, TABLE, 2)).isEqualTo(2);

            asked.crash();
            asked.start();
            scene.outside.sleep(1000);

            assertWaitsForTheCopyBehind(scene, asked, news);
        });
    }

    @Test
    void nodeThatHasForwardedMoreTablesThanItRemembersRefusesRatherThanGoBack() {
        Scene.small(scene -> {
            Machine asked = scene.cluster.machine("build-2");
            List<TableName> others = IntStream.range(0, 150)
                    .mapToObj(table -> new TableName("acme", "t" + table))
                    .toList();
            scene.auditor.stop();
            others.forEach(table -> scene.send(scene.upload(table, "", file(1, "1"))));
            Network.Hold news = leaveOneCopyBehind(scene);
            assertThat(versionFrom(scene, asked, TABLE, 2)).isEqualTo(2);

            others.forEach(table -> versionFrom(scene, asked, table, 0));

            assertWaitsForTheCopyBehind(scene, asked, news);
        });
    }

    @Test
    void copyThatFellBehindAfterTheNodeStartedStillAnswersThroughIt() {
        Scene.large(scene -> {
            scene.replace("", file(4, "1"));
            scene.outside.sleep(2000);
            scene.network.holdRequests(
                    starting("get").and(message -> message.from().equals(BEHIND)));
            scene.put("k0", "a=2");
            isolateTheCopiesAhead(scene);

            assertThat(versionFrom(scene, scene.cluster.machine("build-2"), TABLE, 0))
                    .isEqualTo(1);
        });
    }

    @Test
    void nodeThatRestartsWithoutThePointerServiceDoesNotGoBack() {
        Scene.large(scene -> {
            Machine asked = scene.cluster.machine("build-2");
            leaveOneCopyBehind(scene);
            long first = versionFrom(scene, asked, TABLE, 2);
            restartWithoutAMap(scene, asked);
            isolateTheCopiesAhead(scene);

            try {
                assertThat(versionFrom(scene, asked, TABLE, 0)).isGreaterThanOrEqualTo(first);
            } catch (AlmanacException refusal) {
                assertThat(refusal.code()).isEqualTo(ErrorCode.UNAVAILABLE);
            }
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"build-2", "serve-2"})
    void nodeThatRebootsWhileThePointerServiceIsDownRefusesUntilAnotherHasPassedABarrier(String id) {
        Scene.large(scene -> {
            Machine asked = scene.cluster.machine(id);
            Network.Hold news = leaveOneCopyBehind(scene);
            assertThat(versionFrom(scene, asked, TABLE, 2)).isEqualTo(2);
            scene.cluster.machines.forEach(machine -> scene.network.cut(machine.id, Network.POINTER));
            asked.proof = new FakeProof();
            restartWithoutAMap(scene, asked);
            isolateTheCopiesAhead(scene, asked);

            assertRefused(ErrorCode.UNAVAILABLE, () -> versionFrom(scene, asked, TABLE, 0));

            news.release();
            List.of(BEHIND, "commit-1").forEach(other -> scene.network.mend(other, Network.POINTER));
            scene.outside.sleep(5000);
            assertThat(versionFrom(scene, asked, TABLE, 0)).isEqualTo(2);
        });
    }

    @Test
    void servingProcessThatBorrowsItsMapDoesNotAnswerFromACopyBehindWhatItForwarded() {
        Scene.large(scene -> {
            Machine asked = scene.cluster.machine(BEHIND);
            Machine lender = leaveALenderBehindToo(scene);
            assertThat(versionFrom(scene, asked, TABLE, 2)).isEqualTo(2);

            for (int round = 0; round < 2; round++) {
                restartBeside(scene, lender, asked);
                assertThat(versionFrom(scene, asked, TABLE, 0)).isEqualTo(2);
            }
        });
    }

    @Test
    void floorOutlastsAProcessThatWasNeverAsked() {
        Scene.large(scene -> {
            Machine asked = scene.cluster.machine(BEHIND);
            Machine lender = leaveALenderBehindToo(scene);
            assertThat(versionFrom(scene, asked, TABLE, 2)).isEqualTo(2);

            restartBeside(scene, lender, asked);
            restartBeside(scene, lender, asked);

            assertThat(versionFrom(scene, asked, TABLE, 0)).isEqualTo(2);
        });
    }

    @Test
    void borrowedMapDoesNotDenyATableThatTheNodeHasForwarded() {
        Scene.large(scene -> {
            Machine asked = scene.cluster.machine(BEHIND);
            Machine lender = leaveALenderBehindToo(scene);
            TableName late = new TableName("acme", "late");
            scene.send(scene.upload(late, "", file(1, "1")));
            scene.isolate(lender);
            restartWithoutAMap(scene, asked);
            assertThat(versionFrom(scene, asked, late, 0)).isEqualTo(1);

            scene.reconnect(lender);
            restartBeside(scene, lender, asked);

            assertRefused(ErrorCode.UNAVAILABLE, () -> versionFrom(scene, asked, late, 0));
            assertThat(Asking.absence(asked.engine, late, 0)).isNull();
            assertRefused(
                    ErrorCode.TABLE_NOT_FOUND, () -> versionFrom(scene, asked, new TableName("acme", "never"), 0));
        });
    }

    @Test
    void dormantCopyThatCannotWakeKeepsItsFloor() {
        Scene.small(scene -> {
            Machine asked = scene.cluster.machine("serve-2");
            asked.mostAwake = 0;
            asked.crash();
            asked.start();
            scene.outside.sleep(10_000);
            Network.Hold news = leaveOneCopyBehind(scene);
            scene.auditor.stop();
            assertThat(versionFrom(scene, asked, TABLE, 2)).isEqualTo(2);
            scene.cluster.within(
                    60_000, "it is dormant", () -> asked.engine.copies().dormantCount() == 1);

            asked.disk.losesShelved = true;
            scene.cluster.world.hasDamage = true;
            scene.network.cut(asked.id, Network.STORE);
            isolateTheCopiesAhead(scene, asked);

            assertRefused(ErrorCode.UNAVAILABLE, () -> versionFrom(scene, asked, TABLE, 0));
            news.release();
            assertThat(versionFrom(scene, asked, TABLE, 0)).isEqualTo(2);
        });
    }

    @Test
    void servingProcessThatCannotLoadItsCopyAgainForwardsToNoOlderOne() {
        Scene.large(scene -> {
            Machine lender = leaveALenderBehindToo(scene);
            Machine asked = scene.cluster.machine(scene.front.engine.node().placement(TABLE).holders().stream()
                    .filter(holder -> !holder.equals(BEHIND))
                    .findFirst()
                    .orElseThrow());
            assertThat(versionFrom(scene, asked, TABLE, 2)).isEqualTo(2);

            scene.network.cut(asked.id, Network.STORE);
            isolateTheCopiesAhead(scene, asked);
            restartBeside(scene, lender, asked);

            assertRefused(ErrorCode.UNAVAILABLE, () -> versionFrom(scene, asked, TABLE, 0));
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"commit-1", "build-2"})
    void processThatDoesNotServeForwardsByItsNoteWhileThePointerServiceIsDown(String id) {
        Scene.large(scene -> {
            Machine asked = scene.cluster.machine(id);
            leaveOneCopyBehind(scene);
            assertThat(versionFrom(scene, asked, TABLE, 2)).isEqualTo(2);

            for (int round = 0; round < 2; round++) {
                restartInAnOutage(scene, asked);
                assertThat(versionFrom(scene, asked, TABLE, 0)).isEqualTo(2);
            }

            restartInAnOutage(scene, asked);
            isolateTheCopiesAhead(scene);
            assertRefused(ErrorCode.UNAVAILABLE, () -> versionFrom(scene, asked, TABLE, 0));
        });
    }

    @ParameterizedTest
    @CsvSource({"commit-1, true", "commit-1, false", BEHIND + ", false"})
    void noteDoesNotCountOnceTheNodeHasForwardedOnAnotherMachine(String id, boolean hadAMapThere) {
        Scene.large(scene -> {
            Machine asked = scene.cluster.machine(id);
            Machine lender = leaveALenderBehindToo(scene);
            FakeProof firstMachine = asked.proof;
            asked.proof = new FakeProof();
            asked.proof.machine = 2;
            if (!hadAMapThere) {
                scene.network.cut(id, Network.POINTER);
            }
            asked.crash();
            asked.start();
            scene.outside.sleep(5000);
            assertThat(versionFrom(scene, asked, TABLE, 2)).isEqualTo(2);

            asked.proof = firstMachine;
            isolateAllBut(scene, id, lender.id, BEHIND);
            restartInAnOutage(scene, asked);

            assertRefused(ErrorCode.UNAVAILABLE, () -> versionFrom(scene, asked, TABLE, 0));
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withoutTheStoreANodeForwardsAfterARebootButNotOnAnotherMachine(boolean hasMoved) {
        Scene.large(scene -> {
            Machine asked = scene.cluster.machine("commit-1");
            scene.replace("", file(4, "1"));
            scene.outside.sleep(2000);
            scene.cluster.machines.forEach(machine -> scene.network.cut(machine.id, Network.STORE));
            scene.cluster.machines.forEach(machine -> scene.cluster.objects.outOfReachOf.add(machine.life));
            asked.proof = new FakeProof();
            asked.proof.machine = hasMoved ? 2 : 0;
            restartWithoutAMap(scene, asked);

            if (hasMoved) {
                assertRefused(ErrorCode.UNAVAILABLE, () -> versionFrom(scene, asked, TABLE, 0));
            } else {
                assertThat(versionFrom(scene, asked, TABLE, 0)).isEqualTo(1);
            }
        });
    }

    @Test
    void tableThatANodeHasCalledAbsentDoesNotReturnAfterItsRestart() {
        Scene.large(scene -> {
            Machine asked = scene.cluster.machine("commit-1");
            Machine lender = leaveALenderBehindToo(scene);
            scene.drop();
            scene.outside.sleep(1000);
            assertRefused(ErrorCode.TABLE_NOT_FOUND, () -> versionFrom(scene, asked, TABLE, 0));

            isolateAllBut(scene, asked.id, lender.id, BEHIND);
            restartInAnOutage(scene, asked);

            assertRefused(ErrorCode.UNAVAILABLE, () -> versionFrom(scene, asked, TABLE, 0));
        });
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void tableThatANodeHasCalledAbsentDoesNotReturnWithItsName(boolean hasOnlyAShare, boolean isRestored) {
        Scene.wide(scene -> {
            scene.replace("", file(4, "1"));
            scene.outside.sleep(2000);
            List<String> holders = scene.front.engine.node().placement(TABLE).holders();
            Machine asked = hasOnlyAShare
                    ? scene.cluster.with(Role.SERVE).stream()
                            .filter(machine -> !holders.contains(machine.id))
                            .findFirst()
                            .orElseThrow()
                    : scene.cluster.machine("commit-1");
            assertThat(versionFrom(scene, asked, TABLE, 0)).isEqualTo(1);
            Network.Hold news = scene.network.holdReplies(
                    starting("feed").and(message -> message.from().equals(holders.getFirst())));
            long dropped = scene.drop();
            assertRefused(ErrorCode.TABLE_NOT_FOUND, () -> versionFrom(scene, asked, TABLE, dropped));

            long again = isRestored
                    ? scene.restore(1)
                    : scene.replace("", file(4, "again")).version();
            scene.outside.sleep(500);
            holders.stream().skip(1).map(scene.cluster::machine).forEach(scene::isolate);

            assertRefused(ErrorCode.UNAVAILABLE, () -> versionFrom(scene, asked, TABLE, 0));
            news.release();
            scene.outside.sleep(5000);
            assertThat(versionFrom(scene, asked, TABLE, 0)).isEqualTo(again);
        });
    }

    @Test
    void noNodeGoesBackInAnyHistoryOfDropsAndCopiesThatMissThem() {
        Seeds.fixed(1, 2)
                .andFresh(1)
                .play(seed -> Scene.wide(scene -> {
                    Dice dice = new Dice(seed);
                    Map<String, Long> floors = new HashMap<>();
                    scene.replace("", file(4, "1"));
                    for (int round = 0; round < 4; round++) {
                        scene.outside.sleep(3000);
                        List<Machine> serving = dice.shuffled(scene.cluster.with(Role.SERVE));
                        Network.Hold news = scene.network.holdReplies(
                                starting("feed").and(message -> message.from().equals(serving.getFirst().id)));
                        for (int step = dice.below(4);
                                step >= 0 || !scene.ledger.now().exists();
                                step--) {
                            writeOrDrop(scene, dice);
                            askNodes(
                                    scene,
                                    floors,
                                    dice.shuffled(scene.cluster.machines).subList(0, 4));
                        }
                        List<Machine> away = serving.subList(dice.oneOf(1, 1, 2), serving.size());
                        away.forEach(scene::isolate);
                        askNodes(scene, floors, scene.cluster.machines);
                        away.forEach(scene::reconnect);
                        news.release();
                    }
                }));
    }

    private static void writeOrDrop(Scene scene, Dice dice) {
        long version = scene.ledger.now().version();
        Runnable replace = () -> scene.replace("", file(4, "after " + version));
        (scene.ledger.now().exists()
                        ? dice.oneOf(replace, () -> scene.put("k0", "a=" + version), scene::drop, scene::drop)
                        : dice.oneOf(replace, () -> scene.restore(version - 1)))
                .run();
        scene.outside.sleep(dice.oneOf(0, 300, 300));
    }

    /** All at once. A node that calls the table absent has told of the first drop after its last answer, if not of a later one. */
    private static void askNodes(Scene scene, Map<String, Long> floors, List<Machine> nodes) {
        nodes.stream()
                .map(node -> scene.outside.spawn(() -> {
                    long floor = floors.getOrDefault(node.id, 0L);
                    try {
                        long version = versionFrom(scene, node, TABLE, 0);
                        assertThat(version).as("the version from %s", node.id).isGreaterThanOrEqualTo(floor);
                        floors.put(node.id, version);
                    } catch (AlmanacException e) {
                        assertThat(e.code()).isIn(ErrorCode.TABLE_NOT_FOUND, ErrorCode.UNAVAILABLE);
                        if (e.code() == ErrorCode.TABLE_NOT_FOUND) {
                            while (scene.ledger.at(floor).exists()) {
                                floor++;
                            }
                            floors.put(node.id, floor);
                        }
                    }
                    return true;
                }))
                .toList()
                .forEach(scene.outside::await);
    }

    @Test
    void floorOutlastsARotationOfTheSecret() {
        Scene.large(scene -> {
            Machine asked = scene.cluster.machine(BEHIND);
            Machine lender = leaveALenderBehindToo(scene);
            assertThat(versionFrom(scene, asked, TABLE, 2)).isEqualTo(2);

            scene.cluster.settings =
                    Scene.settings(8, Scene.SHORT_HISTORY_MILLIS, Scene.SHORT_HISTORY_MILLIS, Scene.TINY);
            restartBeside(scene, lender, asked);

            assertThat(versionFrom(scene, asked, TABLE, 0)).isEqualTo(2);
        });
    }

    private static void isolateAllBut(Scene scene, String... ids) {
        scene.cluster.machines.stream()
                .filter(machine -> !List.of(ids).contains(machine.id))
                .forEach(scene::isolate);
    }

    private static void restartInAnOutage(Scene scene, Machine asked) {
        scene.cluster.machines.forEach(machine -> scene.network.cut(machine.id, Network.POINTER));
        asked.crash();
        asked.start();
        scene.outside.sleep(10_000);
    }

    /** Returns a node whose whole map ends at version 1. */
    private static Machine leaveALenderBehindToo(Scene scene) {
        Machine lender = scene.cluster.machine("build-2");
        scene.replace("", file(4, "1"));
        scene.outside.sleep(2000);
        List.of(BEHIND, lender.id).forEach(id -> scene.network.cut(id, Network.POINTER));
        scene.outside.sleep(4000);
        scene.put("k0", "a=2");
        return lender;
    }

    private static void restartBeside(Scene scene, Machine lender, Machine asked) {
        for (Machine machine : scene.cluster.machines) {
            scene.network.cut(machine.id, Network.POINTER);
            if (!machine.equals(lender) && !scene.cluster.with(Role.SERVE).contains(machine)) {
                scene.isolate(machine);
            }
        }
        asked.crash();
        asked.start();
        scene.outside.sleep(10_000);
        assertThat(asked.engine.node().catalog().servesLookups()).isTrue();
    }

    /** At version 1, where the others have 2. */
    private static Network.Hold leaveOneCopyBehind(Scene scene) {
        scene.replace("", file(4, "1"));
        scene.outside.sleep(2000);
        Network.Hold news = scene.network.holdReplies(
                starting("feed").and(message -> message.from().equals(BEHIND)));
        scene.put("k0", "a=2");
        return news;
    }

    private static void restartWithoutAMap(Scene scene, Machine machine) {
        machine.crash();
        scene.network.cut(machine.id, Network.POINTER);
        machine.start();
        scene.outside.sleep(2500);
    }

    private static void assertWaitsForTheCopyBehind(Scene scene, Machine asked, Network.Hold news) {
        isolateTheCopiesAhead(scene);
        assertRefused(ErrorCode.UNAVAILABLE, () -> versionFrom(scene, asked, TABLE, 0));
        news.release();
        assertThat(versionFrom(scene, asked, TABLE, 0)).isEqualTo(2);
    }

    private static void isolateTheCopiesAhead(Scene scene, Machine... spared) {
        scene.cluster.with(Role.SERVE).stream()
                .filter(machine ->
                        !machine.id.equals(BEHIND) && !List.of(spared).contains(machine))
                .forEach(scene::isolate);
    }

    static long versionFrom(Scene scene, Machine asked, TableName table, long minVersion) {
        Lookups.Lookup lookup = new Lookups.Lookup(table, Keys.of(List.of("k0")), minVersion, 2000);
        return scene.outside
                .await(asked.serve(engine -> Readers.lookUp(engine, lookup)))
                .version();
    }
}
