package almanac.cli.cluster;

import almanac.client.Almanac;
import almanac.client.ClientOptions;
import almanac.client.JsonTree;
import almanac.client.UnavailableException;
import almanac.engine.core.Role;
import almanac.server.config.ClusterConfig;
import almanac.server.config.ClusterException;
import almanac.server.config.NodeConfig;
import almanac.server.config.Ports;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Reads the cluster's status, and waits for conditions on it. */
final class Watch {
    private static final Duration SHORTEST_PAUSE = Duration.ofMillis(200);
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(1);
    private static final Duration REMARK_AFTER = Duration.ofSeconds(10);
    private static final ClientOptions BRIEF = ClientOptions.DEFAULT.withDeadline(Duration.ofSeconds(3));

    /** Each node's entry in a status. One that isn't there has every field missing. */
    record Status(JsonTree json, long atNanos) {
        /** Whether a node gave it. */
        boolean isAnswer() {
            return !json.path("verdict").asString("").isEmpty();
        }

        /** Whether the node's process began after that time of {@link System#nanoTime}. Those of 0.4.0 don't tell. */
        Optional<Boolean> hasStartedSince(NodeConfig node, long nanos) {
            long uptimeMillis = of(node).at("/config/uptime_ms").asLong(-1);
            return uptimeMillis < 0 ? Optional.empty() : Optional.of(atNanos - 1_000_000 * uptimeMillis - nanos > 0);
        }

        JsonTree of(NodeConfig node) {
            return json.path("nodes")
                    .valueStream()
                    .filter(entry -> entry.path("id").asString("").equals(node.id()))
                    .findFirst()
                    .orElse(JsonTree.parse("{}"));
        }

        /** Whether this is a status, and the node is no member in it. */
        boolean lacks(NodeConfig node) {
            return isAnswer() && of(node).path("id").asString("").isEmpty();
        }

        boolean says(NodeConfig node, String flag) {
            return of(node).path(flag).asBoolean(false);
        }

        /** Whether the node is ready, or lacks nothing for that but room for its share of the store. */
        boolean isReadyButForRoom(NodeConfig node) {
            return says(node, "ready") || says(node, "ready_but_for_room");
        }

        /** By id. */
        Map<String, JsonTree> ofStores(ClusterConfig cluster) {
            Map<String, JsonTree> stores = new TreeMap<>();
            cluster.with(Role.STORE).forEach(store -> stores.put(store.id(), of(store)));
            return stores;
        }
    }

    interface Condition {
        boolean holds() throws IOException;
    }

    private final String adminToken;
    private final ClientOptions options;
    private final ClusterConfig cluster;
    private final Machines machines;
    private final List<NodeConfig> needed;
    private final Consumer<String> log;
    private final Map<URI, Almanac> clients = new HashMap<>();

    Watch(ClusterConfig cluster, Machines machines, Consumer<String> log) throws IOException {
        this.adminToken = cluster.adminToken();
        this.options = Trust.in(cluster, BRIEF);
        this.cluster = cluster;
        this.machines = machines;
        this.needed = new ArrayList<>(cluster.nodes());
        this.log = log;
    }

    /** From now on a wait goes on though this node is stopped. */
    void doWithout(NodeConfig node) {
        needed.removeIf(other -> other.id().equals(node.id()));
    }

    Watch withoutStoppedNodes() throws IOException {
        for (NodeConfig node : cluster.nodes()) {
            if (machines.isStopped(cluster, node)) {
                doWithout(node);
            }
        }
        return this;
    }

    /** The cluster as one node sees it. Empty if that node doesn't answer. */
    Status seenBy(NodeConfig node) {
        try {
            if (Ports.isListening(node)) {
                return new Status(
                        clients.computeIfAbsent(node.url(), url -> Almanac.connect(List.of(url), adminToken, options))
                                .status(),
                        System.nanoTime());
            }
        } catch (UnavailableException _) {
            // It may be paused, overloaded or cut off.
        }
        return new Status(JsonTree.parse("{}"), System.nanoTime());
    }

    /** The same, or else as the first of the others that answers sees it. Empty if none does. */
    Status about(NodeConfig node, ClusterConfig members) {
        Status status = seenBy(node);
        for (Iterator<NodeConfig> others = members.without(node.id()).nodes().iterator();
                !status.isAnswer() && others.hasNext(); ) {
            status = seenBy(others.next());
        }
        return status;
    }

    void await(String what, Condition condition) throws IOException, InterruptedException {
        await(() -> what, condition);
    }

    void await(Supplier<String> what, Condition condition) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        boolean remarked = false;
        for (long askedNanos = startNanos; !condition.holds(); askedNanos = System.nanoTime()) {
            long waitedNanos = System.nanoTime() - startNanos;
            if (waitedNanos > machines.patience().toNanos()) {
                throw new ClusterException(
                        "gave up waiting until " + what.get() + ". See `almanac status`, mend the cause,"
                                + " and run this command again, or finish a change of nodes with `almanac cluster restart --changed`");
            }
            if (remarked) {
                requireNeededNodes(what);
            }
            if (!remarked && waitedNanos > REMARK_AFTER.toNanos()) {
                log.accept("Waiting until " + what.get());
                remarked = true;
            }
            // A status costs a pass over all tables, often on a node that has only just started.
            Thread.sleep(Duration.ofNanos(Math.clamp(
                    2 * (System.nanoTime() - askedNanos), SHORTEST_PAUSE.toNanos(), LONGEST_PAUSE.toNanos())));
        }
    }

    /** While this command waits, `up` has to wait for it, so nobody could start the node again. */
    private void requireNeededNodes(Supplier<String> what) throws IOException {
        for (NodeConfig node : needed) {
            if (machines.isStopped(cluster, node)) {
                throw new ClusterException("gave up waiting until " + what.get() + ", since " + node.id()
                        + " is not running. Run `almanac up`. Then run this command again, or finish a change of"
                        + " nodes with `almanac cluster restart --changed`");
            }
        }
    }
}
