package almanac.server.backup;

import almanac.server.config.ClusterConfig;
import almanac.server.disk.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * A file that is in a cluster's folder while its store holds nothing but part of a recovery, which may be run again. Its first line
 * names the backup's line. A crash or a copy of the folder may leave it behind, so it excuses only what a recovery writes.
 */
record Unfinished(Path file) {
    /** The store and the pointer nodes' folders have the backup of that revision, and only the secrets are left to renew. */
    record Loaded(long revision, long version, long suspendedTokens) {}

    static Unfinished of(ClusterConfig cluster) {
        return new Unfinished(cluster.folder().resolve("recovery.unfinished"));
    }

    boolean exists() {
        return Files.exists(file);
    }

    /** Empty if an earlier release left the file. */
    String line() throws IOException {
        return Files.readString(file).lines().findFirst().orElse("");
    }

    Optional<Loaded> loaded() throws IOException {
        List<String> lines = exists() ? Files.readAllLines(file) : List.of();
        return lines.size() < 4
                ? Optional.empty()
                : Optional.of(new Loaded(
                        Long.parseLong(lines.get(1)), Long.parseLong(lines.get(2)), Long.parseLong(lines.get(3))));
    }

    void begin(String line) throws IOException {
        Disk.replace(file, line, "rw-r--r--");
    }

    void note(Loaded loaded) throws IOException {
        begin(line() + "\n" + loaded.revision() + "\n" + loaded.version() + "\n" + loaded.suspendedTokens() + "\n");
    }

    void end() throws IOException {
        Files.delete(file);
        // If it came back, a second recovery could write over the cluster.
        Disk.sync(file.resolve("..").normalize());
    }
}
