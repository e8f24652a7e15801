package almanac.cli.cluster;

import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import almanac.server.net.Versions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Starts and stops a cluster's processes: by itself those of this folder on loopback, and any other by asking the operator to. */
record Machines(LocalCluster processes, Consumer<String> log) {
    boolean runsHere(NodeConfig node) {
        return processes.isOnThisMachine() && !node.runsElsewhere();
    }

    /** Gets a file of the cluster's folder to every node. The caller waits for the effect, here as below. */
    void distribute(ClusterConfig cluster, Path file) {
        if (!cluster.nodes().stream().allMatch(this::runsHere)) {
            log.accept("Now copy " + file + " to every machine, keeping its mode.");
        }
    }

    void start(ClusterConfig cluster, NodeConfig node) throws IOException {
        if (runsHere(node)) {
            log.accept("Starting " + node.id());
            processes.with(cluster).launch(node.id());
        } else {
            log.accept("Now on " + node.host() + ": systemctl start almanac@" + node.id());
        }
    }

    void stop(NodeConfig node) throws IOException, InterruptedException {
        if (runsHere(node)) {
            log.accept("Stopping " + node.id());
            processes.stop(List.of(node));
        } else {
            log.accept("Now on " + node.host() + ": systemctl stop almanac@" + node.id());
        }
    }

    /** For a node that doesn't run here. */
    void askForRelease(NodeConfig node) {
        log.accept("Now on %s, with release %s installed: systemctl restart almanac@%s"
                .formatted(node.host(), Versions.RELEASE, node.id()));
    }

    /** Throws if a node that was started is known to have died. */
    void requireRunning(NodeConfig node) throws IOException {
        if (runsHere(node)) {
            processes.requireRunning(node);
        }
    }

    /** Whether the node is one that `up` would start. */
    boolean isStopped(ClusterConfig cluster, NodeConfig node) throws IOException {
        return runsHere(node) && processes.with(cluster).process(node.id()).isEmpty();
    }

    /** How long to wait for one step. */
    Duration patience() {
        return processes.isOnThisMachine() ? Duration.ofHours(1) : Duration.ofDays(1);
    }
}
