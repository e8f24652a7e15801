package almanac.cli.terminal;

import almanac.cli.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which cluster's folder a command means. */
public final class ClusterFolder {
    private static final Path STANDARD = Path.of(System.getProperty("almanac.home", ""), ".almanac");
    private static final Path LAST_STARTED = STANDARD.resolve("last-started");

    @Option(
            names = "--dir",
            paramLabel = "FOLDER",
            defaultValue = "${env:ALMANAC_DIR}",
            description = "The local cluster's folder. Also ALMANAC_DIR.")
    @Nullable
    Path named;

    public Path namedOrStandard() {
        return (named != null ? named : STANDARD).toAbsolutePath().normalize();
    }

    /** The cluster, unless it is known to be stopped. */
    public LocalCluster running() throws IOException {
        Path dir = namedOrLastStarted();
        LocalCluster cluster = LocalCluster.open(dir);
        if (cluster.isDown()) {
            throw new Failure(Exit.UNAVAILABLE, "the cluster is not running. Start it with: almanac up --dir " + dir);
        }
        return cluster;
    }

    public Path namedOrLastStarted() throws IOException {
        if (named == null && Files.exists(LAST_STARTED)) {
            Path last = Path.of(Files.readString(LAST_STARTED));
            if (LocalCluster.exists(last)) {
                return last;
            }
        }
        return namedOrStandard();
    }

    /** Lets the client commands find this cluster unaided. An installation that is read-only has no such memory. */
    public void rememberStarted() throws IOException {
        if (Files.isWritable(STANDARD.toAbsolutePath().getParent())) {
            Files.createDirectories(STANDARD);
            Files.writeString(LAST_STARTED, namedOrStandard().toString());
        }
    }

    public void forgetStarted() throws IOException {
        if (Files.exists(LAST_STARTED)
                && Files.readString(LAST_STARTED).equals(namedOrStandard().toString())) {
            Files.deleteIfExists(LAST_STARTED);
        }
    }
}
