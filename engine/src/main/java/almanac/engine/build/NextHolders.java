package almanac.engine.build;

import static java.util.Objects.requireNonNull;

import almanac.engine.catalog.Placement;
import almanac.engine.catalog.Sharding;
import almanac.engine.catalog.Transaction;
import almanac.engine.catalog.Versioned;
import almanac.engine.copy.Capacity;
import almanac.engine.core.ErrorCode;
import almanac.engine.core.Role;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.tenant.Crowding;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Chooses how many shards a table's next file has, and who holds them. The choice goes into the table's placement before any
 * file is staged, so all of an upload's builders find the same. Tasks only.
 */
public record NextHolders(Node node, TableName table) {
    private static final int ATTEMPTS = 5;

    /** For a serving node that is silent, and may have room. All count as down while they lack the pointer service. */
    private static final long SILENT_MILLIS = 30_000;

    private static final long PAUSE_MILLIS = 1000;

    /** The number of shards for a file of which a whole copy takes about so many bytes. They have holders when it returns. */
    public int choose(long bytes) {
        Placement placement = node.placement(table);
        Integer set = placement.shards();
        int count = set != null
                ? set
                : AutoShards.count(
                        placement, bytes, takers().size(), () -> capacities().values());
        prepare(count, bytes);
        return count;
    }

    /** The number for a file that has been staged as it arrived. It may still need {@link #prepare}. */
    public int settle(long bytes) {
        Placement placement = node.placement(table);
        Integer set = placement.shards();
        return set != null
                ? set
                : AutoShards.atTheEnd(
                        placement, bytes, takers().size(), () -> capacities().values());
    }

    /** Gives holders to the shards of a file whose number is settled, unless they have some. */
    public void prepare(int count, long bytes) {
        if (node.placement(table).chosenFor(count) != null) {
            return;
        }
        Map<String, Capacity> capacities = capacities();
        List<String> nodes = emptiestFirst(capacities);
        int copies = node.placement(table).copies();
        UnaryOperator<String> zoneOf = node.members()::zoneOf;
        long shardBytes = Math.max(1, bytes / count);
        Sharding fitting = Sharding.deal(
                count,
                copies,
                nodes,
                zoneOf,
                id -> requireNonNull(capacities.get(id)).freeBytes() / shardBytes);
        // The size is only a guess, and room may yet come free.
        Sharding dealt = fitting.shards().contains(List.of())
                ? Sharding.deal(count, copies, nodes, zoneOf, _ -> count)
                : fitting;
        if (!nodes.isEmpty()) {
            change(placement -> placement.chosenFor(count) != null
                    ? placement
                    : placement.with(Placement.withRemoteHolders(dealt, node.members(), node.catalog(), table)));
        }
    }

    /**
     * For a file that some holders had no room for. Each of their shards gets another holder that has, if there is one, and the
     * balancer later takes the full ones away.
     *
     * @param full every node that has been found too full for this file
     * @return whether there are new holders, which should fetch the file
     * @throws almanac.engine.core.AlmanacException {@code STORAGE_FULL} if a shard fits on no node, or
     *     {@code UNAVAILABLE} if it may fit on one that stays silent
     */
    public boolean replace(Set<String> full, int count, long bytes) {
        long endMillis = node.nowMillis() + SILENT_MILLIS;
        while (true) {
            List<String> silent = node.members().with(Role.SERVE).stream()
                    .filter(id -> !node.members().isLive(id)
                            && !node.members().sides().isRemote(id))
                    .collect(Collectors.toCollection(ArrayList::new));
            silent.addAll(takers());
            Map<String, Capacity> capacities = capacities();
            silent.removeAll(capacities.keySet());
            Sharding was = node.placement(table).sharding(count);
            Sharding moved = besideFull(was, full, bytes, capacities);
            if (moved != null) {
                change(now -> !moved.equals(was) && now.sharding(count).equals(was) ? now.with(moved) : now);
                return !node.placement(table).sharding(count).equals(was);
            }
            String lack = " have no room for this file, of which a copy takes " + Math.ceilDiv(bytes, 1 << 20)
                    + " MiB beside the table's present one. ";
            if (full.containsAll(silent)) {
                throw ErrorCode.STORAGE_FULL.because(
                        "The serving nodes" + lack + "Nothing was saved. Drop tables, or add space or serving nodes.");
            }
            if (node.nowMillis() >= endMillis) {
                throw ErrorCode.UNAVAILABLE.because("The serving nodes that answer" + lack + "These don't answer: "
                        + String.join(", ", silent) + ". Try again once they are back, or have been removed.");
            }
            node.scheduler().sleep(PAUSE_MILLIS);
        }
    }

    /** Null if a shard fits on no node that answers. */
    private @Nullable Sharding besideFull(
            Sharding was, Set<String> full, long bytes, Map<String, Capacity> capacities) {
        Placement placement = node.placement(table);
        int count = was.count();
        Sharding next = was;
        long shardBytes = Math.max(1, bytes / count);
        Map<String, Long> free = new HashMap<>();
        // A node that gets another shard writes all of its shards anew.
        capacities.forEach((id, capacity) -> free.put(
                id,
                full.contains(id)
                        ? 0
                        : capacity.freeBytes() - shardBytes * was.shardsOf(id).size()));
        for (int shard = 0; shard < count; shard++) {
            List<String> holders = new ArrayList<>(was.holdersOf(shard));
            List<String> sound = new ArrayList<>(holders);
            if (!sound.removeAll(full)) {
                continue;
            }
            sound.removeIf(
                    id -> !node.members().isLive(id) || node.members().sides().isRemote(id));
            while (sound.size() < placement.copies()) {
                String taker = capacities.keySet().stream()
                        .filter(id -> !holders.contains(id) && free.getOrDefault(id, 0L) >= shardBytes)
                        .min(Comparator.comparingLong((String id) -> inZoneOf(id, sound))
                                .thenComparingLong(id -> -free.getOrDefault(id, 0L)))
                        .orElse(null);
                if (taker == null) {
                    break;
                }
                free.merge(taker, -shardBytes, Long::sum);
                holders.add(taker);
                sound.add(taker);
            }
            if (sound.isEmpty()) {
                return null;
            }
            next = next.with(shard, holders);
        }
        return next;
    }

    private long inZoneOf(String id, List<String> nodes) {
        return nodes.stream()
                .map(node.members()::zoneOf)
                .filter(node.members().zoneOf(id)::equals)
                .count();
    }

    private List<String> takers() {
        List<String> nodes = Placement.takers(node.members(), node.catalog(), table);
        nodes.removeIf(
                id -> Crowding.isFull(node, id) && !node.holders().all(table).contains(id));
        return nodes;
    }

    private Map<String, Capacity> capacities() {
        return Capacity.of(takers(), node.scheduler(), node.calls());
    }

    /** By tenths of their memory, so that uploads that start together don't all choose the same among nodes that are alike. */
    private static List<String> emptiestFirst(Map<String, Capacity> capacities) {
        return capacities.entrySet().stream()
                .sorted(Comparator.comparingLong(node -> 10
                        * node.getValue().heldBytes()
                        / Math.max(1, node.getValue().memoryBytes())))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** It is only a plan: the swap that brings the file in gives holders to shards that have none. */
    private void change(UnaryOperator<Placement> change) {
        for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
            Versioned<Placement> record = node.catalog().read(Placement.FAMILY, table.toString());
            Placement next = record.value() == null ? null : change.apply(record.get());
            if (next == null
                    || next.equals(record.value())
                    || node.catalog().swap(new Transaction().replace(record, next))) {
                return;
            }
        }
    }
}
