package almanac.cli.cluster;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toList;

import almanac.client.JsonTree;
import almanac.engine.catalog.Draining;
import almanac.engine.catalog.Family;
import almanac.engine.catalog.Placement;
import almanac.engine.catalog.StoreLists;
import almanac.engine.core.Role;
import almanac.server.config.ClusterConfig;
import almanac.server.config.ClusterException;
import almanac.server.config.ClusterFiles;
import almanac.server.config.NodeConfig;
import almanac.server.config.Ports;
import almanac.server.net.PeerNetwork;
import almanac.server.node.OperatorMap;
import almanac.server.store.Leavers;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds, drains, removes and restarts the nodes of a running cluster, one change at a time. */
public final class Membership implements AutoCloseable {
    private static final int LOOKS = 5;
    private static final int TABLES_NAMED = 5;
    /** Nodes read cluster.json every second. */
    private static final Duration REREADING = Duration.ofSeconds(5);
    /** Running pointer nodes never forget a peer's address, so the id of one that was removed isn't given out again. */
    private static final Family<Draining> RETIRED = Family.of("retired/", Draining.class);

    private final FileChannel turn;
    private final ClusterConfig cluster;
    private final Machines machines;
    private final Watch watch;
    private final OperatorMap map;
    private final Consumer<String> log;
    private final boolean force;

    /** With {@code force} it goes ahead although lookups will fail. On separate machines, {@code log} gives orders. */
    public Membership(LocalCluster processes, Consumer<String> log, boolean force) throws IOException {
        this.turn = processes.takeTurn();
        this.cluster = ClusterFiles.read(processes.config().folder().resolve(ClusterConfig.FILE));
        this.machines = processes.isOnThisMachine() ? new Machines.Local(processes, log) : new Machines.Remote(log);
        this.watch = new Watch(cluster, machines, log).withoutStoppedNodes();
        this.map = new OperatorMap(cluster, PeerNetwork.forOperator(cluster));
        this.log = log;
        this.force = force;
    }

    /** Returns once the new node is ready, and every other knows of it. */
    public NodeConfig add(ClusterFiles.Member member) throws IOException, InterruptedException {
        NodeConfig node =
                ClusterFiles.next(cluster, member, map.read().of(RETIRED).keySet());
        if (machines instanceof Machines.Local && !node.host().equals(Ports.LOOPBACK)) {
            throw new ClusterException("this cluster listens on loopback, where " + node.host() + " can't reach it");
        }
        List<NodeConfig> nodes = new ArrayList<>(cluster.nodes());
        nodes.add(node);
        ClusterConfig next = new ClusterConfig(cluster.folder(), nodes, cluster.settings());
        Rollout rollout = check(next, node);
        if (machines instanceof Machines.Local) {
            Ports.requireFree(node);
        }
        // An interrupted removal of an earlier node with this id leaves it.
        map.set(Draining.FAMILY, node.id(), null);
        apply(next, rollout);
        if (node.has(Role.STORE)) {
            awaitOneListOfStores(next, map, null);
        }
        return next.node(node.id());
    }

    /** Returns once the node holds no copy and runs no upload. It gets no new work while another node can take it. */
    public void drain(String id) throws IOException, InterruptedException {
        NodeConfig node = cluster.node(id);
        watch.doWithout(node);
        Set<String> draining = draining();
        // A node that is down does no work that would end with it.
        boolean needsRunningHeir = !force && Ports.isListening(node);
        for (Role role : node.roles()) {
            if (cluster.with(role).stream()
                    .filter(other -> !other.equals(node) && !draining.contains(other.id()))
                    .noneMatch(other -> !needsRunningHeir || Ports.isListening(other))) {
                throw new ClusterException(
                        "no other running node can take on the role %s from %s. Add or start one first"
                                .formatted(role.label(), id));
            }
        }
        if (node.has(Role.SERVE) && Ports.isListening(node)) {
            requireRunningHeirs(node, draining);
        }
        map.set(Draining.FAMILY, id, new Draining(System.currentTimeMillis()));
        if (node.has(Role.SERVE)) {
            watch.await(
                    () -> id + " holds no copies. Other nodes have yet to load tables such as "
                            + tablesOn(id).limit(TABLES_NAMED).toList(),
                    () -> tablesOn(id).findAny().isEmpty());
        }
        if (node.has(Role.BUILD)) {
            watch.await(id + " has finished its uploads", () -> runningUploads(node) == 0);
        }
    }

