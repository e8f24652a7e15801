package almanac.server.node;

import almanac.engine.core.Role;
import almanac.engine.port.StoreNodes;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What the loss of each zone would cost now.
 *
 * @param ready the nodes that are ready, and not cut off
 * @param weakStores the store nodes that lack objects or room for more, or can't tell what they lack
 * @param exposure null if no node could say
 */
record ZoneRisks(
        ClusterConfig cluster,
        Set<String> ready,
        Set<String> weakStores,

        @Nullable Exposure exposure) {

    /** Empty if no node has a zone. */
    List<Map<String, Object>> status() {
        List<String> zones = cluster.nodes().stream()
                .map(NodeConfig::zoneOrNone)
                .distinct()
                .sorted()
                .toList();
        return zones.equals(List.of(""))
                ? List.of()
                : zones.stream().map(this::describe).toList();
    }

    private Map<String, Object> describe(String zone) {
        List<String> risks = risks(zone);
        Map<String, Object> status = new LinkedHashMap<>();
        status.put("zone", zone);
        if (cluster.remoteZones().has(zone)) {
            status.put("remote", true);
        }
        status.put("safe_to_lose", risks.isEmpty());
        status.put("risks", risks);
        return status;
    }

    private List<String> risks(String zone) {
        List<String> risks = new ArrayList<>();
        if (!cluster.remoteZones().has(zone)) {
            addRolesRisks(zone, risks);
        }
        long tables = exposure == null ? 0 : exposure.tablesOnlyIn().getOrDefault(zone, 0L);
        if (exposure == null) {
            risks.add("No node could say where the copies are.");
        } else if (tables > 0) {
            risks.add("Tables without a ready copy outside it: " + tables + ".");
        }
        return risks;
    }

    private void addRolesRisks(String zone, List<String> risks) {
        if (left(cluster.voters(), zone).size() <= cluster.voters().size() / 2) {
            risks.add("No majority of the pointer nodes is ready outside it, so writes would stop.");
        }
        if (!cluster.with(Role.STORE).isEmpty()) {
            addStoreRisk(left(cluster.listedStores(), zone), risks);
        }
        for (Role role : List.of(Role.COMMIT, Role.BUILD, Role.SERVE)) {
            if (left(cluster.with(role), zone).isEmpty()) {
                risks.add("No node with the role " + role.label() + " is ready outside it.");
            }
        }
    }

    private void addStoreRisk(Set<String> left, List<String> risks) {
        List<String> list = cluster.stores().list();
        if (list.size() < StoreNodes.MAX_REPLICAS || !StoreNodes.covers(left, list)) {
            risks.add(
                    "Some objects have no majority of ready store nodes outside it. That takes stores in three zones, all ready.");
        } else if (!StoreNodes.covers(
                left.stream().filter(id -> !weakStores.contains(id)).collect(Collectors.toSet()), list)) {
            risks.add("Store nodes outside it are full, have repairs due, or are cut off from others: "
                    + left.stream().filter(weakStores::contains).sorted().collect(Collectors.joining(", ")) + ".");
        } else if (!cluster.stores().former().isEmpty()) {
            risks.add("Objects are still moving to the present store nodes and zones.");
        } else if (left.size() <= list.size() / 2) {
            risks.add("No majority of the store nodes is ready outside it, so no node could start.");
        }
    }

    private Set<String> left(List<NodeConfig> nodes, String lostZone) {
        return nodes.stream()
                .filter(node -> !node.zoneOrNone().equals(lostZone) && ready.contains(node.id()))
                .map(NodeConfig::id)
                .collect(Collectors.toSet());
    }
}
