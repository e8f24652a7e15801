package almanac.server.config;

import almanac.server.disk.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * A file that is in a cluster's folder while its store holds nothing but part of a recovery, which may be run again. Its first line
 * names the backup's line, and the others have its {@link Secrets}. A crash or a copy of the folder may leave it behind, so it excuses only what a recovery writes.
 */
public record Unfinished(Path file) {
    /** The cluster's secret, which a recovery renews as it ends, and whether it renews the CA too. */
    public record Secrets(String before, String after, boolean withAuthority) {}

    public static Unfinished of(ClusterConfig cluster) {
        return new Unfinished(cluster.folder().resolve("recovery.unfinished"));
    }

    /** Refuses a cluster that would start with secrets which may be the lost one's. */
    public static void requireRenewed(ClusterConfig cluster) throws IOException {
        if (of(cluster)
                .secrets()
                .filter(secrets -> secrets.before().equals(cluster.secret()))
                .isPresent()) {
            throw new ClusterException(
                    "the recovery into " + cluster.folder() + " has not finished. Run `almanac recover`"
                            + " again. If that runs on another machine, first delete the nodes' `pointer` folders on this one");
        }
    }

    public boolean exists() {
        return Files.exists(file);
    }

    /** Empty if an earlier release left the file. */
    public String line() throws IOException {
        return Files.readString(file).lines().findFirst().orElse("");
    }

    public Optional<Secrets> secrets() throws IOException {
        List<String> lines = exists() ? Files.readAllLines(file) : List.of();
        return lines.size() < 4
                ? Optional.empty()
                : Optional.of(new Secrets(lines.get(1), lines.get(2), Boolean.parseBoolean(lines.get(3))));
    }

    public void begin(String line, Secrets secrets) throws IOException {
        Disk.replace(
                file,
                line + "\n" + secrets.before() + "\n" + secrets.after() + "\n" + secrets.withAuthority() + "\n",
                "rw-------");
    }

    public void end() throws IOException {
        Files.delete(file);
        // If it came back, a second recovery could write over the cluster.
        Disk.sync(file.resolve("..").normalize());
    }
}
