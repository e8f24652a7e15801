package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static almanac.engine.simulation.Scene.file;
import static almanac.engine.simulation.Scene.starting;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import almanac.engine.admit.Charge;
import almanac.engine.catalog.Placement;
import almanac.engine.copy.AwaitedVersions;
import almanac.engine.core.Caller;
import almanac.engine.core.EditPolicy;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Role;
import almanac.engine.core.TableName;
import almanac.engine.lookup.Allowance;
import almanac.engine.lookup.Answer;
import almanac.engine.lookup.Lookups;
import almanac.engine.protocol.Edit;
import almanac.format.cells.Keys;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What is asked of a table while some of its copies are loading, behind or gone. */
class TimelyLookupsTest {
    private static final TableName OTHER = new TableName("acme", "other");

    @Test
    void holderThatIsStillLoadingPassesLookupsOn() {
        Scene.largeForADay(scene -> {
            Machine loading = scene.cluster.machine("serve-1");
            holdDownloads(scene, loading);
            scene.replace("", file(40, "1"));
            long version = scene.put("k0", "a=2");
            scene.outside.sleep(1000);

            long start = scene.cluster.world.nowMillis();
            assertThat(lookUp(scene, loading, TABLE, version, 2000).rows().cells(0))
                    .containsExactly("2");
            assertThat(scene.cluster.world.nowMillis() - start).isLessThan(100);
        });
    }

    @Test
    void batchThatIsForwardedFetchesLongColumnNamesOnce() {
        Scene.largeForADay(scene -> {
            List<String> columns = IntStream.range(0, 300)
                    .mapToObj(column -> column + "x".repeat(1000))
                    .toList();
            scene.replace("", String.join(",", columns), "k0" + ",1".repeat(columns.size() - 1));
            scene.cluster.with(Role.SERVE).forEach(scene::awaitCopy);
            Lookups.Lookup lookup = new Lookups.Lookup(TABLE, Keys.of(List.of("k0")), 0, 2000);
            long start = scene.cluster.world.nowMillis();

            List<Answer> answers = scene.outside.await(scene.committer().serve(engine -> {
                try (Charge charge = engine.budget().open(TABLE.tenant())) {
                    Allowance allowance = new Allowance(engine.node().scheduler(), charge);
                    List<CompletableFuture<Answer>> asked = Stream.generate(
                                    () -> engine.lookups().submit(lookup, () -> allowance))
                            .limit(300)
                            .toList();
                    return asked.stream().map(engine.node()::await).toList();
                }
            }));

            assertThat(answers).allSatisfy(answer -> {
                assertThat(answer.schema().columns().equals(columns)).isTrue();
                assertThat(answer.rows().found(0)).isTrue();
            });
            assertThat(scene.cluster.world.nowMillis() - start).isLessThan(50);
        });
    }

    @Test
    void copyThatMissedStagingPassesOnALookupOfALaterEdit() {
        Scene.largeForADay(scene -> {
            Machine behind = scene.cluster.machine("serve-1");
            scene.replace("", file(40, "1"));
            scene.awaitCopy(behind);
            holdDownloads(scene, behind);
            scene.replace("", file(50, "2"));
            long version = scene.put("k0", "a=3");

            assertThat(lookUp(scene, behind, TABLE, version, 2000).rows().cells(0))
                    .containsExactly("3");
            assertThat(lookUp(scene, behind, TABLE, 0, 2000).version()).isEqualTo(version);
        });
    }

    @Test
    void lookupThatComesBeforeItsEditIsAnsweredAsThatArrivesOrRefusedInTime() {
        Scene.largeForADay(scene -> {
            Machine holder = scene.cluster.machine("serve-1");
            scene.replace("", file(2, "1"));
            scene.awaitCopy(holder);
            Network.Hold reads = scene.network.holdRequests(
                    starting("get").and(message -> message.from().equals(holder.id)));
            long version = scene.put("k0", "a=2");
            Lookups.Lookup lookup = new Lookups.Lookup(TABLE, Keys.of(List.of("k0")), version, 2000);
            CompletableFuture<Answer> answer = holder.serve(engine -> Readers.lookUp(engine, lookup));
            scene.outside.sleep(20);
            assertThat(answer).isNotDone();

            reads.release();
            scene.cluster.within(AwaitedVersions.MILLIS / 2, "it is answered", answer::isDone);

            assertThat(answer.join().rows().cells(0)).containsExactly("2");
            long start = scene.cluster.world.nowMillis();
            Scene.assertRefused(ErrorCode.VERSION_NOT_REACHED, () -> lookUp(scene, holder, TABLE, version + 1, 200));
            assertThat(scene.cluster.world.nowMillis() - start).isBetween(200L, 250L);
        });
    }

    @Test
    void copyThatIsLateOnANodeThatAppliesCommitsIsWaitedForAndNotPassedOver() {
        Scene.largeForADay(scene -> {
            Machine holder = scene.cluster.machine("serve-1");
            Network.Hold read = holdNextCommitBesideOthers(scene, holder);
            long version = scene.put("k0", "a=2");
            CompletableFuture<Answer> answer = startLookUp(holder, version);
            passWhileOthersCommit(scene, read, 700);
            assertThat(answer).isNotDone();

            read.release();

            assertThat(scene.outside.await(answer).version()).isEqualTo(version);
        });
    }

