package almanac.bench;

import almanac.cli.cluster.Folders;
import almanac.cli.cluster.FreePorts;
import almanac.cli.cluster.Layout;
import almanac.cli.cluster.LocalCluster;
import almanac.engine.core.Role;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import almanac.server.node.NodeFolder;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The cluster and the folders of one run. What it made it removes again, on a signal too. */
final class Testbed implements AutoCloseable {
    private static final int LOG_LINES = 30;

    private final ClusterOptions options;
    private final List<Path> folders = new ArrayList<>();
    private final Thread onSignal = new Thread(this::remove, "bench-cleanup");
    private @Nullable LocalCluster own;
    private boolean removed;

    Testbed(ClusterOptions options) {
        this.options = options;
        Runtime.getRuntime().addShutdownHook(onSignal);
    }

    /** Starts a new cluster, unless the options name a running one. */
    ClusterConfig start() throws IOException, InterruptedException {
        if (options.running != null) {
            return ClusterConfig.read(options.running);
        }
        LocalCluster cluster = create();
        cluster.up();
        return cluster.config();
    }

    private synchronized LocalCluster create() throws IOException {
        Layout layout = new Layout(
                options.port == 0 ? FreePorts.find() : options.port,
                options.serving,
                options.stores,
                options.committers,
                options.builders,
                options.settings,
                options.copiesDir == null ? null : folder(options.copiesDir, options.keep));
        own = LocalCluster.create(folder(options.dir, options.keep), layout);
        return own;
    }

    /** A new folder that lasts as long as the run, unless it is to be kept. */
    synchronized Path folder(Path parent, boolean keep) throws IOException {
        Path folder = Files.createTempDirectory(Files.createDirectories(parent), "almanac-bench-");
        if (!keep) {
            folders.add(folder);
        }
        return folder;
    }

    /** The layout and, for a cluster of its own, the file systems, on which the cost of a sync depends. */
    String describe(ClusterConfig config) throws IOException {
        List<String> parts = new ArrayList<>();
        for (Role role : Role.values()) {
            List<NodeConfig> nodes = config.with(role);
            boolean showDisk = own != null && (role == Role.STORE || role == Role.SERVE);
            String disk = showDisk
                    ? " on "
                            + Files.getFileStore(config.folderOf(nodes.getFirst()))
                                    .type()
                    : "";
            parts.add(nodes.size() + " " + role.label() + disk);
        }
        return String.join(", ", parts) + ", in " + config.folder();
    }

    LocalCluster ownCluster() {
        if (own == null) {
            throw new IllegalStateException("the cluster is not this run's own");
        }
        return own;
    }

    /** Returns the seconds from the launch until all nodes were ready. */
    double killAndRestart() throws IOException, InterruptedException {
        ownCluster().killAll();
        long startNanos = System.nanoTime();
        ownCluster().up();
        return Benchmark.secondsSince(startNanos);
    }

    /** Copies the nodes' logs, which are about to be removed, and prints the end of each. */
    void keepLogs(Path folder, PrintWriter out) throws IOException {
        if (own == null) {
            return;
        }
        for (NodeConfig node : own.config().nodes()) {
            Path log = NodeFolder.of(own.config(), node).log();
            if (Files.exists(log)) {
                List<String> lines = Files.readAllLines(Files.copy(log, folder.resolve(node.id() + ".log")));
                lines.subList(Math.max(0, lines.size() - LOG_LINES), lines.size())
                        .forEach(line -> out.println(node.id() + " | " + line));
            }
        }
        out.flush();
    }

    @Override
    public void close() {
        remove();
        Runtime.getRuntime().removeShutdownHook(onSignal);
    }

    private synchronized void remove() {
        if (removed) {
            return;
        }
        removed = true;
        try {
            if (own != null) {
                own.killAll();
            }
            for (Path folder : folders) {
                Folders.delete(folder);
            }
        } catch (IOException | InterruptedException e) {
            throw new BenchException("could not clean up; remove these by hand: " + folders, e);
        }
    }
}
