package almanac.engine.place;

import static java.util.Objects.requireNonNull;

import almanac.engine.catalog.Draining;
import almanac.engine.catalog.Placement;
import almanac.engine.catalog.Pointer;
import almanac.engine.catalog.Restarting;
import almanac.engine.catalog.Sharding;
import almanac.engine.catalog.Transaction;
import almanac.engine.catalog.Versioned;
import almanac.engine.clean.Cleaner;
import almanac.engine.copy.Capacity;
import almanac.engine.copy.Holdings;
import almanac.engine.copy.Traffic;
import almanac.engine.core.Role;
import almanac.engine.core.TableName;
import almanac.engine.node.Node;
import almanac.engine.port.PointerStore;
import almanac.engine.protocol.Upload;
import almanac.engine.protocol.UploadHead;
import almanac.engine.protocol.UploadPlan;
import almanac.engine.task.Tasks;
import almanac.engine.tenant.Crowding;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps copies where they should be: off draining and lost nodes and those that can't load them, spread over zones, more of them for hot tables, and level in bytes. A
 * live holder goes only once all that stay have caught up. Each {@linkplain Sides side} is planned apart from the others.
 */
public final class Balancer {
    private static final int TABLES_PER_ROUND = 10_000;
    private static final int AT_ONCE = 32;
    private static final long ASK_MILLIS = 1000;

    /** No command waits longer for one step. */
    private static final long ABANDONED_RESTART_MILLIS = 24 * 60 * 60 * 1000;

    /** Planning goes over every table. Their sizes drift slowly, so for those alone it is done only once in so many rounds. */
    private static final int MOST_SKIPPED_ROUNDS = 11;

    /** With many tables it is done less often, so that it takes the same share of a core. */
    private static final int TABLES_PER_SKIPPED_ROUND = 5000;

    /** What a plan depends on, but for the tables' sizes. */
    private record Grounds(
            long placements,
            PointerStore.Condition restarting,
            List<UsableNodes.Side> sides,
            List<Server> servers,
            Map<String, Map<String, Long>> trafficBySide) {}

    private record Server(String id, String zone, boolean isLive, boolean isFull, List<String> stuck) {}

    private final Node node;
    private final Cleaner cleaner;
    private final UsableNodes usableNodes;
    private final Map<String, Long> waitingSinceMillis = new HashMap<>();
    private final Map<String, Map<String, Long>> peaksBySide = new HashMap<>();
    /** Those of the last plan, if it was empty. */
    private @Nullable Grounds settledOn;

    private int skippedRounds;

    /** The generation of the {@link Restarting} record, and when this node first saw it. */
    private long restartGeneration;

    private long restartSeenMillis;

    public Balancer(Node node, Cleaner cleaner) {
        this.node = node;
        this.cleaner = cleaner;
        this.usableNodes = new UsableNodes(node);
    }

    public void start() {
        Tasks.repeat(node.scheduler(), "balance", Math.min(5000, node.settings().cleaningMillis()), () -> {
            List<UsableNodes.Side> sides = usableNodes.look();
            if (cleaner.isOnDuty() && node.catalog().isFollowing()) {
                endAbandonedRestart();
                round(sides);
            }
        });
    }

    /** An interrupted command, or a script's last {@code prepare-stop}, would leave the second copies for good. */
    private void endAbandonedRestart() {
        Versioned<Restarting> record = node.catalog().read(Restarting.FAMILY, "");
        if (record.generation() != restartGeneration) {
            restartGeneration = record.generation();
            restartSeenMillis = node.nowMillis();
        } else if (record.value() != null && node.nowMillis() - restartSeenMillis > ABANDONED_RESTART_MILLIS) {
            node.catalog().swap(new Transaction().replace(record, null));
        }
    }