    /** A running node's copy goes only once all that stay have caught up, and a lost node is given up only beside three. */
    private void requireRunningHeirs(NodeConfig node, Set<String> draining) {
        Map<Boolean, List<String>> heirs = cluster.with(Role.SERVE).stream()
                .filter(other -> !other.equals(node) && !draining.contains(other.id()))
                .collect(partitioningBy(Ports::isListening, mapping(NodeConfig::id, toList())));
        int running = requireNonNull(heirs.get(true)).size();
        List<String> down = requireNonNull(heirs.get(false));
        if (running >= Placement.DEFAULT.copies()) {
            return;
        }
        placements().forEach((table, placement) -> {
            for (String heir : down) {
                if (placement.holders().contains(node.id())
                        && (placement.copies() > running || placement.holders().contains(heir))) {
                    throw new ClusterException(
                            "%s can't give up its copy of %s while %s is not running. Start or remove that node first"
                                    .formatted(node.id(), table, heir));
                }
            }
        });
    }

    private Stream<String> tablesOn(String id) {
        return placements().entrySet().stream()
                .filter(table -> table.getValue().holders().contains(id))
                .map(Map.Entry::getKey);
    }

    /** A busy node may miss one look. One that misses all counts as dead. */
    private int runningUploads(NodeConfig node) {
        int running = -1;
        for (int look = 0; look < LOOKS && running < 0; look++) {
            running = watch.seenBy(node).of(node).at("/build/running_uploads").asInt(-1);
        }
        return Math.max(0, running);
    }

    public void cancelDrain(String id) {
        map.set(Draining.FAMILY, cluster.node(id).id(), null);
    }

    /**
     * Drains the node, takes it out of the cluster and stops it. It may be dead already. Its folder stays.
     *
     * @param isLost the operator's word that a store node is gone for good, so that the others needn't copy from it
     */
    public NodeConfig remove(String id, boolean isLost) throws IOException, InterruptedException {
        NodeConfig leaver = cluster.nodes().stream().map(NodeConfig::id).anyMatch(id::equals)
                ? null
                : map.read().of(Leavers.FAMILY).get(id);
        if (leaver != null) {
            if (isLost) {
                map.set(Leavers.FAMILY, id, null);
            }
            rollout(cluster, List.of(), watch).run(false);
            return finishRemoval(cluster, leaver);
        }
        NodeConfig node = cluster.node(id);
        List<NodeConfig> nodes = new ArrayList<>(cluster.nodes());
        nodes.remove(node);
        ClusterConfig next = new ClusterConfig(cluster.folder(), nodes, cluster.settings());
        for (Role role : List.of(Role.STORE, Role.POINTER)) {
            if (node.has(role) && next.with(role).size() < 3 && !force) {
                throw new ClusterException(("with fewer than 3 %s nodes the cluster won't survive the loss of one."
                                + " Add another first, or add --force")
                        .formatted(role.label()));
            }
        }
        watch.doWithout(node);
        Rollout rollout = check(next, node);
        drain(id);
        // A drain can take hours.
        if (!ClusterFiles.read(cluster.folder().resolve(ClusterConfig.FILE)).equals(cluster)) {
            throw new ClusterException(
                    "cluster.json has changed meanwhile, so " + id + " is only drained. Run this command again");
        }
        requireFileOfTheNodes(node);
        if (node.has(Role.POINTER)) {
            map.set(RETIRED, id, new Draining(System.currentTimeMillis()));
        }
        if (node.has(Role.STORE)) {
            map.set(Leavers.FAMILY, id, !isLost && Ports.isListening(node) ? node : null);
        }
        apply(next, rollout);
        return finishRemoval(next, node);
    }

