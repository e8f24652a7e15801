package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.assertRefused;
import static almanac.engine.simulation.Scene.file;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Erasure;
import almanac.engine.catalog.Family;
import almanac.engine.catalog.Hold;
import almanac.engine.catalog.LostVersions;
import almanac.engine.catalog.Pointer;
import almanac.engine.catalog.Recovered;
import almanac.engine.catalog.Transaction;
import almanac.engine.clean.StoredMaps;
import almanac.engine.core.Caller;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Role;
import almanac.engine.history.Remnant;
import almanac.engine.port.PointerStore.Change;
import almanac.engine.port.PointerStore.Changes;
import almanac.engine.storage.ObjectNames;
import almanac.engine.tenant.Grant;
import almanac.engine.tenant.Tokens;
import almanac.reference.KnownBug;
import almanac.reference.Seeds;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A forced start from an older map, among nodes that keep running, loses only the writes that this map lacks. */
class OlderMapTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void editsOutlastTheLossOfTheMergesThatReplacedTheirRuns(boolean areRunsDeleted) {
        Scene.largeForADay(scene -> {
            Map<Long, List<String>> versions = RemnantsTest.edit(scene, 30);
            List<String> rows = scene.rows();
            List<Change> older = mapAtRest(scene);
            List<String> runs = runObjects(scene);
            editUntilRunsAreReplaced(scene);
            if (areRunsDeleted) {
                awaitDeletionOfSome(scene, runs);
            }

            force(scene, older);
            awaitVisits(scene);

            assertThat(scene.rows()).isEqualTo(rows);
            assertVersionsAre(scene, versions);
            scene.passHours(12);
            long late = scene.put("zz", "a=after");
            List<String> lateRows = scene.rows();
            assertThat(lateRows).containsAll(rows).hasSize(rows.size() + 1);
            editUntilRunsAreReplaced(scene);
            scene.passHours(20);
            assertThat(Scene.lines(scene.outside.await(scene.export(late, 0)))).isEqualTo(lateRows);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tableOutlastsTheLossOfAPurgeOrOfMoreReplacesThanItsHistoryKeeps(boolean isPurged) {
        Scene.largeForADay(scene -> {
            fill(scene);
            List<String> rows = scene.rows();
            List<Change> older = mapOfAVoterThatLeaves(scene);
            purgeOrReplace(scene, isPurged);

            forceAndExpect(scene, older, rows);
        });
    }

    @ParameterizedTest
    @CsvSource({"false,false", "true,false", "false,true", "true,true"})
    void diskThatWasPutBackFromACopyGoesOnFromWhatTheCleanerWentBy(boolean isPurged, boolean wasFull) {
        Scene.largeForADay(scene -> {
            fill(scene);
            List<Change> older = mapAtRest(scene);
            scene.delete("k50");
            scene.cluster.objects.takesMaps = !wasFull;
            List<String> files = scene.cluster.objects.names("base/");
            purgeOrReplace(scene, isPurged);
            assertThat(scene.cluster.objects.names("base/")).doesNotContainAnyElementsOf(files);
            scene.cluster.objects.takesMaps = true;
            scene.outside.sleep(2 * scene.cluster.settings.cleaningMillis());
            List<String> rows = scene.rows();
            scene.put("k1", "a=lost");

            forceAndExpect(scene, older, rows);
            assertThat(scene.cluster.objects.names(StoredMaps.PREFIX)).hasSize(1);
        });
    }

    @Test
    @KnownBug("restored-pointer-disk-names-deleted-files")
    void diskThatWasPutBackDamagesNoTableThoughTheStoreHadNoRoomForTheMap() {
        Scene.largeForADay(scene -> {
            fill(scene);
            List<Change> older = mapAtRest(scene);
            scene.delete("k50");
            scene.cluster.objects.takesMaps = false;
            purgeOrReplace(scene, true);

            forceAndExpect(scene, older, scene.rows());
        });
    }

    @Test
    void nothingIsDeletedBeforeTheStoreHasTheMap() {
        Scene.largeForADay(scene -> {
            fill(scene);
            List<String> rows = scene.rows();
            List<Change> older = mapAtRest(scene);
            Network.Hold puts = scene.cluster.network.holdRequests(Scene.starting("put " + StoredMaps.PREFIX));
            purgeOrReplace(scene, false);
            purgeOrReplace(scene, true);
            assertThat(puts.count()).isPositive();

            forceAndExpect(scene, older, rows);
        });
    }

    @Test
    void mapOfManyPiecesCountsOnlyWhileItHasThemAll() {
        Scene.largeForADay(scene -> {
            Family<byte[]> filler = new Family<>("filler/", byte[].class, bytes -> bytes, bytes -> bytes);
            IntStream.range(0, 3)
                    .forEach(index -> scene.call(engine -> {
                        Catalog catalog = engine.node().catalog();
                        return catalog.swap(
                                new Transaction().replace(catalog.read(filler, "" + index), new byte[1 << 20]));
                    }));
            fill(scene);
            purgeOrReplace(scene, true);
            List<String> pieces = scene.cluster.objects.names(StoredMaps.PREFIX);
            assertThat(pieces).hasSizeGreaterThan(2);
            assertThat(filler.in(storedMapAfter(scene, 0).orElseThrow())).hasSize(3);

            scene.cluster.objects.loseObject(pieces.getLast());

            assertThat(storedMapAfter(scene, 0)).isEmpty();
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void startFromACopyOfAnyAgeGivesAVersionThatTheTableHadSince(int seed) {
        Scene.largeForADay(scene -> {
            fill(scene);
            scene.auditor.stop();
            NavigableMap<Long, List<String>> versions = new TreeMap<>();
            Runnable note = () -> versions.put(versionOf(scene), scene.rows());
            note.run();
            Random random = new Random(seed);
            Map<Long, List<Change>> copies = new TreeMap<>(Map.of(versionOf(scene), mapAtRest(scene)));
            for (int step = 0; step < 12; step++) {
                String value = "step" + step;
                switch (random.nextInt(5)) {
                    case 0 -> {
                        scene.delete("k" + step);
                        note.run();
                        purge(scene, value);
                    }
                    case 1 -> scene.passHours(15);
                    case 2 -> scene.put("k" + step, "a=" + value);
                    default -> scene.replace("", file(100, value));
                }
                note.run();
                scene.outside.sleep(random.nextInt(3) * scene.cluster.settings.cleaningMillis());
                if (step < 4) {
                    copies.put(versionOf(scene), mapAtRest(scene));
                }
            }
            long copied = List.copyOf(copies.keySet()).get(random.nextInt(copies.size()));

            force(scene, copies.get(copied));
            awaitVisits(scene);

            long kept = keptVersion(scene);
            assertThat(kept).isGreaterThanOrEqualTo(copied);
            assertThat(scene.rows()).isEqualTo(versions.get(kept));
            scene.passHours(30);
            assertThat(scene.rows()).isEqualTo(versions.get(kept));
        });
    }

    @Test
    void soItDoesAfterAnyBurstsOfEdits() {
        Seeds.fixed(0, 0)
                .andFresh(1)
                .play(seed -> Scene.largeForADay(scene -> {
                    Dice dice = new Dice(seed);
                    scene.replace("", file(20, "kept"));
                    Runnable burst = () -> {
                        for (long left = dice.between(10, 40); left > 0; left--) {
                            String key = "k" + dice.below(60);
                            dice.<Runnable>oneOf(() -> scene.put(key, "a=" + dice.below(100)), () -> scene.delete(key))
                                    .run();
                        }
                        scene.outside.sleep(dice.below(4) * scene.cluster.settings.cleaningMillis());
                    };
                    burst.run();
                    long copied = versionOf(scene);
                    List<Change> older = mapAtRest(scene);
                    IntStream.range(0, 2 + dice.below(2)).forEach(_ -> burst.run());

                    force(scene, older);
                    awaitVisits(scene);

                    long kept = keptVersion(scene);
                    assertThat(kept).isGreaterThanOrEqualTo(copied);
                    assertThat(scene.rows())
                            .containsExactlyInAnyOrderElementsOf(scene.ledger.at(kept).rows().entrySet().stream()
                                    .map(row ->
                                            row.getKey() + "," + row.getValue().get("a"))
                                    .toList());
                }));
    }

    private static long keptVersion(Scene scene) {
        return scene.cluster
                .pointers
                .get(LostVersions.FAMILY, TABLE.toString())
                .gaps()
                .getLast()
                .backedUp();
    }

    private static long versionOf(Scene scene) {
        return scene.cluster.pointers.get(Pointer.FAMILY, TABLE.toString()).version();
    }

    private static void fill(Scene scene) {
        scene.replace("", file(100, "kept"));
        IntStream.range(0, 30).forEach(row -> scene.put("k" + row, "a=edited"));
    }

    private static void purgeOrReplace(Scene scene, boolean isPurged) {
        scene.auditor.stop();
        if (isPurged) {
            purge(scene, "purge");
        } else {
            IntStream.range(0, 5).forEach(night -> scene.replace("", file(100, "later" + night)));
        }
        scene.outside.sleep(10 * scene.cluster.settings.cleaningMillis());
    }

    private static void forceAndExpect(Scene scene, List<Change> older, List<String> rows) {
        force(scene, older);
        awaitVisits(scene);
        assertThat(scene.rows()).isEqualTo(rows);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void everyVersionOfAVotersMapOutlastsWhateverFollowedItsLeaving(int seed) {
        Scene.largeForADay(scene -> {
            Map<Long, List<String>> versions = RemnantsTest.edit(scene, 30);
            List<String> rows = scene.rows();
            List<Change> older = mapOfAVoterThatLeaves(scene);
            scene.auditor.stop();
            List<Runnable> steps = new ArrayList<>(List.of(
                    () -> editUntilRunsAreReplaced(scene),
                    () -> purge(scene, "purge"),
                    () -> IntStream.range(0, 5)
                            .forEach(night -> scene.replace("overwrite_edits=true", file(100, "lost" + night))),
                    () -> scene.passHours(30),
                    () -> {
                        scene.drop();
                        purge(scene, "purge of what was dropped");
                        scene.replace("", file(100, "lost"));
                    }));
            Collections.shuffle(steps, new Random(seed));
            for (Runnable step : steps) {
                step.run();
                scene.outside.sleep(4 * scene.cluster.settings.cleaningMillis());
            }

            force(scene, older);
            awaitVisits(scene);

            assertThat(scene.rows()).isEqualTo(rows);
            assertVersionsAre(scene, versions);
        });
    }

    @Test
    void erasureWaitsForAnAbsentVoterAndEndsOnItsReturn() {
        Scene.largeForADay(scene -> {
            scene.replace("", file(100, "erased"));
            List<String> files = List.copyOf(scene.cluster.objects.names("base/"));
            mapOfAVoterThatLeaves(scene);
            scene.drop();
            purge(scene, "purge");
            BooleanSupplier isDone = () ->
                    scene.cluster.pointers.get(Erasure.FAMILY, TABLE.toString()).isDone();
            long millis = 10 * scene.cluster.settings.cleaningMillis();
            scene.outside.sleep(millis);
            assertThat(isDone.getAsBoolean()).isFalse();
            assertThat(scene.cluster.objects.names("base/")).containsAll(files);

            BooleanSupplier isShown = () -> scene.cluster.with(Role.BUILD).stream()
                    .anyMatch(builder -> !builder.engine
                            .node()
                            .scheduler()
                            .troubles()
                            .lasting()
                            .isEmpty());
            assertThat(isShown.getAsBoolean()).isTrue();

            scene.cluster.pointers.lacksVoter = false;
            scene.cluster.within(2000, "the trouble ends", () -> !isShown.getAsBoolean());

            scene.cluster.within(millis, "the erasure ends", isDone);
            assertThat(scene.cluster.objects.names("base/")).doesNotContainAnyElementsOf(files);
        });
    }

    @Test
    void roundThatReadTheLostMapDeletesNothingAfterTheForce() {
        Scene.largeForADay(scene -> {
            scene.replace("", file(100, "kept"));
            List<String> rows = scene.rows();
            List<Change> older = mapOfAVoterThatLeaves(scene);
            scene.auditor.stop();
            purge(scene, "purge");
            scene.outside.sleep(2 * scene.cluster.settings.cleaningMillis());
            Network.Hold listing = scene.cluster.network.holdRequests(Scene.starting("list pack/"));
            scene.cluster.within(
                    2 * scene.cluster.settings.cleaningMillis(), "a round begins", () -> listing.count() > 0);
            Network.Hold asking = scene.cluster.network.holdRequests(Scene.starting("voters"));
            listing.release();
            scene.outside.sleep(1000);
            assertThat(asking.count()).isPositive();

            scene.cluster.pointers.force(older);
            asking.release();
            awaitVisits(scene);
            scene.outside.sleep(2 * scene.cluster.settings.cleaningMillis());

            assertThat(scene.rows()).isEqualTo(rows);
        });
    }

    @Test
    void tableIsNeitherCalledDamagedNorSweptWhileItWaitsForItsVisit() {
        Scene.largeForADay(scene -> {
            RemnantsTest.edit(scene, 30);
            List<String> rows = scene.rows();
            List<Change> older = mapAtRest(scene);
            List<String> runs = runObjects(scene);
            editUntilRunsAreReplaced(scene);
            awaitDeletionOfSome(scene, runs);
            scene.cluster.with(Role.COMMIT).forEach(Machine::crash);

            force(scene, older);
            assertRefused(ErrorCode.UNAVAILABLE, scene::rows);
            scene.passHours(30);
            scene.cluster.with(Role.COMMIT).forEach(Machine::start);
            awaitVisits(scene);

            assertThat(scene.rows()).isEqualTo(rows);
        });
    }

    @Test
    void tableThatIsDroppedBeforeItsVisitCanBeRestored() {
        Scene.largeForADay(scene -> {
            RemnantsTest.edit(scene, 30);
            List<String> rows = scene.rows();
            List<Change> older = mapAtRest(scene);
            List<String> runs = runObjects(scene);
            editUntilRunsAreReplaced(scene);
            awaitDeletionOfSome(scene, runs);
            scene.cluster.with(Role.BUILD).forEach(Machine::crash);
            force(scene, older);

            CompletableFuture<Long> drop = scene.cluster
                    .machine("serve-1")
                    .serve(engine -> engine.tables().drop(TABLE, new Caller("", "drop")));
            scene.outside.sleep(3000);
            scene.cluster.with(Role.BUILD).forEach(Machine::start);
            long dropped = scene.outside.await(drop);
            awaitVisits(scene);

            assertThat(Scene.lines(scene.outside.await(scene.export(dropped - 1, 0))))
                    .isEqualTo(rows);
        });
    }

    @Test
    void suspendedTokenCommitsNothingThatItHadBegun() {
        Scene.small(scene -> {
            scene.replace("", file(1, "kept"));
            Tokens.Issued token = RevocationsTest.issue(scene);
            List<Change> older = mapAtRest(scene);
            RevocationsTest.revoke(scene, token);
            force(scene, older);

            Caller admitted = new Caller(token.id(), "begun");
            assertRefused(
                    ErrorCode.UNAUTHORIZED,
                    () -> scene.call(engine -> engine.tables().drop(TABLE, admitted)));
        });
    }

    @Test
    void everyNodeThatHasGivenALostVersionAnswersAgainWithoutAWrite() {
        Scene.small(scene -> {
            scene.replace("", file(1, "kept"));
            List<Change> older = mapAtRest(scene);
            long lost = scene.put("k0", "a=lost");
            scene.cluster.machines.forEach(machine -> FloorsTest.versionFrom(scene, machine, TABLE, lost));

            force(scene, older);
            awaitVisits(scene);

            for (Machine machine : scene.cluster.machines) {
                assertThat(FloorsTest.versionFrom(scene, machine, TABLE, 0)).isGreaterThan(Recovered.LEAST_JUMP);
                assertRefused(ErrorCode.VERSION_EXPIRED, () -> FloorsTest.versionFrom(scene, machine, TABLE, lost));
            }
            assertThat(scene.rows()).containsExactly("k0,kept");
        });
    }

    @Test
    void noFollowerIsSentALostVersionEvenBeforeTheTableHasJumped() {
        Scene.small(scene -> {
            long kept = scene.replace("", file(1, "kept")).version();
            List<Change> older = mapAtRest(scene);
            scene.put("k0", "a=lost");
            Listener earlier = FollowersTest.follower(scene, "serve-1");
            scene.cluster.with(Role.BUILD).forEach(Machine::crash);

            force(scene, older);

            assertThat(earlier.following).isEmpty();
            assertThat(FollowersTest.follower(scene, "serve-1").held(TABLE.toString()).version)
                    .isEqualTo(kept);
        });
    }

    @Test
    void tokenWhoseRevocationMayBeLostWorksOnlyOnceItIsResumed() {
        Scene.small(scene -> {
            Tokens.Issued token = RevocationsTest.issue(scene);
            List<Change> older = mapAtRest(scene);
            RevocationsTest.revoke(scene, token);
            scene.outside.sleep(1000);

            force(scene, older);

            assertThat(scene.cluster.machines).noneMatch(machine -> RevocationsTest.works(machine, token));
            int resumed = scene.call(engine -> engine.tokens().resume(Grant.ADMIN, null));
            assertThat(resumed).isOne();
            assertThat(RevocationsTest.works(scene.front, token)).isTrue();
        });
    }

    @Test
    void connectionLosesATokenWhoseMakingWasLost() {
        Scene.small(scene -> {
            List<Change> older = mapAtRest(scene);
            Tokens tokens = scene.cluster.machine("serve-1").engine.tokens();
            Grant connected = tokens.recognize(RevocationsTest.issue(scene).token());

            force(scene, older);

            assertThat(tokens.stillHolds(connected)).isFalse();
        });
    }

    private static List<Change> mapAtRest(Scene scene) {
        scene.outside.sleep(2000);
        return scene.cluster.pointers.records();
    }

    private static List<Change> mapOfAVoterThatLeaves(Scene scene) {
        List<Change> map = mapAtRest(scene);
        scene.cluster.pointers.lacksVoter = true;
        return map;
    }

    private static void purge(Scene scene, String key) {
        scene.call(engine -> engine.builder().purges().purge(TABLE, new Caller("", key)));
    }

    private static void assertVersionsAre(Scene scene, Map<Long, List<String>> versions) {
        versions.forEach((version, then) -> assertThat(Scene.lines(scene.outside.await(scene.export(version, 0))))
                .as("version %d", version)
                .isEqualTo(then));
    }

    private static void editUntilRunsAreReplaced(Scene scene) {
        IntStream.range(0, 90).forEach(row -> scene.put("k" + row, "a=later"));
        scene.outside.sleep(2000);
    }

    private static List<String> runObjects(Scene scene) {
        return scene.snapshot().edits().stream()
                .flatMap(run -> Remnant.objectsOf(run).stream())
                .map(ObjectNames::of)
                .toList();
    }

    private static void awaitDeletionOfSome(Scene scene, List<String> runs) {
        assertThat(runs).isNotEmpty();
        scene.cluster.within(
                5 * scene.cluster.settings.cleaningMillis(),
                "a replaced run goes",
                () -> !scene.cluster.objects.names("run/").containsAll(runs));
    }

    private static void force(Scene scene, List<Change> older) {
        scene.auditor.stop();
        long revision = older.stream().mapToLong(Change::generation).max().orElseThrow();
        scene.cluster.pointers.force(
                storedMapAfter(scene, revision).map(Changes::changes).orElse(older));
        scene.outside.sleep(2000);
    }

    static Optional<Changes> storedMapAfter(Scene scene, long revision) {
        return StoredMaps.latestAfter(revision, scene.cluster.objects.portOf(scene.outside), scene.outside::await);
    }

    private static void awaitVisits(Scene scene) {
        scene.cluster.within(
                60_000,
                "every table is visited",
                () -> scene.cluster.pointers.get(Hold.FAMILY, Hold.FORCED_START) == null);
    }
}
