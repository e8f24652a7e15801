package almanac.cli.terminal;

import almanac.cli.cluster.LocalCluster;
import almanac.cli.cluster.Trust;
import almanac.client.Almanac;
import almanac.client.Authorities;
import almanac.client.ClientOptions;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that name a cluster and a token. With none, they mean the local cluster and its admin. */
public final class Connection {
    @Mixin
    ClusterFolder folder = new ClusterFolder();

    @Option(
            names = "--url",
            paramLabel = "URL",
            split = ",",
            description = "Nodes of another cluster, whose token is in ALMANAC_TOKEN. Also ALMANAC_URL.")
    List<URI> urls = List.of();

    @Option(names = "--token-file", paramLabel = "FILE", description = "Read the token from this file.")
    @Nullable
    Path tokenFile;

    @Option(
            names = "--ca-file",
            paramLabel = "FILE",
            defaultValue = "${env:ALMANAC_CA_FILE}",
            description = "Trust the CA in this PEM file. Also ALMANAC_CA_FILE.")
    @Nullable
    Path authorities;

    @Option(
            names = "--actor",
            paramLabel = "NAME",
            defaultValue = "${env:ALMANAC_ACTOR}",
            description = "The person whom a write is recorded for. Also ALMANAC_ACTOR.")
    @Nullable
    String actor;

    @Option(names = "--timeout", paramLabel = "SECONDS", description = "How long to keep retrying. Default: 30.")
    int timeoutSeconds = 30;

    public Almanac open() throws IOException {
        List<URI> nodes = nodes();
        Optional<ClusterConfig> local = localClusterOf(nodes);
        ClientOptions options = ClientOptions.DEFAULT
                .withDeadline(Duration.ofSeconds(timeoutSeconds))
                .withActor(actor);
        if (authorities != null) {
            options = options.withTls(Authorities.in(authorities));
        } else if (local.isPresent()) {
            options = Trust.in(local.get(), options);
        }
        return Almanac.connect(nodes, token(local), options);
    }

    public List<URI> nodes() throws IOException {
        if (!urls.isEmpty()) {
            return urls;
        }
        String inEnvironment = environment("ALMANAC_URL");
        if (folder.named == null && !inEnvironment.isEmpty()) {
            return List.of(inEnvironment.split(",")).stream().map(URI::create).toList();
        }
        Path dir = folder.namedOrLastStarted();
        if (!LocalCluster.exists(dir)) {
            throw new Failure(
                    Exit.UNAVAILABLE,
                    "there is no cluster in " + dir + ". Start one with `almanac up`, or name one with --dir or --url");
        }
        return urlsOf(folder.running());
    }

    private String token(Optional<ClusterConfig> local) throws IOException {
        if (tokenFile != null) {
            return Files.readString(tokenFile).strip();
        }
        if (!environment("ALMANAC_TOKEN").isEmpty()) {
            return environment("ALMANAC_TOKEN");
        }
        return local.map(ClusterConfig::adminToken)
                .orElseThrow(() ->
                        new Failure(Exit.DENIED, "that cluster needs a token. Set ALMANAC_TOKEN, or use --token-file"));
    }

    /** The local cluster's admin token and CA are only for its own nodes. */
    private Optional<ClusterConfig> localClusterOf(List<URI> nodes) throws IOException {
        Path dir = folder.namedOrLastStarted();
        if (LocalCluster.exists(dir)) {
            LocalCluster cluster = LocalCluster.open(dir);
            if (urlsOf(cluster).containsAll(nodes)) {
                return Optional.of(cluster.config());
            }
        }
        return Optional.empty();
    }

    private static List<URI> urlsOf(LocalCluster cluster) {
        return cluster.config().nodes().stream().map(NodeConfig::url).toList();
    }

    private static String environment(String name) {
        return System.getenv().getOrDefault(name, "").strip();
    }
}
