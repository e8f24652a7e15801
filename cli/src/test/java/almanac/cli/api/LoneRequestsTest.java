package almanac.cli.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Collections.nCopies;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import almanac.cli.Installation;
import almanac.cli.cluster.FreePorts;
import almanac.cli.cluster.Layout;
import almanac.cli.cluster.LocalCluster;
import almanac.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An idle node takes a request, or says that it is too large. It has a cluster of its own, with a small budget. */
class LoneRequestsTest {
    private static final String TABLES = "/v1/tenants/acme/tables/";

    @Test
    void requestNeverWaitsForTheMemoryThatItHoldsItself(@TempDir Path folder) throws Exception {
        LocalCluster nodes = withSmallBudgets(folder);
        try {
            nodes.up();
            Http committer = admin(nodes, "commit-1");
            committer.put("/v1/tenants/acme", "").ok();

            String cells = makeWideTable(committer);
            committer.post(TABLES + "wide/edits", batch(1200, "put", cells)).ok();

            // Patches that write far more than they bring, from too few to too many.
            committer
                    .put(TABLES + "long", "{'key':'k','columns':['k','a','b']}")
                    .ok();
            String row = "'a':'" + "x".repeat(100_000) + "','b':''";
            committer.post(TABLES + "long/edits", batch(20, "put", row)).ok();
            List<Integer> statuses = IntStream.of(10, 150, 200, 250, 300, 350)
                    .mapToObj(kilobytes -> batch(20, "patch", "'b':'" + "y".repeat(1000 * kilobytes) + "'"))
                    .map(body -> committer.post(TABLES + "long/edits", body).status())
                    .toList();
            assertThat(statuses).containsOnly(200, 413).isSorted();

            long base =
                    committer.send("POST", TABLES + "sheet/replace", sheet("a")).version();
            committer
                    .send("POST", TABLES + "sheet/replace?as_edits=true&base=" + base, sheet("b"))
                    .fails(413, "too_large");
        } finally {
            nodes.killAll();
        }
    }

    @Test
    void manyEditsThatFillHalfOfTheirCommitterAreNotToldToTryAgain(@TempDir Path folder) throws Exception {
        LocalCluster nodes = withSmallBudgets(folder);
        try {
            nodes.up();
            Http admin = admin(nodes, "commit-1");
            admin.put("/v1/tenants/acme", "").ok();
            String cells = makeWideTable(admin);
            String edits = IntStream.range(0, 1400)
                    .mapToObj(key ->
                            "{'tenant':'acme','table':'wide','idempotency_key':'%d','op':'put','key':'%1$d','row':{%s}}"
                                    .formatted(key, cells))
                    .collect(joining(",", "{'edits':[", "]}"));

            assertThat(admin.as(token(admin, "acme", "write"))
                            .post("/v1/edits", edits)
                            .ok()
                            .required("results"))
                    .hasSize(1400)
                    .allMatch(result -> result.has("version"));
        } finally {
            nodes.killAll();
        }
    }

    @Test
    void tenantThatHasNoRoomOrTurnIsRefusedOneCommandOrEditAtATime(@TempDir Path folder) throws Exception {
        LocalCluster nodes = withSmallBudgets(folder);
        try {
            nodes.up();
            // The serving node's window for edits stays at its narrowest.
            tableOfOneLargeRow(admin(nodes, "commit-1"), "acme");
            Http admin = admin(nodes, "serve-1");

            assertAll(
                    () -> pipelineOutlastsAFullShare(nodes.config().node("serve-1"), readToken(admin, "acme")),
                    () -> deadlineThatPassesInTheQueueIsEachEditsResult(nodes, admin));
        } finally {
            nodes.killAll();
        }
    }

    private static void pipelineOutlastsAFullShare(NodeConfig server, String token) throws Exception {
        Http reader = new Http(server.url(), token, Map.of());
        Installation.await(
                "the node knows the token",
                () -> reader.get(TABLES + "t/rows/0").status() == 200);
        List<Wire> waiting = new ArrayList<>();
        try (Wire wire = new Wire(server.host(), server.respPort())) {
            assertThat(wire.send("AUTH " + token + "\r\n").line()).isEqualTo("+OK");
            // Long polls fill the share, until even a lookup finds no room.
            while (reader.get(TABLES + "t/rows/0").status() != 429) {
                assertThat(waiting).hasSizeLessThan(5000);
                for (int more = 0; more < 50; more++) {
                    waiting.add(Wire.request(reader, "GET " + TABLES + "t/changes?after=2&wait_ms=30000"));
                }
            }
            String word = "x".repeat(40_000);

            for (int round = 0; round < 20; round++) {
                wire.send("PING\r\n*2\r\n$4\r\nECHO\r\n$40000\r\n" + word);
                assertThat(wire.line()).isEqualTo("+PONG");
                wire.send("\r\n");
                assertThat(wire.line()).isEqualTo("$40000");
                assertThat(wire.line()).isEqualTo(word);
            }
        } finally {
            for (Wire wire : waiting) {
                wire.close();
            }
        }
    }

