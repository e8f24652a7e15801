package almanac.server.node;

import almanac.engine.catalog.Placement;
import almanac.engine.cluster.Call;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Which tables one loss would leave without a copy.
 *
 * @param lastHolders the nodes that hold a table of which no other node has a ready copy
 * @param tablesOnlyIn for each zone, how many tables have no ready copy outside it
 */
record Exposure(Set<String> lastHolders, Map<String, Long> tablesOnlyIn) {
    /** A node that names this many tables as loading may have more, so none of its copies count. */
    static final int MOST_LOADING = 1000;

    /** For a node with the whole map. It names each node that is ready, with the tables that it has yet to load. */
    @JsonTypeName("exposure")
    record Ask(Map<String, Set<String>> loading) implements Call<Exposure> {
        @Override
        public Class<Exposure> replyType() {
            return Exposure.class;
        }
    }

    /** It goes over every table's placement, so it is heavy work. */
    static Exposure of(Node node, Map<String, Set<String>> loading) {
        Exposure exposure = new Exposure(new HashSet<>(), new HashMap<>());
        node.catalog().stream(Placement.FAMILY, "", "")
                .filter(placement -> node.hasTable(TableName.parse(placement.name())))
                .forEach(placement ->
                        exposure.count(placement.name(), placement.get().holders(), loading, node.members()::zoneOf));
        return exposure;
    }

    void count(String table, List<String> holders, Map<String, Set<String>> loading, UnaryOperator<String> zoneOf) {
        List<String> answering = holders.stream()
                .filter(holder -> hasCopy(loading.get(holder), table))
                .toList();
        List<String> last = answering.isEmpty() ? holders : answering;
        if (answering.size() < 2) {
            lastHolders.addAll(last);
        }
        List<String> zones = last.stream().map(zoneOf).distinct().toList();
        if (zones.size() == 1) {
            tablesOnlyIn.merge(zones.getFirst(), 1L, Long::sum);
        }
    }

    private static boolean hasCopy(@Nullable Set<String> loading, String table) {
        return loading != null && loading.size() < MOST_LOADING && !loading.contains(table);
    }
}
