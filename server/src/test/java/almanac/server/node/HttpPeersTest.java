package almanac.server.node;

import static almanac.server.store.StoreCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.cluster.Calls;
import almanac.engine.cluster.Members;
import almanac.engine.core.Role;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import almanac.server.net.PeerNetwork;
import almanac.server.store.StoreCluster;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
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

    @Test
    void secondTryReachesANodeThatLostPowerSinceTheLastCall() throws IOException {
        PeerNetwork network = new PeerNetwork("secret");
        Vertx loops = PeerNetwork.eventLoops(1);
        try (ServerSocket machine = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
            URI url = URI.create("http://127.0.0.1:" + machine.getLocalPort());
            NodeConfig node = new NodeConfig("peer", List.of(Role.SERVE), url, "peer", null, null, null, null, null);
            HttpPeers peers = new HttpPeers(new ClusterConfig(folder, List.of(node), Map.of()), network, loops);
            TaskScheduler scheduler = new TaskScheduler(1);
            Calls own = new Calls("self", scheduler, peers);
            Calls other = new Calls("peer", scheduler, peers);
            other.answer(Members.Leaving.class, _ -> true);
            int port = loops.createHttpServer(network.serverOptions("127.0.0.1", 0))
                    .requestHandler(request -> request.body()
                            .onSuccess(body -> other.receive(body.getBytes())
                                    .thenAccept(reply -> request.response().end(Buffer.buffer(reply)))))
                    .listen()
                    .await()
                    .actualPort();
            AtomicInteger boots = new AtomicInteger();
            Thread.ofPlatform().daemon().start(() -> relay(machine, port, boots));
            Members.Leaving call = new Members.Leaving("self");
            assertThat(own.send("peer", call, 60_000).join()).isTrue();

            for (int cut = 0; cut < 200; cut++) {
                boots.incrementAndGet();
                assertThat(own.sendWithSecondTry("peer", call, 60_000).join()).isTrue();
            }
            boots.incrementAndGet();
            assertThat(own.send("peer", call, 60_000)
                            .handle((_, failure) -> failure)
                            .join())
                    .hasMessageContaining("doesn't answer");
        } finally {
            loops.close().await();
        }
    }

    /** As a machine does, it resets a connection of an earlier boot once that brings something. */
    private static void relay(ServerSocket machine, int port, AtomicInteger boots) {
        byte[] bytes = new byte[1 << 16];
        while (!machine.isClosed()) {
            try (Socket caller = machine.accept();
                    Socket server = new Socket(InetAddress.getLoopbackAddress(), port)) {
                int boot = boots.get();
                caller.setSoLinger(true, 0);
                Thread.ofPlatform()
                        .daemon()
                        .start(new FutureTask<>(() -> server.getInputStream().transferTo(caller.getOutputStream())));
                for (int count; (count = caller.getInputStream().read(bytes)) > 0 && boots.get() == boot; ) {
                    server.getOutputStream().write(bytes, 0, count);
                }
            } catch (IOException _) {
                // The test has ended.
            }
        }
    }
}
