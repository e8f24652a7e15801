package almanac.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.cli.cluster.FreePorts;
import almanac.cli.cluster.LocalCluster;
import almanac.cli.terminal.Exit;
import almanac.client.Almanac;
import almanac.client.Csv;
import almanac.client.Paging;
import almanac.client.Table;
import almanac.client.Token;
import almanac.client.Upload;
import almanac.client.UploadOptions;
import almanac.engine.catalog.Hold;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import almanac.server.config.Secrets;
import almanac.server.net.PeerNetwork;
import almanac.server.node.OperatorMap;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpMethod;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RotationTest {
    private static final String GO_ON = "HTTP/1.1 100 Continue\r\n\r\n";

    @Test
    void secretsAreReplacedWhileEditsGoOnAndTheOldOnesAreRefused(@TempDir Path home) throws Exception {
        Installation almanac = Installation.in(home);
        almanac.ok("cluster init --dir prod --port %d %s %2$s %2$s 127.0.0.1=store,commit,build,serve"
                .formatted(FreePorts.find(), "127.0.0.1=pointer"));
        LocalCluster cluster = LocalCluster.open(home.resolve("prod"));
        ClusterConfig config = cluster.config();
        for (NodeConfig node : config.nodes().subList(0, 3)) {
            almanac.ok("cluster format --cluster prod/cluster.json --id " + node.id());
        }
        NodeConfig worker = config.nodes().getLast();
        String oldSecret = config.secret();
        try {
            cluster.up();
            Almanac oldAdmin = Almanac.connect(List.of(worker.url()), config.adminToken());
            oldAdmin.createTenant("acme");
            String token = oldAdmin.createToken("acme", Token.Access.WRITE).secret();
            Table table = Almanac.connect(List.of(worker.url()), token).table("acme/prices");
            table.replace(Csv.of("k,v\na,1\n"));
            AtomicBoolean rotating = new AtomicBoolean(true);
            CompletableFuture<Integer> edits = CompletableFuture.supplyAsync(() -> {
                int count = 0;
                while (rotating.get()) {
                    table.put("k" + count++, Map.of("v", "1"));
                }
                return count;
            });

            // As if an earlier run had been interrupted.
            config.adminTokenFile().offerNew();
            try (Socket issue = begin(worker, config.adminToken(), "tokens");
                    Socket upload = begin(worker, config.adminToken(), "tables/prices/replace")) {
                almanac.ok("cluster rotate admin-token --dir prod");
                assertThat(finish(issue, "{\"access\":\"write\"}")).startsWith("HTTP/1.1 401");
                assertThat(finish(upload, "k,v\na,late\n")).startsWith("HTTP/1.1 401");
            }
            almanac.ok("cluster rotate secret --dir prod");

            rotating.set(false);
            int count = edits.get();
            assertThat(table.info().rows()).isEqualTo(1 + count);
            assertThatThrownBy(oldAdmin::status).hasMessageContaining("unknown, revoked or expired");
            assertThat(almanac.ok("status --dir prod --json").json().required("nodes"))
                    .allMatch(node -> node.required("ready").asBoolean()
                            && !node.at("/config/needs_restart").asBoolean());
            assertThat(statusOfCall(worker, oldSecret)).isEqualTo(401);
            assertThat(statusOfCall(worker, config.secret())).isNotEqualTo(401);
            assertThat(table.replace(Csv.of("k,v\na,2\n")).keptEdits()).isEqualTo(count);
        } finally {
            cluster.retire();
        }
    }

    @Test
    void whatTheOldAdminTokenBeganOrMadeSinceItsLeakEndsWithTheRotation(@TempDir Path home) throws Exception {
        Installation almanac = Installation.in(home);
        LocalCluster cluster = oneNode(almanac);
        ClusterConfig config = cluster.config();
        List<URI> urls = List.of(config.nodes().getFirst().url());
        try {
            cluster.up();
            Almanac oldAdmin = Almanac.connect(urls, config.adminToken());
            oldAdmin.createTenant("acme");
            oldAdmin.table("acme/prices").replace(Csv.of("k,v\na,1\n"));
            Upload begun = oldAdmin.table("acme/prices").openUpload(UploadOptions.DEFAULT);
            begun.putPart(1, Csv.of("k,v\na,late\n"));

            Token earlier = oldAdmin.createToken("acme", Token.Access.MANAGE);
            Token former = oldAdmin.createToken("acme", Token.Access.MANAGE);
            Token ofFormer = Almanac.connect(urls, former.secret()).createToken("acme", Token.Access.READ);
            oldAdmin.revokeTokenKeepingIssued("acme", former.id());
            Instant leaked = oldAdmin.allTokens(Paging.FIRST)
                    .all()
                    .map(token -> Instant.parse(token.created().orElseThrow()))
                    .max(Instant::compareTo)
                    .orElseThrow()
                    .plusMillis(1);
            Token ofEarlier = Almanac.connect(urls, earlier.secret()).createToken("acme", Token.Access.READ);
            Token manager = oldAdmin.createToken("acme", Token.Access.MANAGE);
            Token retired = oldAdmin.createToken("acme", Token.Access.MANAGE);
            Token ofRetired = Almanac.connect(urls, retired.secret()).createToken("acme", Token.Access.WRITE);
            oldAdmin.revokeTokenKeepingIssued("acme", retired.id());
            List<Token> later = List.of(
                    ofRetired,
                    manager,
                    Almanac.connect(urls, manager.secret()).createToken("acme", Token.Access.WRITE),
                    oldAdmin.createReadAllToken());

            almanac.ok("cluster rotate admin-token --dir prod --leaked-since " + leaked);

            assertThat(later)
                    .allSatisfy(token -> assertThatThrownBy(
                                    Almanac.connect(urls, token.secret()).table("acme/prices")::info)
                            .hasMessageContaining("unknown, revoked or expired"));
            assertThat(List.of(earlier, ofEarlier, ofFormer))
                    .allMatch(token -> Almanac.connect(urls, token.secret())
                                    .table("acme/prices")
                                    .info()
                                    .rows()
                            == 1);
            Table table = Almanac.connect(urls, config.adminToken()).table("acme/prices");
            assertThatThrownBy(() -> table.upload(begun.id()).commit(1)).hasMessageContaining("has been revoked");
            assertThat(table.replace(Csv.of("k,v\na,2\n")).version()).isEqualTo(2);
        } finally {
            cluster.retire();
        }
    }

    @Test
    void rotationAfterAnInterruptedOneLeavesNoKnownSecretInForce(@TempDir Path home) throws Exception {
        Installation almanac = Installation.in(home);
        LocalCluster cluster = oneNode(almanac);
        ClusterConfig config = cluster.config();
        NodeConfig node = config.nodes().getFirst();
        config.adminTokenFile().offerNew();
        config.adminTokenFile().useNew();
        config.secretFile().offerNew();
        Secrets known = Secrets.of(config);
        try {
            cluster.up();

            almanac.ok("cluster rotate admin-token --dir prod");
            almanac.ok("cluster rotate secret --dir prod");

            assertThat(known.adminTokens())
                    .hasSize(2)
                    .allSatisfy(token -> assertThatThrownBy(Almanac.connect(List.of(node.url()), token)::status)
                            .hasMessageContaining("unknown, revoked or expired"));
            assertThat(known.betweenNodes()).hasSize(2).allMatch(secret -> statusOfCall(node, secret) == 401);
            almanac.ok("status --dir prod");
        } finally {
            cluster.retire();
        }
    }

    @Test
    void operatorsCommandOutlivesARotationOfTheSecret(@TempDir Path home) throws Exception {
        Installation almanac = Installation.in(home);
        LocalCluster cluster = oneNode(almanac);
        ClusterConfig config = cluster.config();
        try (OperatorMap map = new OperatorMap(config, PeerNetwork.forOperator(config))) {
            cluster.up();
            map.set(Hold.FAMILY, "backup", new Hold(0));

            almanac.ok("cluster rotate secret --dir prod");
            map.set(Hold.FAMILY, "backup", null);
            // As it is for a moment while it is copied over.
            Files.writeString(config.secretFile().path(), "");

            assertThat(map.read().of(Hold.FAMILY)).isEmpty();
        } finally {
            cluster.retire();
        }
    }

    @Test
    void switchOfTlsIsRefusedAtOnceUntilAllNodesHaveStopped(@TempDir Path home) throws Exception {
        Installation almanac = Installation.in(home);
        LocalCluster cluster = oneNode(almanac);
        Path folder = cluster.config().folder();
        try {
            cluster.up();
            for (String tls : List.of("true", "false")) {
                new ClusterConfig(folder, cluster.config().nodes(), Map.of("tls", tls)).write();

                assertThat(almanac.run("cluster restart --changed --dir prod")
                                .expect(Exit.FAILED)
                                .err())
                        .contains("node-1", "switch TLS together");

                almanac.ok("down --dir prod");
                almanac.ok("up --dir prod");
                assertThat(almanac.ok("cluster restart --changed --dir prod").out())
                        .contains("Restarted 0");
            }
        } finally {
            cluster.retire();
        }
    }

    private static LocalCluster oneNode(Installation almanac) throws Exception {
        almanac.ok("cluster init --dir prod --port %d 127.0.0.1=pointer,store,commit,build,serve"
                .formatted(FreePorts.find()));
        almanac.ok("cluster format --cluster prod/cluster.json --id node-1");
        return LocalCluster.open(almanac.home().resolve("prod"));
    }

    /** Returns once the node has accepted the token, and asks for the body. */
    private static Socket begin(NodeConfig node, String token, String path) throws IOException {
        Socket socket = new Socket(node.host(), node.url().getPort());
        String head = "POST /v1/tenants/acme/%s HTTP/1.1\r\nAuthorization: Bearer %s\r\n".formatted(path, token)
                + "Transfer-Encoding: chunked\r\nExpect: 100-continue\r\nConnection: close\r\n\r\n";
        socket.getOutputStream().write(head.getBytes(UTF_8));
        assertThat(socket.getInputStream().readNBytes(GO_ON.length()))
                .asString(UTF_8)
                .isEqualTo(GO_ON);
        return socket;
    }

    private static String finish(Socket socket, String body) throws IOException {
        socket.getOutputStream()
                .write("%x\r\n%s\r\n0\r\n\r\n".formatted(body.length(), body).getBytes(UTF_8));
        return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }

    private static int statusOfCall(NodeConfig node, String secret) {
        PeerNetwork network = new PeerNetwork(secret);
        Vertx vertx = PeerNetwork.eventLoops(1);
        try {
            HttpClient client = vertx.createHttpClient();
            return network.open(
                            client,
                            network.request(
                                    HttpMethod.POST, node.host(), node.url().getPort(), "/internal/call"))
                    .compose(HttpClientRequest::send)
                    .await()
                    .statusCode();
        } finally {
            vertx.close().await();
        }
    }
}
