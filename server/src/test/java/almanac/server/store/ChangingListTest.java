package almanac.server.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.catalog.Membership;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.port.ObjectStore.Listed;
import almanac.engine.port.StoreEpoch;
import almanac.server.config.ClusterConfig;
import almanac.server.disk.Seal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class ChangingListTest {
    private static final Map<String, String> NO_REPAIRS = Map.of("store_repair_millis", "60000");
    private static final List<String> ONE = List.of("store-0");
    private static final List<String> THREE = List.of("store-0", "store-1", "store-2");
    private static final List<String> FOUR = List.of("store-0", "store-1", "store-2", "store-3");
    private static final List<String> NAMES =
            IntStream.range(0, 40).mapToObj(number -> "pack" + number).toList();

    @TempDir
    Path folder;

    @Test
    void newNodeAloneVouchesForNothingThatWasSavedUnderTheOldList() {
        try (StoreCluster cluster = new StoreCluster(folder, 1, NO_REPAIRS).startAll()) {
            cluster.client().put("pack", new byte[3], Lane.PROMPT).join();
            cluster.stop(0);
            cluster.resize(2);
            cluster.startAlone(1);
            cluster.node(1)
                    .heed(new ClusterConfig(folder, cluster.config().nodes().subList(1, 2), NO_REPAIRS));
            cluster.changeTo(2, ONE);
            ReplicatedObjectStore cleaner = cluster.client();

            assertThat(cluster.node(1).isReady()).isTrue();
            assertThatThrownBy(() -> cleaner.list("", "", 10).join()).hasMessageContaining("unavailable");
            assertThatThrownBy(() -> cleaner.get("pack", 0, 3, Lane.BULK).join())
                    .hasMessageContaining("unavailable");

            cluster.startAll();
            assertThat(cleaner.list("", "", 10).join()).containsExactly(new Listed("pack", 3));
        }
    }

    @Test
    void callerInAFencedEpochSavesNothingAndHearsOfNoAbsenceUntilItLearns() {
        try (StoreCluster cluster = new StoreCluster(folder, 1, NO_REPAIRS).startAll();
                ReplicatedObjectStore stale = new ReplicatedObjectStore(cluster.config(), StoreCluster.NETWORK)) {
            stale.put("pack", new byte[3], Lane.PROMPT).join();
            cluster.changeTo(2, ONE);
            cluster.startAll();

            assertThat(stale.get("pack", 0, 3, Lane.BULK).join()).hasSize(3);
            assertThat(List.of(
                            stale.put("small", new byte[3], Lane.PROMPT),
                            stale.put("large", new byte[1 << 20], Lane.BULK),
                            stale.get("none", 0, 3, Lane.BULK),
                            stale.list("", "", 10),
                            stale.delete(List.of("none"))))
                    .allSatisfy(call -> assertThatThrownBy(call::join).hasMessageContaining("unavailable"));

            stale.learn(cluster.config());
            stale.put("small", new byte[3], Lane.PROMPT).join();
            assertThatThrownBy(() -> stale.get("none", 0, 3, Lane.BULK).join())
                    .hasCauseInstanceOf(MissingObjectException.class);
        }
    }

    @Test
    void nodeCatchesUpPastALargeObjectThatFencedPeersDeleteAfterListingIt() throws IOException {
        try (StoreCluster cluster = new StoreCluster(folder, 3, Map.of()).startAll()) {
            cluster.enter(StoreEpoch.first(1, THREE, List.of()));
            cluster.stop(2);
            cluster.client().put("deleted", new byte[1 << 20], Lane.BULK).join();
            cluster.client().put("kept", new byte[3], Lane.BULK).join();
            for (int peer : List.of(0, 1)) {
                // So that it lists the object, and can't send it yet.
                Files.move(cluster.folderOf(peer).resolve("large"), folder.resolve("away-" + peer));
            }
            cluster.start(2);
            StoreCluster.await("it has the listing", () -> cluster.status(2, "repair_backlog") > 0);

            cluster.node(0).catalog().remove("deleted");
            cluster.node(1).catalog().remove("deleted");

            StoreCluster.await("it is ready", cluster.node(2)::isReady);
            assertThat(cluster.sealsAt(2, "")).extracting(Seal::name).containsExactly("kept");
        }
    }

    @Test
    void runningNodesCopyTheShareOfOneThatIsAwayAndStayReady() {
        try (StoreCluster cluster = new StoreCluster(folder, 4, Map.of()).startAll()) {
            putAll(cluster);
            StoreEpoch first = cluster.config().stores();
            awaitLevel(cluster, first);
            cluster.stop(3);

            StoreEpoch epoch = cluster.changeTo(3, FOUR, "store-3");
            assertThat(cluster.node(0).isReady()).isTrue();
            awaitLevel(cluster, epoch);

            IntStream.range(0, 3)
                    .forEach(node -> assertThat(cluster.sealsAt(node, "pack")).hasSameSizeAs(NAMES));
        }
    }

    @Test
    void nodeTakesBackWhatItHadDroppedUnderTheListBefore() {
        try (StoreCluster cluster = new StoreCluster(folder, 3, Map.of()).startAll()) {
            putAll(cluster);
            awaitLevel(cluster, cluster.config().stores());
            StoreEpoch growth = cluster.changeTo(4, THREE);
            cluster.startAll();
            awaitLevel(cluster, growth);
            cluster.enter(StoreEpoch.first(2, FOUR, List.of()));
            StoreCluster.await(
                    "it drops an object", () -> cluster.sealsAt(0, "pack").size() < NAMES.size());

            awaitLevel(cluster, cluster.changeTo(3, FOUR));

            assertThat(cluster.sealsAt(0, "pack")).hasSameSizeAs(NAMES);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restartedNodeWaitsForOneThatIsAwayUntilThatIsGivenUp(boolean answersProbes) {
        try (StoreCluster cluster = new StoreCluster(folder, 4, Map.of()).startAll()) {
            cluster.stop(3);
            if (answersProbes) {
                cluster.startWithoutBulkLane(3);
            }
            StoreEpoch epoch = cluster.changeTo(3, FOUR, "store-3");
            cluster.stop(0);
            cluster.start(0);
            StoreCluster.await(
                    "it waits for no other",
                    () -> cluster.node(0).status().get("waiting_for").equals(List.of("store-3")));
            StoreCluster.await(
                    "it is reported",
                    () -> cluster.node(0).status().get("cut_off_from").equals(List.of("store-3")));

            assertThat(cluster.node(0).isReady()).isFalse();
            assertThat(cluster.client().repairLagMillis(epoch).join()).isEqualTo(Long.MAX_VALUE);

            awaitLevel(
                    cluster, cluster.enter(new StoreEpoch(2, 2, THREE, List.of(FOUR), List.of(), List.of("store-3"))));
            assertThat(cluster.node(0).isReady()).isTrue();
        }
    }

    @Test
    void emptiedNodeCallsNothingAbsentThatItHeldOnlyUnderTheOldList() throws IOException {
        try (StoreCluster cluster = new StoreCluster(folder, 3, NO_REPAIRS).startAll()) {
            putAll(cluster);
            cluster.stop(0);
            Files.move(cluster.folderOf(0), folder.resolve("lost"));
            cluster.changeTo(4, THREE);
            cluster.startAll();
            assertThat(cluster.sealsAt(0, "pack")).hasSizeLessThan(NAMES.size());

            Membership alone = new Membership(1, List.of(), List.of(), StoreEpoch.first(1, ONE, List.of()), List.of());
            try (ReplicatedObjectStore itsWord = new ReplicatedObjectStore(
                    new ClusterConfig(folder, cluster.config().nodes(), NO_REPAIRS, alone), StoreCluster.NETWORK)) {
                assertThat(itsWord.list("", "", 100).join()).hasSameSizeAs(NAMES);
            }
        }
    }

    private static void putAll(StoreCluster cluster) {
        NAMES.forEach(
                name -> cluster.client().put(name, new byte[3], Lane.PROMPT).join());
    }

    private static void awaitLevel(StoreCluster cluster, StoreEpoch epoch) {
        long startNanos = System.nanoTime();
        StoreCluster.await("the nodes are level", () -> {
            long sinceMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
            return cluster.client().repairLagMillis(epoch).join() < sinceMillis;
        });
    }
}
