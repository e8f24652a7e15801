package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static almanac.engine.simulation.Scene.file;
import static almanac.engine.simulation.ShardLookupsTest.keys;
import static almanac.engine.simulation.ShardLookupsTest.lookup;
import static almanac.engine.simulation.ShardLookupsTest.sharding;
import static almanac.engine.simulation.ShardLookupsTest.valuesOf;
import static almanac.engine.simulation.ShardedFileTest.createInShards;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Draining;
import almanac.engine.catalog.Sharding;
import almanac.engine.cluster.Member;
import almanac.engine.cluster.RemoteZones;
import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Problem;
import almanac.engine.core.Role;
import almanac.engine.core.TableName;
import almanac.engine.lookup.Answer;
import almanac.reference.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The zone {@code far} has three serving nodes, 80 ms from all else. */
class RemoteZonesTest {
    private static final int ROWS = 1000;

    @ParameterizedTest
    @ValueSource(ints = {1, 8})
    void eachSideHasItsOwnHoldersOfEveryShard(int shards) {
        withTable(shards, scene -> {
            assertThat(sharding(scene).shards()).hasSize(shards).allSatisfy(holders -> {
                assertThat(holders).filteredOn(scene.network.far::contains).hasSize(2);
                assertThat(holders).hasSize(4);
            });
            scene.settle();
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 8})
    void noUploadOrEditWaitsForARemoteNode(int shards) {
        withTable(shards, scene -> {
            scene.network.holdRequests(message -> scene.network.crosses(message)
                    && !message.what().equals("Ping")
                    && scene.network.far.contains(message.to()));
            long startMillis = scene.cluster.world.nowMillis();

            scene.replace("", file(ROWS, "second"));
            scene.patch("k1", "a=edited");

            assertThat(scene.cluster.world.nowMillis() - startMillis).isLessThan(1000);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 8})
    void fileCrossesOnce(int shards) {
        withTable(shards, scene -> {
            List<String> crossed = crossings(scene, message -> message.what().contains(" base/"));

            long version = scene.replace("", file(ROWS, "second")).version();
            awaitFarZone(scene, version);

            assertThat(crossed).isNotEmpty().doesNotHaveDuplicates().allMatch(what -> what.startsWith("stream"));
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 8})
    void noLookupLeavesItsSideEvenWithAVersion(int shards) {
        withTable(shards, scene -> {
            List<String> crossed = crossings(scene, RemoteZonesTest::isLookup);

            for (Machine machine : scene.cluster.with(Role.SERVE)) {
                long version = scene.put("k1", "a=" + machine.id);
                assertThat(valuesOf(lookup(scene, machine, version, keys(1, 200))))
                        .startsWith(machine.id, "first");
            }

            assertThat(crossed).isEmpty();
        });
    }

    @Test
    void zoneThatLagsAReplaceSaysSoAndKeepsItsLookups() {
        withTable(1, scene -> {
            List<String> crossed = crossings(scene, RemoteZonesTest::isLookup);
            scene.network.holdReplies(
                    message -> scene.network.crosses(message) && message.what().startsWith("stream"));
            long version = scene.replace("", file(ROWS, "second")).version();
            scene.outside.sleep(6000);

            for (Machine machine : far(scene)) {
                assertRefused(ErrorCode.VERSION_NOT_REACHED, () -> lookup(scene, machine, version, keys(0, 1)));
                assertAnswersStale(scene, machine, "first");
            }
            assertThat(crossed).isEmpty();
        });
    }

    @Test
    void editShowsThereInOneAndAHalfRoundTrips() {
        withTable(1, scene -> {
            Machine holder = farHolder(scene);
            for (int edit = 0; edit < 20; edit++) {
                long version = scene.put("k1", "a=" + edit);
                scene.cluster.within(
                        135, "the edit shows", () -> Scene.copy(holder, "k1").version() == version);
                scene.outside.sleep(edit * 7L);
            }
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 8})
    void everyNodeAnswersThroughALongCutAndThenFetchesNoFileAgain(int shards) {
        withTable(shards, scene -> {
            Sharding before = sharding(scene);
            cut(scene);
            scene.outside.sleep(10 * scene.cluster.settings.lostNodeMillis());
            long version = scene.put("k900", "a=edited");

            far(scene).forEach(machine -> assertAnswersStale(scene, machine, "first"));
            assertThat(sharding(scene)).isEqualTo(before);

            List<String> crossed = crossings(scene, message -> message.what().contains(" base/"));
            heal(scene);
            awaitFarZone(scene, version);
            assertThat(crossed).isEmpty();
            scene.settle();
        });
    }

    /** The cut comes after each number of the file's pieces in turn. */
    @ParameterizedTest
    @ValueSource(ints = {1, 8})
    void cutInAReplaceFailsNoLookupAndCostsOnlyThePiecesOnTheirWay(int shards) {
        for (int cutMillis = 0; cutMillis < 900; cutMillis += 200) {
            long millis = cutMillis;
            withTable(shards, scene -> {
                scene.outside.after(1000 * millis, () -> cut(scene));
                long version = scene.replace("", file(ROWS, "second")).version();
                scene.outside.sleep(70_000);

                for (Machine machine : far(scene)) {
                    Answer answer = lookup(scene, machine, 0, keys(0, 200));
                    assertThat(valuesOf(answer)).containsOnly(answer.version() == version ? "second" : "first");
                }
                Set<String> fetched = far(scene).stream()
                        .flatMap(machine -> machine.files.keySet().stream())
                        .map(name -> "stream " + name)
                        .collect(Collectors.toSet());
                List<String> crossed = crossings(scene, message -> fetched.contains(message.what()));
                heal(scene);
                awaitFarZone(scene, version);
                assertThat(crossed).isEmpty();
            });
        }
    }

    @Test
    void fullZoneRefusesNoUploadAndCatchesUpOnceItHasRoom() {
        withTable(1, scene -> {
            far(scene).forEach(machine -> machine.disk.capacityBytes -= machine.disk.usableBytes() - 100);
            long version = scene.replace("", file(ROWS, "second")).version();
            scene.outside.sleep(30_000);

            far(scene).forEach(machine -> assertAnswersStale(scene, machine, "first"));

            far(scene).forEach(machine -> machine.disk.capacityBytes = Integer.MAX_VALUE);
            awaitFarZone(scene, version);
        });
    }

    @Test
    void dropInACutShowsOnceItEnds() {
        withTable(1, scene -> {
            cut(scene);
            scene.drop();
            scene.outside.sleep(30_000);
            far(scene).forEach(machine -> assertAnswersStale(scene, machine, "first"));

            heal(scene);
            scene.outside.sleep(10_000);

            for (Machine machine : far(scene)) {
                assertRefused(ErrorCode.TABLE_NOT_FOUND, () -> lookup(scene, machine, 0, keys(0, 1)));
                assertThat(machine.files).isEmpty();
            }
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 8})
    void zoneThatRestartsInACutAnswersAgain(int shards) {
        withTable(shards, scene -> {
            cut(scene);
            for (int restart = 0; restart < 2; restart++) {
                scene.outside.sleep(100_000);
                far(scene).forEach(Machine::crash);
                scene.outside.sleep(20_000);
                far(scene).forEach(Machine::start);
                scene.cluster.within(
                        10_000,
                        "they are ready",
                        () -> far(scene).stream().allMatch(machine -> machine.engine.isReady()));

                far(scene).forEach(machine -> assertAnswersStale(scene, machine, "first"));
            }
            assertThat(farHolder(scene).engine.node().catalog().millisSinceCurrent())
                    .isGreaterThan(240_000);

            heal(scene);
            awaitFarZone(scene, scene.put("k1", "a=edited"));
            scene.settle();
        });
    }

    @Test
    void nodeThatRebootsInACutHasNoProof() {
        withTable(1, scene -> {
            Machine holder = farHolder(scene);
            cut(scene);
            scene.outside.sleep(5000);
            holder.crash();
            holder.proof = new FakeProof();
            holder.start();
            scene.outside.sleep(60_000);

            assertRefused(ErrorCode.UNAVAILABLE, () -> lookup(scene, holder, 0, keys(0, 1)));
        });
    }

    /** To its first machine and its old disk, this looks just like a restart in a cut. */
    @Test
    void nodeThatHasAnsweredOnAnotherMachineNeverGoesBack() {
        withTable(1, scene -> {
            Machine holder = farHolder(scene);
            cut(scene);
            scene.outside.sleep(5000);
            long version = scene.put("k0", "a=edited");
            holder.crash();
            FakeProof first = holder.proof;
            Map<String, byte[]> oldFiles = new TreeMap<>(holder.files);
            Map<Long, byte[]> oldShelf = new TreeMap<>(holder.disk.shelved);

            holder.proof = new FakeProof();
            holder.proof.machine = 1;
            scene.reconnect(holder);
            holder.start();
            scene.outside.sleep(5000);
            assertRefused(ErrorCode.UNAVAILABLE, () -> lookup(scene, holder, 0, keys(0, 1)));
            scene.cluster.within(70_000, "it is ready", () -> holder.engine.isReady());
            assertThat(lookup(scene, holder, version, keys(0, 1)).version()).isEqualTo(version);

            holder.crash();
            holder.proof = first;
            holder.files.clear();
            holder.files.putAll(oldFiles);
            holder.disk.shelved.clear();
            holder.disk.shelved.putAll(oldShelf);
            cut(scene);
            holder.start();
            scene.outside.sleep(60_000);

            assertRefused(ErrorCode.UNAVAILABLE, () -> lookup(scene, holder, 0, keys(0, 1)));
        });
    }

    @ParameterizedTest
    @CsvSource({"false, 1, true", "false, 1, false", "true, 0, true"})
    void runWithoutTheProofOfARemoteOneAnswersNothingWhileThatMayComeBack(
            boolean isRemote, int machine, boolean hasMap) {
        withTable(1, scene -> {
            Machine holder = farHolder(scene);
            cut(scene);
            scene.outside.sleep(5000);
            long version = scene.put("k0", "a=edited");
            holder.crash();

            holder.proof = new FakeProof();
            holder.proof.machine = machine;
            holder.remote = isRemote ? Cluster.FAR : RemoteZones.NONE;
            scene.reconnect(holder);
            if (!hasMap) {
                scene.network.cut(holder.id, Network.POINTER);
            }
            holder.start();

            for (long startMillis = scene.cluster.world.nowMillis();
                    scene.cluster.world.nowMillis() < startMillis + 55_000; ) {
                assertRefused(ErrorCode.UNAVAILABLE, () -> lookup(scene, holder, 0, keys(0, 1)));
                scene.outside.sleep(3000);
            }
            scene.reconnect(holder);
            scene.cluster.within(15_000, "it is ready", () -> holder.engine.isReady());
            assertThat(lookup(scene, holder, 0, keys(0, 1)).version()).isEqualTo(version);
        });
    }

    @Test
    void tableThatIsMadeDuringACutIsNeverCalledMissingWithoutTheLabel() {
        withTable(1, scene -> {
            Problem problem = lookUpATableThatIsMadeDuringACut(scene);

            assertThat(problem.code() == ErrorCode.UNAVAILABLE
                            || problem.details().get("stale").equals(true))
                    .isTrue();
        });
    }

    @Test
    void zoneOfAClusterOnABucketAnswersAgainAfterARestartEarlyInACut() {
        withTable(1, scene -> {
            scene.cluster.objects.isProbed = false;
            awaitFarZone(scene, scene.put("k999", "a=edited"));
            Machine holder = farHolder(scene);
            cut(scene);
            scene.outside.sleep(30_000);

            far(scene).forEach(Machine::crash);
            far(scene).forEach(Machine::start);
            scene.outside.sleep(10_000);

            assertThatCode(() -> assertAnswersStale(scene, holder, "first"))
                    .as("a lookup after the restart")
                    .doesNotThrowAnyException();
        });
    }

    @Test
    @KnownBug("table-not-found-in-a-cut")
    void tableThatIsMadeDuringACutIsNotCalledMissing() {
        withTable(
                1,
                scene -> assertThat(lookUpATableThatIsMadeDuringACut(scene).code())
                        .isEqualTo(ErrorCode.UNAVAILABLE));
    }

    private static Problem lookUpATableThatIsMadeDuringACut(Scene scene) {
        Machine asked = farHolder(scene);
        AbsentTablesTest.assertAbsent(scene, asked, new TableName("acme", "never"), false);
        cut(scene);
        TableName late = new TableName("acme", "late");
        scene.send(scene.upload(late, "", file(1, "1")));
        return catchThrowableOfType(AlmanacException.class, () -> FloorsTest.versionFrom(scene, asked, late, 0))
                .problem();
    }

    @Test
    void zoneWhoseNodesAreAllDrainedGivesUpItsCopies() {
        withTable(8, scene -> {
            scene.call(engine -> {
                Catalog catalog = engine.node().catalog();
                catalog.update(transaction -> scene.network.far.forEach(
                        id -> transaction.replace(catalog.read(Draining.FAMILY, id), new Draining(0))));
                return true;
            });

            scene.cluster.within(
                    10_000,
                    "they hold nothing",
                    () -> sharding(scene).holders().stream().noneMatch(scene.network.far::contains));
            assertThat(sharding(scene).shards()).allMatch(holders -> holders.size() == 2);
            scene.settle();
        });
    }

    @Test
    void lookupsGoHomeOnlyWhileTheZoneHasNoHolder() {
        withTable(1, scene -> {
            List<String> holders = sharding(scene).holders();
            Map<Boolean, List<Machine>> holds =
                    far(scene).stream().collect(Collectors.partitioningBy(machine -> holders.contains(machine.id)));
            holds.get(true).forEach(Machine::crash);
            long version = scene.put("k1", "a=edited");

            assertThat(lookup(scene, holds.get(false).getFirst(), version, keys(0, 1))
                            .copy())
                    .startsWith("serve-");
        });
    }

    /** The bug regions-1. This zone is as far away, but isn't set to be remote. */
    @Test
    void lookupWithAVersionWaitsForTheCopyInItsZone() {
        Scene.distant(withOneFarNode(), RemoteZones.NONE, scene -> {
            load(scene, 1, 3);
            Machine distant = scene.cluster.machine("far-1");
            List<String> crossed = crossings(scene, RemoteZonesTest::isLookup);
            Network.Hold feed = scene.network.holdReplies(message ->
                    message.from().equals(distant.id) && message.what().equals("feed"));
            long version = scene.put("k1", "a=edited");
            scene.outside.after(500_000, feed::release);

            assertThat(lookup(scene, distant, version, keys(0, 1)).copy()).isEqualTo(distant.id);
            assertThat(crossed).isEmpty();
        });
    }

    @Test
    void zoneThatIsSilentAsAWholeKeepsItsCopiesWhileOthersStandIn() {
        Scene.distant(Cluster.WITH_FAR_ZONE, RemoteZones.NONE, scene -> {
            load(scene, 1, 3);
            Machine holder = farHolder(scene);
            cut(scene);
            scene.outside.sleep(5 * scene.cluster.settings.lostNodeMillis());

            assertThat(sharding(scene).holders()).containsExactlyInAnyOrder("serve-1", "serve-2", "serve-3", holder.id);

            List<String> crossed = crossings(scene, message -> message.what().contains(" base/"));
            heal(scene);
            scene.cluster.within(
                    20_000, "the stand-in goes", () -> sharding(scene).holders().size() == 3);
            assertThat(sharding(scene).holders()).contains(holder.id);
            assertThat(crossed).isEmpty();
        });
    }

    private static List<Member> withOneFarNode() {
        return Cluster.WITH_FAR_ZONE.subList(0, Cluster.MEMBERS.size() + 1);
    }

    private static void withTable(int shards, Consumer<Scene> script) {
        Scene.distant(Cluster.WITH_FAR_ZONE, Cluster.FAR, scene -> {
            load(scene, shards, 2);
            script.accept(scene);
        });
    }

    /** It returns once no gateway keeps a file for the others. */
    private static void load(Scene scene, int shards, int copies) {
        createInShards(scene, shards, copies);
        scene.replace("", file(ROWS, "first"));
        scene.outside.sleep(13_000);
    }

    private static List<Machine> far(Scene scene) {
        return scene.cluster.in("far");
    }

    private static Machine farHolder(Scene scene) {
        return scene.cluster.machine(sharding(scene).holders().stream()
                .filter(scene.network.far::contains)
                .findFirst()
                .orElseThrow());
    }

    private static boolean isLookup(Network.Message message) {
        return message.what().equals("Lookup") || message.what().equals("Shard-rows");
    }

    /** The messages that pass between the sides from now on. */
    private static List<String> crossings(Scene scene, Predicate<Network.Message> counts) {
        List<String> crossed = new ArrayList<>();
        scene.network.watch(message -> {
            if (scene.network.crosses(message) && counts.test(message)) {
                crossed.add(message.what());
            }
        });
        return crossed;
    }

    private static void assertAnswersStale(Scene scene, Machine machine, String value) {
        Answer answer = lookup(scene, machine, 0, keys(0, 200));
        assertThat(valuesOf(answer)).containsOnly(value);
        assertThat(answer.stale()).isTrue();
    }

    private static void awaitFarZone(Scene scene, long version) {
        scene.cluster.within(
                30_000,
                "the zone catches up",
                () -> far(scene).stream()
                        .filter(machine -> sharding(scene).holders().contains(machine.id))
                        .map(machine -> machine.engine.copies().get(TABLE))
                        .allMatch(copy -> copy != null
                                && copy.view() != null
                                && copy.view().version() == version));
    }

    private static void cut(Scene scene) {
        forEachLink(scene, scene.network::cut);
    }

    private static void heal(Scene scene) {
        forEachLink(scene, scene.network::mend);
    }

    private static void forEachLink(Scene scene, BiConsumer<String, String> change) {
        for (String home : scene.cluster.endpoints()) {
            for (String far : scene.network.far.contains(home) ? Set.<String>of() : scene.network.far) {
                change.accept(home, far);
                change.accept(far, home);
            }
        }
    }
}
