package almanac.server.config;

import almanac.engine.catalog.Draining;
import almanac.engine.catalog.Family;
import almanac.engine.catalog.Membership;
import almanac.engine.port.PointerStore;
import almanac.engine.port.StoreEpoch;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The members of a map that has none yet: a new or recovered one, or one of release 0.2.0 or before. */
public final class FirstMembership {
    /** The lists of store nodes under which objects may lie, and the nodes that wrote under each. */
    record StoreLists(List<Use> uses) {}

    record Use(List<String> nodes, List<String> writers) {}

    // What 0.2.0 kept in the map about changes of its cluster.json.
    static final Family<StoreLists> STORE_LISTS = Family.of("stores", StoreLists.class);
    static final Family<NodeConfig> LEAVING_STORES = Family.of("leaving-store/", NodeConfig.class);
    static final Family<Draining> RETIRED = Family.of("retired/", Draining.class);

    private FirstMembership() {}

    /** The nodes of cluster.json. A change of the stores that the map shows to be under way goes on. */
    public static Membership of(ClusterConfig cluster, PointerStore.Changes map, List<String> voters) {
        List<String> list = cluster.storeEntries();
        List<List<String>> former = STORE_LISTS.in(map).values().stream()
                .flatMap(lists -> lists.uses().stream())
                .map(Use::nodes)
                .filter(each -> !each.equals(list))
                .toList();
        Map<String, Membership.Entry> nodes = new LinkedHashMap<>();
        cluster.nodes().forEach(node -> nodes.put(node.id(), node.entry()));
        LEAVING_STORES
                .in(map)
                .forEach((id, node) -> nodes.putIfAbsent(id, node.entry().in(Membership.State.LEAVING)));
        return new Membership(
                0,
                List.copyOf(nodes.values()),
                voters,
                StoreEpoch.first(0, list, former),
                RETIRED.in(map).keySet().stream()
                        .filter(id -> !nodes.containsKey(id))
                        .toList());
    }

    /** Whether the members' record takes the place of the one with that key. */
    public static boolean supersedes(String key) {
        return key.equals(STORE_LISTS.prefix())
                || key.startsWith(LEAVING_STORES.prefix())
                || key.startsWith(RETIRED.prefix());
    }
}
