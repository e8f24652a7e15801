package almanac.server.node;

import almanac.engine.core.Role;
import almanac.server.config.ClusterConfig;
import almanac.server.config.ClusterException;
import almanac.server.config.ClusterFiles;
import almanac.server.config.NodeConfig;
import almanac.server.config.Ports;
import almanac.server.config.Unfinished;
import almanac.server.disk.BulkCores;
import almanac.server.net.Addresses;
import almanac.server.net.UnsafeNetworkException;
import almanac.server.pointer.RatisErrors;
import java.io.Closeable;
import java.io.InputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's process, as the command line starts it. Its arguments are the path of cluster.json and the node's id. */
public final class NodeMain {
    private static final Logger LOG = LoggerFactory.getLogger(NodeMain.class);

    /** A thread waits this long for its line, and none does while the log is behind. */
    private static final Duration LOG_PATIENCE = Duration.ofMillis(500);

    private static volatile boolean isStopping;

    private NodeMain() {}

    public static void main(String[] arguments) {
        System.setErr(new PrintStream(new LogOutput(System.err, LOG_PATIENCE), true, System.err.charset()));
        haltOnUncaughtErrors();
        Addresses.shortenJavasCaches();
        TimeSlices.shorten();
        HeapGoal.follow();
        InputStream classes = ClassArchive.takeList();
        try {
            ClusterConfig cluster = ClusterFiles.read(Path.of(arguments[0]));
            run(cluster, cluster.node(arguments[1]), classes);
        } catch (ClusterException | UnsafeNetworkException | UnmetNeedException e) {
            System.err.println("almanac: " + e.getMessage());
        } catch (Throwable e) {
            LOG.error("The node could not start", e);
        }
        // Threads of a half-started node must not keep the process alive.
        Runtime.getRuntime().halt(1);
    }

    private static void run(ClusterConfig cluster, NodeConfig node, @Nullable InputStream classes) throws Exception {
        try (Closeable _ = NodeFolder.of(cluster, node).claim()) {
            // Without a map it starts no cluster, and the recovery may need it as a store node.
            if (Files.exists(cluster.folderOf(node).resolve("pointer"))) {
                Unfinished.requireRenewed(cluster);
            }
            Ports.requireFree(node);
            RunningNode running = RunningNode.start(cluster, node.id());
            running.onWedged(wedge -> halt("its work is stuck", wedge));
            boolean isAllBulk = node.roles().equals(List.of(Role.BUILD));
            BulkCores.start(isAllBulk);
            if (!isAllBulk) {
                HeapPages.touchAhead();
            }
            Runtime.getRuntime().addShutdownHook(new Thread(() -> close(running), "node-shutdown"));
            ClassArchive.makeAfter(Duration.ofSeconds(cluster.setting("archive_classes_seconds", 600)), classes);
            System.err.println("almanac: " + running.awaitObjection());
            System.exit(1);
        }
    }

    /** The node would look well without that thread's work. A stop goes on, since it ends threads in any order. */
    static void haltOnUncaughtErrors() {
        RatisErrors.disableExit();
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
            if (isStopping) {
                LOG.warn("The thread {} failed during the stop", thread.getName(), failure);
            } else if (RatisErrors.isOwnThread(thread)) {
                LOG.error("Ratis's thread {} has failed", thread.getName(), failure);
            } else {
                halt("the thread " + thread.getName() + " has failed", failure);
            }
        });
    }

    /** As in a crash, since a planned stop may need what is broken. */
    private static void halt(String reason, Throwable failure) {
        try {
            LOG.error("The node exits, since {}", reason, failure);
        } finally {
            Runtime.getRuntime().halt(1);
        }
    }

    private static void close(AutoCloseable running) {
        isStopping = true;
        try {
            running.close();
        } catch (Exception e) {
            LOG.warn("The node did not stop cleanly", e);
        }
    }
}
