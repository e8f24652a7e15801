package almanac.server.node;

import almanac.engine.catalog.Placement;
import almanac.engine.catalog.Placements;
import almanac.engine.catalog.Sharding;
import almanac.engine.cluster.Call;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which tables one loss would leave without a copy.
 *
 * @param lastHolders the nodes that hold a table, or a shard, of which no other node has a ready copy, or none of the other holders on their side
 * @param tablesOnlyIn for each zone, how many tables have a shard with no ready copy outside it
 */
record Exposure(Set<String> lastHolders, Map<String, Long> tablesOnlyIn) {
    /** A node that names this many tables as loading may have more, so none of its copies count. */
    static final int MOST_LOADING = 1000;

    /** For a node with the whole map. It names each node that is ready, with the tables that it has yet to load, and for each that serves, its mirror's revision then. */
    @JsonTypeName("exposure")
    record Ask(Map<String, Set<String>> loading, Map<String, Long> revisions) implements Call<Exposure> {
        @Override
        public Class<Exposure> replyType() {
            return Exposure.class;
        }

        /** A node's word covers no placement that it had yet to hear of. */
        Map<String, Set<String>> withThosePlacedSince(LongFunction<@Nullable List<String>> placedAfter) {
            Map<String, Set<String>> unsure = new HashMap<>(loading);
            revisions.forEach((holder, revision) -> unsure.computeIfPresent(holder, (_, tables) -> {
                List<String> placed = placedAfter.apply(revision);
                return placed == null
                        ? null
                        : Stream.concat(tables.stream(), placed.stream()).collect(Collectors.toSet());
            }));
            return unsure;
        }
    }

    /** Counts the tables of one placement together, apart from those that are loading. Tasks only. */
    static Exposure of(Node node, Ask ask) {
        // A holder that is further on may have given a copy up.
        ask.revisions().values().stream().max(Long::compare).ifPresent(node.catalog()::awaitRevision);
        Map<String, Set<String>> loading =
                ask.withThosePlacedSince(node.catalog().placements()::writtenAfter);
        List<Placements.Group> groups = node.catalog().placements().groups();
        Map<String, Placement> apart = new HashMap<>();
        loading.values().stream()
                .flatMap(Set::stream)
                .map(TableName::parse)
                .filter(node::hasTable)
                .forEach(table -> apart.put(table.toString(), node.placement(table)));
        return node.compute(() -> of(
                groups, apart, loading, node.members()::zoneOf, node.members().sides()::of));
    }

    static Exposure of(
            List<Placements.Group> groups,
            Map<String, Placement> apart,
            Map<String, Set<String>> loading,
            UnaryOperator<String> zoneOf,
            UnaryOperator<String> sideOf) {
        Exposure exposure = new Exposure(new HashSet<>(), new HashMap<>());
        Map<Sharding, Long> loaded = new HashMap<>();
        groups.forEach(group -> loaded.merge(group.placement().present(), (long) group.tables(), Long::sum));
        apart.forEach((table, placement) -> {
            loaded.merge(placement.present(), -1L, Long::sum);
            exposure.count(table, 1, placement.present(), loading, zoneOf, sideOf);
        });
        loaded.values().removeIf(tables -> tables <= 0);
        loaded.forEach((sharding, tables) -> exposure.count("", tables, sharding, loading, zoneOf, sideOf));
        return exposure;
    }

    void count(
            String table,
            long times,
            Sharding sharding,
            Map<String, Set<String>> loading,
            UnaryOperator<String> zoneOf,
            UnaryOperator<String> sideOf) {
        Set<String> onlyIn = new HashSet<>();
        for (List<String> holders : sharding.shards()) {
            List<String> answering = holders.stream()
                    .filter(holder -> hasCopy(loading.get(holder), table))
                    .toList();
            List<String> last = answering.isEmpty() ? holders : answering;
            if (answering.size() < 2) {
                lastHolders.addAll(last);
            }
            for (List<String> ofSide :
                    holders.stream().collect(Collectors.groupingBy(sideOf)).values()) {
                List<String> ready = ofSide.stream().filter(answering::contains).toList();
                if (ready.size() == 1 && ofSide.size() > 1) {
                    lastHolders.addAll(ready);
                }
            }
            List<String> zones = last.stream().map(zoneOf).distinct().toList();
            if (zones.size() == 1) {
                onlyIn.addAll(zones);
            }
        }
        onlyIn.forEach(zone -> tablesOnlyIn.merge(zone, times, Long::sum));
    }

    private static boolean hasCopy(@Nullable Set<String> loading, String table) {
        return loading != null && loading.size() < MOST_LOADING && !loading.contains(table);
    }
}
