package almanac.engine.place;

import static java.util.Objects.requireNonNull;

import almanac.engine.catalog.Draining;
import almanac.engine.catalog.Placement;
import almanac.engine.catalog.Pointer;
import almanac.engine.catalog.Restarting;
import almanac.engine.catalog.Transaction;
import almanac.engine.catalog.Versioned;
import almanac.engine.clean.Cleaner;
import almanac.engine.copy.Census;
import almanac.engine.copy.Traffic;
import almanac.engine.core.Role;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.port.PointerStore;
import almanac.engine.task.Tasks;
import almanac.engine.tenant.Crowding;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps copies where they should be: off draining and lost nodes, spread over zones, more of them for hot tables, and level in bytes. A
 * live holder goes only once all that stay have caught up.
 */
public final class Balancer {
    private static final int TABLES_PER_ROUND = 10_000;
    private static final int AT_ONCE = 32;
    private static final long ASK_MILLIS = 1000;

    /** Planning goes over every table. Their sizes drift slowly, so for those alone it is done only once in so many rounds. */
    private static final int MOST_SKIPPED_ROUNDS = 11;

    /** What a plan depends on, but for the tables' sizes. */
    private record Grounds(
            long placements,
            PointerStore.Condition restarting,
            List<String> usable,
            List<Server> servers,
            Map<String, Long> traffic) {}

    private record Server(String id, String zone, boolean isLive, boolean isFull) {}

    private final Node node;
    private final Cleaner cleaner;
    private final Map<String, Long> downSinceMillis = new HashMap<>();
    private final Map<String, Long> peaks = new HashMap<>();
    /** Those of the last plan, if it was empty. */
    private @Nullable Grounds settledOn;

    private int skippedRounds;

    public Balancer(Node node, Cleaner cleaner) {
        this.node = node;
        this.cleaner = cleaner;
    }

    public void start() {
        Tasks.repeat(node.scheduler(), "balance", Math.min(5000, node.settings().cleaningMillis()), () -> {
            List<String> usable = usableNodes();
            if (cleaner.isOnDuty() && node.catalog().isFollowing()) {
                round(usable);
            }
        });
    }

    private List<String> usableNodes() {
        List<String> usable = new ArrayList<>(node.members().with(Role.SERVE));
        usable.removeIf(server -> Draining.includes(node.catalog(), server));
        for (String server : node.members().with(Role.SERVE)) {
            if (node.members().isLive(server)) {
                downSinceMillis.remove(server);
            } else {
                downSinceMillis.putIfAbsent(server, node.nowMillis());
            }
            long downMillis = node.nowMillis() - downSinceMillis.getOrDefault(server, node.nowMillis());
            // With nowhere else to put its copies, a node isn't given up.
            if (downMillis > node.settings().lostNodeMillis() && usable.size() > Placement.DEFAULT.copies()) {
                usable.remove(server);
            }
        }
        return usable;
    }

    private void round(List<String> usable) {
        Map<String, Long> traffic = traffic(usable);
        Grounds grounds = new Grounds(
                node.catalog().placements().changes(),
                node.catalog().read(Restarting.FAMILY, "").unchanged(),
                usable,
                node.members().with(Role.SERVE).stream()
                        .map(id -> new Server(
                                id, node.members().zoneOf(id), node.members().isLive(id), Crowding.isFull(node, id)))
                        .toList(),
                traffic);
        if (grounds.equals(settledOn) && skippedRounds++ < MOST_SKIPPED_ROUNDS) {
            return;
        }
        skippedRounds = 0;
        ToLongFunction<String> bytes = cleaner.tableBytes();
        Map<String, Versioned<Placement>> records = new HashMap<>();
        Map<String, List<String>> plan = node.compute(() -> {
            List<Moves.Held> tables = new ArrayList<>();
            for (Versioned<Placement> record : node.catalog().list(Placement.FAMILY, "")) {
                String table = record.name();
                records.put(table, record);
                tables.add(new Moves.Held(
                        table,
                        record.get()
                                .withAtLeast(Restarting.leastCopies(
                                        node.catalog(), record.get().holders())),
                        bytes.applyAsLong(table),
                        traffic.getOrDefault(table, 0L)));
            }
            return Moves.plan(
                    tables,
                    usable,
                    node.members()::isLive,
                    server -> Crowding.isFull(node, server),
                    node.members()::zoneOf,
                    TABLES_PER_ROUND);
        });
        settledOn = plan.isEmpty() ? grounds : null;
        List<Map.Entry<String, List<String>>> moves = List.copyOf(plan.entrySet());
        Tasks.forEach(
                node.scheduler(),
                moves.size(),
                AT_ONCE,
                index -> node.scheduler()
                        .troubles()
                        .attempt(
                                "move a copy",
                                moves.get(index).getKey(),
                                () -> move(
                                        requireNonNull(
                                                records.get(moves.get(index).getKey())),
                                        moves.get(index).getValue(),
                                        grounds)));
    }

    /** A copy that was spare may be needed once a rolling restart has gone on to the next node. */
    private void move(Versioned<Placement> record, List<String> holders, Grounds grounds) {
        Placement was = record.get();
        if (!losesACopy(was.holders(), holders) || haveCaughtUp(TableName.parse(record.name()), holders)) {
            node.catalog().swap(new Transaction().require(grounds.restarting()).replace(record, was.heldBy(holders)));
        }
    }

    /** A dead node that the operator drains serves nothing, so it needn't wait for a successor that may never load. */
    private boolean losesACopy(List<String> before, List<String> after) {
        return before.stream()
                .filter(holder -> !after.contains(holder))
                .anyMatch(holder -> node.members().isLive(holder) || !Draining.includes(node.catalog(), holder));
    }

    private boolean haveCaughtUp(TableName table, List<String> holders) {
        Pointer pointer = node.pointer(table).value();
        if (pointer == null || !pointer.exists()) {
            return true;
        }
        Census.Ask ask = new Census.Ask(table, pointer.version(), 100, Census.Depth.VERSION);
        return holders.stream()
                .allMatch(holder -> node.members().isLive(holder)
                        && node.members().call(holder, ask, ASK_MILLIS).version() >= pointer.version());
    }

    /** Keys a second for each busy table, over all its copies. A peak fades over minutes, so that bursts move nothing. */
    private Map<String, Long> traffic(List<String> servers) {
        List<CompletableFuture<Traffic.Report>> asked = servers.stream()
                .map(server -> node.calls().send(server, new Traffic.Ask(), ASK_MILLIS))
                .toList();
        Map<String, Long> total = new HashMap<>();
        for (CompletableFuture<Traffic.Report> answer : asked) {
            node.await(answer.exceptionally(_ -> new Traffic.Report(Map.of())))
                    .keysPerSecond()
                    .forEach((table, keys) -> total.merge(table, keys, Long::sum));
        }
        peaks.replaceAll((_, peak) -> peak - Math.ceilDiv(peak, 50));
        peaks.values().removeIf(peak -> peak < Traffic.BUSY_KEYS_PER_SECOND);
        total.forEach((table, keys) -> peaks.merge(table, keys, Math::max));
        return Map.copyOf(peaks);
    }
}
