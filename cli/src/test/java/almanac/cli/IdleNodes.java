package almanac.cli;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.server.config.ClusterConfig;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Shows leaks: once its clients are done, a cluster has taken back every charge and every place in a queue. */
public final class IdleNodes {
    /** Only a leak takes this long. */
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    /** Connections that clients keep open, and the request for the status. */
    private static final Set<String> STANDING_SHARES = Set.of("(connections)", "(operator)");

    private static final HttpClient CLIENT =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    private IdleNodes() {}

    public static void await(ClusterConfig cluster) throws InterruptedException {
        Instant deadline = Instant.now().plus(PATIENCE);
        for (List<String> held = heldIn(cluster); !held.isEmpty(); held = heldIn(cluster)) {
            assertThat(Instant.now()).as("the nodes still hold %s", held).isBefore(deadline);
            Thread.sleep(100);
        }
    }

    /** A node that is down holds nothing. */
    private static List<String> heldIn(ClusterConfig cluster) throws InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(
                        cluster.node("serve-1").url().resolve("/v1/status"))
                .header("Authorization", "Bearer " + cluster.adminToken())
                .timeout(PATIENCE)
                .build();
        HttpResponse<String> status;
        try {
            status = CLIENT.send(request, HttpResponse.BodyHandlers.ofString());
        } catch (IOException e) {
            return List.of("no status: " + e);
        }
        if (status.statusCode() != 200) {
            return List.of("no status: " + status.body());
        }
        List<String> held = new ArrayList<>();
        for (JsonNode node : JsonMapper.shared().readTree(status.body()).required("nodes")) {
            JsonNode budget = node.path("budget");
            if (!budget.isMissingNode()
                    && (budget.required("places").asInt() != 0
                            || !STANDING_SHARES.containsAll(
                                    budget.required("largest_shares").propertyNames()))) {
                held.add(node.required("id").asString() + " " + budget);
            }
        }
        return held;
    }
}
