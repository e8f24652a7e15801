package almanac.cli.cluster;

import almanac.engine.catalog.Membership;
import almanac.server.config.ClusterConfig;
import almanac.server.config.ClusterException;
import almanac.server.config.ClusterFiles;
import almanac.server.config.NodeConfig;
import almanac.server.config.Ports;
import almanac.server.config.Secrets;
import almanac.server.net.PeerNetwork;
import almanac.server.net.UnsafeNetworkException;
import almanac.server.node.ClusterCalls;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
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
     * @param starts whether the caller starts the node, and so can finish a join that was interrupted just before that
     */
    public static NodeConfig enter(
            ClusterConfig seed, ClusterFiles.Member member, @Nullable Integer firstPort, boolean starts)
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
            for (NodeConfig left : ClusterFiles.neverStarted(file, member)) {
                Optional<Membership.Entry> entered = welcome.members().find(left.id());
                if (entered.filter(entry -> !NodeConfig.of(entry).url().equals(left.url()))
                        .isPresent()) {
                    // Another machine has taken its id since.
                    file = file.without(left.id());
                } else if (starts
                        && entered.equals(Optional.of(left.entry()))
                        && !Ports.isListening(left)
                        && (firstPort == null || firstPort == left.url().getPort())
                        && Objects.equals(left.zone(), member.zone())) {
                    return left;
                }
            }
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
            if (calls.hasOtherSecretsThan(Secrets.of(file))) {
                throw new ClusterException(
                        "the cluster's secret or admin token is being rotated, or this folder's is out of date. Finish the rotation, by running it again if it was interrupted, and join with the new files");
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
