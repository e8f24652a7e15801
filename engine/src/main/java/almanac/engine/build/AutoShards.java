package almanac.engine.build;

import almanac.engine.catalog.Placement;
import almanac.engine.catalog.Sharding;
import almanac.engine.copy.Capacity;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** The rule of {@code auto}: shards cost each lookup a hop, so only a file that gains much gets them. See journal/shard-lookups.md. */
final class AutoShards {
    /** From here on, the holders' links and cores take seconds over a whole copy. */
    static final long LARGE_BYTES = 1L << 30;

    private static final int MOST_SHARDS = 256;

    /** A smaller file may stay whole, whatever the nodes have. */
    private static final long SMALL_BYTES = 32 << 20;

    /** A whole copy and its successor may take this part of a node's memory. */
    private static final int PART_OF_MEMORY = 4;

    /** How much more than an even share the fullest node may get. Finer shards would spread a lookup over more nodes. */
    private static final double UNEVEN = 1.3;

    private AutoShards() {}

    /** @param bytes of a whole copy */
    static int count(Placement placement, long bytes, int nodes, Supplier<Map<String, Capacity>> capacities) {
        int copies = placement.copies();
        // A file that is near the limit, or of which only a part has come, mustn't change its shards back and forth.
        int had = placement.allShardings().stream()
                .mapToInt(Sharding::count)
                .filter(count -> count > 1)
                .reduce(1, (_, later) -> later);
        long weight = had > 1 ? 2 * bytes : bytes;
        if (weight <= SMALL_BYTES || (had == 1 && nodes <= copies)) {
            return 1;
        }
        if (weight < LARGE_BYTES && fitsWhole(weight, copies, capacities.get())) {
            return 1;
        }
        if (had > 1 && isEven(had, copies, nodes, UNEVEN * UNEVEN)) {
            return had;
        }
        int count = 2;
        while (count < MOST_SHARDS && !isEven(count, copies, nodes, UNEVEN)) {
            count *= 2;
        }
        return count;
    }

    private static boolean isEven(int count, int copies, int nodes, double uneven) {
        int takers = Math.max(nodes, copies);
        int most = Math.ceilDiv(count * copies, takers);
        return (double) most * takers <= uneven * count * copies && (most < count || takers == copies);
    }

    private static boolean fitsWhole(long bytes, int copies, Map<String, Capacity> capacities) {
        List<Long> rooms = capacities.values().stream()
                .map(node -> Math.min(node.freeBytes(), node.memoryBytes() / PART_OF_MEMORY))
                .sorted(Comparator.reverseOrder())
                .toList();
        return rooms.isEmpty() || bytes <= rooms.get(Math.min(copies, rooms.size()) - 1);
    }
}
