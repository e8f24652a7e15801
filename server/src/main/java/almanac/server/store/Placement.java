package almanac.server.store;

import almanac.engine.port.StoreEpoch;
import almanac.engine.port.StoreNodes;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which store nodes hold an object in one epoch, and how many of them make a majority. */
final class Placement {
    private final StoreEpoch epoch;
    private final List<String> ids;
    private final Map<String, Replica> byId = new LinkedHashMap<>();
    private final List<Replica> nodes;
    private final List<Replica> unlisted;
    private final Rendezvous<Replica> listed;
    private final List<Rendezvous<String>> former;
    private final int listNumber;
    private final String zone;

    /** What has been seen of each node carries over from the placement before, if there is one. So does the caller's zone. */
    Placement(ClusterConfig cluster, @Nullable Placement before) {
        this(cluster, before, before == null ? "" : before.zone);
    }

    /** @param zone the caller's, or empty */
    Placement(ClusterConfig cluster, @Nullable Placement before, String zone) {
        this.zone = zone;
        epoch = cluster.stores();
        ids = epoch.list();
        List<NodeConfig> members = cluster.named(epoch.ids());
        if (ids.isEmpty() || members.stream().anyMatch(node -> node.storePort() == null || node.bulkPort() == null)) {
            throw new IllegalArgumentException("cluster.json needs store nodes, each with store_port and bulk_port");
        }
        for (NodeConfig node : members) {
            Replica known = before == null ? null : before.byId.get(node.id());
            byId.put(node.id(), known != null && known.isAt(node) ? known : new Replica(node));
        }
        epoch.lost().forEach(byId::remove);
        nodes = List.copyOf(byId.values());
        unlisted = nodes.stream().filter(each -> !has(each.node().id())).toList();
        listed = new Rendezvous<>(ids, this::node);
        former = epoch.former().stream()
                .map(list -> new Rendezvous<>(list, id -> id))
                .toList();
        listNumber = before == null ? 0 : before.listNumber + (before.ids.equals(ids) ? 0 : 1);
    }

    StoreEpoch epoch() {
        return epoch;
    }

    /** Rises whenever this process takes in another list. */
    int listNumber() {
        return listNumber;
    }

    /** Those of every list, unless they are lost. */
    List<Replica> nodes() {
        return nodes;
    }

    /** Whether the present list has the node. */
    boolean has(String id) {
        return StoreEpoch.idsIn(ids).contains(id);
    }

    Replica node(String id) {
        Replica node = byId.get(id);
        if (node == null) {
            throw new IllegalArgumentException(id + " is not a store node here");
        }
        return node;
    }

    /** Every node, in the object's order of preference. The first {@link #replicas} are to hold it. */
    List<Replica> ranked(String name) {
        List<Replica> ranked = listed.ranked(name);
        return unlisted.isEmpty()
                ? ranked
                : Stream.concat(ranked.stream(), unlisted.stream()).toList();
    }

    /** The same, but of the holders those in the caller's zone come first. */
    List<Replica> nearFirst(String name) {
        List<Replica> ranked = ranked(name);
        if (zone.isEmpty()) {
            return ranked;
        }
        List<Replica> sorted = new ArrayList<>(ranked);
        sorted.subList(0, replicas()).sort(Comparator.comparing(holder -> !isNear(holder)));
        return sorted;
    }

    boolean isNear(Replica replica) {
        return !zone.isEmpty() && zone.equals(replica.node().zoneOrNone());
    }

    /** Null unless just one of the object's holders is in the caller's zone, and others are not. */
    @Nullable
    Replica onlyNearHolder(String name) {
        if (zone.isEmpty()) {
            return null;
        }
        List<Replica> near = holders(name).stream().filter(this::isNear).toList();
        return near.size() == 1 && replicas() > 1 ? near.getFirst() : null;
    }

    boolean holds(String id, String name) {
        return holders(name).contains(byId.get(id));
    }

    /** Whether a put under a former list may have counted on the node. */
    boolean heldFormerly(String id, String name) {
        return former.stream()
                .anyMatch(list -> list.ranked(name).stream()
                        .limit(StoreNodes.MAX_REPLICAS)
                        .anyMatch(id::equals));
    }

    List<Replica> holders(String name) {
        return ranked(name).subList(0, replicas());
    }

    /** The index of the name whose large put would end first. */
    int quickestOf(List<String> names, int bytes) {
        List<Long> burdens =
                names.stream().map(name -> majorityBurden(name, bytes)).toList();
        return burdens.indexOf(Collections.min(burdens));
    }

    /** That of the holders for which a large put would wait. The last holder's doesn't count, so a slow node still gets its share. */
    private long majorityBurden(String name, int bytes) {
        return holders(name).stream()
                .mapToLong(holder -> holder.isResponsive() ? holder.burden(bytes) : Long.MAX_VALUE / replicas())
                .sorted()
                .limit(majority())
                .sum();
    }

    int replicas() {
        return Math.min(StoreNodes.MAX_REPLICAS, ids.size());
    }

    int majority() {
        return StoreNodes.majority(ids.size());
    }

    /** So many of an object's holders lack it only if no majority saved it. */
    int provesMissing() {
        return replicas() - majority() + 1;
    }

    /** Whether every object has a majority of holders that pass the test. */
    boolean hasMajorities(Predicate<Replica> test) {
        return nodes.stream().allMatch(test)
                || StoreNodes.haveMajorities(
                        nodes.stream()
                                .filter(test)
                                .map(each -> each.node().id())
                                .collect(Collectors.toSet()),
                        ids);
    }

    /** Whether the nodes include a member of every majority, of this list and of any other that is in use. */
    boolean isCoveredBy(Set<String> answered) {
        return epoch.isCoveredBy(answered);
    }

    List<String> ids() {
        return ids;
    }

    boolean areFormerListsCoveredBy(Set<String> answered) {
        return epoch.former().stream().allMatch(list -> StoreNodes.covers(answered, list));
    }
}
