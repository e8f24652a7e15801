package almanac.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.cli.cluster.FreePorts;
import almanac.cli.cluster.Layout;
import almanac.cli.cluster.LocalCluster;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** It has a cluster of its own, whose budget is so small that one body takes half of it. */
class LargeRepliesTest {
    private static final int TABLES = 1100;

    @Test
    void replyThatWasNotChargedBeforehandIsRefusedIfThereIsNoRoomToHoldIt(@TempDir Path folder) throws Exception {
        LocalCluster nodes = LocalCluster.create(
                folder.resolve("cluster"),
                new Layout(FreePorts.find(), 1, 1, 1, 1, Map.of("budget_megabytes", "32"), null));
        try {
            nodes.up();
            Http admin = new Http(
                    nodes.config().node("commit-1").url(), nodes.config().adminToken(), Map.of());
            String tenant = "t".repeat(128);
            admin.put("/v1/tenants/" + tenant, "").ok();
            IntStream.range(0, TABLES)
                    .mapToObj(number -> "/v1/tenants/" + tenant + "/tables/" + "%0128d".formatted(number))
                    .gather(Gatherers.mapConcurrent(16, table -> admin.put(table, "{'key':'k','columns':['k']}")))
                    .forEach(Http.Reply::ok);

            Http own = admin.as(admin.post("/v1/tenants/" + tenant + "/tokens", "{'access':'write'}")
                    .ok()
                    .required("token")
                    .asString());
            String first = "0".repeat(128);
            own.get("/v1/placement").ok();

            try (Wire paused = Wire.request(
                    own,
                    "POST /v1/tenants/" + tenant + "/tables/" + first + "/edits",
                    "Expect: 100-continue",
                    "Content-Length: 1450000")) {
                assertThat(paused.reply().status()).isEqualTo(100);

                assertThat(own.get("/v1/placement").status()).isEqualTo(429);
                own.get("/v1/placement?table=" + tenant + "/" + first).ok();
            }
        } finally {
            nodes.killAll();
        }
    }
}
