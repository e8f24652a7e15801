package almanac.server.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.port.MissingObjectException;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.port.Troubles;
import almanac.server.net.PeerNetwork;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreErasTest {
    private static final byte[] KEPT = {1};

    @Test
    void storeWithoutAMarkIsChangedByNoRunningCluster(@TempDir Path folder) {
        PeerNetwork callers = new PeerNetwork("secret");
        try (StoreCluster cluster = new StoreCluster(folder, 1, Map.of());
                StoreService node = StoreService.start(
                        cluster.config(),
                        cluster.config().nodes().getFirst(),
                        new PeerNetwork("secret"),
                        new Troubles(() -> 0),
                        () -> false,
                        () -> 0);
                ReplicatedObjectStore store = new ReplicatedObjectStore(cluster.config(), callers)) {
            StoreCluster.await("the node is ready", node::isReady);
            store.put("kept", KEPT, Lane.BULK).join();

            callers.speakFor(() -> 1L);
            assertThatThrownBy(store.put("new", KEPT, Lane.BULK)::join).hasMessageContaining("unavailable");
            assertThatThrownBy(store.delete(List.of("kept"))::join).hasMessageContaining("unavailable");
            assertThat(store.get("kept", 0, 1, Lane.BULK).join()).isEqualTo(KEPT);
            assertThat(node.catalog().objects()).isEqualTo(1);
        }
    }

    @Test
    void storeWithoutAMarkProvesNoAbsenceToOneWhoHasSeenItMarked(@TempDir Path folder) {
        PeerNetwork own = new PeerNetwork("secret");
        PeerNetwork callers = new PeerNetwork("secret");
        callers.speakFor(() -> 1L);
        try (StoreCluster cluster = new StoreCluster(folder, 1, Map.of());
                StoreService node = StoreService.start(
                        cluster.config(),
                        cluster.config().nodes().getFirst(),
                        own,
                        new Troubles(() -> 0),
                        () -> false,
                        () -> 0);
                ReplicatedObjectStore store = new ReplicatedObjectStore(cluster.config(), callers)) {
            StoreCluster.await("the node is ready", node::isReady);
            assertThat(store.list("pack/", "", 10).join()).isEmpty();

            callers.expectMark(() -> true);
            assertThatThrownBy(store.list("pack/", "", 10)::join).hasMessageContaining("may lie only on other");
            assertThatThrownBy(store.get("pack/a", 0, 1, Lane.BULK)::join).hasMessageContaining("too few");
            assertThatThrownBy(store.stream("pack/a", 1, (_, _) -> {})::join).hasMessageContaining("too few");
            assertThat(store.repairLagMillis(cluster.config().stores()).join()).isEqualTo(Long.MAX_VALUE);

            own.speakFor(() -> 1L);
            assertThat(store.list("pack/", "", 10).join()).isEmpty();
            assertThatThrownBy(store.get("pack/a", 0, 1, Lane.BULK)::join)
                    .hasCauseInstanceOf(MissingObjectException.class);
        }
    }

    @Test
    void folderInDoubtIsOnlyRead(@TempDir Path folder) {
        PeerNetwork network = new PeerNetwork("secret");
        network.speakFor(() -> 1L);
        AtomicBoolean inDoubt = new AtomicBoolean();
        try (StoreCluster cluster = new StoreCluster(folder, 1, Map.of());
                StoreService node = StoreService.start(
                        cluster.config(),
                        cluster.config().nodes().getFirst(),
                        network,
                        new Troubles(() -> 0),
                        inDoubt::get,
                        () -> 0);
                ReplicatedObjectStore store = new ReplicatedObjectStore(cluster.config(), network)) {
            StoreCluster.await("the node is ready", node::isReady);
            store.put("kept", KEPT, Lane.BULK).join();

            inDoubt.set(true);
            assertThat(node.isReady()).isFalse();
            assertThatThrownBy(store.put("new", KEPT, Lane.BULK)::join).hasMessageContaining("unavailable");
            assertThatThrownBy(store.delete(List.of("kept"))::join).hasMessageContaining("unavailable");
            assertThatThrownBy(store.get("other", 0, 1, Lane.BULK)::join).hasMessageContaining("too few");
            assertThat(store.get("kept", 0, 1, Lane.BULK).join()).isEqualTo(KEPT);
        }
    }

    @Test
    void markedStoreIsChangedOnlyByItsOwnEraAndReadAlsoByAnOperator(@TempDir Path folder) {
        PeerNetwork own = new PeerNetwork("secret");
        own.speakFor(() -> 1L);
        PeerNetwork callers = new PeerNetwork("secret");
        try (StoreCluster cluster = new StoreCluster(folder, 1, Map.of());
                StoreService node = StoreService.start(
                        cluster.config(),
                        cluster.config().nodes().getFirst(),
                        own,
                        new Troubles(() -> 0),
                        () -> false,
                        () -> 0);
                ReplicatedObjectStore store = new ReplicatedObjectStore(cluster.config(), callers)) {
            StoreCluster.await("the node is ready", node::isReady);
            callers.speakFor(() -> 1L);
            store.put("kept", KEPT, Lane.BULK).join();

            for (Long era : new Long[] {2L, null}) {
                callers.speakFor(() -> era);
                assertThatThrownBy(store.put("new", KEPT, Lane.BULK)::join).hasMessageContaining("unavailable");
                assertThatThrownBy(store.delete(List.of("kept"))::join).hasMessageContaining("unavailable");
            }
            assertThat(store.get("kept", 0, 1, Lane.BULK).join()).isEqualTo(KEPT);
            assertThat(node.catalog().objects()).isEqualTo(1);
        }
    }
}
