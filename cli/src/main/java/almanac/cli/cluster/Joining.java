package almanac.cli.cluster;

import almanac.server.config.ClusterConfig;
import almanac.server.config.ClusterException;
import almanac.server.config.ClusterFiles;
import almanac.server.config.NodeConfig;
import almanac.server.config.Ports;
import almanac.server.net.PeerNetwork;
import almanac.server.net.UnsafeNetworkException;
import almanac.server.node.ClusterCalls;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Makes a node of this machine a member of a running cluster, which sends all that it needs but the secret and certificates. */
public final class Joining {
    private Joining() {}

    /**
     * Writes the node into the folder's cluster.json, or into a new one beside the members as seeds, and into the map.
     *
     * @param seed has the folder, with the secret in it, and a node to ask
     * @param firstPort null for the ports after those of the host's other members
     */
    public static NodeConfig enter(ClusterConfig seed, ClusterFiles.Member member, @Nullable Integer firstPort)
            throws IOException {
        try (ClusterCalls calls = new ClusterCalls(seed, PeerNetwork.forOperator(seed))) {
            ClusterCalls.Welcome welcome = calls.welcome();
            boolean isNew = !LocalCluster.exists(seed.folder());
            ClusterConfig file = isNew
                    ? new ClusterConfig(
                            seed.folder(),
                            welcome.members().nodes().stream()
                                    .map(NodeConfig::of)
                                    .toList(),
                            welcome.settings())
                    : LocalCluster.open(seed.folder()).config();
            NodeConfig node = ClusterFiles.next(file.beside(welcome.members()), member, firstPort);
            Ports.requireFree(node);
            // It fails as the node's start would, without a certificate.
            var _ = PeerNetwork.of(file, node);
            if (isNew) {
                String adminToken = welcome.adminToken();
                if (adminToken == null) {
                    throw new ClusterException(
                            "that node missed a rotation of the admin token. Copy admin.token to it, or give another node's URL");
                }
                file.adminTokenFile().set(adminToken);
            }
            return MemberChanges.enter(file, node, calls).node(node.id());
        } catch (UnsafeNetworkException e) {
            throw new ClusterException(String.valueOf(e.getMessage()));
        }
    }

    /** Starts the node in the background, and waits until it does its work. */
    public static void start(Path folder, NodeConfig node, Consumer<String> log)
            throws IOException, InterruptedException {
        LocalCluster cluster = LocalCluster.open(folder);
        cluster.start(node.id());
        try (MemberChanges changes = new MemberChanges(cluster, log, false)) {
            changes.awaitEntry(node);
        }
    }

    /** This machine's address on the way to that node. No packet is sent. */
    public static String addressToward(URI url) throws IOException {
        try (DatagramSocket socket = new DatagramSocket()) {
            socket.connect(InetAddress.getByName(url.getHost()), url.getPort());
            InetAddress own = socket.getLocalAddress();
            return own instanceof Inet6Address ? "[" + own.getHostAddress() + "]" : own.getHostAddress();
        }
    }
}
