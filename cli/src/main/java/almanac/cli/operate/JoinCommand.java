package almanac.cli.operate;

import almanac.cli.cluster.Joining;
import almanac.cli.cluster.LocalCluster;
import almanac.cli.terminal.Exit;
import almanac.cli.terminal.Failure;
import almanac.cli.terminal.Output;
import almanac.server.config.ClusterConfig;
import almanac.server.config.ClusterFiles;
import almanac.server.config.NodeConfig;
import almanac.server.config.SecretFile;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "join",
        description = {
            "Make this machine a member of a running cluster, and start its node.",
            "It needs the cluster's secret, and with TLS the CA's and this host's certificates in the folder. No other node restarts."
        },
        footer =
                "  almanac join --url http://db1:7400 --roles serve --dir /var/lib/almanac \\%n      --secret-file cluster.secret")
public final class JoinCommand implements Callable<Integer> {
    @Option(names = "--url", required = true, paramLabel = "URL", description = "Any node of the cluster.")
    URI url = URI.create("");

    @Option(
            names = "--roles",
            required = true,
            split = ",",
            paramLabel = "ROLE",
            description = "Of pointer, store, commit, build and serve.")
    List<String> roles = List.of();

    @Option(
            names = "--dir",
            required = true,
            paramLabel = "FOLDER",
            description = "Where this machine keeps its files.")
    Path dir = Path.of("");

    @Option(
            names = "--secret-file",
            paramLabel = "FILE",
            description = "A copy of cluster.secret. Default: the one in the folder.")
    @Nullable
    Path secretFile;

    @Option(
            names = "--host",
            paramLabel = "HOST",
            description = "How others reach this machine. Default: its address on the way to URL.")
    @Nullable
    String host;

    @Option(names = "--port", paramLabel = "P", description = "The node's first port. Default: the next on this host.")
    @Nullable
    Integer port;

    @Option(names = "--zone", paramLabel = "ZONE", description = "The zone that this machine is in.")
    @Nullable
    String zone;

    @Option(names = "--no-start", description = "Leave the start to a supervisor, such as systemd.")
    boolean noStart;

    @Mixin
    Output output = new Output();

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (url.getHost() == null
                || url.getPort() < 0
                || !List.of("http", "https").contains(String.valueOf(url.getScheme()))) {
            throw new Failure(Exit.USAGE, "'" + url + "' is not a node's URL. Write it like http://db1:7400");
        }
        ClusterFiles.Member member = new ClusterFiles.Member(
                host != null ? host : Joining.addressToward(url),
                roles.stream().map(ClusterCommands.Init::role).distinct().toList(),
                zone);
        ClusterConfig seed = new ClusterConfig(
                dir.toAbsolutePath().normalize(),
                List.of(new NodeConfig(url.getAuthority(), List.of(), url, "", null, null, null, null, null)),
                Map.of(ClusterConfig.TLS, Boolean.toString(url.getScheme().equals("https"))));
        provideSecret(seed);
        NodeConfig node = Joining.enter(seed, member, port, !noStart);
        if (!noStart) {
            Joining.start(seed.folder(), node, output::remark);
        }
        output.result(
                Map.of(
                        "node",
                        node.id(),
                        "url",
                        node.url().toString(),
                        "dir",
                        seed.folder().toString()),
                () -> "Joined as " + node.id() + " at " + node.url()
                        + (noStart
                                ? "\nStart it with: almanac node --cluster %s --id %s"
                                        .formatted(seed.folder().resolve(ClusterConfig.FILE), node.id())
                                : ""));
        return Exit.OK.code();
    }

    private void provideSecret(ClusterConfig seed) throws IOException {
        SecretFile own = seed.secretFile();
        if (secretFile == null) {
            if (Files.notExists(own.path())) {
                throw new Failure(
                        Exit.USAGE,
                        "name a copy of the cluster's cluster.secret with --secret-file, or put one in "
                                + seed.folder());
            }
            return;
        }
        String given = new SecretFile(secretFile).current();
        if (!LocalCluster.exists(seed.folder())) {
            own.set(given);
        } else if (!own.current().equals(given)) {
            throw new Failure(
                    Exit.USAGE, seed.folder() + " holds a cluster with another secret. Choose another folder");
        }
    }
}
