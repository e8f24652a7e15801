package almanac.server.node;

import static almanac.server.store.StoreCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.Role;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import almanac.server.net.PeerNetwork;
import almanac.server.store.StoreCluster;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HttpPeersTest {
    private static final byte[] MESSAGE = {1, 2, 3};

    @TempDir
    Path folder;

    @Test
    void nodeThatFrozeAndThenLostItsMachineIsReachedWhenItIsBack() throws IOException {
        int port = StoreCluster.freePort();
        URI url = URI.create("http://127.0.0.1:" + port);
        NodeConfig node = new NodeConfig("peer", List.of(Role.SERVE), url, "peer", null, null, null, null, null);
        PeerNetwork network = new PeerNetwork("secret");
        Vertx loops = PeerNetwork.eventLoops(1);
        try (ServerSocket frozen = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            frozen.setSoTimeout(60_000);
            HttpPeers peers = new HttpPeers(new ClusterConfig(folder, List.of(node), Map.of()), network, loops);
            var first = peers.send("peer", MESSAGE, 200);
            // The connection is never answered or closed.
            try (Socket silent = frozen.accept()) {
                frozen.close();
                assertThat(first.handle((_, failure) -> failure).join()).hasMessageContaining("doesn't answer");
                loops.createHttpServer(network.serverOptions("127.0.0.1", port))
                        .requestHandler(request -> request.body().onSuccess(request.response()::end))
                        .listen()
                        .await();

                await(
                        "the node answers",
                        () -> peers.send("peer", MESSAGE, 1000)
                                        .exceptionally(_ -> null)
                                        .join()
                                != null);
                assertThat(peers.send("peer", MESSAGE, 60_000).join()).isEqualTo(MESSAGE);
                silent.setSoTimeout(60_000);
                assertThat(silent.getInputStream().readAllBytes())
                        .as("what was sent before it was closed")
                        .isNotEmpty();
            }
        } finally {
            loops.close().await();
        }
    }
}
