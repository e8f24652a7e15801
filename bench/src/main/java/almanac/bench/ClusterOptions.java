package almanac.bench;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which cluster a benchmark runs on. */
final class ClusterOptions {
    @Option(
            names = "--serving",
            paramLabel = "N",
            converter = Count.Positive.class,
            description = "Serving nodes. Default: ${DEFAULT-VALUE}.")
    int serving;

    @Option(
            names = "--stores",
            paramLabel = "N",
            converter = Count.Positive.class,
            description = "Store nodes. Default: ${DEFAULT-VALUE}.")
    int stores = 1;

    @Option(
            names = "--committers",
            paramLabel = "N",
            converter = Count.Positive.class,
            description = "Commit nodes. Default: ${DEFAULT-VALUE}.")
    int committers = 1;

    @Option(
            names = "--builders",
            paramLabel = "N",
            converter = Count.Positive.class,
            description = "Build nodes. Default: ${DEFAULT-VALUE}.")
    int builders = 1;

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = "Where the cluster's folder is made. Default: ${DEFAULT-VALUE}.")
    Path dir = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(
            names = "--copies-dir",
            paramLabel = "DIR",
            description = "Another place for the serving nodes, such as a RAM disk.")
    @Nullable
    Path copiesDir;

    @Option(
            names = "--port",
            paramLabel = "N",
            converter = Count.Positive.class,
            description = "The first port. Default: any that are free.")
    int port;

    @Option(
            names = "--setting",
            paramLabel = "NAME=VALUE",
            description = "A setting for cluster.json. May be repeated.")
    Map<String, String> settings = new HashMap<>();

    @Option(
            names = "--keep",
            description = "Leave the stopped cluster's folder and logs; with --cluster, leave the hot table.")
    boolean keep;

    @Option(
            names = "--cluster",
            paramLabel = "FILE",
            description = "Use the running cluster of this cluster.json, with admin.token beside it, and start none.")
    @Nullable
    Path running;

    ClusterOptions(int serving) {
        this.serving = serving;
    }
}