    private void round(List<UsableNodes.Side> sides) {
        Map<String, Map<String, Long>> traffic = new HashMap<>();
        sides.forEach(side -> traffic.put(side.name(), traffic(side)));
        Map<String, Capacity> capacities = Capacity.of(
                sides.stream()
                        .flatMap(side -> side.usable().stream())
                        .filter(node.members()::isLive)
                        .toList(),
                node.scheduler(),
                node.calls());
        Grounds grounds = new Grounds(
                node.catalog().placements().changes(),
                node.catalog().read(Restarting.FAMILY, "").unchanged(),
                sides,
                node.members().with(Role.SERVE).stream()
                        .map(id -> new Server(
                                id,
                                node.members().zoneOf(id),
                                node.members().isLive(id),
                                Crowding.isFull(node, id),
                                capacities.containsKey(id)
                                        ? requireNonNull(capacities.get(id)).stuck()
                                        : List.of()))
                        .toList(),
                traffic);
        int mostSkipped =
                Math.max(MOST_SKIPPED_ROUNDS, node.catalog().placements().count() / TABLES_PER_SKIPPED_ROUND);
        if (grounds.equals(settledOn) && skippedRounds++ < mostSkipped) {
            return;
        }
        skippedRounds = 0;
        ToLongFunction<String> bytes = cleaner.tableBytes();
        Map<String, Versioned<Placement>> records = new HashMap<>();
        Set<String> uploading = UploadHead.all(node.catalog()).stream()
                .map(upload -> upload.table().toString())
                .collect(Collectors.toSet());
        Set<String> due = new LinkedHashSet<>();
        Map<String, Map<String, List<String>>> plans = node.compute(() -> {
            List<Versioned<Placement>> all = node.catalog().list(Placement.FAMILY, "");
            for (Versioned<Placement> record : all) {
                records.put(record.name(), record);
                if (record.get().shardings().size() > 1) {
                    due.add(record.name());
                }
            }
            Map<String, Map<String, List<String>>> bySide = new LinkedHashMap<>();
            for (UsableNodes.Side side : sides) {
                List<Moves.Held> pieces = new ArrayList<>();
                for (Versioned<Placement> record : all) {
                    String table = record.name();
                    pieces.addAll(new TableMoves(table, partOn(side, record.get(), sides))
                            .pieces(
                                    bytes.applyAsLong(table),
                                    requireNonNull(traffic.get(side.name())).getOrDefault(table, 0L),
                                    uploading.contains(table),
                                    side.usable(),
                                    holders -> Restarting.leastCopies(node.catalog(), holders)));
                }
                bySide.put(side.name(), plan(side, pieces, capacities));
            }
            return bySide;
        });
        plans.values().forEach(plan -> plan.keySet().forEach(piece -> due.add(TableMoves.tableOf(piece))));
        waitingSinceMillis.keySet().retainAll(due);
        settledOn = due.isEmpty() ? grounds : null;
        List<String> tables = List.copyOf(due);
        Tasks.forEach(
                node.scheduler(),
                tables.size(),
                AT_ONCE,
                index -> node.scheduler()
                        .troubles()
                        .attempt(
                                "move a copy",
                                tables.get(index),
                                () -> move(requireNonNull(records.get(tables.get(index))), plans, grounds)));
    }

    private Map<String, List<String>> plan(
            UsableNodes.Side side, List<Moves.Held> pieces, Map<String, Capacity> capacities) {
        if (side.isClosing()) {
            return pieces.stream()
                    .filter(piece -> !piece.placement().holders().isEmpty())
                    .limit(TABLES_PER_ROUND)
                    .collect(Collectors.toMap(
                            Moves.Held::table, _ -> List.of(), (first, _) -> first, LinkedHashMap::new));
        }
        return Moves.plan(
                pieces,
                side.usable(),
                node.members()::isLive,
                server -> Crowding.isFull(node, server),
                node.members()::zoneOf,
                capacities,
                TABLES_PER_ROUND);
    }

    /** A placement as if the cluster had only that side. */
    private Placement partOn(UsableNodes.Side side, Placement whole, List<UsableNodes.Side> sides) {
        return sides.size() == 1 && side.kept().isEmpty()
                ? whole
                : whole.among(isPlannedWith(side))
                        .withSettings(
                                node.members().sides().copiesOn(side.name(), whole.copies()),
                                whole.overwriteEdits(),
                                whole.policy());
    }

    private Predicate<String> isPlannedWith(UsableNodes.Side side) {
        return node.members()
                .sides()
                .isOn(side.name())
                .and(holder -> !side.kept().contains(holder));
    }

    /** A copy that was spare may be needed once a rolling restart has gone on to the next node. */
    private void move(Versioned<Placement> record, Map<String, Map<String, List<String>>> plans, Grounds grounds) {
        TableName table = TableName.parse(record.name());
        Placement was = record.get();
        Placement next = was;
        Progress progress = new Progress(table, was.present().count());
        for (UsableNodes.Side side : grounds.sides()) {
            Placement part = partOn(side, was, grounds.sides());
            Placement planned = new TableMoves(record.name(), part).after(requireNonNull(plans.get(side.name())));
            next = next.replacing(isPlannedWith(side), butForWhatWaits(table, part, planned, progress, grounds));
        }
        Sharding present = next.present();
        // A remote zone that is still at the last file needs to know who has its shards.
        if (next.shardings().size() > 1
                && !mayGetAFile(table)
                && grounds.sides().stream()
                        .map(side -> present.among(node.members().sides().isOn(side.name())))
                        .allMatch(part -> part.holders().isEmpty() || progress.isLoaded(part))) {
            next = next.heldAs(List.of(present));
        }
        if (!next.equals(was)) {
            node.catalog().swap(new Transaction().require(grounds.restarting()).replace(record, next));
        }
    }

