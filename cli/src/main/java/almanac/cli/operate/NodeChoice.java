package almanac.cli.operate;

import almanac.server.config.ClusterConfig;
import almanac.server.config.ClusterFiles;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The options that name one node of a cluster. */
final class NodeChoice {
    @Option(names = "--cluster", required = true, paramLabel = "FILE", description = "The cluster's cluster.json.")
    Path file = Path.of(ClusterConfig.FILE);

    @Option(names = "--id", required = true, paramLabel = "ID", description = "The node's id in that file.")
    String id = "";

    ClusterConfig cluster() {
        return ClusterFiles.read(file);
    }
}
