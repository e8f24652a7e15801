package almanac.cli.cluster;

import almanac.client.JsonTree;
import almanac.engine.Role;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import java.io.IOException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Brings a running cluster into line with its cluster.json, restarting one node at a time. It works from what the nodes
 * report and keeps no state, so it finishes an interrupted change too.
 */
final class Rollout {
    /** With fewer nodes than this, none of the role is ever safe to stop. */
    private static final Map<Role, Integer> FEWEST_WITH_A_SPARE =
            Map.of(Role.POINTER, 3, Role.STORE, 3, Role.COMMIT, 2, Role.BUILD, 2, Role.SERVE, 2);

    private final ClusterConfig cluster;
    private final Machines machines;
    private final Watch watch;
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
            Consumer<String> log,
            boolean force) {
        this.nodes =
                cluster.nodes().stream().filter(node -> !lost.contains(node)).toList();
        this.cluster = cluster;
        this.machines = machines;
        this.watch = watch;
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
                awaitSafeToStop(node);
            }
            restart(node);
        }
        awaitReady(nodes);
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
    void requireLookupsSurvive(Map<String, List<String>> holders) {
        if (force) {
            return;
        }
        holders.forEach((table, nodes) -> {
            if (nodes.size() < 2) {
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
        awaitReady(nodes);
        boolean neverSafe =
                node.roles().stream().anyMatch(role -> count(role) < FEWEST_WITH_A_SPARE.getOrDefault(role, 0));
        if (neverSafe) {
            log.accept("Too few nodes can stand in for " + node.id() + ", so writes may wait while it restarts.");
        } else if (!(force && node.has(Role.SERVE))) {
            watch.await(node.id() + " is safe to stop", () -> mayStop(node, watch.seenBy(node)));
        }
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
        awaitReady(one);
    }

    private void awaitReady(List<NodeConfig> awaited) throws IOException, InterruptedException {
        Watch.Status known = watch.seenBy(awaited.getFirst());
        for (NodeConfig node : awaited) {
            if (!known.says(node, "ready")) {
                FullStoreWatch room = new FullStoreWatch(node.id(), System::nanoTime);
                watch.await(node.id() + " is ready", () -> {
                    machines.requireRunning(cluster, node);
                    Watch.Status status = watch.seenBy(node);
                    if (status.says(node, "ready")) {
                        return true;
                    }
                    room.requireProgress(status.of(node));
                    return false;
                });
            }
        }
    }

    private int count(Role role) {
        return cluster.with(role).size();
    }
}
