package almanac.cli.cluster;

import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Starts and stops a cluster's processes: by itself on this machine, and elsewhere by asking the operator to. */
sealed interface Machines {
    /** Gets the changed cluster.json to every node. The caller waits for the effect, here as below. */
    void distribute(ClusterConfig cluster);

    /** The same for another file of the cluster's folder. */
    void distribute(Path file);

    void start(ClusterConfig cluster, List<NodeConfig> nodes) throws IOException;

    void stop(ClusterConfig cluster, List<NodeConfig> nodes) throws IOException, InterruptedException;

    /** Throws if a node that was started is known to have died. */
    void requireRunning(ClusterConfig cluster, NodeConfig node) throws IOException;

    /** Whether the node is one that `up` would start. */
    boolean isStopped(ClusterConfig cluster, NodeConfig node) throws IOException;

    /** How long to wait for one step. */
    Duration patience();

    record Local(LocalCluster processes, Consumer<String> log) implements Machines {
        @Override
        public void distribute(ClusterConfig cluster) {
            // They all read the one file.
        }

        @Override
        public void distribute(Path file) {}

        @Override
        public void start(ClusterConfig cluster, List<NodeConfig> nodes) throws IOException {
            for (NodeConfig node : nodes) {
                log.accept("Starting " + node.id());
                processes.with(cluster).launch(node.id());
            }
        }

        @Override
        public void stop(ClusterConfig cluster, List<NodeConfig> nodes) throws IOException, InterruptedException {
            nodes.forEach(node -> log.accept("Stopping " + node.id()));
            processes.stop(nodes);
        }

        @Override
        public void requireRunning(ClusterConfig cluster, NodeConfig node) throws IOException {
            processes.requireRunning(node);
        }

        @Override
        public boolean isStopped(ClusterConfig cluster, NodeConfig node) throws IOException {
            return processes.with(cluster).process(node.id()).isEmpty();
        }

        @Override
        public Duration patience() {
            return Duration.ofHours(1);
        }
    }

    record Remote(Consumer<String> ask) implements Machines {
        @Override
        public void distribute(ClusterConfig cluster) {
            ask.accept("Now copy " + cluster.folder().resolve(ClusterConfig.FILE) + " to every machine. A new machine"
                    + " also needs admin.token, cluster.secret and any certificates.");
        }

        @Override
        public void distribute(Path file) {
            ask.accept("Now copy " + file + " to every machine, keeping its mode.");
        }

        @Override
        public void start(ClusterConfig cluster, List<NodeConfig> nodes) {
            nodes.forEach(node -> ask.accept("Now on " + node.host() + ": systemctl start almanac@" + node.id()));
        }

        @Override
        public void stop(ClusterConfig cluster, List<NodeConfig> nodes) {
            nodes.forEach(node -> ask.accept("Now on " + node.host() + ": systemctl stop almanac@" + node.id()));
        }

        @Override
        public void requireRunning(ClusterConfig cluster, NodeConfig node) {
            // The operator is there to see.
        }

        @Override
        public boolean isStopped(ClusterConfig cluster, NodeConfig node) {
            return false;
        }

        @Override
        public Duration patience() {
            return Duration.ofDays(1);
        }
    }
}
