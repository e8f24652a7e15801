package almanac.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Membership;
import almanac.engine.core.Role;
import almanac.engine.port.StoreEpoch;
import almanac.engine.port.Troubles;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import almanac.server.disk.Seal;
import almanac.server.net.PeerNetwork;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Store nodes in this process, on real folders and loopback ports, with one client. */
public final class StoreCluster implements AutoCloseable {
    static final PeerNetwork NETWORK = new PeerNetwork("test-secret");
    private static final AtomicInteger NEXT_PORT =
            new AtomicInteger((int) (ProcessHandle.current().pid() * 97 % 3000));
    private static final Deque<DatagramSocket> RESERVATIONS = new ArrayDeque<>();

    private final Troubles troubles = new Troubles(() -> System.nanoTime() / 1_000_000);
    private final Path folder;
    private final List<NodeConfig> nodes = new ArrayList<>();
    private final Map<String, String> settings = new HashMap<>(Map.of("store_repair_millis", "20"));
    private final Map<Integer, StoreService> running = new HashMap<>();
    private final Map<Integer, Long> branches = new ConcurrentHashMap<>();
    private ClusterConfig config;
    private ReplicatedObjectStore client;

    StoreCluster(Path folder, int count, Map<String, String> settings) {
        this.folder = folder;
        this.settings.putAll(settings);
        resize(count);
    }

    public static void await(String what, BooleanSupplier condition) {
        long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
        while (!condition.getAsBoolean()) {
            assertThat(System.nanoTime() - deadline).as("waiting until " + what).isNegative();
            LockSupport.parkNanos(5_000_000);
        }
    }

    /** A stopped node's port looks free, so the UDP ports of the latest numbers are held to keep other test runs off them. */
    public static synchronized int freePort() {
        while (true) {
            int port = 22_000 + NEXT_PORT.getAndIncrement() % 3000;
            try {
                RESERVATIONS.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
                if (RESERVATIONS.size() > 200) {
                    RESERVATIONS.remove().close();
                }
                new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
                return port;
            } catch (IOException taken) {
                // Try the next.
            }
        }
    }

    /** Changes cluster.json to the first so many nodes. Running nodes keep the old one. */
    void resize(int count) {
        while (nodes.size() < count) {
            String id = "store-" + nodes.size();
            URI url = URI.create("http://127.0.0.1:1");
            nodes.add(new NodeConfig(id, List.of(Role.STORE), url, id, null, freePort(), freePort(), null, null));
        }
        config = new ClusterConfig(folder, List.copyOf(nodes.subList(0, count)), settings);
        if (client != null) {
            client.close();
        }
        client = new ReplicatedObjectStore(config, NETWORK);
    }

    /** Moves the client and the running nodes to a fenced epoch, from the former list to the first so many nodes. */
    StoreEpoch changeTo(int count, List<String> former, String... away) {
        long number = config.stores().number() + 1;
        resize(count);
        return enter(new StoreEpoch(number, number, config.stores().list(), List.of(former), List.of(away), List.of()));
    }

    StoreEpoch enter(StoreEpoch epoch) {
        config = new ClusterConfig(
                folder,
                List.copyOf(nodes),
                settings,
                new Membership(epoch.number(), List.of(), List.of(), epoch, List.of()));
        client.learn(config);
        running.values().forEach(node -> node.heed(config));
        return epoch;
    }

    StoreCluster startAll() {
        for (int node = 0; node < config.nodes().size(); node++) {
            if (!running.containsKey(node)) {
                start(node);
            }
        }
        await("all nodes are ready", () -> running.values().stream().allMatch(StoreService::isReady));
        return this;
    }

    void start(int node) {
        start(node, LogFile.FROM_DISK);
    }

    void start(int node, LogFile.Reopening logs) {
        running.put(
                node,
                StoreService.start(
                        config,
                        nodes.get(node),
                        NETWORK,
                        troubles,
                        () -> false,
                        () -> branches.getOrDefault(node, 0L),
                        logs));
        node(node).heed(config);
    }

    /** Starts a node that knows of no other. */
    void startAlone(int node) {
        var alone = new ClusterConfig(folder, List.of(nodes.get(node)), settings);
        running.put(
                node,
                StoreService.start(
                        alone, nodes.get(node), NETWORK, troubles, () -> false, () -> branches.getOrDefault(node, 0L)));
        await("the node is ready", running.get(node)::isReady);
    }

    /** It answers probes, but its bulk lane is on a port that nobody calls. */
    void startWithoutBulkLane(int node) {
        NodeConfig own = nodes.get(node);
        NodeConfig moved = new NodeConfig(
                own.id(), own.roles(), own.url(), own.dir(), null, own.storePort(), freePort(), null, null);
        running.put(
                node,
                StoreService.start(
                        config, moved, NETWORK, troubles, () -> false, () -> branches.getOrDefault(node, 0L)));
        await("the node is ready", running.get(node)::isReady);
    }

    /** As when the node learns of a forced start. */
    void enterNextBranch(int node) {
        branches.merge(node, 1L, Long::sum);
    }

    void stop(int node) {
        running.remove(node).close();
    }

    void stopAll() {
        List.copyOf(running.keySet()).forEach(this::stop);
    }

    StoreService node(int node) {
        return running.get(node);
    }

    long status(int node, String field) {
        return (Long) node(node).status().get(field);
    }

    void awaitObjects(int node, long count) {
        await("node " + node + " has " + count + " objects", () -> status(node, "objects") == count);
    }

    Path folderOf(int node) {
        return config.folderOf(nodes.get(node)).resolve("store");
    }

    ClusterConfig config() {
        return config;
    }

    ReplicatedObjectStore client() {
        return client;
    }

    /** What one node lists, whatever the others have. */
    List<Seal> sealsAt(int node, String prefix) {
        return running.get(node).catalog().list(prefix, "", Integer.MAX_VALUE);
    }

    @Override
    public void close() {
        client.close();
        stopAll();
    }
}
