package almanac.server.store;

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
import org.junit.jupiter.api.io.TempDir;

class TrailingPutsTest {
    @Test
    void answeredPutIsNotHeldInMemoryForANodeThatHasYetToPullIt(@TempDir Path folder) throws Exception {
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
                    .filter(each -> !new Placement(config, null)
                            .holders(each)
                            .getFirst()
                            .node()
                            .equals(slow))
                    .findFirst()
                    .orElseThrow();
            try (ReplicatedObjectStore client = new ReplicatedObjectStore(config, StoreCluster.NETWORK)) {
                // So large that its pull is not given up while this test waits.
                WeakReference<byte[]> content = put(client, name, 16 << 20);

                StoreCluster.await("the content is let go", () -> {
                    System.gc();
                    return content.refersTo(null);
                });
            }
        }
    }

    private static WeakReference<byte[]> put(ReplicatedObjectStore client, String name, int bytes) {
        byte[] content = new byte[bytes];
        client.put(name, content, Lane.BULK).join();
        return new WeakReference<>(content);
    }
}
