package almanac.cli.operate;

import almanac.cli.terminal.Exit;
import almanac.cli.terminal.Failure;
import almanac.cli.terminal.Output;
import almanac.engine.core.AlmanacException;
import almanac.server.config.ClusterConfig;
import almanac.server.config.ClusterFiles;
import almanac.server.config.NodeConfig;
import almanac.server.config.Ports;
import almanac.server.config.PrivateAuthority;
import almanac.server.config.TlsFiles;
import almanac.server.identity.Refusal;
import almanac.server.net.PeerNetwork;
import almanac.server.node.ClusterCalls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "certify",
        description = {
            "Give each host that has no certificate one from the cluster's private CA.",
            "To renew one, delete it from tls/hosts first."
        },
        footer = "  almanac cluster certify --dir prod")
final class CertifyCommand implements Callable<Integer> {
    @Option(names = "--dir", required = true, paramLabel = "FOLDER", description = "The cluster's folder.")
    Path dir = Path.of("");

    @Option(
            names = "--host",
            paramLabel = "HOST",
            description = "Also this host, which is about to join. May be repeated.")
    List<String> hosts = List.of();

    @Mixin
    Output output = new Output();

    @Override
    public Integer call() throws IOException {
        ClusterConfig config = ClusterFiles.read(dir.resolve(ClusterConfig.FILE));
        if (!config.usesTls()) {
            throw new Failure(Exit.USAGE, "TLS is off. Add \"tls\": \"true\" to the settings in cluster.json first");
        }
        config.write();
        Optional<List<String>> ofMembers = hostsOfMembers(config);
        List<String> all = Stream.of(config.ownHosts(), hosts, ofMembers.orElse(List.of()))
                .flatMap(List::stream)
                .distinct()
                .toList();
        config.certify(all);
        for (String host : all) {
            Path certificate = TlsFiles.of(config, host).certificate();
            if (Files.notExists(certificate)) {
                throw new Failure(
                        Exit.FAILED,
                        "can't make " + certificate
                                + ". That needs the CA's key (almanac-ca-….key beside the folder, or tls/ca.key in it), and no tls_certificate in the settings");
            }
        }
        setKeyApart(config, output);
        output.result(
                Map.of("dir", config.folder().toString()),
                () -> "These hosts have a certificate: " + String.join(", ", all)
                        + ". Copy the new ones to their machines, and restart their nodes.");
        if (ofMembers.isEmpty()) {
            output.remark(
                    "The cluster doesn't answer, so the hosts that came by `join` are unknown. Name any with --host.");
        }
        return Exit.OK.code();
    }

    /** Those that came by {@code join} are not in cluster.json. Empty if the cluster can't be asked. */
    private static Optional<List<String>> hostsOfMembers(ClusterConfig config) {
        if (config.nodes().stream().noneMatch(Ports::isListening)) {
            return Optional.empty();
        }
        try (ClusterCalls calls = new ClusterCalls(config, PeerNetwork.forOperator(config))) {
            return Optional.of(config.under(calls.welcome().members()).nodes().stream()
                    .map(NodeConfig::host)
                    .toList());
        } catch (AlmanacException | Refusal _) {
            return Optional.empty();
        }
    }

    static void setKeyApart(ClusterConfig config, Output output) throws IOException {
        PrivateAuthority.setKeyApart(config)
                .ifPresent(key -> output.remark("The CA's key is " + key
                        + ". No node needs it. Keep it there, to add hosts and to renew certificates."));
    }
}