    private static void deadlineThatPassesInTheQueueIsEachEditsResult(LocalCluster nodes, Http admin) throws Exception {
        IntFunction<String> edits = count -> IntStream.range(0, count)
                .mapToObj(key -> "{'tenant':'acme','table':'t','idempotency_key':'%d-%d','op':'delete','key':'%2$d'}"
                        .formatted(count, key))
                .collect(joining(",", "{'edits':[", "]}"));
        Installation.signal("-STOP", nodes.process("commit-1").orElseThrow());
        String many = edits.apply(100).replace('\'', '"');
        List<Wire> earlier = new ArrayList<>();
        try {
            while (earlier.size() < 10) {
                earlier.add(Wire.request(admin, "POST /v1/edits", "Content-Length: " + many.length())
                        .send(many));
            }
            // By then they fill the window.
            Thread.sleep(1000);

            Http.Reply late = admin.with("Almanac-Timeout-Ms", "3000").post("/v1/edits", edits.apply(1));

            assertThat(late.ok().at("/results/0/status").asInt()).isEqualTo(503);
        } finally {
            for (Wire wire : earlier) {
                wire.close();
            }
        }
    }

    /** Returns the cells of a row. */
    private static String makeWideTable(Http admin) {
        List<String> names =
                IntStream.range(0, 99).mapToObj(column -> "'c" + column + "'").toList();
        admin.put(TABLES + "wide", "{'key':'k','columns':['k'," + String.join(",", names) + "]}")
                .ok();
        return names.stream().map(name -> name + ":'1'").collect(joining(","));
    }

    @Test
    void lookupNeverWaitsForItsOwnConnection(@TempDir Path folder) throws Exception {
        LocalCluster nodes = withSmallBudgets(folder);
        try {
            nodes.up();
            Http committer = admin(nodes, "commit-1");
            long version = tableOfOneLargeRow(committer, "acme");
            String token = readToken(committer, "acme");
            NodeConfig server = nodes.config().node("serve-1");

            SoftAssertions.assertSoftly(each -> {
                each.assertThat(overResp(server, token, version, keys(280, 0)))
                        .as("rows that nearly fill the budget")
                        .isEqualTo("+PONG");
                each.assertThat(overResp(server, token, version, keys(100, 2000)))
                        .as("rows and long keys")
                        .isEqualTo("+PONG");
                each.assertThat(overResp(server, token, version, keys(200, 2000)))
                        .as("too many of both")
                        .startsWith("-TOO_LARGE");
                each.assertThat(overResp(server, token, version, keys(0, 10_000)))
                        .as("too many long keys")
                        .startsWith("-TOO_LARGE");
            });
        } finally {
            nodes.killAll();
        }
    }

    @Test
    void pipelineBehindALargeUnreadReplyLeavesRoomForOtherTenants(@TempDir Path folder) throws Exception {
        LocalCluster nodes = withSmallBudgets(folder);
        try {
            nodes.up();
            Http committer = admin(nodes, "commit-1");
            long version = tableOfOneLargeRow(committer, "acme");
            String row = "/v1/tenants/other/tables/t/rows/0?min_version=" + tableOfOneLargeRow(committer, "other");
            Http other = admin(nodes, "serve-1").as(readToken(committer, "other"));
            other.get(row).ok();
            NodeConfig server = nodes.config().node("serve-1");
            String echo = "ECHO " + "x".repeat(1000) + "\r\n";

            try (ExecutorService writer = Executors.newSingleThreadExecutor();
                    Wire wire = new Wire(server.host(), server.respPort())) {
                assertThat(wire.send("AUTH " + readToken(committer, "acme") + "\r\n")
                                .line())
                        .isEqualTo("+OK");
                assertThat(wire.send(lookup(version, keys(295, 0))).line()).startsWith("*");
                Future<Wire> sent = writer.submit(() -> wire.send(echo.repeat(20_000) + "QUIT\r\n"));
                // After a second of this the connection reads ahead.
                Thread.sleep(3000);
                other.get(row).ok();
                assertThat(wire.rest().lines().filter("$1000"::equals).count()).isEqualTo(20_000);
                sent.get();
            }
        } finally {
            nodes.killAll();
        }
    }

    @Test
    void whatRefusedConnectionsStillSendTakesNoRoomFromOtherTenants(@TempDir Path folder) throws Exception {
        String part = "x".repeat(100_000);
        otherTenantIsAnsweredBesideALargeUnreadReply(folder, 100, wire -> {
            assertThat(wire.send("*2\r\n$4\r\nECHO\r\n$1000000\r\n" + part).line())
                    .startsWith("-TOO_MANY_REQUESTS");
            wire.send(part);
        });
    }

