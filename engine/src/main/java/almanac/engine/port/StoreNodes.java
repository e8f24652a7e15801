package almanac.engine.port;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The nodes behind a replicated {@link ObjectStore}, and the arithmetic of their lists. Any thread. */
public interface StoreNodes {
    int MAX_REPLICAS = 3;

    String IN_ZONE = " in zone ";

    /** How many nodes of a list have saved each object that was put under it. */
    static int majority(int listSize) {
        return Math.min(MAX_REPLICAS, listSize) / 2 + 1;
    }

    /** How a list names a node. Its zone decides which objects it holds, so a change of zones makes another list. */
    static String entry(String id, String zone) {
        return zone.isEmpty() ? id : id + IN_ZONE + zone;
    }

    static String idOf(String entry) {
        return entry.split(IN_ZONE, 2)[0];
    }

    static String zoneOf(String entry) {
        return entry.contains(IN_ZONE) ? entry.split(IN_ZONE, 2)[1] : "";
    }

    /** Whether the nodes, by id, include a holder of every object that was put under the list. */
    static boolean covers(Set<String> nodes, List<String> list) {
        return mostReplicasOutside(nodes, list) < majority(list.size());
    }

    /** Whether the nodes, by id, include a majority of every object's holders under the list. */
    static boolean haveMajorities(Set<String> nodes, List<String> list) {
        return mostReplicasOutside(nodes, list) <= Math.min(MAX_REPLICAS, list.size()) - majority(list.size());
    }

    /** Of any one object. With enough zones, each replica is in another. */
    static long mostReplicasOutside(Set<String> nodes, List<String> list) {
        List<String> outside =
                list.stream().filter(entry -> !nodes.contains(idOf(entry))).toList();
        return outside.size() > 1 && zonesAmong(list) >= MAX_REPLICAS ? zonesAmong(outside) : outside.size();
    }

    private static long zonesAmong(List<String> entries) {
        return entries.stream().map(StoreNodes::zoneOf).distinct().count();
    }

    /**
     * For each node of the list, by id: it has its share of all that the others held this long before it answered. Fails with {@code
     * UNAVAILABLE} unless all the {@linkplain StoreEpoch#sources sources} refuse the puts of earlier epochs.
     */
    CompletableFuture<Map<String, Long>> repairLags(StoreEpoch epoch);

    /** The longest of those. */
    default CompletableFuture<Long> repairLagMillis(StoreEpoch epoch) {
        return repairLags(epoch).thenApply(lags -> lags.values().stream().reduce(0L, Math::max));
    }

    /** What that lag reaches between two repairs, while nothing holds them up. */
    long usualLagMillis();
}
