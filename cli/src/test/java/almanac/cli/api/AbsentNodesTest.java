package almanac.cli.api;

import static almanac.cli.Installation.await;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.cli.Installation;
import almanac.cli.cluster.FreePorts;
import almanac.cli.cluster.LocalCluster;
import almanac.engine.members.Requests;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import almanac.server.net.PeerNetwork;
import almanac.server.node.ClusterCalls;
import almanac.server.pointer.PointerService;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisDataException;
import tools.jackson.databind.JsonNode;

/** What clients see of a node that leaves the cluster, or loses touch with it. */
class AbsentNodesTest {
    private static final String TENANT = "/v1/tenants/acme";
    private static final String HEALTH_FOR_TENANTS = "/health?tenant_tokens=true";
    private static final String ROW = TENANT + "/tables/t/rows/a";

    private Installation almanac;
    private LocalCluster cluster;
    private NodeConfig main;
    private NodeConfig edge;
    private Http atMain;
    private Http atEdge;

    @BeforeEach
    void start(@TempDir Path home) throws Exception {
        almanac = Installation.in(home);
        almanac.ok(
                Map.of(),
                "cluster init --dir data --set token_lease_seconds=3 --set stop_notice_seconds=600 --port "
                        + FreePorts.find() + " 127.0.0.1=pointer,store,commit,build,serve 127.0.0.1=serve");
        cluster = LocalCluster.open(almanac.home().resolve("data"));
        ClusterConfig config = cluster.config();
        main = config.nodes().getFirst();
        edge = config.nodes().getLast();
        PointerService.format(config, main);
        cluster.up();
        atMain = new Http(main.url(), config.adminToken(), Map.of());
        atEdge = new Http(edge.url(), config.adminToken(), Map.of());
        atMain.put(TENANT, "").ok();
        atMain.post(TENANT + "/tables/t/replace", "k,v\na,1\n").ok();
        await(
                "the edge has a copy",
                () -> atEdge.get(ROW).json().path("copy").asString("").equals(edge.id()));
    }

    @AfterEach
    void stop() throws Exception {
        cluster.killAll();
    }

    @Test
    void removedNodeFailsItsHealthCheckAndGoesOnAnswering() throws Exception {
        // Only a node that is checked again and again gives notice.
        for (int check = 0; check < 3; check++) {
            await("it is healthy", () -> atEdge.get("/health").status() == 200);
            Thread.sleep(1000);
        }
        try (ClusterCalls calls = new ClusterCalls(cluster.config(), PeerNetwork.forOperator(cluster.config()))) {
            calls.request(new Requests.Remove(edge.id(), false, false));
            await("it is retired", () -> {
                atEdge.get("/health");
                return calls.welcome().members().retired().contains(edge.id());
            });
        }

        await("its health check fails", () -> atEdge.get("/health").status() == 503);
        await("it answers all the same", () -> atEdge.get(ROW).status() == 200);
    }

    @Test
    void nodeOutOfTouchRefusesTenantsTokensOnOpenConnectionsTooAndIsNamedInARevocation() throws Exception {
        JsonNode issued = atMain.post(TENANT + "/tokens", "{'access':'read'}").ok();
        String own = issued.required("token").asString();
        String all = atMain.post("/v1/tokens", "{'access':'read'}")
                .ok()
                .required("token")
                .asString();
        await("the edge knows both", () -> atEdge.as(all).get(ROW).status() == 200);
        try (Jedis open = new Jedis(edge.url().getHost(), edge.respPort(), 60_000)) {
            await("it takes the token", () -> reply(() -> open.auth(own)).equals("OK"));
            cluster.kill(main.id());

            await("the lease ends", () -> reply(() -> open.get("acme/t:a")).contains("token_lease_seconds"));
            assertThat(reply(() -> open.get("acme/t:a"))).startsWith("UNAVAILABLE");
            atEdge.as(own).get(ROW).fails(503, "unavailable");
            atEdge.as(all).get(ROW).ok();
            atEdge.get(ROW).ok();
            atEdge.get("/health?nocache=1").ok();
            atEdge.get(HEALTH_FOR_TENANTS).fails(503, "unavailable");

            cluster.up();
            await(
                    "its balancer takes it back",
                    () -> atEdge.get(HEALTH_FOR_TENANTS).status() == 200);
            await(
                    "the connection works again",
                    () -> reply(() -> open.get("acme/t:a")).contains("\"v\""));
        }

        cluster.kill(edge.id());
        assertThat(almanac.ok(
                                Map.of(),
                                "token revoke --dir data "
                                        + issued.required("id").asString() + " acme")
                        .out())
                .contains("did not confirm", edge.id());
    }

    private static String reply(Supplier<String> command) {
        try {
            return command.get();
        } catch (JedisDataException refusal) {
            return refusal.getMessage();
        }
    }
}