    @Test
    void idleConnectionsLeaveRoomForOtherTenants(@TempDir Path folder) throws Exception {
        otherTenantIsAnsweredBesideALargeUnreadReply(folder, 600, _ -> {});
    }

    private interface Client {
        void use(Wire wire) throws IOException;
    }

    /** The reply nearly fills the budget, and then its tenant opens so many more connections. */
    private static void otherTenantIsAnsweredBesideALargeUnreadReply(Path folder, int connections, Client client)
            throws Exception {
        LocalCluster nodes = withSmallBudgets(folder);
        List<Wire> wires = new ArrayList<>();
        try {
            nodes.up();
            Http committer = admin(nodes, "commit-1");
            long version = tableOfOneLargeRow(committer, "acme");
            String row = "/v1/tenants/other/tables/t/rows/0?min_version=" + tableOfOneLargeRow(committer, "other");
            Http other = admin(nodes, "serve-1").as(readToken(committer, "other"));
            other.get(row).ok();
            NodeConfig server = nodes.config().node("serve-1");
            String auth = "AUTH " + readToken(committer, "acme") + "\r\n";

            while (wires.size() <= connections) {
                Wire wire = new Wire(server.host(), server.respPort());
                wires.add(wire);
                assertThat(wire.send(auth).line()).isEqualTo("+OK");
                if (wires.size() == 1) {
                    assertThat(wire.send(lookup(version, keys(295, 0))).line()).startsWith("*");
                    // Meanwhile the socket fills.
                    Thread.sleep(2000);
                } else {
                    client.use(wire);
                }
            }
            // Connections are counted ten times a second.
            for (int round = 0; round < 30; round++) {
                Thread.sleep(100);
                other.get(row).ok();
            }
        } finally {
            nodes.killAll();
            for (Wire wire : wires) {
                wire.close();
            }
        }
    }

    private static Http admin(LocalCluster nodes, String node) {
        return new Http(nodes.config().node(node).url(), nodes.config().adminToken(), Map.of());
    }

    /** Returns its version. */
    private static long tableOfOneLargeRow(Http admin, String tenant) {
        String path = "/v1/tenants/" + tenant;
        admin.put(path, "").ok();
        admin.put(path + "/tables/t", "{'key':'k','columns':['k','a']}").ok();
        return admin.post(path + "/tables/t/edits", batch(1, "put", "'a':'" + "x".repeat(100_000) + "'"))
                .version();
    }

    private static String readToken(Http admin, String tenant) {
        return token(admin, tenant, "read");
    }

    private static String token(Http admin, String tenant, String access) {
        return admin.post("/v1/tenants/" + tenant + "/tokens", "{'access':'" + access + "'}")
                .ok()
                .required("token")
                .asString();
    }

    private static LocalCluster withSmallBudgets(Path folder) throws IOException {
        return LocalCluster.create(
                folder.resolve("cluster"),
                new Layout(FreePorts.find(), 1, 1, 1, 1, Map.of("budget_megabytes", "32"), null));
    }

    private static List<String> keys(int found, int longAndMissing) {
        return Stream.concat(nCopies(found, "0").stream(), nCopies(longAndMissing, "m".repeat(2000)).stream())
                .toList();
    }

    private static String lookup(long version, List<String> keys) {
        return Stream.concat(Stream.of("LOOKUP", "acme/t", "" + version), keys.stream())
                .map(word -> "$" + word.length() + "\r\n" + word + "\r\n")
                .collect(joining("", "*" + (keys.size() + 3) + "\r\n", ""));
    }

    /** The error, or else the last line that comes before the connection ends: that of a PING, if it lasts. */
    private static String overResp(NodeConfig node, String token, long version, List<String> keys) {
        try (Wire wire = new Wire(node.host(), node.respPort())) {
            assertThat(wire.send("AUTH " + token + "\r\n").line()).isEqualTo("+OK");
            String first = wire.send(lookup(version, keys)).line();
            if (first.startsWith("-")) {
                return first;
            }
            // Meanwhile the socket fills, and the connection holds what it doesn't take.
            Thread.sleep(500);
            String rest = wire.send("PING\r\n").endOutput().rest().strip();
            return rest.substring(Math.max(rest.lastIndexOf('\n') + 1, rest.length() - 200));
        } catch (IOException | InterruptedException e) {
            return e.toString();
        }
    }

    private static String batch(int edits, String op, String cells) {
        return IntStream.range(0, edits)
                .mapToObj(key -> "{'op':'" + op + "','key':'" + key + "','row':{" + cells + "}}")
                .collect(joining(",", "{'edits':[", "]}"));
    }

    private static byte[] sheet(String letter) {
        return IntStream.range(0, 6000)
                .mapToObj(key -> "k" + key + "," + letter.repeat(1000) + "\n")
                .collect(joining("", "k,note\n", ""))
                .getBytes(UTF_8);
    }
}
