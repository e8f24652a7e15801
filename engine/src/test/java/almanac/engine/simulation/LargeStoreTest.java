package almanac.engine.simulation;

import static almanac.engine.simulation.Scene.TABLE;
import static almanac.engine.simulation.Scene.file;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Erasure;
import almanac.engine.catalog.Pointer;
import almanac.engine.clean.Sweep;
import almanac.engine.core.Caller;
import almanac.engine.core.Cbor;
import almanac.engine.core.Role;
import almanac.engine.core.Settings;
import almanac.engine.core.TableName;
import almanac.engine.port.ObjectStore;
import almanac.engine.storage.Label;
import almanac.engine.storage.ObjectNames;
import almanac.engine.storage.ShareList;
import almanac.format.bytes.Address;
import almanac.reference.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The store has several times as many runs or data files as the cleaner holds at once, which here is 256 of a kind. */
class LargeStoreTest {
    /** These owners sort before those of real uploads. */
    private static final long FIRST_OWNER = 1L << 62;

    private static final int OWNERS = 1000;

    @Test
    void cleanerHoldsFewDataFilesAtOnceAndDeletesAllThatNothingNames() {
        Scene.large(scene -> {
            scene.replace("", file(20, "1"));
            List<String> named = scene.cluster.objects.names("base/");
            Network.Hold cleaning = scene.network.holdRequests(Scene.starting("list"));
            leave(scene, Address.Kind.BASE);
            List<Integer> deleted = new ArrayList<>();
            scene.network.watch(message -> {
                if (message.what().startsWith("delete base/")) {
                    deleted.add(message.what().split(" ").length - 1);
                }
            });
            cleaning.release();

            scene.outside.sleep(30_000);

            assertThat(deleted).isNotEmpty().allMatch(objects -> objects <= 256);
            assertThat(scene.cluster.objects.names("base/")).isEqualTo(named);
            scene.settle();
        });
    }

    /** A sweep deletes all that its round has listed, which shows how many that was. */
    @Test
    void cleanerHoldsFewSegmentsAtOnce() {
        Scene.large(scene -> {
            scene.auditor.stop();
            Network.Hold cleaning = scene.network.holdRequests(Scene.starting("list"));
            LongStream.range(1L << 40, (1L << 40) + OWNERS)
                    .mapToObj(claim -> put(scene, ObjectNames.segment(claim), new byte[1]))
                    .toList()
                    .forEach(scene.outside::await);
            List<Integer> deleted = new ArrayList<>();
            scene.network.watch(message -> {
                if (message.what().startsWith("delete segment/")) {
                    deleted.add(message.what().split(" ").length - 1);
                }
            });
            cleaning.release();

            scene.outside.sleep(60_000);

            assertThat(deleted).isNotEmpty().allMatch(objects -> objects <= 256);
        });
    }

    /** Every owner that waits for the history to pass is listed in a sweep, and a builder mirrors all of those. */
    @Test
    void quietTablesLeaveOldSegmentsInTimeThoughCommitsAreSlow() {
        Scene.play(60_000, Settings.Sizes.DEFAULT, 1000, scene -> {
            scene.auditor.stop();
            FairnessTest.all(
                    600, name -> scene.start(scene.upload(new TableName("acme", "quiet" + name), "", "id,a", "k,1")));
            Map<String, Integer> born = new TreeMap<>();
            int oldest = 0;
            for (int second = 0; second < 600; second++) {
                Network.Hold slow = scene.network.holdRequests(Scene.starting("put pack/"));
                scene.outside.sleep(1000);
                slow.release();
                for (String name : scene.cluster.objects.names("segment/")) {
                    born.putIfAbsent(name, second);
                    oldest = Math.max(oldest, second - born.get(name));
                }
            }

            // A table stays in a segment for the history's length, the history then keeps that, and each step takes a
            // round.
            assertThat(oldest).isLessThan(210);
        });
    }

    @Test
    @KnownBug("cleaner-lists-the-whole-store")
    void builderHoldsNoMoreOwnersWhenTheStoreHasFourTimesAsMany() {
        Scene.largeForADay(scene -> {
            scene.auditor.stop();
            int ofFew = ownersMirroredAfterLeaving(scene, OWNERS);

            assertThat(ownersMirroredAfterLeaving(scene, 4 * OWNERS))
                    .as("the owners in a builder's heap")
                    .isLessThanOrEqualTo(2 * ofFew);
        });
    }