    private NodeConfig finishRemoval(ClusterConfig next, NodeConfig node) throws IOException, InterruptedException {
        String id = node.id();
        try (OperatorMap remaining = new OperatorMap(next, PeerNetwork.forOperator(next))) {
            // Until then the others copy from it.
            if (node.has(Role.STORE)) {
                awaitOneListOfStores(next, remaining, null);
            }
            if (Ports.isListening(node) || machines instanceof Machines.Local) {
                machines.stop(next, List.of(node));
                watch.await(id + " has stopped", () -> !Ports.isListening(node));
            }
            remaining.set(Draining.FAMILY, id, null);
        }
        return node;
    }

    /**
     * Starts the nodes that are stopped, and restarts the others, or those that need it. Returns the restarted. To force the end of
     * a change gives up a leaving store node that is down.
     */
    public List<NodeConfig> restart(boolean onlyChanged) throws IOException, InterruptedException {
        Rollout rollout = rollout(cluster, List.of(), watch);
        // A change that is half done is finished in any case: until then the map may be out of reach.
        if (!onlyChanged) {
            rollout.requireLookupsSurvive();
        }
        try {
            List<NodeConfig> restarted = rollout.run(!onlyChanged);
            awaitOneListOfStores(cluster, map, null);
            return restarted;
        } catch (LeaverWatch.SilentException silence) {
            NodeConfig leaver = map.read().of(Leavers.FAMILY).get(silence.id);
            if (!force || !onlyChanged || leaver == null || Ports.isListening(leaver)) {
                throw silence;
            }
            log.accept(silence.id + " is being removed and is down, so --force counts it as a lost disk.");
            map.set(Leavers.FAMILY, silence.id, null);
            return restart(true);
        }
    }

    public void rotateAdminToken() throws IOException, InterruptedException {
        new Rotation(cluster, machines, log).run(cluster.adminTokenFile(), _ -> {});
    }

    /** Restarts the pointer nodes, one at a time. */
    public void rotateSecret() throws IOException, InterruptedException {
        new Rotation(cluster, machines, log)
                .run(
                        cluster.secretFile(),
                        now -> rollout(cluster, List.of(), now).run(false));
    }

    /** Two changes of the stores or the pointers at once could lose data, so a change waits for the last. */
    private Rollout check(ClusterConfig next, NodeConfig changed) throws IOException, InterruptedException {
        next.requireEveryRole();
        requireFileOfTheNodes(changed);
        List<NodeConfig> lost = cluster.nodes().stream()
                .filter(node -> !node.equals(changed) && !needs(changed, node) && !Ports.isListening(node))
                .toList();
        String unfit = whyNotWhole(changed, lost);
        // A busy node may miss one look.
        for (int look = 1; look < LOOKS && unfit != null; look++) {
            unfit = whyNotWhole(changed, lost);
        }
        if (unfit != null) {
            throw new ClusterException(
                    unfit + ". Run `almanac cluster restart --changed` first, or remove it if it is lost");
        }
        Rollout rollout = rollout(next, lost, watch);
        if (changed.has(Role.STORE)) {
            rollout.requireLookupsSurvive();
            // The last change can't end while a node is lost.
            if (cluster.with(Role.STORE).stream().allMatch(Ports::isListening)) {
                awaitOneListOfStores(cluster, map, changed.id());
            }
        }
        return rollout;
    }

