package almanac.engine.place;

import almanac.engine.copy.Capacity;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** The serving nodes' disks and memory, as one plan uses them up. A node that hasn't said what it has counts as like the others. */
final class Rooms {
    /** Memory that is free goes up and down, and nodes that are alike mustn't trade copies for that. */
    private static final double MEMORY_STEP = Math.log(2);

    private static final double MOST_STEPS = 3;

    private final Map<String, Long> freeBytes = new HashMap<>();
    private final Map<String, Double> scales = new HashMap<>();
    private final Map<String, Set<String>> stuck = new HashMap<>();

    Rooms(Map<String, Capacity> capacities) {
        long usualMemory = capacities.values().stream()
                .mapToLong(Capacity::memoryBytes)
                .sorted()
                .skip(capacities.size() / 2)
                .findFirst()
                .orElse(0);
        capacities.forEach((node, capacity) -> {
            freeBytes.put(node, capacity.freeBytes());
            stuck.put(node, Set.copyOf(capacity.stuck()));
            double ratio = (double) Math.max(1, usualMemory) / Math.max(1, capacity.memoryBytes());
            double steps = Math.clamp(Math.rint(Math.log(ratio) / MEMORY_STEP), -MOST_STEPS, MOST_STEPS);
            scales.put(node, Math.exp(steps * MEMORY_STEP));
        });
    }

    boolean fits(String node, long bytes) {
        return bytes < freeBytes.getOrDefault(node, Long.MAX_VALUE);
    }

    void take(String node, long bytes) {
        freeBytes.computeIfPresent(node, (_, free) -> free - bytes);
    }

    /** What so many bytes on this node are like on a usual one. */
    long weigh(String node, long bytes) {
        return Math.round(bytes * scales.getOrDefault(node, 1.0));
    }

    /** Whether the node has said that it can't load the table of this piece. */
    boolean isStuck(String node, String piece) {
        Set<String> tables = stuck.getOrDefault(node, Set.of());
        return !tables.isEmpty() && tables.contains(TableMoves.tableOf(piece));
    }
}
