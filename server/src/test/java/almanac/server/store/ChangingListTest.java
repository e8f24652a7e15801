package almanac.server.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.port.MissingObjectException;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.port.ObjectStore.Listed;
import almanac.engine.port.StoreNodes;
import almanac.server.config.NodeConfig;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ChangingListTest {
    private record OldList(List<String> nodes, CompletableFuture<?> putsMayStart) implements StoreNodes.OtherLists {
        @Override
        public boolean areCoveredBy(Set<String> answered) {
            return StoreNodes.covers(answered, nodes);
        }
    }

    @Test
    void newNodeAloneVouchesForNothingThatAnOldWriterMayHaveSaved(@TempDir Path folder) {
        try (StoreCluster cluster = new StoreCluster(folder, 1, Map.of("store_repair_millis", "60000")).startAll();
                ReplicatedObjectStore oldWriter = new ReplicatedObjectStore(cluster.config(), StoreCluster.NETWORK)) {
            cluster.resize(2);
            cluster.startAll();
            ReplicatedObjectStore cleaner = cluster.client();
            CompletableFuture<Boolean> recorded = new CompletableFuture<>();
            cleaner.heed(new OldList(oldWriter.ids(), recorded));
            CompletableFuture<Void> early = cleaner.put("early", new byte[1], Lane.PROMPT);
            oldWriter.put("pack", new byte[3], Lane.PROMPT).join();
            assertThatThrownBy(() -> cleaner.repairLagMillis().join()).hasMessageContaining("store-0 uses the stores");
            cluster.stop(0);

            assertThatThrownBy(() -> cleaner.list("", "", 10).join()).hasMessageContaining("unavailable");
            assertThatThrownBy(() -> cleaner.get("pack", 0, 3, Lane.BULK).join())
                    .hasMessageContaining("unavailable");

            cluster.startAll();
            assertThat(cleaner.list("", "", 10).join()).containsExactly(new Listed("pack", 3));
            assertThatThrownBy(() -> cleaner.get("early", 0, 1, Lane.BULK).join())
                    .hasCauseInstanceOf(MissingObjectException.class);
            recorded.complete(true);
            early.join();
        }
    }

    @Test
    void leaverThatAnswersProbesAndNothingElseIsReportedAndCanBeGivenUp(@TempDir Path folder) {
        try (StoreCluster cluster = new StoreCluster(folder, 2, Map.of()).startAll()) {
            NodeConfig leaver = cluster.config().nodes().getLast();
            NodeConfig withoutBulkLane = new NodeConfig(
                    leaver.id(),
                    leaver.roles(),
                    leaver.url(),
                    leaver.dir(),
                    null,
                    leaver.storePort(),
                    StoreCluster.freePort(),
                    null,
                    null);
            cluster.stop(0);
            cluster.startAlone(0);

            cluster.node(0).heedLeavers(List.of(withoutBulkLane));

            assertThat(cluster.node(0).isReady()).isFalse();
            StoreCluster.await(
                    "the leaver is reported",
                    () -> cluster.node(0).status().get("cut_off_from").equals(List.of(leaver.id())));
            assertThat(cluster.node(0).isReady()).isFalse();
            cluster.node(0).heedLeavers(List.of());
            assertThat(cluster.node(0).isReady()).isTrue();
        }
    }

    @Test
    void repairLagReachesAPutOnlyOnceItsCopiesAreMade(@TempDir Path folder) {
        try (StoreCluster cluster = new StoreCluster(folder, 1, Map.of("store_repair_millis", "200"));
                ReplicatedObjectStore oldWriter = new ReplicatedObjectStore(cluster.config(), StoreCluster.NETWORK)) {
            cluster.resize(2);
            cluster.startAll();
            oldWriter.put("pack", new byte[3], Lane.PROMPT).join();
            long savedNanos = System.nanoTime();

            StoreCluster.await("the nodes are level", () -> {
                long sinceMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - savedNanos);
                return cluster.client().repairLagMillis().join() < sinceMillis;
            });
            assertThat(cluster.sealsAt(1, "pack")).hasSize(1);
        }
    }
}
