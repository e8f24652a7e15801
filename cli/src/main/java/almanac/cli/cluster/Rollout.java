package almanac.cli.cluster;

import almanac.client.JsonTree;
import almanac.engine.catalog.Placement;
import almanac.engine.core.Role;
import almanac.server.config.ClusterConfig;
import almanac.server.config.ClusterException;
import almanac.server.config.NodeConfig;
import almanac.server.config.Ports;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Brings a running cluster into line with its cluster.json, restarting one node at a time. It works from what the nodes
 * report and keeps no state, so it finishes an interrupted change too.
 */
final class Rollout {
    /** With fewer nodes than this, none of the role is ever safe to stop. */
    private static final Map<Role, Integer> FEWEST_WITH_A_SPARE =
            Map.of(Role.POINTER, 3, Role.STORE, 3, Role.COMMIT, 2, Role.BUILD, 2, Role.SERVE, 2);

    private interface Condition {
        boolean holds(Watch.Status status) throws IOException;
    }

    private final ClusterConfig cluster;
    private final Machines machines;
    private final Watch watch;
    private final Supplier<Map<String, Placement>> placements;
    private final Supplier<Set<String>> draining;
    private final Consumer<String> log;
    private final boolean force;
    private final List<NodeConfig> nodes;

    /**
     * With {@code force} it restarts serving nodes although lookups will fail, and store nodes although repairs are due.
     * It neither starts the {@code lost} nodes nor waits for them.
     */
    Rollout(
            ClusterConfig cluster,
            List<NodeConfig> lost,
            Machines machines,
            Watch watch,
            Supplier<Map<String, Placement>> placements,
            Supplier<Set<String>> draining,
            Consumer<String> log,
            boolean force) {
        this.nodes =
                cluster.nodes().stream().filter(node -> !lost.contains(node)).toList();
        this.cluster = cluster;
        this.machines = machines;
        this.watch = watch;
        this.placements = placements;
        this.draining = draining;
        this.log = log;
        this.force = force;
    }

    /** Restarts all nodes, or only those that report {@code needs_restart}. Returns those that it restarted. */
    List<NodeConfig> run(boolean all) throws IOException, InterruptedException {
        Map<NodeConfig, JsonTree> running = new LinkedHashMap<>();
        for (NodeConfig node : nodes) {
            if (Ports.isListening(node)) {
                running.put(node, statusOnceRead(node));
            }
        }
        machines.start(
                cluster,
                nodes.stream().filter(node -> !running.containsKey(node)).toList());
        List<NodeConfig> due = inOrder(running, all);
        for (NodeConfig node : due) {
            // One that isn't ready may be waiting for the very node that is being removed.
            if (Ports.isListening(node) && statusOnceRead(node).path("ready").asBoolean(false)) {
                // A node that lacks room may get it only from these restarts.
                await(nodes, Watch.Status::isReadyButForRoom);
                requireNoOnlyCopyOn(due.subList(due.indexOf(node), due.size()));
                awaitSafeToStop(node);
            }
            restart(node);
        }
        await(nodes, Rollout::isReady);
        awaitVoters();
        return due;
    }