    /** A change that starts from an old copy of cluster.json would undo those since, unchecked and all at once. */
    private void requireFileOfTheNodes(NodeConfig changed) throws InterruptedException {
        for (NodeConfig node : cluster.nodes()) {
            long deadlineNanos = System.nanoTime() + REREADING.toNanos();
            while (!node.equals(changed) && runsWithAnotherFile(node)) {
                if (System.nanoTime() - deadlineNanos > 0) {
                    throw new ClusterException(
                            "%s runs with another cluster.json than the one in %s. Copy the newest to every machine first"
                                    .formatted(node.id(), cluster.folder()));
                }
                Thread.sleep(200);
            }
        }
    }

    private boolean runsWithAnotherFile(NodeConfig node) {
        String own = cluster.digest();
        return !watch.seenBy(node).of(node).at("/config/digest").asString(own).equals(own);
    }

    /** A change of the stores restarts every node, and one of the pointer nodes takes all of those. */
    private static boolean needs(NodeConfig changed, NodeConfig other) {
        return changed.has(Role.STORE) || (changed.has(Role.POINTER) && other.has(Role.POINTER));
    }

    /** Until then, some objects may have too few replicas under the new list, and the stores follow their {@link Leavers}. */
    private void awaitOneListOfStores(ClusterConfig config, OperatorMap source, @Nullable String leaving)
            throws IOException, InterruptedException {
        List<String> ids = config.storeList();
        Watch stores = new Watch(config, machines, log).withoutStoppedNodes();
        StoreChangeWatch change = new StoreChangeWatch(leaving, System::nanoTime);
        stores.await("every object is on the stores " + ids, () -> {
            List<StoreLists.Use> old = source.read().of(StoreLists.FAMILY).values().stream()
                    .flatMap(lists -> lists.otherThan(ids).stream())
                    .toList();
            if (!old.isEmpty()) {
                return change.mayGoOn(old, statusOfStores(config, stores));
            }
            source.read().of(Leavers.FAMILY).keySet().forEach(id -> source.set(Leavers.FAMILY, id, null));
            return true;
        });
    }

    private static Map<String, JsonTree> statusOfStores(ClusterConfig config, Watch watch) {
        List<NodeConfig> stores = config.with(Role.STORE);
        return stores.isEmpty() ? Map.of() : watch.seenBy(stores.getFirst()).ofStores(config);
    }

    private @Nullable String whyNotWhole(NodeConfig changed, List<NodeConfig> lost) {
        NodeConfig witness = cluster.nodes().stream()
                .filter(node -> !node.equals(changed) && Ports.isListening(node))
                .findFirst()
                .orElse(changed);
        Watch.Status status = watch.seenBy(witness);
        // A store node that has restarted stays unready for as long as a lost peer is listed.
        boolean lostStore = changed.has(Role.STORE) && cluster.nodes().contains(changed) && !status.says(changed, "up");
        boolean bringsRoom = changed.has(Role.STORE) && !cluster.nodes().contains(changed);
        for (NodeConfig node : cluster.nodes()) {
            if (node.equals(changed) || lost.contains(node)) {
                continue;
            }
            boolean fit = bringsRoom ? status.isReadyButForRoom(node) : status.says(node, lostStore ? "up" : "ready");
            if (!fit || status.of(node).at("/config/needs_restart").asBoolean(false)) {
                return node.id() + (fit ? " has yet to take in the last change" : " is not ready");
            }
        }
        return null;
    }

    private void apply(ClusterConfig next, Rollout rollout) throws IOException, InterruptedException {
        next.write();
        machines.distribute(next);
        rollout.run(false);
    }

    private Rollout rollout(ClusterConfig goal, List<NodeConfig> lost, Watch eyes) {
        return new Rollout(goal, lost, machines, eyes, this::placements, this::draining, log, force);
    }

    private Set<String> draining() {
        return map.read().of(Draining.FAMILY).keySet();
    }

    /** Of the tables that exist or are being made. */
    private Map<String, Placement> placements() {
        return map.read().of(Placement.FAMILY);
    }

    @Override
    public void close() throws IOException {
        map.close();
        turn.close();
    }
}
