package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.SHORT_HISTORY_MILLIS;
import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static almanac.engine.simulation.Scene.file;
import static almanac.engine.simulation.Scene.starting;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Placement;
import almanac.engine.catalog.Transaction;
import almanac.engine.copy.StagedFiles;
import almanac.engine.core.Caller;
import almanac.engine.core.Encoding;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Role;
import almanac.engine.lookup.Answer;
import almanac.engine.lookup.Lookups;
import almanac.engine.port.Body;
import almanac.engine.port.MappedFiles;
import almanac.engine.port.PointerStore;
import almanac.engine.protocol.UploadResult;
import almanac.format.bytes.Address;
import almanac.format.cells.Keys;
import almanac.format.keyed.FileRef;
import almanac.format.rows.StripeSet;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CopiesTest {
    @Test
    void copyCutOffForLongerThanTheHistorySaysSoAndThenJumpsToTheLatest() {
        Scene.large(scene -> {
            Machine away = scene.cluster.machine("serve-1");
            scene.replace("", file(40, "1"));
            scene.awaitCopy(away);
            scene.isolate(away);
            List<String> firstFiles = scene.cluster.objects.names("base/");
            scene.replace("", file(40, "2"));
            scene.put("k0", "a=3");
            scene.outside.sleep(4 * SHORT_HISTORY_MILLIS);
            assertThat(scene.cluster.objects.names("base/")).doesNotContainAnyElementsOf(firstFiles);
            assertThat(Scene.copy(away, "k0")).returns(1L, Answer::version).returns(true, Answer::stale);
            Lookups.Lookup withToken = new Lookups.Lookup(TABLE, Keys.of(List.of("k0")), 3, 2000);
            assertRefused(
                    ErrorCode.VERSION_NOT_REACHED,
                    () -> scene.outside.await(away.serve(engine -> Readers.lookUp(engine, withToken))));
            scene.reconnect(away);
            scene.awaitCopy(away);
            assertThat(Scene.copy(away, "k0").rows().cells(0)).containsExactly("3");
            scene.settle();
        });
    }

    @Test
    void damagedCopyIsStoodInForAndFetchesItsFilesAgain() {
        Scene.large(scene -> {
            Machine damaged = scene.cluster.machine("serve-1");
            scene.replace("", file(40, "a value that fills the file"));
            scene.delete("k0");
            scene.awaitCopy(damaged);
            for (int count = 0; count < 20; count++) {
                damaged.disk.rotOne();
            }
            Keys all = Keys.of(IntStream.range(0, 40).mapToObj(row -> "k" + row).toList());
            Answer elsewhere = scene.outside.await(
                    damaged.serve(engine -> Readers.lookUp(engine, new Lookups.Lookup(TABLE, all, 2, 2000))));
            assertThat(elsewhere.copy()).isNotEqualTo(damaged.id);
            scene.cluster.within(1000, "it answers again", () -> Asking.atOnce(damaged.engine, TABLE, all, 2) != null);
            for (Answer answer : List.of(elsewhere, Asking.atOnce(damaged.engine, TABLE, all, 2))) {
                assertThat(answer.rows().found(0)).isFalse();
                IntStream.range(1, 40)
                        .forEach(row ->
                                assertThat(answer.rows().cells(row)).containsExactly("a value that fills the file"));
            }
            scene.settle();
        });
    }

    @Test
    void hashesThatAreDamagedWhileStagedAreMadeAgain() {
        Scene.large(scene -> {
            Machine damaged = scene.cluster.machine("serve-1");
            scene.replace("", "id,a", "k0,first");
            Ask ask = scene.upload(TABLE, "", file(40, "a value that fills the file"));
            Body body = ((Intent.Replace) ask.intent).parts().getFirst().body(scene.outside, 0, false);
            long id = scene.call(engine -> engine.builder().parts().open(TABLE, ask.caller, ask.options()))
                    .upload();
            scene.call(engine ->
                    engine.builder().parts().putPart(TABLE, new Caller("", "part"), id, 1, body, Encoding.PLAIN));
            scene.outside.sleep(500);
            for (int count = 0; count < 200; count++) {
                damaged.disk.rotOne();
            }

            long version = scene.call(
                            engine -> engine.builder().parts().commitAndWait(TABLE, new Caller("", "commit"), id, 1))
                    .version();

            Keys one = Keys.of(List.of("k1"));
            scene.cluster.within(
                    5000, "it has the file", () -> Asking.atOnce(damaged.engine, TABLE, one, version) != null);
        });
    }

    @Test
    void copyKilledInMidDownloadFetchesOnlyTheRest() {
        Scene.large(scene -> {
            Machine killed = scene.cluster.machine("serve-1");
            Predicate<Network.Message> download =
                    starting("stream").and(message -> message.from().equals(killed.id));
            AtomicInteger downloads = new AtomicInteger();
            Network.Hold rest = scene.network.holdRequests(download.and(_ -> downloads.incrementAndGet() > 3));
            scene.replace("", file(64, "a value that fills the file"));
            scene.cluster.within(1000, "three files have arrived", () -> rowFilesOn(killed) == 3);
            killed.crash();
            rest.stop();
            List<Network.Message> sent = new ArrayList<>();
            scene.network.watch(sent::add);
            killed.start();
            scene.awaitCopy(killed);
            int files = scene.cluster.objects.names("base/").size();
            assertThat(rowFilesOn(killed)).isEqualTo(files).isGreaterThan(3);
            assertThat(sent).filteredOn(download).hasSize(files - 3);
        });
    }

    private static long rowFilesOn(Machine machine) {
        return machine.files.keySet().stream()
                .filter(name -> name.startsWith("base/"))
                .count();
    }

    @Test
    void restartedCopyAnswersNothingUntilItHasPassedABarrier() {
        Scene.large(scene -> {
            Machine restarted = scene.cluster.machine("serve-1");
            scene.replace("", file(40, "1"));
            restarted.crash();
            Network.Hold barriers = scene.network.holdRequests(
                    starting("barrier").and(message -> message.from().equals(restarted.id)));
            restarted.start();
            scene.outside.sleep(3000);
            assertThat(Scene.copy(restarted, "k0")).isNull();
            barriers.release();
            scene.awaitCopy(restarted);
        });
    }

    @Test
    void restartedNodeAnswersNoOlderThanWhatItPassedOnWhileLoading() {
        Scene.large(scene -> {
            Machine restarted = scene.cluster.machine("serve-1");
            scene.replace("", file(64, "a value that fills the file"));
            restarted.crash();
            restarted.files.clear();
            Predicate<Network.Message> own = message -> message.from().equals(restarted.id);
            Network.Hold downloads =
                    scene.network.holdRequests(starting("stream").and(own));
            restarted.start();
            scene.cluster.within(3000, "the copy is loading", () -> downloads.count() > 0);
            scene.put("k0", "a=2");
            Lookups.Lookup any = new Lookups.Lookup(TABLE, Keys.of(List.of("k0")), 0, 2000);
            LongSupplier version = () -> scene.outside
                    .await(restarted.serve(engine -> Readers.lookUp(engine, any)))
                    .version();
            scene.outside.sleep(100);
            assertThat(version.getAsLong()).isEqualTo(2);

            scene.network.holdRequests(starting("get").and(own));
            downloads.release();
            scene.outside.sleep(500);
            assertThat(version.getAsLong()).isEqualTo(2);
        });
    }

    @Test
    void laggingNodeRefusesRatherThanGoBackWhileTheCopiesAheadAreSilent() {
        Scene.large(scene -> {
            Machine lagging = scene.cluster.machine("serve-1");
            scene.replace("", file(4, "1"));
            scene.cluster.with(Role.SERVE).forEach(scene::awaitCopy);
            Network.Hold news = scene.network.holdReplies(
                    starting("feed").and(message -> message.from().equals(lagging.id)));
            scene.put("k0", "a=2");
            assertThat(versionFrom(scene, lagging, 2)).isEqualTo(2);

            scene.isolate(scene.cluster.machine("serve-2"));
            scene.isolate(scene.cluster.machine("serve-3"));
            assertRefused(ErrorCode.UNAVAILABLE, () -> versionFrom(scene, lagging, 0));
            assertRefused(ErrorCode.UNAVAILABLE, () -> versionFrom(scene, lagging, 1));

            news.release();
            assertThat(versionFrom(scene, lagging, 0)).isEqualTo(2);
        });
    }

    @Test
    void copyThatFindsItselfDamagedForwardsToNoOlderOne() {
        Scene.large(scene -> {
            Machine damaged = scene.cluster.machine("serve-1");
            scene.replace("", file(40, "a value that fills the file"));
            scene.cluster.with(Role.SERVE).forEach(scene::awaitCopy);
            scene.network.holdReplies(
                    starting("feed").and(message -> message.from().matches("serve-[23]")));
            scene.delete("k0");
            scene.awaitCopy(damaged);
            scene.network.holdRequests(starting("get")
                    .or(starting("stream"))
                    .and(message -> message.from().equals(damaged.id)));
            for (int count = 0; count < 20; count++) {
                damaged.disk.rotOne();
            }
            Keys all = Keys.of(IntStream.range(0, 40).mapToObj(row -> "k" + row).toList());
            Lookups.Lookup any = new Lookups.Lookup(TABLE, all, 0, 2000);

            // The first finds the damage, and the second finds no copy.
            for (int count = 0; count < 2; count++) {
                assertRefused(
                        ErrorCode.UNAVAILABLE,
                        () -> scene.outside.await(damaged.serve(engine -> Readers.lookUp(engine, any))));
            }
        });
    }

    private static long versionFrom(Scene scene, Machine asked, long minVersion) {
        Lookups.Lookup lookup = new Lookups.Lookup(TABLE, Keys.of(List.of("k0")), minVersion, 2000);
        return scene.outside
                .await(asked.serve(engine -> Readers.lookUp(engine, lookup)))
                .version();
    }

    @Test
    void nodeThatGivesUpItsCopyAnswersNoOlderThanThatDid() {
        Scene.large(scene -> {
            Machine leaving = scene.cluster.machine("serve-1");
            scene.replace("", file(4, "1"));
            scene.cluster.with(Role.SERVE).forEach(scene::awaitCopy);
            List<String> others = List.of("serve-2", "serve-3");
            String favourite = others.get(Math.floorMod(leaving.id.hashCode(), others.size()));
            scene.network.holdRequests(
                    starting("get").and(message -> message.from().equals(favourite)));
            scene.put("k0", "a=2");
            scene.awaitCopy(leaving);
            scene.call(engine -> {
                Catalog catalog = engine.node().catalog();
                return catalog.swap(new Transaction()
                        .replace(
                                catalog.read(Placement.FAMILY, TABLE.toString()),
                                Placement.of(2).heldBy(others)));
            });
            scene.cluster.within(1000, "the copy is gone", () -> Scene.copy(leaving, "k0") == null);

            assertThat(Scene.copy(scene.cluster.machine(favourite), "k0").version())
                    .isEqualTo(1);
            Lookups.Lookup any = new Lookups.Lookup(TABLE, Keys.of(List.of("k0")), 0, 2000);
            assertThat(scene.outside
                            .await(leaving.serve(engine -> Readers.lookUp(engine, any)))
                            .version())
                    .isEqualTo(2);
        });
    }

    @Test
    void editsReachCopiesWhileAnUploadIsStaged() {
        Scene.large(scene -> {
            scene.replace("", file(40, "1"));
            Network.Hold downloads = scene.network.holdRequests(starting("stream base/"));
            CompletableFuture<UploadResult> upload =
                    scene.outside.spawn(scene.open("", file(40, "a value that fills the file"))::finish);
            scene.cluster.within(1000, "the copies are fetching", () -> downloads.count() > 0);
            scene.put("k0", "a=mine");
            scene.cluster.with(Role.SERVE).forEach(scene::awaitCopy);
            assertThat(upload).isNotDone();
            downloads.release();
            assertThat(scene.outside.await(upload).edits().rebased()).isEqualTo(1);
        });
    }

    @Test
    void callToStageAFileThatIsGoneIsNoInternalError() {
        Scene.large(scene -> {
            FileRef gone = new FileRef(new Address.Stored(Address.Kind.BASE, 1, 1), 1000, 0, 1, 0);
            StagedFiles.Stage late = new StagedFiles.Stage(
                    TABLE, new PointerStore.Condition("upload/1", 1), 0, gone, StripeSet.ALL, MappedFiles.Route.STORE);
            assertRefused(
                    ErrorCode.UNAVAILABLE,
                    () -> scene.call(engine -> engine.node().members().call("serve-1", late, 1000)));
        });
    }
}
