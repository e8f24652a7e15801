package almanac.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.core.Role;
import almanac.server.config.ClusterConfig;
import almanac.server.config.ClusterFiles;
import almanac.server.config.NodeConfig;
import almanac.server.net.PeerNetwork;
import almanac.server.node.ClusterCalls;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The operator's commands beside a node on another machine, which runs all the time but doesn't answer for a while. */
@Timeout(60)
class SilentNodesTest {
    /** Any other address than the usual one of loopback counts as another machine's. */
    private static final String HOST = "127.0.0.2";

    private final HttpServer server = HttpServer.create();
    private final ClusterConfig cluster;
    private final NodeConfig node;
    private final ClusterCalls calls;

    SilentNodesTest(@TempDir Path folder) throws IOException {
        cluster = ClusterFiles.create(
                folder, List.of(new ClusterFiles.Member(HOST, List.of(Role.values()))), FreePorts.find(), Map.of());
        node = cluster.nodes().getFirst();
        calls = new ClusterCalls(cluster, new PeerNetwork(cluster.secret()));
    }

    @AfterEach
    void stop() {
        server.stop(0);
        calls.close();
    }

    @Test
    void nodeThatWasOutOfReachForAMomentIsStillRestarted() throws Exception {
        byte[] status = """
                {"verdict":"ok","nodes":[{"id":"%s","up":true,"config":{"own_digest":"%s","needs_restart":true}}]}
                """.formatted(node.id(), cluster.digestFor(node.id())).getBytes(UTF_8);
        server.createContext("/", exchange -> {
            exchange.sendResponseHeaders(200, status.length);
            exchange.getResponseBody().write(status);
            exchange.close();
        });
        List<String> steps = new ArrayList<>();

        restart(step -> {
                    steps.add(step);
                    if (steps.size() == 1) {
                        listen();
                    } else if (step.contains("systemctl stop")) {
                        server.stop(0);
                    }
                })
                .revive(cluster);

        assertThat(steps).anyMatch(step -> step.matches(".*systemctl (stop|restart) .*"));
    }

    @Test
    void nodeThatDoesNotAnswerIsNotCalledSafeToStop() throws Exception {
        server.createContext("/", HttpExchange::close);
        listen();
        RollingRestart restart = restart(_ -> {});
        FutureTask<String> command = new FutureTask<>(() -> {
            restart.prepareStop(cluster, node);
            return "it may be stopped";
        });
        Thread.ofPlatform().daemon().start(command);

        try {
            assertThatThrownBy(() -> command.get(15, TimeUnit.SECONDS), "prepare-stop fails, or goes on waiting");
        } finally {
            command.cancel(true);
        }
    }

    private RollingRestart restart(Consumer<String> log) throws IOException {
        Machines machines = new Machines(LocalCluster.open(cluster.folder()), log);
        return new RollingRestart(
                machines, new Watch(cluster, machines, log), calls, false, RollingRestart.Scope.CHANGED);
    }

    private void listen() {
        try {
            server.bind(new InetSocketAddress(HOST, node.url().getPort()), 0);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        server.start();
    }
}
