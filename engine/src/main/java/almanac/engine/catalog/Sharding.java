package almanac.engine.catalog;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The holders of each shard, for a file that has so many shards. */
public record Sharding(List<List<String>> shards) {
    public static Sharding whole(List<String> holders) {
        return new Sharding(List.of(holders));
    }

    /**
     * Deals shards out evenly, with each one's copies in different zones as far as there are any. A node gets neighbouring shards,
     * so that few nodes together have all. Where that costs no evenness, nodes form teams that hold the very same shards. A shard gets fewer holders, or none, if the nodes have no room.
     *
     * @param nodes the first are preferred
     * @param room how many of these shards a node can take
     */
    public static Sharding deal(
            int count, int copies, List<String> nodes, UnaryOperator<String> zoneOf, ToLongFunction<String> room) {
        List<List<String>> shards = new ArrayList<>();
        IntStream.range(0, count).forEach(_ -> shards.add(new ArrayList<>()));
        int fair = Math.ceilDiv(count * copies, Math.max(1, nodes.size()));
        Map<String, Integer> held = new HashMap<>();
        ToLongFunction<String> shardsOn = node -> held.getOrDefault(node, 0);
        int teams = nodes.size() / copies;
        boolean isInTeams = teams > 0 && Math.ceilDiv(count, teams) <= fair;
        String last = "";
        for (int copy = 0; copy < Math.min(copies, nodes.size()); copy++) {
            for (int shard = 0; shard < count; shard++) {
                List<String> holders = shards.get(shard);
                boolean goesOn = isInTeams
                        ? shard > 0 && shard * teams / count == (shard - 1) * teams / count
                        : shardsOn.applyAsLong(last) < fair;
                String before = goesOn ? last : "";
                last = nodes.stream()
                        .filter(node -> !holders.contains(node) && shardsOn.applyAsLong(node) < room.applyAsLong(node))
                        .min(Comparator.comparingLong((String node) -> holders.stream()
                                        .map(zoneOf)
                                        .filter(zoneOf.apply(node)::equals)
                                        .count())
                                .thenComparing(node -> !node.equals(before))
                                .thenComparingLong(shardsOn))
                        .orElse("");
                if (!last.isEmpty()) {
                    holders.add(last);
                    held.merge(last, 1, Integer::sum);
                }
            }
        }
        return new Sharding(shards.stream().map(List::copyOf).toList());
    }

    /** Shards that have the same holders, so that one call to any of those serves them all. */
    public record Team(List<String> holders, List<Integer> shards) {}

    public List<Team> teams() {
        Map<Set<String>, List<Integer>> byHolders = new LinkedHashMap<>();
        IntStream.range(0, count())
                .forEach(shard -> byHolders
                        .computeIfAbsent(Set.copyOf(holdersOf(shard)), _ -> new ArrayList<>())
                        .add(shard));
        return byHolders.values().stream()
                .map(alike -> new Team(holdersOf(alike.getFirst()), alike))
                .toList();
    }

    public int count() {
        return shards.size();
    }

    public List<String> holdersOf(int shard) {
        return shards.get(shard);
    }

    /** Those that hold any shard. */
    public List<String> holders() {
        return count() == 1
                ? shards.getFirst()
                : shards.stream().flatMap(List::stream).distinct().toList();
    }

    public List<Integer> shardsOf(String node) {
        return IntStream.range(0, count())
                .filter(shard -> holdersOf(shard).contains(node))
                .boxed()
                .toList();
    }

    /** Whether most holders of every shard pass the test. */
    public boolean isTrueOfMost(Predicate<String> test) {
        return shards.stream()
                .allMatch(holders -> 2 * holders.stream().filter(test).count() > holders.size());
    }

    public Sharding with(int shard, List<String> holders) {
        List<List<String>> next = new ArrayList<>(shards);
        next.set(shard, List.copyOf(holders));
        return new Sharding(List.copyOf(next));
    }

    /** With only some of its holders, such as those of one side. */
    public Sharding among(Predicate<String> isKept) {
        return new Sharding(shards.stream()
                .map(holders -> holders.stream().filter(isKept).toList())
                .toList());
    }

    /** With the holders of {@code part} in place of those {@linkplain #among among} some nodes. A shard whose holders stay keeps their order. */
    public Sharding replacing(Predicate<String> isReplaced, Sharding part) {
        List<List<String>> next = new ArrayList<>(shards);
        for (int shard = 0; shard < count(); shard++) {
            List<String> holders = holdersOf(shard);
            if (!holders.stream().filter(isReplaced).toList().equals(part.holdersOf(shard))) {
                next.set(
                        shard,
                        Stream.concat(holders.stream().filter(isReplaced.negate()), part.holdersOf(shard).stream())
                                .distinct()
                                .toList());
            }
        }
        return new Sharding(List.copyOf(next));
    }

    /** For another number of shards. Each goes to all that hold any of its keys. */
    Sharding resized(int to) {
        return new Sharding(IntStream.range(0, to)
                .mapToObj(shard -> new Sharding(
                                shards.subList(shard * count() / to, Math.ceilDiv((shard + 1) * count(), to)))
                        .holders())
                .toList());
    }
}