    private static int ownersMirroredAfterLeaving(Scene scene, int owners) {
        leave(scene, Address.Kind.RUN, owners);
        scene.outside.sleep((2 + owners / 128) * scene.cluster.settings.cleaningMillis());
        return scene.call(engine -> engine.node().catalog().list(Sweep.FAMILY, "").stream()
                .mapToInt(sweep -> sweep.get().owners().size())
                .sum());
    }

    @Test
    void runsOfEveryWindowOutlastTheHistoryAndThenGo() {
        Scene.large(scene -> {
            scene.replace("", file(20, "1"));
            List<String> runs = leave(scene, Address.Kind.RUN);

            scene.outside.sleep(Scene.SHORT_HISTORY_MILLIS - 1000);
            assertThat(scene.cluster.objects.names("run/")).containsAll(runs);
            scene.outside.sleep(8 * Scene.SHORT_HISTORY_MILLIS);

            assertThat(scene.cluster.objects.names("run/")).doesNotContainAnyElementsOf(runs);
            assertThat(scene.rows()).hasSize(20);
            scene.settle();
        });
    }

    @Test
    void expiredRunsOfManyWindowsDoNotTakeARoundForEach() {
        Scene.large(scene -> {
            long round = scene.cluster.settings.cleaningMillis();
            scene.auditor.stop();
            scene.outside.sleep(5 * round);
            List<String> runs = leave(scene, Address.Kind.RUN, 60 * 256);

            scene.outside.sleep(Scene.SHORT_HISTORY_MILLIS + 40 * round);

            assertThat(scene.cluster.objects.names("run/").stream().filter(Set.copyOf(runs)::contains))
                    .isEmpty();
        });
    }

    @Test
    void filesOfATableThatCannotBeReadAreSparedInALateWindow() {
        Scene.large(scene -> {
            scene.replace("", file(20, "1"));
            scene.outside.sleep(100);
            scene.auditor.stop();
            List<String> named = scene.cluster.objects.names("base/");
            Network.Hold cleaning = scene.network.holdRequests(Scene.starting("list"));
            leave(scene, Address.Kind.RUN);
            scene.cluster.machines.forEach(Machine::crash);
            scene.cluster.objects.lose(
                    scene.cluster.pointers.get(Pointer.FAMILY, TABLE.toString()).snapshot());
            cleaning.release();
            scene.cluster.machines.forEach(Machine::start);

            scene.outside.sleep(30_000);

            assertThat(scene.cluster.objects.names("base/")).isNotEmpty().isEqualTo(named);
        });
    }

    /** Each purge comes at another point of a pass, and has a run to delete in its first window and one in its last. */
    @Test
    void erasureEndsOnlyAfterAWholePass() {
        Scene.largeForADay(scene -> {
            leave(scene, Address.Kind.RUN);
            for (int index = 0; index < 4; index++) {
                TableName table = new TableName("acme", "t" + index);
                scene.send(scene.upload(table, "", file(20, "1")));
                scene.auditor.stop();
                List<String> runs = new ArrayList<>();
                for (long owner : List.of(FIRST_OWNER - 1 - index, Long.MAX_VALUE - 1 - index)) {
                    runs.add(nameOf(Address.Kind.RUN, owner));
                    scene.outside.await(put(scene, Label.nameOf(owner), Cbor.encode(new Label(table, 0))));
                    scene.outside.await(put(scene, runs.getLast(), new byte[1]));
                }
                scene.outside.sleep(index * scene.cluster.settings.cleaningMillis());

                scene.call(engine -> engine.builder().purges().purge(table, new Caller("", "purge")));
                scene.cluster.within(
                        600_000,
                        "the erasure is done",
                        () -> scene.cluster
                                .pointers
                                .get(Erasure.FAMILY, table.toString())
                                .isDone());

                assertThat(scene.cluster.objects.names("run/")).doesNotContainAnyElementsOf(runs);
            }
        });
    }

    /** By default an hour has 120 rounds. */
    @Test
    void purgedRunGoesWithinTheRoundsOfAnHour() {
        Scene.largeForADay(scene -> {
            scene.replace("", file(20, "1"));
            scene.auditor.stop();
            Network.Hold cleaning = scene.network.holdRequests(Scene.starting("list"));
            leave(scene, Address.Kind.RUN, 150 * 256);
            String run = nameOf(Address.Kind.RUN, FIRST_OWNER - 1);
            scene.outside.await(put(scene, Label.nameOf(FIRST_OWNER - 1), Cbor.encode(new Label(TABLE, 0))));
            scene.outside.await(put(scene, run, new byte[1]));
            cleaning.release();
            scene.outside.sleep(5 * scene.cluster.settings.cleaningMillis());

            scene.call(engine -> engine.builder().purges().purge(TABLE, new Caller("", "purge")));
            scene.outside.sleep(120 * scene.cluster.settings.cleaningMillis());

            assertThat(scene.cluster.objects.names(run)).as("the purged run").isEmpty();
        });
    }

