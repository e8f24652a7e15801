package almanac.client;

import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which nodes hold which tables. */
public record Placement(JsonTree json) implements Reply {
    /**
     * @param respPort 0 on a node that doesn't serve
     * @param zone null if it has none
     */
    public record Node(
            String id, URI url, int respPort, @Nullable String zone) {}

    public List<Node> nodes() {
        return Json.list(json.required("nodes"), Placement::node);
    }

    /**
     * The nodes on a client's side. Each remote zone is a side, and all other zones are one. A client whose zone no serving node has is
     * on the side of the node that answered.
     */
    List<Node> nodesOnSideOf(@Nullable String zone) {
        List<JsonTree> listed = Json.list(json.required("nodes"), node -> node);
        String side = Stream.concat(
                        listed.stream().filter(node -> zone != null && zone.equals(zoneOf(node))),
                        listed.stream().filter(node -> node.path("answered").asBoolean(false)))
                .findFirst()
                .map(Placement::sideOf)
                .orElse("");
        return listed.stream()
                .filter(node -> sideOf(node).equals(side))
                .map(Placement::node)
                .toList();
    }

    private static String sideOf(JsonTree node) {
        return node.path("remote").asBoolean(false) ? String.valueOf(zoneOf(node)) : "";
    }

    private static @Nullable String zoneOf(JsonTree node) {
        return node.path("zone").stringValueOpt().orElse(null);
    }

    private static Node node(JsonTree node) {
        return new Node(
                node.required("id").asString(),
                URI.create(node.required("url").asString()),
                node.path("resp_port").asInt(0),
                zoneOf(node));
    }

    /** The ids of the nodes with a copy of each table. */
    public Map<TableName, List<String>> tables() {
        Map<TableName, List<String>> tables = new HashMap<>();
        json.path("tables")
                .forEachEntry((name, ids) -> tables.put(TableName.parse(name), Json.list(ids, JsonTree::asString)));
        return tables;
    }
}
