package almanac.engine.build;

import almanac.engine.catalog.Placement;
import almanac.engine.catalog.Sharding;
import almanac.engine.copy.Capacity;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;

/**
 * The rule of {@code auto}. Each further node that a lookup asks costs about as much as the lookup did, so a file gets no more
 * shards than it gains from. See journal/shard-lookups.md.
 */
final class AutoShards {
    /** A holder fetches and indexes this much in about a second. A file of up to twice as much stays whole. */
    private static final long SHARD_BYTES = 512 << 20;

    private static final int MOST_SHARDS = 256;

    /** A smaller file stays whole, whatever the nodes have. */
    private static final long SMALL_BYTES = 32 << 20;

    /** A node's part of one file takes at most this part of its memory, since its successor and other tables need some too. */
    private static final int PART_OF_MEMORY = 4;

    /** How much more than an even share the fullest node may get. Finer shards would spread a lookup over more nodes. */
    private static final double UNEVEN = 1.3;

    private AutoShards() {}

    /** @param bytes of a whole copy */
    static int count(Placement placement, long bytes, int nodes, Supplier<Collection<Capacity>> capacities) {
        return count(placement, bytes, nodes, capacities, SHARD_BYTES);
    }

    /**
     * For a file that has all arrived. New holders would have to fetch it now, while the upload waits. So it stays with those that
     * have staged it, if they have the room and get no more than twice their due.
     */
    static int atTheEnd(Placement placement, long bytes, int nodes, Supplier<Collection<Capacity>> capacities) {
        int best = count(placement, bytes, nodes, capacities);
        if (placement.chosenFor(best) != null) {
            return best;
        }
        int bearable = count(placement, bytes, nodes, capacities, 2 * SHARD_BYTES);
        return placement.chosenFor(bearable) != null ? bearable : best;
    }

    private static int count(
            Placement placement, long bytes, int nodes, Supplier<Collection<Capacity>> capacities, long shardBytes) {
        int copies = placement.copies();
        List<Integer> had = placement.allShardings().stream()
                .map(Sharding::count)
                .filter(count -> count > 1)
                .toList();
        // A file that is near a limit, or of which only a part has come, mustn't change its shards back and forth.
        long weight = had.isEmpty() ? bytes : 2 * bytes;
        if (weight <= SMALL_BYTES) {
            return 1;
        }
        if (nodes <= copies) {
            // Every node gets all of it either way, and those that are away may return.
            return placement.present().count();
        }
        long room = roomOnSome(copies, capacities.get());
        if (weight <= Math.min(room, 2 * shardBytes)) {
            return 1;
        }
        long part = Math.min(room, shardBytes);
        int least = enough(bytes * 2 / 3, part, copies, nodes);
        int most = 2 * enough(2 * bytes, part, copies, nodes);
        return had.stream()
                .filter(count -> count >= least && count <= most)
                .max(Comparator.naturalOrder())
                .orElse(enough(bytes, part, copies, nodes));
    }

    /** The fewest shards that leave no node more than such a part of the file, unless more would hardly make it less. */
    private static int enough(long bytes, long partBytes, int copies, int nodes) {
        int count = 2;
        while (count < MOST_SHARDS
                && bytes / count * Math.ceilDiv(count * copies, nodes) > partBytes
                && !isEven(count, copies, nodes)) {
            count *= 2;
        }
        return count;
    }

    /** Whether so many shards use the nodes about as well as more would. */
    private static boolean isEven(int count, int copies, int nodes) {
        int most = Math.ceilDiv(count * copies, nodes);
        return most < count && (double) most * nodes <= UNEVEN * count * copies;
    }

    /** What each of the best so many nodes has room for. */
    private static long roomOnSome(int nodes, Collection<Capacity> capacities) {
        return capacities.stream()
                .map(node -> Math.min(node.freeBytes(), node.memoryBytes() / PART_OF_MEMORY))
                .sorted(Comparator.reverseOrder())
                .limit(nodes)
                .min(Comparator.naturalOrder())
                .orElse(Long.MAX_VALUE);
    }
}
