package almanac.cli.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

class HeavyUseTest extends ApiContract {
    private static final String WIDE = "v".repeat(500_000);

    private final List<Wire> wires = new ArrayList<>();

    @AfterEach
    void closeWires() throws IOException {
        for (Wire wire : wires) {
            wire.close();
        }
    }

    @Test
    void heavyAnswerComesWholeFromACopyAndThroughAnotherNode() {
        long version = replace("", "k,text\nwide," + WIDE + "\nsmall,\"a \"\"b\"\"\"\n")
                .version();
        String keys = "{'min_version':" + version + ",'keys':[" + "'wide','none','small',".repeat(8) + "'small']}";
        for (Http node : List.of(http, via("commit-1"))) {
            JsonNode rows = node.post(table + "/lookup", keys).ok().required("rows");
            assertThat(rows.valueStream()
                            .map(row -> row.path("text").asString("-").length()))
                    .hasSize(25)
                    .startsWith(WIDE.length(), 1, 5, WIDE.length())
                    .endsWith(WIDE.length(), 1, 5, 5);
            assertThat(node.get(table + "/rows/wide").ok().at("/row/text").asString())
                    .isEqualTo(WIDE);
        }
    }

    @Test
    void batchStopsLookingOnceItHasAskedForTooMuch() {
        long version = replace("", "k,text\nwide," + WIDE + "\n").version();
        String lookup = "{'tenant':'%s','table':'prices','min_version':%d,'keys':[%s]}"
                .formatted(tenantName, version, String.join(",", Collections.nCopies(140, "'wide'")));
        JsonNode results = http.post(
                        "/v1/lookup", "{'lookups':[" + String.join(",", Collections.nCopies(50, lookup)) + "]}")
                .ok()
                .required("results");
        assertThat(results.valueStream()
                        .map(result -> result.at("/error/message").asString()))
                .hasSize(50)
                .filteredOn(message -> message.startsWith("The reply would hold more"))
                .hasSize(48);
    }

    @Test
    void unreadAnswersFillOnlyTheTenantsShare() throws IOException {
        long version = replace("", "k,text\nwide," + WIDE + "\nsmall,x\n").version();
        String keys = "{\"min_version\":" + version + ",\"keys\":[" + "\"wide\",".repeat(39) + "\"wide\"]}";
        String status = "";
        while (!status.contains(" 429 ") && wires.size() < 12) {
            wires.add(Wire.request(http, "POST " + table + "/lookup", "Content-Length: " + keys.length()));
            status = wires.getLast().send(keys).line();
        }
        assertThat(status).contains(" 429 ");
        http.get(table + "/rows/small").ok();
        http.put(table + "/rows/small", "{'text':'y'}").ok();
    }

    @Test
    void unfinishedRespCommandsFillOnlyTheTenantsShare() throws IOException {
        var node = cluster.config().node("serve-1");
        String keys = ("$2000\r\n" + "k".repeat(2000) + "\r\n").repeat(9000);
        for (int client = 0; client < 10; client++) {
            wires.add(new Wire(node.host(), node.respPort()));
            assertThat(wires.getLast().send("AUTH " + http.token() + "\r\n").line())
                    .isEqualTo("+OK");
            wires.getLast().send("*9002\r\n$4\r\nECHO\r\n" + keys);
        }
        List<String> replies = new ArrayList<>();
        for (Wire wire : wires) {
            replies.add(wire.send("$1\r\nk\r\n").line().split(" ")[0]);
        }
        assertThat(replies).contains("-TOO_MANY_REQUESTS", "-INVALID_REQUEST");
    }

    @Test
    void pagesAreSizedByTheirRepliesAndACommitOfAnySizeIsListedWhole() {
        String columns = IntStream.range(0, 99)
                .mapToObj(column -> "'" + column + "_".repeat(1000) + "'")
                .collect(Collectors.joining(","));
        http.put(table, "{'key':'k','columns':['k'," + columns + "]}").ok();
        String edits = IntStream.range(0, 120)
                .mapToObj(row -> "{'op':'put','key':'" + row + "','row':{}}")
                .collect(Collectors.joining(","));
        http.post(table + "/edits", "{'edits':[" + edits + "]}").ok();
        assertThat(http.get(table + "/rows?limit=1000").ok().required("rows").size())
                .isBetween(50, 100);
        assertThat(column(http.all(table + "/rows?limit=1000", "rows"), "k"))
                .hasSize(120)
                .doesNotHaveDuplicates();
        assertThat(http.get(table + "/changes?after=1").ok().required("changes"))
                .hasSize(120);
    }