    @Test
    void lastWindowIsReachedThoughTheBuildersRestartEveryOtherRound() {
        Scene.largeForADay(scene -> {
            scene.auditor.stop();
            Network.Hold cleaning = scene.network.holdRequests(Scene.starting("list"));
            leave(scene, Address.Kind.RUN, 10 * 256);
            String file = nameOf(Address.Kind.BASE, Long.MAX_VALUE - 1);
            scene.outside.await(put(scene, file, new byte[1]));
            cleaning.release();

            for (int restart = 0; restart < 6; restart++) {
                scene.cluster.with(Role.BUILD).forEach(Machine::crash);
                scene.cluster.with(Role.BUILD).forEach(Machine::start);
                scene.outside.sleep(2 * scene.cluster.settings.cleaningMillis());
            }

            assertThat(scene.cluster.objects.names(file)).isEmpty();
        });
    }

    /** Each time the segment can be read again at another point of a pass. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void erasureThatWaitsOnlyForASegmentTakesOneWindowARoundAndEndsWithThatSegment(int laterRounds) {
        Scene.largeForADay(scene -> {
            long round = scene.cluster.settings.cleaningMillis();
            scene.auditor.stop();
            leave(scene, Address.Kind.RUN);
            scene.send(scene.upload(new TableName("acme", "other"), "", file(2, "1")));
            scene.outside.sleep(5 * round);
            String segment = scene.cluster.objects.names(ObjectNames.SEGMENTS).getFirst();
            scene.replace("", file(2, "1"));
            scene.cluster.objects.condemn(segment);
            scene.cluster.objects.condemn(ShareList.nameOf(ObjectNames.owner(segment)));
            purge(scene);
            scene.outside.sleep(12 * round);
            List<String> listings = new ArrayList<>();
            scene.network.watch(message -> {
                if (message.what().startsWith("list " + ObjectNames.prefix(Address.Kind.PART))) {
                    listings.add(message.what());
                }
            });

            scene.outside.sleep((4 + laterRounds) * round);
            assertThat(isDone(scene)).isFalse();
            assertThat(listings).hasSizeBetween(1, 5 + laterRounds);
            scene.cluster.objects.mend(segment);

            scene.cluster.within(round + round / 2, "the erasure is done", () -> isDone(scene));
        });
    }

    /** All windows are through in the first round, while the committer still writes to the claim that has the rows. */
    @Test
    void erasureWaitsForThePacksOfAnOlderClaim() {
        Scene.largeForADay(scene -> {
            scene.auditor.stop();
            leave(scene, Address.Kind.RUN);
            scene.replace("", file(2, "1"));
            scene.put("k0", "a=2");
            List<String> packs = scene.cluster.objects.names(ObjectNames.PACKS);
            scene.delete("k0");

            purge(scene);
            scene.cluster.within(600_000, "the erasure is done", () -> isDone(scene));

            assertThat(packs).isNotEmpty();
            assertThat(scene.cluster.objects.names(ObjectNames.PACKS)).doesNotContainAnyElementsOf(packs);
        });
    }

    private static void purge(Scene scene) {
        scene.call(engine -> engine.builder().purges().purge(TABLE, new Caller("", "purge")));
    }

    private static boolean isDone(Scene scene) {
        return scene.cluster.pointers.get(Erasure.FAMILY, TABLE.toString()).isDone();
    }

    private static List<String> leave(Scene scene, Address.Kind kind) {
        return leave(scene, kind, OWNERS);
    }

    /** One object each of many owners that have gone. */
    private static List<String> leave(Scene scene, Address.Kind kind, int owners) {
        List<String> names = LongStream.range(FIRST_OWNER, FIRST_OWNER + owners)
                .mapToObj(owner -> nameOf(kind, owner))
                .toList();
        names.stream().map(name -> put(scene, name, new byte[1])).toList().forEach(scene.outside::await);
        return names;
    }

    private static String nameOf(Address.Kind kind, long owner) {
        return ObjectNames.of(new Address.Stored(kind, owner, 0));
    }

    private static CompletableFuture<Void> put(Scene scene, String name, byte[] content) {
        return scene.front.engine.node().store().put(name, content, ObjectStore.Lane.BULK);
    }
}
