package almanac.cli.cluster;

import almanac.client.JsonTree;
import almanac.engine.core.Role;
import almanac.engine.members.Requests;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import almanac.server.config.Ports;
import almanac.server.net.Versions;
import almanac.server.node.ClusterCalls;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/** Restarts a cluster's nodes one at a time, each once it says that it is safe to stop. */
final class RollingRestart {
    enum Scope {
        ALL,
        /** The nodes that report {@code needs_restart}. */
        CHANGED,
        /** The nodes that don't run the release of this command. */
        OTHER_RELEASES;

        /** @param node its entry in a status */
        boolean includes(JsonTree node) {
            return switch (this) {
                case ALL -> node.path("up").asBoolean(false);
                case CHANGED -> node.at("/config/needs_restart").asBoolean(false);
                case OTHER_RELEASES -> ALL.includes(node) && !OwnRelease.runsOn(node);
            };
        }
    }

    private final Machines machines;
    private final Watch watch;
    private final ClusterCalls calls;
    private final boolean force;
    private final Scope scope;
    private final Set<String> started = new HashSet<>();
    private final List<NodeConfig> restarted = new ArrayList<>();

    /** @param force restarts serving nodes although lookups will fail, and store nodes although repairs are due */
    RollingRestart(Machines machines, Watch watch, ClusterCalls calls, boolean force, Scope scope) {
        this.machines = machines;
        this.watch = watch;
        this.calls = calls;
        this.force = force;
        this.scope = scope;
    }

    /** Starts the file's nodes that are stopped, and restarts those that aren't ready. Until then the map may be out of reach. */
    void revive(ClusterConfig file) throws IOException, InterruptedException {
        startStopped(file, file.ownNodes());
        Map<NodeConfig, JsonTree> unready = due(file, file.ownNodes());
        unready.values().removeIf(status -> status.path("ready").asBoolean(false));
        List<NodeConfig> answering = new ArrayList<>();
        for (Map.Entry<NodeConfig, JsonTree> node : unready.entrySet()) {
            if (!force && answersLookups(node.getValue())) {
                answering.add(node.getKey());
            } else {
                restart(file, node.getKey());
            }
        }
        for (NodeConfig node : answering) {
            reviveOnceItsCopiesAreSpare(file, node);
        }
    }

    /** A node that is unready in another role goes on answering from its copies. */
    private static boolean answersLookups(JsonTree status) {
        return status.at("/identity/refusal").asString("").isEmpty()
                && Stream.of("hot_copies", "cold_copies", "dormant_copies")
                        .anyMatch(kind -> status.path("serve").path(kind).asInt(0) > 0);
    }

    /** One that becomes ready meanwhile is left to {@link #roll}. */
    private void reviveOnceItsCopiesAreSpare(ClusterConfig file, NodeConfig node)
            throws IOException, InterruptedException {
        machines.log()
                .accept(node.id()
                        + " is not ready, but answers lookups. It restarts once others can, or with --force.");
        calls.request(new Requests.Restart(List.of(node.id())));
        AtomicBoolean isReady = new AtomicBoolean();
        watch.await(node.id() + " is ready, or holds no table's only copy", () -> {
            Watch.Status status = watch.seenBy(node);
            isReady.set(isReady(status, node));
            return isReady.get() || !holdsOnlyCopy(status, node) || machines.isStopped(file, node);
        });
        if (!isReady.get()) {
            restart(file, node);
        }
    }

    private static boolean holdsOnlyCopy(Watch.Status status, NodeConfig node) {
        return status.of(node).path("holds_only_copy").asBoolean(true);
    }

    /** Returns all the nodes that were restarted. */
    List<NodeConfig> roll(ClusterConfig cluster) throws IOException, InterruptedException {
        startStopped(cluster, cluster.nodes());
        List<NodeConfig> due = inOrder(due(cluster, cluster.nodes()));
        for (NodeConfig node : due) {
            // A node that lacks room may get it only from these restarts.
            await(cluster, Watch.Status::isReadyButForRoom);
            if (!force) {
                calls.request(new Requests.Restart(due.subList(due.indexOf(node), due.size()).stream()
                        .filter(later -> later.has(Role.SERVE))
                        .map(NodeConfig::id)
                        .toList()));
            }
            awaitSafeToStop(cluster, node);
            restart(cluster, node);
        }
        await(cluster, RollingRestart::isReady);
        calls.request(new Requests.Restart(List.of()));
        return restarted;
    }

    /** Returns once another may stop the node. One that isn't ready and answers no lookup has nothing to hand over. */
    void prepareStop(ClusterConfig cluster, NodeConfig node) throws IOException, InterruptedException {
        Watch.Status status = watch.seenBy(node);
        if (isReady(status, node) || answersLookups(status.of(node))) {
            if (node.has(Role.SERVE) && !force) {
                calls.request(new Requests.Restart(List.of(node.id())));
            }
            awaitSafeToStop(cluster, node);
        }
    }