    /**
     * Any order is safe. In this one the stores begin to copy what they lack soonest. A full one comes last, since it is
     * ready again only once it has room for its share.
     */
    private List<NodeConfig> inOrder(Map<NodeConfig, JsonTree> running, boolean all) {
        return running.entrySet().stream()
                .filter(node ->
                        all || node.getValue().at("/config/needs_restart").asBoolean(false))
                .sorted(Comparator.comparing((Map.Entry<NodeConfig, JsonTree> node) ->
                                node.getValue().path("ready").asBoolean(false))
                        .thenComparing(node -> FullStoreWatch.isFull(node.getValue()))
                        .thenComparing(node -> !node.getKey().has(Role.STORE))
                        // The leader then hands over only once.
                        .thenComparing(node ->
                                node.getValue().at("/pointer/role").asString("").equals("leader")))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Refuses a restart during which some table would have no copy. */
    void requireLookupsSurvive() {
        boolean hasOneTaker = !force && takersOfCopies().size() < 2;
        refuse(placement -> placement.holders().size() < 2 || hasOneTaker);
    }

    /** Such a node never becomes safe to stop. Call it once the nodes are ready, since it reads the map. */
    private void requireNoOnlyCopyOn(List<NodeConfig> due) {
        Set<String> awaited = due.stream()
                .filter(node -> node.has(Role.SERVE) && !isNeverSafe(node))
                .map(NodeConfig::id)
                .collect(Collectors.toSet());
        if (!force && !awaited.isEmpty()) {
            List<String> takers = takersOfCopies();
            refuse(placement -> (placement.copies() == 1 || placement.holders().containsAll(takers))
                    && placement.holders().size() == 1
                    && awaited.containsAll(placement.holders()));
        }
    }

    private List<String> takersOfCopies() {
        Set<String> drained = draining.get();
        return nodes.stream()
                .filter(node -> node.has(Role.SERVE) && !drained.contains(node.id()))
                .map(NodeConfig::id)
                .toList();
    }

    private void refuse(Predicate<Placement> isExposed) {
        if (force) {
            return;
        }
        placements.get().forEach((table, placement) -> {
            if (isExposed.test(placement)) {
                throw new ClusterException("this restarts nodes, and " + table + " has only one copy, so its lookups"
                        + " would fail meanwhile. Give it more copies, or add --force");
            }
        });
    }

    private JsonTree statusOnceRead(NodeConfig node) throws IOException, InterruptedException {
        JsonTree[] status = new JsonTree[1];
        watch.await(node.id() + " has read this cluster.json", () -> {
            status[0] = watch.seenBy(node).of(node);
            return status[0].at("/config/digest").asString("").equals(cluster.digest());
        });
        return status[0];
    }

    /** The pointer nodes change their voters by themselves, and a member that is taken out must outlive its vote. */
    private void awaitVoters() throws IOException, InterruptedException {
        List<NodeConfig> members =
                nodes.stream().filter(node -> node.has(Role.POINTER)).toList();
        List<String> ids =
                cluster.with(Role.POINTER).stream().map(NodeConfig::id).sorted().toList();
        watch.await("the voters are " + ids, () -> {
            Watch.Status status = watch.seenBy(members.getFirst());
            return members.stream()
                    .allMatch(member -> status.of(member)
                            .at("/pointer/voters")
                            .valueStream()
                            .map(JsonTree::asString)
                            .toList()
                            .equals(ids));
        });
    }

    private void awaitSafeToStop(NodeConfig node) throws IOException, InterruptedException {
        if (isNeverSafe(node)) {
            log.accept("Too few nodes can stand in for " + node.id() + ", so writes may wait while it restarts.");
        } else if (!(force && node.has(Role.SERVE))) {
            awaitSeenBy(node, "is safe to stop", status -> mayStop(node, status));
        }
    }

    private boolean isNeverSafe(NodeConfig node) {
        return node.roles().stream().anyMatch(role -> count(role) < FEWEST_WITH_A_SPARE.getOrDefault(role, 0));
    }

    /** A full store node repairs nothing, and only these restarts can relieve it. They cost no replica. */
    private boolean mayStop(NodeConfig node, Watch.Status status) {
        if (status.says(node, "safe_to_stop")) {
            return true;
        }
        List<NodeConfig> behind = cluster.with(Role.STORE).stream()
                .filter(store -> status.of(store).at("/store/repair_backlog").asInt(0) > 0)
                .toList();
        if (!status.says(node, "safe_but_for_repairs")
                || !(force
                        || behind.stream()
                                .allMatch(store -> store.equals(node) || FullStoreWatch.isFull(status.of(store))))) {
            return false;
        }
        log.accept("Repairs are due on %s, so writes may wait while %s restarts."
                .formatted(behind.stream().map(NodeConfig::id).toList(), node.id()));
        return true;
    }

    private void restart(NodeConfig node) throws IOException, InterruptedException {
        List<NodeConfig> one = List.of(node);
        machines.stop(cluster, one);
        watch.await(node.id() + " has stopped", () -> !Ports.isListening(node));
        machines.start(cluster, one);
        await(one, Watch.Status::isReadyButForRoom);
    }

    private static boolean isReady(Watch.Status status, NodeConfig node) {
        return status.says(node, "ready");
    }

    private void await(List<NodeConfig> awaited, BiPredicate<Watch.Status, NodeConfig> isReady)
            throws IOException, InterruptedException {
        Watch.Status known = watch.seenBy(awaited.getFirst());
        for (NodeConfig node : awaited) {
            if (!isReady.test(known, node)) {
                awaitSeenBy(node, "is ready", status -> {
                    machines.requireRunning(cluster, node);
                    return isReady.test(status, node);
                });
            }
        }
    }

    /** Gives up if the stores stay stuck in a way that takes the operator. */
    private void awaitSeenBy(NodeConfig node, String state, Condition condition)
            throws IOException, InterruptedException {
        LeaverWatch leavers = new LeaverWatch(System::nanoTime);
        Map<String, FullStoreWatch> rooms = new HashMap<>();
        watch.await(node.id() + " " + state, () -> {
            Watch.Status status = watch.seenBy(node);
            if (condition.holds(status)) {
                return true;
            }
            Map<String, JsonTree> stores = status.ofStores(cluster);
            leavers.requireAnswers(stores);
            // One that isn't ready waits for no other's room.
            stores.keySet()
                    .removeIf(id ->
                            isReady(status, cluster.node(id)) || !(isReady(status, node) || id.equals(node.id())));
            rooms.keySet().retainAll(stores.keySet());
            stores.forEach((id, store) -> rooms.computeIfAbsent(id, _ -> new FullStoreWatch(id, System::nanoTime))
                    .requireProgress(store));
            return false;
        });
    }

    private int count(Role role) {
        return cluster.with(role).size();
    }
}
