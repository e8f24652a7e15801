package almanac.server.store;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Catalog;
import almanac.engine.catalog.Family;
import almanac.engine.catalog.StoreLists;
import almanac.engine.port.PointerStore;
import almanac.server.config.NodeConfig;
import almanac.server.node.TaskScheduler;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class LeaversTest {
    private record FixedMap(List<Change> records) implements PointerStore {
        @Override
        public CompletableFuture<List<SwapResult>> swap(List<Swap> swaps) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<Long> barrier() {
            return completedFuture(1L);
        }

        @Override
        public CompletableFuture<Changes> changesAfter(long revision) {
            return revision == 0 ? completedFuture(new Changes(1, true, records)) : new CompletableFuture<>();
        }
    }

    /** A removed node that also writes records its old list again after each strike. */
    @Test
    void storeStaysReadyWhileTheListOfItsLeaverComesAndGoes(@TempDir Path folder) {
        try (StoreCluster cluster = new StoreCluster(folder, 2, Map.of()).startAll()) {
            NodeConfig leaver = cluster.config().nodes().getLast();
            StoreLists struck = new StoreLists(List.of());
            StoreLists recorded = struck.with(leaver.id(), cluster.config().storeList());
            cluster.stop(0);
            cluster.startAlone(0);
            StoreService store = cluster.node(0);
            store.heedLeavers(Leavers.in(mapOf(leaver, recorded)));
            StoreCluster.await("it has compared its objects with the leaver's", store::isReady);
            // No new comparison could end now.
            cluster.stop(1);

            for (StoreLists lists : List.of(struck, recorded)) {
                store.heedLeavers(Leavers.in(mapOf(leaver, lists)));

                assertThat(store.isReady()).isTrue();
            }
        }
    }

    private static Catalog mapOf(NodeConfig leaver, StoreLists lists) {
        TaskScheduler scheduler = new TaskScheduler(1);
        List<PointerStore.Change> records =
                List.of(change(Leavers.FAMILY, leaver.id(), leaver), change(StoreLists.FAMILY, "", lists));
        Catalog catalog = new Catalog(scheduler, new FixedMap(records), true);
        catalog.start();
        StoreCluster.await("the map is read", catalog::hasSynced);
        return catalog;
    }

    private static <T> PointerStore.Change change(Family<T> family, String name, T value) {
        return new PointerStore.Change(family.key(name), 1, family.encoder().apply(value));
    }
}
