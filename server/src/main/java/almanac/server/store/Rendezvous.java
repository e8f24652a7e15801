package almanac.server.store;

import almanac.engine.cluster.Zones;
import almanac.engine.port.StoreEpoch;
import almanac.engine.port.StoreNodes;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Ranks the nodes of one list for an object, by rendezvous hashing and in different zones. */
final class Rendezvous<T> {
    private static final Hasher64 HASH = Hashing.komihash5_0();

    private final List<T> nodes;
    private final long[] seeds;
    private final Map<T, String> zones = new HashMap<>();
    private final boolean hasZones;

    /** {@code byId} gives what stands for each node of the list. */
    Rendezvous(List<String> list, Function<String, T> byId) {
        nodes = StoreEpoch.idsIn(list).stream().map(byId).toList();
        seeds = StoreEpoch.idsIn(list).stream().mapToLong(HASH::hashCharsToLong).toArray();
        list.forEach(entry -> zones.put(byId.apply(StoreNodes.idOf(entry)), StoreNodes.zoneOf(entry)));
        hasZones = zones.values().stream().anyMatch(zone -> !zone.isEmpty());
    }

    List<T> ranked(String name) {
        long hash = HASH.hashCharsToLong(name);
        long[] scores = new long[seeds.length];
        List<T> ranked = new ArrayList<>(seeds.length);
        for (int node = 0; node < seeds.length; node++) {
            long score = HASH.hashLongLongToLong(hash, seeds[node]);
            int place = node;
            for (; place > 0 && scores[place - 1] < score; place--) {
                scores[place] = scores[place - 1];
            }
            scores[place] = score;
            ranked.add(place, nodes.get(node));
        }
        return hasZones ? Zones.spread(ranked, node -> zones.getOrDefault(node, "")) : ranked;
    }
}
