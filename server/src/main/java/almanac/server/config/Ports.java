package almanac.server.config;

import almanac.engine.core.Role;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Hands out one host's ports to its nodes, in a row. */
public final class Ports {
    public static final int DEFAULT_FIRST = 7400;
    public static final int MOST_ON_A_HOST = 200;
    public static final String LOOPBACK = "127.0.0.1";
    private static final int CONNECT_MILLIS = 2000;

    private final String host;
    private final int first;
    private int next;

    public Ports(String host, int first) {
        if (first < 1 || first > 65_535) {
            throw new ClusterException("the first port must be from 1 to 65535, not " + first);
        }
        requireHost(host);
        this.host = host;
        this.first = first;
        this.next = first;
    }

    static void requireHost(String host) {
        if (!host.matches("[A-Za-z0-9][A-Za-z0-9.-]*|\\[[0-9A-Fa-f:.]+]")) {
            throw new ClusterException("'" + host + "' is not a host. Give a name or an address, with no port");
        }
    }

    public NodeConfig assign(String id, List<Role> roles, String dir) {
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
    public static boolean isListening(NodeConfig node) {
        return failureToConnect(node) == null;
    }

    /** Whether its host refuses them. One that is out of reach neither takes nor refuses them. */
    public static boolean isRefusing(NodeConfig node) {
        return failureToConnect(node) instanceof ConnectException;
    }

    private static @Nullable IOException failureToConnect(NodeConfig node) {
        try (Socket socket = new Socket(Proxy.NO_PROXY)) {
            socket.connect(new InetSocketAddress(node.host(), node.url().getPort()), CONNECT_MILLIS);
            return null;
        } catch (IOException e) {
            return e;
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

    public static boolean areFree(NodeConfig node) {
        return of(node).allMatch(port -> whyUnusable(node.listenHost(), port) == null);
    }

    public static void requireFree(NodeConfig node) {
        of(node).forEach(port -> {
            String cause = whyUnusable(node.listenHost(), port);
            if (cause != null) {
                throw new ClusterException(("%s can't listen on %s:%d (%s). Stop the program that has the port,"
                                + " or choose other ports: with --port for a new cluster, or in cluster.json")
                        .formatted(node.id(), node.listenHost(), port, cause));
            }
        });
    }

    public static @Nullable String whyUnusable(String host, int port) {
        try (ServerSocket socket = new ServerSocket()) {
            socket.setReuseAddress(true);
            socket.bind(new InetSocketAddress(host, port));
            return null;
        } catch (IOException e) {
            return String.valueOf(e.getMessage());
        }
    }
}
