package almanac.cli;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.cli.cluster.LocalCluster;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeMetricsTest {
    @Test
    void nodeWithAStoreHasTheGaugesOfAllItsRoles(@TempDir Path home) throws Exception {
        Installation almanac = Installation.in(home);
        LocalCluster cluster = ServingNodes.format(almanac, 1);
        try (HttpClient http = HttpClient.newHttpClient()) {
            cluster.up();
            HttpRequest request = HttpRequest.newBuilder(
                            cluster.config().node("node-1").url().resolve("/metrics"))
                    .header("Authorization", "Bearer " + cluster.config().adminToken())
                    .build();
            Callable<String> metrics =
                    () -> http.send(request, BodyHandlers.ofString()).body();

            Installation.await(
                    "the last role is sampled", () -> metrics.call().contains("almanac_build_running_uploads"));
            assertThat(metrics.call())
                    .contains("almanac_pointer_term", "almanac_store_objects", "almanac_commit_compaction_debt_runs");
        } finally {
            cluster.killAll();
        }
    }
}