    private void startStopped(ClusterConfig cluster, List<NodeConfig> nodes) throws IOException {
        for (NodeConfig node : nodes) {
            boolean isStopped = machines.runsHere(node) ? machines.isStopped(cluster, node) : !Ports.isListening(node);
            if (isStopped && started.add(node.id())) {
                machines.start(cluster, node);
            }
        }
    }

    /** With the status of each. A node that was removed has none. */
    private Map<NodeConfig, JsonTree> due(ClusterConfig cluster, List<NodeConfig> nodes)
            throws IOException, InterruptedException {
        ClusterConfig file = machines.processes().readFile();
        Map<NodeConfig, JsonTree> due = new LinkedHashMap<>();
        for (NodeConfig node : nodes) {
            watch.await(node.id() + " has read this cluster.json", () -> {
                // An interrupted command may have left it stopping.
                startStopped(cluster, List.of(node));
                if (hasBeenStartedAsWanted(node)) {
                    due.remove(node);
                    return true;
                }
                Watch.Status status = watch.seenBy(node);
                due.put(node, status.of(node));
                String digest = status.of(node).at("/config/own_digest").asString("");
                return status.lacks(node)
                        || (node.runsElsewhere() ? !digest.isEmpty() : digest.equals(file.digestFor(node.id())));
            });
        }
        due.values().removeIf(status -> !scope.includes(status));
        return due;
    }

    /** The operator may have started it in any release. */
    private boolean hasBeenStartedAsWanted(NodeConfig node) {
        return started.contains(node.id()) && (scope != Scope.OTHER_RELEASES || machines.runsHere(node));
    }

    /** A full store node comes last, since it is ready again only once it has room. The leader then hands over only once. */
    private static List<NodeConfig> inOrder(Map<NodeConfig, JsonTree> due) {
        return due.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(Comparator.comparing(FullStoreWatch::isFull)
                        .thenComparing(status ->
                                status.at("/pointer/role").asString("").equals("leader"))))
                .map(Map.Entry::getKey)
                .toList();
    }

    private void awaitSafeToStop(ClusterConfig cluster, NodeConfig node) throws IOException, InterruptedException {
        if (node.has(Role.SERVE) && !force && cluster.with(Role.SERVE).size() > 1) {
            awaitSeenBy(cluster, node, "holds no table's only copy", status -> !holdsOnlyCopy(status, node));
        }
        if (node.roles().stream().anyMatch(role -> isNeverSafe(cluster, node, role))) {
            machines.log()
                    .accept("Too few nodes can stand in for " + node.id() + ", so writes may wait while it restarts.");
        } else if (!(force && node.has(Role.SERVE))) {
            awaitSeenBy(cluster, node, "is safe to stop", status -> mayStop(cluster, node, status));
        }
    }

    private static boolean isNeverSafe(ClusterConfig cluster, NodeConfig node, Role role) {
        return switch (role) {
            case POINTER -> cluster.voters().contains(node) && cluster.voters().size() < 3;
            case STORE -> cluster.listedStores().size() < 3;
            case COMMIT, BUILD, SERVE -> cluster.with(role).size() < 2;
        };
    }

    /** A full store node repairs nothing, and a restart may be what gives it room. Restarts cost no replica. */
    private boolean mayStop(ClusterConfig cluster, NodeConfig node, Watch.Status status) {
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
        machines.log()
                .accept("Repairs are due on %s, so writes may wait while %s restarts."
                        .formatted(behind.stream().map(NodeConfig::id).toList(), node.id()));
        return true;
    }

    private void restart(ClusterConfig cluster, NodeConfig node) throws IOException, InterruptedException {
        if (scope == Scope.OTHER_RELEASES && !machines.runsHere(node)) {
            machines.askForRelease(node);
            watch.await(
                    node.id() + " runs release " + Versions.RELEASE,
                    () -> OwnRelease.runsOn(watch.seenBy(node).of(node)));
        } else {
            machines.stop(node);
            watch.await(node.id() + " has stopped", () -> !Ports.isListening(node));
            machines.start(cluster, node);
        }
        started.add(node.id());
        restarted.add(node);
    }

    private static boolean isReady(Watch.Status status, NodeConfig node) {
        return status.says(node, "ready");
    }

    private void await(ClusterConfig cluster, BiPredicate<Watch.Status, NodeConfig> isReady)
            throws IOException, InterruptedException {
        Watch.Status known = watch.seenBy(cluster.nodes().getFirst());
        for (NodeConfig node : cluster.nodes()) {
            if (!isReady.test(known, node)) {
                awaitSeenBy(cluster, node, "is ready", status -> {
                    machines.requireRunning(node);
                    return isReady.test(status, node);
                });
            }
        }
    }

    /** Gives up if a store node stays unready for lack of room. */
    private void awaitSeenBy(ClusterConfig cluster, NodeConfig node, String state, Condition condition)
            throws IOException, InterruptedException {
        Map<String, FullStoreWatch> rooms = new HashMap<>();
        watch.await(node.id() + " " + state, () -> {
            Watch.Status status = watch.seenBy(node);
            if (condition.holds(status)) {
                return true;
            }
            Map<String, JsonTree> stores = status.ofStores(cluster);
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

    private interface Condition {
        boolean holds(Watch.Status status) throws IOException;
    }
}
