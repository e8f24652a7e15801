package almanac.cli.cluster;

import almanac.client.RefusedException;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import almanac.server.config.SecretFile;
import almanac.server.config.Secrets;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Replaces a secret in a running cluster. All nodes accept the new one before any uses it, and all use it before any refuses
 * the old one. It first finishes a rotation that was interrupted, and then makes its own, since that one's secret may have
 * leaked meanwhile.
 */
final class Rotation {
    private final Supplier<ClusterConfig> members;
    private final Machines machines;
    private final Consumer<String> log;
    private final Consumer<String> revoke;

    /** {@code revoke} gets the old secret once all nodes use the new one, to stop what was begun with it. */
    Rotation(Supplier<ClusterConfig> members, Machines machines, Consumer<String> log, Consumer<String> revoke) {
        this.revoke = revoke;
        this.members = members;
        this.machines = machines;
        this.log = log;
    }

    /** {@code restart} is for the nodes that use the new secret only from their next start. */
    void run(SecretFile file, Restart restart) throws IOException, InterruptedException {
        if (file.isRotating()) {
            log.accept("Finishing an interrupted rotation first.");
            finish(file, restart);
        }
        file.offerNew();
        finish(file, restart);
    }

    private void finish(SecretFile file, Restart restart) throws IOException, InterruptedException {
        if (!file.usesNew()) {
            distribute(file.rotationPath());
            file.useNew();
        }
        restart.run(distribute(file.path()));
        file.accepted().stream().skip(1).forEach(revoke);
        file.retireOld();
        distribute(file.rotationPath());
    }

    interface Restart {
        void run(Watch watch) throws IOException, InterruptedException;
    }

    private Watch distribute(Path file) throws IOException, InterruptedException {
        // A machine may have joined just as the rotation began.
        ClusterConfig cluster = members.get();
        machines.distribute(cluster, file);
        Watch watch = new Watch(cluster, machines, log);
        String digest = Secrets.of(cluster).digest();
        for (NodeConfig node : cluster.nodes()) {
            watch.await(node.id() + " is running, and has read this " + file.getFileName(), () -> {
                try {
                    return digest.equals(watch.seenBy(node)
                            .of(node)
                            .at("/config/secrets_digest")
                            .asString(""));
                } catch (RefusedException _) {
                    // It doesn't know this admin token yet.
                    return false;
                }
            });
        }
        return watch;
    }
}
