package almanac.cli.operate;

import almanac.cli.cluster.Layout;
import almanac.cli.cluster.LocalCluster;
import almanac.cli.terminal.ClusterFolder;
import almanac.cli.terminal.Exit;
import almanac.cli.terminal.Failure;
import almanac.cli.terminal.Output;
import almanac.cli.terminal.Progress;
import almanac.cli.terminal.Text;
import almanac.server.config.ClusterConfig;
import almanac.server.config.TlsFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** A whole cluster on this machine. */
public final class LocalCommands {
    private LocalCommands() {}

    @Command(
            name = "up",
            description = {
                "Start a cluster on this machine.",
                "Makes it if there is none, starts the nodes that are not running, and returns when all are ready."
                        + " The default folder is .almanac beside bin/."
            },
            footer = {"  almanac up", "  almanac up --dir /tmp/trial --port 8400 --serving 5 --set history_seconds=600"
            })
    public static final class Up implements Callable<Integer> {
        @Mixin
        ClusterFolder folder = new ClusterFolder();

        @Mixin
        LayoutOptions options = new LayoutOptions();

        @Mixin
        Output output = new Output();

        @Override
        public Integer call() throws IOException, InterruptedException {
            Path dir = folder.namedOrStandard();
            Layout layout = options.layout();
            LocalCluster cluster = LocalCluster.exists(dir) ? reopen(dir, layout) : LocalCluster.create(dir, layout);
            long startNanos = System.nanoTime();
            int started;
            try (Progress _ = new Progress(
                    false, () -> "Waiting for the nodes: " + Text.duration(System.nanoTime() - startNanos))) {
                started = cluster.up();
            }
            folder.rememberStarted();
            ClusterConfig config = cluster.config();
            String url = config.nodes().getFirst().url().toString();
            String tokenFile = dir.resolve("admin.token").toString();
            output.result(
                    Map.of("dir", dir.toString(), "url", url, "token_file", tokenFile, "started", started),
                    () -> """
                    Almanac is ready: %s, %d of them started now, in %s.
                      API and web page  %s
                      Admin token       %s
                      Stop it with      almanac down --dir %s""".formatted(
                                            Text.count(config.ownNodes().size(), "node"),
                                            started,
                                            Text.duration(System.nanoTime() - startNanos),
                                            url,
                                            tokenFile,
                                            dir)
                            + (config.usesTls() ? "\n  Clients trust     " + TlsFiles.authoritiesOf(config) : ""));
            return Exit.OK.code();
        }

        private LocalCluster reopen(Path dir, Layout asked) throws IOException {
            LocalCluster cluster = LocalCluster.open(dir);
            ClusterConfig config = cluster.config();
            if (!asked.nodes().equals(LayoutOptions.STANDARD.nodes())
                    && !new ClusterConfig(dir, asked.nodes(), config.settings())
                            .nodes()
                            .equals(config.nodes())) {
                output.remark("The cluster exists, so it keeps the nodes and ports in its cluster.json.");
            }
            Map<String, String> merged = new LinkedHashMap<>(config.settings());
            merged.putAll(asked.settings());
            if (merged.equals(config.settings())) {
                return cluster;
            }
            ClusterConfig changed = new ClusterConfig(config.folder(), config.nodes(), merged);
            if (!cluster.isDown()) {
                if (changed.usesTls() != config.usesTls()) {
                    throw new Failure(Exit.USAGE, "all nodes must switch TLS together. Stop them first: almanac down");
                }
                output.remark("Nodes that are running take the new settings when they next start.");
            }
            changed.write();
            return LocalCluster.open(dir);
        }
    }

    @Command(
            name = "down",
            description = {"Stop a cluster on this machine.", "Its data stays, and `up` starts it again."},
            footer = "  almanac down --dir /tmp/trial")
    public static final class Down implements Callable<Integer> {
        @Mixin
        ClusterFolder folder = new ClusterFolder();

        @Mixin
        Output output = new Output();

        @Override
        public Integer call() throws IOException, InterruptedException {
            Path dir = folder.namedOrStandard();
            int stopped = LocalCluster.open(dir).down();
            folder.forgetStarted();
            output.result(
                    Map.of("dir", dir.toString(), "stopped", stopped),
                    () -> "Stopped " + Text.count(stopped, "node") + ". The data stays in " + dir);
            return Exit.OK.code();
        }
    }
}
