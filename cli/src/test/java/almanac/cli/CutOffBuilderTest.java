package almanac.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.cli.cluster.FreePorts;
import almanac.cli.cluster.LocalCluster;
import almanac.client.Almanac;
import almanac.client.Csv;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import almanac.server.pointer.PointerService;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A builder that answers pings, and loses the store while it has uploads in hand. */
class CutOffBuilderTest {
    @Test
    void itsUploadsAreGivenUpWhetherForwardedOrSentStraight(@TempDir Path home) throws Exception {
        Installation almanac = Installation.in(home);
        almanac.ok("cluster init --dir data --set stall_seconds=120 --port " + FreePorts.find()
                + " 127.0.0.1=pointer,store,commit,serve 127.0.0.1=build 127.0.0.1=build");
        LocalCluster cluster = LocalCluster.open(home.resolve("data"));
        ClusterConfig config = cluster.config();
        NodeConfig store = config.nodes().getFirst();
        PointerService.format(config, store);
        try (Valve prompt = new Valve(URI.create("http://127.0.0.1:" + store.storePort()));
                Valve bulk = new Valve(URI.create("http://127.0.0.1:" + store.bulkPort()));
                Almanac client = Almanac.connect(store.url().toString(), config.adminToken())) {
            LocalCluster behindValves = withStorePorts(config, home.resolve("other"), prompt.port(), bulk.port());
            try {
                cluster.start(store.id());
                behindValves.start("build-1");
                client.createTenant("acme");
                client.table("acme/first").replace(Csv.of("sku,price\na,1\n"));
                // Their files never come, so only the cut can end them before they count as stalled.
                try (BufferedReader forwarded = beginUpload(store.url(), config.adminToken());
                        BufferedReader straight =
                                beginUpload(config.node("build-1").url(), config.adminToken())) {
                    cluster.launch("build-2");
                    prompt.cut();
                    bulk.cut();

                    assertThat(List.of(forwarded.readLine(), straight.readLine()))
                            .containsOnly("HTTP/1.1 503 Service Unavailable");
                }
            } finally {
                behindValves.kill("build-1");
                cluster.killAll();
            }
        }
    }

    /** The same cluster in another folder, whose nodes reach the store at other ports. */
    private static LocalCluster withStorePorts(ClusterConfig config, Path folder, int prompt, int bulk)
            throws IOException {
        Files.createDirectories(folder);
        for (String secret : List.of("admin.token", "cluster.secret")) {
            Files.copy(config.folder().resolve(secret), folder.resolve(secret));
        }
        List<NodeConfig> nodes = config.nodes().stream()
                .map(node -> node.storePort() == null
                        ? node
                        : new NodeConfig(
                                node.id(),
                                node.roles(),
                                node.url(),
                                node.dir(),
                                node.respPort(),
                                prompt,
                                bulk,
                                node.pointerPort(),
                                node.raftPort()))
                .toList();
        new ClusterConfig(folder, nodes, config.settings()).write();
        return LocalCluster.open(folder);
    }

    /** Returns once the builder asks for the file. */
    private static BufferedReader beginUpload(URI node, String token) throws IOException {
        Socket socket = new Socket(node.getHost(), node.getPort());
        socket.setSoTimeout(300_000);
        socket.getOutputStream()
                .write(
                        ("POST /v1/tenants/acme/tables/prices/replace HTTP/1.1\r\nHost: almanac\r\nAuthorization: Bearer "
                                        + token + "\r\nExpect: 100-continue\r\nContent-Length: 1000\r\n\r\n")
                                .getBytes(US_ASCII));
        BufferedReader reply = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
        assertThat(reply.readLine()).isEqualTo("HTTP/1.1 100 Continue");
        assertThat(reply.readLine()).isEmpty();
        return reply;
    }
}
