package almanac.cli.cluster;

import almanac.engine.Role;
import almanac.server.config.NodeConfig;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Hands out one host's ports to its nodes, in a row. */
public final class Ports {
    public static final int DEFAULT_FIRST = 7400;
    static final int MOST_ON_A_HOST = 200;
    static final String LOOPBACK = "127.0.0.1";
    private static final int CONNECT_MILLIS = 2000;
    static final Set<DatagramSocket> RESERVATIONS = ConcurrentHashMap.newKeySet();

    private final String host;
    private final int first;
    private int next;

    Ports(String host, int first) {
        if (first < 1 || first > 65_535) {
            throw new ClusterException("the first port must be from 1 to 65535, not " + first);
        }
        if (!host.matches("[A-Za-z0-9][A-Za-z0-9.-]*|\\[[0-9A-Fa-f:.]+]")) {
            throw new ClusterException("'" + host + "' is not a host. Give a name or an address, with no port");
        }
        this.host = host;
        this.first = first;
        this.next = first;
    }

    NodeConfig assign(String id, List<Role> roles, String dir) {
        return new NodeConfig(
                id,
                roles,
                URI.create("http://" + host + ":" + take()),
                dir,
                takeIf(roles.contains(Role.SERVE)),
                takeIf(roles.contains(Role.STORE)),
                takeIf(roles.contains(Role.STORE)),
                takeIf(roles.contains(Role.POINTER)),
                takeIf(roles.contains(Role.POINTER)));
    }

    private @Nullable Integer takeIf(boolean needed) {
        return needed ? take() : null;
    }

    private int take() {
        if (next - first == MOST_ON_A_HOST || next > 65_535) {
            throw new ClusterException("the nodes on %s need more ports than %d to %d; ask for fewer nodes"
                    .formatted(host, first, next - 1));
        }
        return next++;
    }

    /** The first of 200 loopback ports that are free now, below the range that outgoing connections draw from. */
    public static int findFree() {
        return IntStream.generate(
                        () -> MOST_ON_A_HOST * ThreadLocalRandom.current().nextInt(50, 100))
                .limit(200)
                .filter(first -> IntStream.range(first, first + MOST_ON_A_HOST)
                        .allMatch(port -> whyUnusable(LOOPBACK, port) == null))
                .filter(Ports::reserve)
                .findFirst()
                .orElseThrow(() -> new ClusterException("found no 200 free ports in a row from 10000 to 19999"));
    }

    /** A cluster that is starting or stopped leaves its ports free, so this process holds the first one's UDP twin. */
    private static boolean reserve(int first) {
        try {
            return RESERVATIONS.add(new DatagramSocket(new InetSocketAddress(LOOPBACK, first)));
        } catch (SocketException taken) {
            return false;
        }
    }

    /** The ports after the last that a host's nodes have. */
    static Ports after(List<NodeConfig> nodes, String host) {
        int first = nodes.stream()
                .filter(node -> node.host().equals(host))
                .flatMap(Ports::of)
                .mapToInt(port -> port + 1)
                .max()
                .orElse(nodes.getFirst().url().getPort());
        return new Ports(host, first);
    }

    /** Whether the node's HTTP port takes connections. */
    static boolean isListening(NodeConfig node) {
        try (Socket socket = new Socket(Proxy.NO_PROXY)) {
            socket.connect(new InetSocketAddress(node.host(), node.url().getPort()), CONNECT_MILLIS);
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    public static Stream<Integer> of(NodeConfig node) {
        return Stream.of(
                        node.url().getPort(),
                        node.respPort(),
                        node.storePort(),
                        node.bulkPort(),
                        node.pointerPort(),
                        node.raftPort())
                .filter(Objects::nonNull);
    }

    static boolean areFree(NodeConfig node) {
        return of(node).allMatch(port -> whyUnusable(node.listenHost(), port) == null);
    }

    static void requireFree(NodeConfig node) {
        of(node).forEach(port -> {
            String cause = whyUnusable(node.listenHost(), port);
            if (cause != null) {
                throw new ClusterException(("%s can't listen on %s:%d (%s). Stop the program that has the port,"
                                + " or choose other ports: with --port for a new cluster, or in cluster.json")
                        .formatted(node.id(), node.listenHost(), port, cause));
            }
        });
    }

    private static @Nullable String whyUnusable(String host, int port) {
        try (ServerSocket socket = new ServerSocket()) {
            socket.setReuseAddress(true);
            socket.bind(new InetSocketAddress(host, port));
            return null;
        } catch (IOException e) {
            return String.valueOf(e.getMessage());
        }
    }
}