    @Test
    void longPollsLeaveConnectionsForAnotherTenant() throws IOException {
        long version = replace("", PRICES).version();
        String poll = "GET " + table + "/changes?after=" + version + "&wait_ms=30000";
        for (int client = 0; client < 4200; client++) {
            wires.add(Wire.request(http, poll));
        }
        Http first = http;
        String polled = table;
        makeTenant(cluster);
        replace("", PRICES).ok();
        first.put(polled + "/rows/a", "{'price':'9'}").ok();
        // Had the upload waited for it to end, it would have brought nothing.
        assertThat(wires.getFirst().reply().ok().required("changes")).hasSize(1);
    }

    @Test
    void builderThatIsOnlySlowCostsTimeAndNoError() throws Exception {
        long version = replace("", PRICES).version();
        wires.add(Wire.request(http, "GET " + table + "/changes?after=" + version + "&wait_ms=30000"));
        Wire upload = Wire.request(
                http, "POST " + table + "/replace", "Expect: 100-continue", "Content-Length: " + PRICES.length());
        wires.add(upload);
        assertThat(upload.reply().status()).isEqualTo(100);

        signal("STOP", "build-1");
        try {
            upload.send(PRICES);
            Thread.sleep(3200);
        } finally {
            signal("CONT", "build-1");
        }

        assertThat(upload.reply().version()).isEqualTo(version + 1);
        assertThat(wires.getFirst().reply().ok().required("changes")).hasSize(1);
    }

    @Test
    void idleConnectionsAreChargedAndTheOldestGiveWay() throws Exception {
        Wire keptAlive = Wire.request(http, "GET /health");
        wires.add(keptAlive);
        assertThat(keptAlive.reply().status()).isEqualTo(200);
        String head = "GET /health HTTP/1.1\r\nHost: almanac\r\nX-Padding: " + "x".repeat(30_000);
        for (int client = 0; client < 2000; client++) {
            wires.add(new Wire(http.node().getHost(), http.node().getPort()).send(head));
        }

        // They hold 76 MB, and may hold 48 MiB.
        long usedBytes = 0;
        for (int look = 0; look < 100 && usedBytes < 40 << 20; look++) {
            Thread.sleep(100);
            usedBytes = usedBytes("serve-1");
        }
        assertThat(usedBytes).isBetween(40L << 20, 64L << 20);
        assertThat(wires.getLast().send("\r\n\r\n").reply().status()).isEqualTo(200);
        assertThat(wires.get(1).skipRest()).isZero();
        assertThat(keptAlive.send(head + "\r\n\r\n").reply().status()).isEqualTo(200);
    }

    @ParameterizedTest
    @CsvSource({"identity, 5", "zstd, 9"})
    void uploadStraightToABuilderIsChargedForItsBuffers(String encoding, int leastMebibytes) throws Exception {
        Wire upload = Wire.request(
                via("build-1"),
                "POST " + table + "/replace",
                "Content-Encoding: " + encoding,
                "Content-Length: " + (1 << 30));
        wires.add(upload);
        String rows = "sku,name,price\n" + ("a," + "n".repeat(1000) + ",1\n").repeat(1000);

        for (int sent = 0; usedBytes("build-1") < (long) leastMebibytes << 20; sent++) {
            assertThat(sent).as("megabytes sent").isLessThan(60);
            byte[] bytes = rows.getBytes(UTF_8);
            upload.send(encoding.equals("zstd") ? Zstd.compress(bytes) : bytes);
            Thread.sleep(100);
        }
    }

    private void signal(String name, String node) throws Exception {
        long id = cluster.nodes.process(node).orElseThrow().pid();
        assertThat(new ProcessBuilder("bash", "-c", "kill -" + name + " " + id)
                        .start()
                        .waitFor())
                .isZero();
    }
}
