package almanac.server.store;

import almanac.engine.cluster.Zones;
import almanac.engine.core.Role;
import almanac.engine.port.StoreNodes;
import almanac.server.config.ClusterConfig;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Which store nodes hold an object, by rendezvous hashing and in different zones, and how many of them make a majority. */
final class Placement {
    private static final Hasher64 HASH = Hashing.komihash5_0();

    private final List<Replica> nodes;
    private final List<String> ids;
    private final long[] seeds;
    private final boolean hasZones;
    private volatile StoreNodes.OtherLists others = StoreNodes.OtherLists.NONE;

    Placement(ClusterConfig cluster) {
        nodes = cluster.with(Role.STORE).stream().map(Replica::new).toList();
        if (nodes.isEmpty()
                || nodes.stream()
                        .anyMatch(each ->
                                each.node().storePort() == null || each.node().bulkPort() == null)) {
            throw new IllegalArgumentException("cluster.json needs store nodes, each with store_port and bulk_port");
        }
        ids = cluster.storeList();
        hasZones = nodes.stream().anyMatch(each -> each.node().zone() != null);
        seeds = nodes.stream()
                .mapToLong(each -> HASH.hashCharsToLong(each.node().id()))
                .toArray();
    }

    List<Replica> nodes() {
        return nodes;
    }

    boolean has(String id) {
        return nodes.stream().anyMatch(each -> each.node().id().equals(id));
    }

    Replica node(String id) {
        return nodes.stream()
                .filter(each -> each.node().id().equals(id))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(id + " is not a store node here"));
    }

    /** Every node, in the object's order of preference. The first {@link #replicas} are to hold it. */
    List<Replica> ranked(String name) {
        long hash = HASH.hashCharsToLong(name);
        long[] scores = new long[seeds.length];
        Replica[] ranked = new Replica[seeds.length];
        for (int node = 0; node < seeds.length; node++) {
            long score = HASH.hashLongLongToLong(hash, seeds[node]);
            int place = node;
            for (; place > 0 && scores[place - 1] < score; place--) {
                scores[place] = scores[place - 1];
                ranked[place] = ranked[place - 1];
            }
            scores[place] = score;
            ranked[place] = nodes.get(node);
        }
        List<Replica> byScore = Arrays.asList(ranked);
        return hasZones ? Zones.spread(byScore, each -> each.node().zoneOrNone()) : byScore;
    }

    List<Replica> holders(String name) {
        return ranked(name).subList(0, replicas());
    }

    int replicas() {
        return Math.min(StoreNodes.MAX_REPLICAS, nodes.size());
    }

    int majority() {
        return StoreNodes.majority(nodes.size());
    }

    /** So many of an object's holders lack it only if no majority saved it. */
    int provesMissing() {
        return replicas() - majority() + 1;
    }

    /** Whether every object has a majority of holders that pass the test. */
    boolean hasMajorities(Predicate<Replica> test) {
        return nodes.stream().allMatch(test)
                || StoreNodes.mostReplicasOutside(
                                nodes.stream()
                                        .filter(test)
                                        .map(each -> each.node().id())
                                        .collect(Collectors.toSet()),
                                ids)
                        < provesMissing();
    }

    /** Whether the nodes include a member of every majority, of this list and of any other that is in use. */
    boolean isCoveredBy(Set<String> answered) {
        return StoreNodes.covers(answered, ids) && others.areCoveredBy(answered);
    }

    List<String> ids() {
        return ids;
    }

    StoreNodes.OtherLists others() {
        return others;
    }

    void heed(StoreNodes.OtherLists lists) {
        others = lists;
    }
}
