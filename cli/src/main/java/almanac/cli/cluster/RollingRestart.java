package almanac.cli.cluster;

import static java.util.Objects.requireNonNull;

import almanac.client.JsonTree;
import almanac.engine.core.Role;
import almanac.engine.members.Requests;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import almanac.server.config.Ports;
import almanac.server.net.Versions;
import almanac.server.node.ClusterCalls;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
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

    /** Longer than an election, in which sound nodes aren't ready. */
    private static final Duration ELECTION = Duration.ofSeconds(10);

    private final Machines machines;
    private final Watch watch;
    private final ClusterCalls calls;
    private final boolean force;
    private final Scope scope;

    /** When each was started, or the operator was told to. One on another machine may have been running all along. */
    private final Map<String, Long> startedAtNanos = new HashMap<>();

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
        Predicate<NodeConfig> isGone = node -> isGone(file, node);
        startStopped(file, file.ownNodes(), isGone);
        Map<NodeConfig, JsonTree> unready = due(file, file.ownNodes(), isGone);
        unready.values().removeIf(status -> status.path("ready").asBoolean(false));
        List<NodeConfig> answering = new ArrayList<>();
        long sinceNanos = System.nanoTime();
        NodeConfig last = null;
        for (NodeConfig node : unready.keySet()) {
            if (last != null && last.has(Role.POINTER)) {
                NodeConfig voter = last;
                watch.await(voter.id() + " has started", () -> {
                    machines.requireRunning(voter);
                    Watch.Status status = watch.seenBy(voter);
                    return status.isAnswer() && !isOldProcess(status, voter);
                });
                sinceNanos = System.nanoTime();
                last = null;
            }
            Watch.Status status = awaitReadyOrStuck(file, node, sinceNanos);
            if (isReady(status, node)) {
                continue;
            }
            if (!force && answersLookups(status.of(node))) {
                answering.add(node);
            } else {
                restart(file, node);
                last = node;
            }
        }
        for (NodeConfig node : answering) {
            reviveOnceItsCopiesAreSpare(file, node);
        }
    }

    /** Whether the file still names a node on another machine that the cluster does without. */
    private boolean isGone(ClusterConfig file, NodeConfig node) {
        if (machines.runsHere(node) || Ports.isListening(node)) {
            return false;
        }
        Watch.Status status = watch.about(node, file);
        return status.lacks(node)
                || !status.of(node).path("membership").asString("staying").equals("staying");
    }

    /** Until the node says that it is ready, or has stopped. Or it says that it isn't, after an election would have ended, and no vote or edit hangs on it. */
    private Watch.Status awaitReadyOrStuck(ClusterConfig cluster, NodeConfig node, long sinceNanos)
            throws IOException, InterruptedException {
        AtomicReference<Watch.Status> last = new AtomicReference<>();
        watch.await(node.id() + " is ready, or can be spared", () -> {
            Watch.Status status = watch.seenBy(node);
            last.set(status);
            if (isReady(status, node) || hasStopped(cluster, node)) {
                return true;
            }
            return status.isAnswer()
                    && (force
                            || (System.nanoTime() - sinceNanos > ELECTION.toNanos()
                                    && !isNeededVoter(status.of(node))
                                    && !isNeededStore(cluster, node, status)));
        });
        return requireNonNull(last.get());
    }

    /** A node that is unready in another role goes on voting. Of fewer than three, none can ever be spared. */
    private static boolean isNeededVoter(JsonTree status) {
        return status.at("/pointer/ready").asBoolean(false)
                && status.at("/pointer/voters").valueStream().count() >= 3
                && !status.at("/pointer/safe_to_stop").asBoolean(false);
    }

    /** The same for its store. */
    private static boolean isNeededStore(ClusterConfig cluster, NodeConfig node, Watch.Status status) {
        List<NodeConfig> stores = cluster.listedStores().stream()
                .filter(store -> !status.lacks(store))
                .toList();
        Predicate<NodeConfig> takesEdits =
                store -> status.of(store).at("/store/takes_edits").asBoolean(false);
        return stores.size() >= 3 && takesEdits.test(node) && !stores.stream().allMatch(takesEdits);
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
        startStopped(cluster, cluster.nodes(), _ -> false);
        List<NodeConfig> due = inOrder(due(cluster, cluster.nodes(), _ -> false));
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

    /** Returns once another may stop the node. One that stays unready and answers no lookup has nothing to hand over. For one that is silent, the others speak. */
    void prepareStop(ClusterConfig cluster, NodeConfig node) throws IOException, InterruptedException {
        Watch.Status status = watch.seenBy(node);
        if (status.isAnswer() && !isReady(status, node)) {
            status = awaitReadyOrStuck(cluster, node, System.nanoTime());
        }
        boolean hasNoWork = status.isAnswer()
                ? !isReady(status, node) && !answersLookups(status.of(node))
                : hasStopped(cluster, node);
        if (!hasNoWork) {
            if (node.has(Role.SERVE) && !force) {
                calls.request(new Requests.Restart(List.of(node.id())));
            }
            awaitSafeToStop(cluster, node);
        }
    }

    /** A firewall may refuse this command alone, so another node must miss it too. */
    private boolean hasStopped(ClusterConfig cluster, NodeConfig node) throws IOException {
        if (machines.runsHere(node)) {
            return machines.isStopped(cluster, node);
        }
        return Ports.isRefusing(node)
                && !watch.about(node, cluster).of(node).path("up").asBoolean(true);
    }

    private void startStopped(ClusterConfig cluster, List<NodeConfig> nodes, Predicate<NodeConfig> isGone)
            throws IOException {
        for (NodeConfig node : nodes) {
            boolean seemsStopped =
                    machines.runsHere(node) ? machines.isStopped(cluster, node) : !Ports.isListening(node);
            if (seemsStopped && !startedAtNanos.containsKey(node.id()) && !isGone.test(node)) {
                startedAtNanos.put(node.id(), System.nanoTime());
                machines.start(cluster, node);
            }
        }
    }

    /** With the status of each. A node that was removed has none. */
    private Map<NodeConfig, JsonTree> due(ClusterConfig cluster, List<NodeConfig> nodes, Predicate<NodeConfig> isGone)
            throws IOException, InterruptedException {
        ClusterConfig file = machines.processes().readFile();
        Map<NodeConfig, JsonTree> due = new LinkedHashMap<>();
        for (NodeConfig node : nodes) {
            watch.await(node.id() + " has read this cluster.json", () -> {
                // An interrupted command may have left it stopping.
                startStopped(cluster, List.of(node), isGone);
                Watch.Status status = watch.seenBy(node);
                if (hasBeenStartedAsWanted(status, node) || isGone.test(node)) {
                    due.remove(node);
                    return true;
                }
                due.put(node, status.of(node));
                String digest = status.of(node).at("/config/own_digest").asString("");
                return status.lacks(node)
                        || (node.runsElsewhere() ? !digest.isEmpty() : digest.equals(file.digestFor(node.id())));
            });
        }
        due.values().removeIf(status -> !scope.includes(status));
        return due;
    }

    /** The operator may have started it in any release, with any file, or not at all. The other scopes tell by its status. */
    private boolean hasBeenStartedAsWanted(Watch.Status status, NodeConfig node) {
        Long sinceNanos = startedAtNanos.get(node.id());
        return sinceNanos != null
                && (machines.runsHere(node)
                        || wasRestarted(node)
                        || (scope == Scope.ALL
                                && status.hasStartedSince(node, sinceNanos).orElse(false)));
    }

    private boolean wasRestarted(NodeConfig node) {
        return restarted.stream().anyMatch(other -> other.id().equals(node.id()));
    }

    /** A node on another machine that seemed to stop may only have been out of reach. */
    private boolean isOldProcess(Watch.Status status, NodeConfig node) {
        return !machines.runsHere(node)
                && wasRestarted(node)
                && !status.hasStartedSince(node, requireNonNull(startedAtNanos.get(node.id())))
                        .orElse(true);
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
        Supplier<Watch.Status> anyone = () -> watch.about(node, cluster);
        if (node.has(Role.SERVE) && !force && cluster.with(Role.SERVE).size() > 1) {
            awaitSeenBy(anyone, cluster, node, "holds no table's only copy", status -> !holdsOnlyCopy(status, node));
        }
        if (node.roles().stream().anyMatch(role -> isNeverSafe(cluster, node, role))) {
            if (!force) {
                awaitSeenBy(
                        anyone,
                        cluster,
                        node,
                        "can be spared in its other roles",
                        status -> status.isAnswer()
                                && node.roles().stream()
                                        .allMatch(role -> isNeverSafe(cluster, node, role)
                                                || hasStandIns(cluster, node, role, status)));
            }
            machines.log()
                    .accept("Too few nodes can stand in for " + node.id() + ", so writes may wait while it restarts.");
        } else if (!(force && node.has(Role.SERVE))) {
            awaitSeenBy(anyone, cluster, node, "is safe to stop", status -> mayStop(cluster, node, status));
        }
    }

    private static boolean isNeverSafe(ClusterConfig cluster, NodeConfig node, Role role) {
        return switch (role) {
            case POINTER -> cluster.voters().contains(node) && cluster.voters().size() < 3;
            case STORE -> cluster.listedStores().size() < 3;
            case COMMIT, BUILD, SERVE -> cluster.with(role).size() < 2;
        };
    }

    /** The status has no {@code safe_to_stop} for each role. Copies have been seen to. */
    private static boolean hasStandIns(ClusterConfig cluster, NodeConfig node, Role role, Watch.Status status) {
        ClusterConfig others = cluster.without(node.id());
        return switch (role) {
            case POINTER ->
                !cluster.voters().contains(node)
                        || status.of(node).at("/pointer/safe_to_stop").asBoolean(false)
                        || (!status.of(node).has("pointer") && haveMajorityWithout(cluster, node, status));
            case STORE ->
                others.listedStores().stream()
                        .allMatch(store -> status.isReadyButForRoom(store)
                                && (!isBehind(status, store) || FullStoreWatch.isFull(status.of(store))));
            case COMMIT, BUILD -> others.with(role).stream().anyMatch(status::isReadyButForRoom);
            case SERVE -> true;
        };
    }

    /** For a voter that is silent, and so can't speak for itself. */
    private static boolean haveMajorityWithout(ClusterConfig cluster, NodeConfig node, Watch.Status status) {
        long ready = cluster.voters().stream()
                .filter(voter -> !voter.equals(node)
                        && status.of(voter).at("/pointer/ready").asBoolean(false))
                .count();
        return ready > cluster.voters().size() / 2;
    }

    private static boolean isBehind(Watch.Status status, NodeConfig store) {
        return status.of(store).at("/store/repair_backlog").asInt(0) > 0;
    }

    /** A full store node repairs nothing, and a restart may be what gives it room. Restarts cost no replica. */
    private boolean mayStop(ClusterConfig cluster, NodeConfig node, Watch.Status status) {
        if (status.says(node, "safe_to_stop")) {
            return true;
        }
        List<NodeConfig> behind = cluster.with(Role.STORE).stream()
                .filter(store -> isBehind(status, store))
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
        startedAtNanos.put(node.id(), System.nanoTime());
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
        restarted.add(node);
    }

    private static boolean isReady(Watch.Status status, NodeConfig node) {
        return status.says(node, "ready");
    }

    private void await(ClusterConfig cluster, BiPredicate<Watch.Status, NodeConfig> isReady)
            throws IOException, InterruptedException {
        Watch.Status known = watch.seenBy(cluster.nodes().getFirst());
        for (NodeConfig node : cluster.nodes()) {
            if (!isReady.test(known, node) || isOldProcess(known, node)) {
                awaitSeenBy(
                        () -> watch.seenBy(node),
                        cluster,
                        node,
                        wasRestarted(node) ? "has restarted, and is ready" : "is ready",
                        status -> {
                            machines.requireRunning(node);
                            return isReady.test(status, node) && !isOldProcess(status, node);
                        });
            }
        }
    }

    /** Gives up if a store node stays unready for lack of room. */
    private void awaitSeenBy(
            Supplier<Watch.Status> asked, ClusterConfig cluster, NodeConfig node, String state, Condition condition)
            throws IOException, InterruptedException {
        Map<String, FullStoreWatch> rooms = new HashMap<>();
        watch.await(node.id() + " " + state, () -> {
            Watch.Status status = asked.get();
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