    private Placement butForWhatWaits(
            TableName table, Placement was, Placement planned, Progress progress, Grounds grounds) {
        Sharding before = was.present();
        Sharding after = planned.present();
        for (int shard = 0; shard < before.count(); shard++) {
            List<String> staying = after.holdersOf(shard);
            List<String> holders = before.holdersOf(shard);
            boolean waits = losesACopy(holders, staying)
                    ? waitsForUpload(table, holders, grounds) || !progress.haveCaughtUp(staying, shard)
                    : !staying.equals(holders)
                            && canSpareAnother(was, table, holders, grounds)
                            && waitsForUpload(table, holders, grounds);
            if (waits) {
                after = after.with(shard, holders);
            }
        }
        return planned.with(after);
    }

    /** Whether a shard is safe without a further holder for now. */
    private static boolean canSpareAnother(
            Placement placement, TableName table, List<String> holders, Grounds grounds) {
        return placement.present().count() > 1
                && holders.size() >= Math.max(2, placement.copies())
                && grounds.servers().stream().noneMatch(server -> server.stuck().contains(table.toString()));
    }

    /**
     * A holder that seems spare may have been added for a file that the others have no room for, and one that gets another shard
     * would have to stage the file again. An upload can stay open for a
     * day, so it gets only as long as a lost node does.
     */
    private boolean waitsForUpload(TableName table, List<String> holders, Grounds grounds) {
        if (grounds.sides().stream().noneMatch(side -> side.usable().containsAll(holders)) || !mayGetAFile(table)) {
            waitingSinceMillis.remove(table.toString());
            return false;
        }
        long sinceMillis = waitingSinceMillis.computeIfAbsent(table.toString(), _ -> node.nowMillis());
        return node.nowMillis() - sinceMillis < node.settings().lostNodeMillis();
    }

    /** Holders may have been chosen for it. */
    private boolean mayGetAFile(TableName table) {
        return Upload.of(node.catalog(), table)
                .anyMatch(upload -> upload.plan().replacesFile() || upload.plan() instanceof UploadPlan.Restore);
    }

    /** A dead node that the operator drains serves nothing, so it needn't wait for a successor that may never load. */
    private boolean losesACopy(List<String> before, List<String> after) {
        return before.stream()
                .filter(holder -> !after.contains(holder))
                .anyMatch(holder -> node.members().isLive(holder) || !Draining.includes(node.catalog(), holder));
    }

    /** How far a table's holders are. Each is asked once. */
    private final class Progress {
        private final Map<String, Holdings.Holding> holdings = new HashMap<>();
        private final Holdings.Ask ask;

        Progress(TableName table, int shards) {
            Pointer pointer = node.pointer(table).value();
            ask = new Holdings.Ask(table, shards, pointer == null || !pointer.exists() ? 0 : pointer.version(), 100);
        }

        boolean haveCaughtUp(List<String> holders, int shard) {
            return holders.stream().allMatch(holder -> hasCaughtUp(holder, shard));
        }

        /** Whether some holder of each shard has it. */
        boolean isLoaded(Sharding sharding) {
            return IntStream.range(0, sharding.count())
                    .allMatch(
                            shard -> sharding.holdersOf(shard).stream().anyMatch(holder -> hasCaughtUp(holder, shard)));
        }

        private boolean hasCaughtUp(String holder, int shard) {
            if (ask.version() == 0 || !node.members().isLive(holder)) {
                return ask.version() == 0;
            }
            Holdings.Holding held = holdings.get(holder);
            if (held == null) {
                held = node.members().call(holder, ask, ASK_MILLIS);
                holdings.put(holder, held);
            }
            return held.versionOf(List.of(shard)) >= ask.version();
        }
    }

    /** Keys a second for each busy table, over all its copies on a side. A peak fades over minutes, so that bursts move nothing. */
    private Map<String, Long> traffic(UsableNodes.Side side) {
        Map<String, Long> peaks = peaksBySide.computeIfAbsent(side.name(), _ -> new HashMap<>());
        List<CompletableFuture<Traffic.Report>> asked = side.usable().stream()
                .filter(node.members()::isLive)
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
