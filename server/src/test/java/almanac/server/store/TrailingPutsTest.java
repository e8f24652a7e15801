package almanac.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.port.ObjectStore.Lane;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import java.lang.ref.WeakReference;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class TrailingPutsTest {
    private interface Trial {
        void run(ReplicatedObjectStore client, String name) throws Exception;
    }

    @Test
    void answeredPutIsNotHeldInMemoryForANodeThatHasYetToPullIt(@TempDir Path folder) throws Exception {
        besideASlowLink(folder, false, (client, name) -> {
            // So large that its pull is not given up while this test waits.
            WeakReference<byte[]> content = put(client, name, 16 << 20);
            StoreCluster.await("the content is let go", () -> {
                System.gc();
                return content.refersTo(null);
            });
        });
    }

    /** Its patience with that node would last a minute and a half. */
    @Test
    @Timeout(60)
    void putDoesNotWaitForAFirstHolderWhoseLinkIsSlow(@TempDir Path folder) throws Exception {
        besideASlowLink(folder, true, (client, name) -> {
            put(client, name, 16 << 20);
            assertThat(client.get(name, (16 << 20) - 4, 4, Lane.PROMPT).join()).hasSize(4);
        });
    }

    private static void besideASlowLink(Path folder, boolean isFirstHolder, Trial trial) throws Exception {
        try (StoreCluster cluster = new StoreCluster(folder, 3, Map.of()).startAll();
                ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            List<NodeConfig> nodes = cluster.config().nodes();
            NodeConfig was = nodes.getLast();
            // It answers probes, but nothing in the bulk lane.
            NodeConfig slow = new NodeConfig(
                    was.id(),
                    was.roles(),
                    was.url(),
                    was.id(),
                    null,
                    was.storePort(),
                    silent.getLocalPort(),
                    null,
                    null);
            ClusterConfig config = new ClusterConfig(folder, List.of(nodes.get(0), nodes.get(1), slow), Map.of());
            String name = IntStream.range(0, 100)
                    .mapToObj(number -> "large-" + number)
                    .filter(each -> isFirstHolder
                            == new Placement(config, null)
                                    .holders(each)
                                    .getFirst()
                                    .node()
                                    .equals(slow))
                    .findFirst()
                    .orElseThrow();
            try (ReplicatedObjectStore client = new ReplicatedObjectStore(config, StoreCluster.NETWORK)) {
                trial.run(client, name);
            }
        }
    }

    private static WeakReference<byte[]> put(ReplicatedObjectStore client, String name, int bytes) {
        byte[] content = new byte[bytes];
        client.put(name, content, Lane.BULK).join();
        return new WeakReference<>(content);
    }
}