    @Test
    void nodeThatHasForwardedForALateCopyDoesNotChaseTheOthersWhileItAppliesCommits() {
        Scene.largeForADay(scene -> {
            Machine holder = scene.cluster.machine("serve-1");
            Network.Hold read = holdNextCommitBesideOthers(scene, holder);
            long version = scene.put("k0", "a=2");
            CompletableFuture<Answer> forwarded = startLookUp(holder, version);
            passWhileOthersCommit(scene, read, Lookups.MAX_WAIT_MILLIS / 2 + 200);
            assertThat(forwarded.getNow(null)).extracting(Answer::version).isEqualTo(version);

            CompletableFuture<Answer> next = startLookUp(holder, 0);
            passWhileOthersCommit(scene, read, 300);
            assertThat(next).isNotDone();
            read.release();

            assertThat(scene.outside.await(next).version()).isEqualTo(version);
        });
    }

    @Test
    void tokenOfAnUnknownTableIsRefusedInTimeWithoutThePointerService() {
        Scene.small(scene -> {
            scene.network.holdRequests(message -> message.to().equals(Network.POINTER));
            for (Machine machine : List.of(scene.front, scene.cluster.machine("serve-1"))) {
                assertRefusedWithin(scene, machine, 2000, 2050);
                assertRefusedWithin(scene, machine, 50, 550);
            }
        });
    }

    @Test
    void nodeThatStartedWithoutThePointerServiceRefusesInTime() {
        Scene.small(scene -> {
            scene.network.holdRequests(message -> message.to().equals(Network.POINTER));
            scene.front.crash();
            scene.front.start();
            assertRefusedWithin(scene, scene.front, 50, 550);
        });
    }

    @Test
    void loweringCopiesKeepsOneThatAnswers() {
        for (int dead = 0; dead < 3; dead++) {
            int place = dead;
            Scene.large(scene -> {
                scene.replace("", file(20, "1"));
                String down = holders(scene).get(place);
                scene.cluster.machine(down).crash();
                scene.outside.sleep(8000);
                scene.call(engine ->
                        engine.tables().configure(TABLE, new Caller("admin", "one"), 1, null, EditPolicy.UNSET));
                scene.cluster.within(
                        20_000, "one copy is left", () -> holders(scene).size() == 1);

                assertThat(holders(scene)).doesNotContain(down);
                assertThat(lookUp(scene, scene.front, TABLE, 1, 2000).rows().cells(0))
                        .containsExactly("1");
            });
        }
    }

    @Test
    void nodeWhoseDiskIsFullOfFilesThatNoTableNamesBecomesReady() {
        Scene.largeForADay(scene -> {
            Machine away = scene.cluster.machine("serve-1");
            scene.replace("", file(100, "1"));
            scene.awaitCopy(away);
            away.crash();
            scene.replace("", file(100, "2"));
            away.files.put("old", new byte[1 << 20]);
            away.start();
            away.disk.capacityBytes = 1 << 20;

            scene.cluster.within(30_000, "it is ready", () -> away.engine.isReady());
            assertThat(Scene.copy(away, "k0").rows().cells(0)).containsExactly("2");
        });
    }

    @Test
    void patchNeedsNoDownloadOfTheTableWhenEveryCopyIsLost() {
        Scene.largeForADay(scene -> {
            scene.replace("", file(100, "1"));
            scene.cluster.with(Role.SERVE).forEach(Machine::crash);
            scene.outside.sleep(5000);
            scene.network.holdRequests(starting("stream"));

            assertThatCode(() -> scene.patch("k0", "a=2")).doesNotThrowAnyException();
        });
    }

    private static void assertRefusedWithin(Scene scene, Machine machine, long waitMillis, long mostMillis) {
        long start = scene.cluster.world.nowMillis();
        assertRefused(ErrorCode.UNAVAILABLE, () -> lookUp(scene, machine, new TableName("acme", "new"), 7, waitMillis));
        assertThat(scene.cluster.world.nowMillis() - start).isLessThan(mostMillis);
    }

    private static Network.Hold holdNextCommitBesideOthers(Scene scene, Machine holder) {
        scene.send(scene.upload(OTHER, "", file(2, "1")));
        scene.replace("", file(2, "1"));
        scene.outside.sleep(1000);
        return scene.network.holdRequests(
                starting("get").and(message -> message.from().equals(holder.id)));
    }

    private static void passWhileOthersCommit(Scene scene, Network.Hold read, long millis) {
        long endMillis = scene.cluster.world.nowMillis() + millis;
        scene.cluster.within(AwaitedVersions.MILLIS, "the commit is asked for", () -> read.count() > 0);
        read.stop();
        while (scene.cluster.world.nowMillis() < endMillis) {
            scene.send(scene.edit(OTHER, Edit.Op.PUT, "k0", "a=" + scene.cluster.world.nowMillis()));
        }
    }

    private static CompletableFuture<Answer> startLookUp(Machine machine, long minVersion) {
        Lookups.Lookup lookup = new Lookups.Lookup(TABLE, Keys.of(List.of("k0")), minVersion, Lookups.MAX_WAIT_MILLIS);
        return machine.serve(engine -> Readers.lookUp(engine, lookup));
    }

    private static void holdDownloads(Scene scene, Machine machine) {
        scene.network.holdRequests(
                starting("stream").and(message -> message.from().equals(machine.id)));
    }

    private static Answer lookUp(Scene scene, Machine machine, TableName table, long minVersion, long waitMillis) {
        Lookups.Lookup lookup = new Lookups.Lookup(table, Keys.of(List.of("k0")), minVersion, waitMillis);
        return scene.outside.await(machine.serve(engine -> Readers.lookUp(engine, lookup)));
    }

    private static List<String> holders(Scene scene) {
        return scene.cluster.pointers.get(Placement.FAMILY, TABLE.toString()).holders();
    }
}
