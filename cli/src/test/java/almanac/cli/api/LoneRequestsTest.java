package almanac.cli.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.cli.cluster.Layout;
import almanac.cli.cluster.LocalCluster;
import almanac.cli.cluster.Ports;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An idle node saves a request, or says that it is too large. It has a cluster of its own, with a small budget. */
class LoneRequestsTest {
    private static final String TABLES = "/v1/tenants/acme/tables/";

    @Test
    void requestNeverWaitsForTheMemoryThatItHoldsItself(@TempDir Path folder) throws Exception {
        LocalCluster nodes = LocalCluster.create(
                folder.resolve("cluster"),
                new Layout(Ports.findFree(), 1, 1, 1, 1, Map.of("budget_megabytes", "32"), null));
        try {
            nodes.up();
            Http committer = new Http(
                    nodes.config().node("commit-1").url(), nodes.config().adminToken(), Map.of());
            committer.put("/v1/tenants/acme", "").ok();

            List<String> names = IntStream.range(0, 99)
                    .mapToObj(column -> "'c" + column + "'")
                    .toList();
            committer
                    .put(TABLES + "wide", "{'key':'k','columns':['k'," + String.join(",", names) + "]}")
                    .ok();
            String cells = names.stream().map(name -> name + ":'1'").collect(joining(","));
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
