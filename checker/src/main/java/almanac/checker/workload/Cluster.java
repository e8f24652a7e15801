package almanac.checker.workload;

import almanac.checker.record.Json;
import almanac.client.Authorities;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import tools.jackson.databind.JsonNode;

/** What {@code cluster.json} and the {@code admin.token} beside it say. */
public record Cluster(Path file, List<Node> nodes, String adminToken, JsonNode settings) {
    private static final long DAY_SECONDS = 86_400;

    public record Node(String id, List<String> roles, URI url, int respPort, Path folder, String zone) {}

    public static Cluster read(Path file) throws IOException {
        JsonNode json = Json.MAPPER.readTree(file);
        List<Node> nodes = json.path("nodes")
                .valueStream()
                .map(node -> new Node(
                        node.path("id").asString(),
                        node.path("roles").valueStream().map(JsonNode::asString).toList(),
                        URI.create(node.path("url").asString()),
                        node.path("resp_port").asInt(0),
                        file.resolveSibling(node.path("dir").asString()),
                        node.path("zone").asString("")))
                .toList();
        String token = Files.readString(file.resolveSibling("admin.token")).strip();
        return new Cluster(file, nodes, token, json.path("settings"));
    }

    public List<Node> withRole(String role) {
        return nodes.stream().filter(node -> node.roles().contains(role)).toList();
    }

    /** Trusts the cluster's CA, if it has one. */
    public SSLContext tls() {
        Path authority = file.resolveSibling(settings.path("tls_ca").asString("tls/ca.pem"));
        try {
            return Files.exists(authority) ? Authorities.in(authority) : SSLContext.getDefault();
        } catch (IOException | NoSuchAlgorithmException e) {
            throw new IllegalStateException("Can't trust " + authority, e);
        }
    }

    /** The zone of each node that is in a remote one. */
    public Map<String, String> remoteZones() {
        List<String> remote =
                List.of(settings.path("remote_zones").asString("").strip().split("\\s*,\\s*"));
        return nodes.stream()
                .filter(node -> !node.zone().isEmpty() && remote.contains(node.zone()))
                .collect(Collectors.toMap(Node::id, Node::zone));
    }

    public long historySeconds() {
        return settings.path("history_seconds").asLong(DAY_SECONDS);
    }

    public long idempotencySeconds() {
        return settings.path("idempotency_seconds").asLong(DAY_SECONDS);
    }
}
