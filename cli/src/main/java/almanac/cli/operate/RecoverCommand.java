package almanac.cli.operate;

import almanac.cli.cluster.Folders;
import almanac.cli.cluster.Layout;
import almanac.cli.cluster.LocalCluster;
import almanac.cli.terminal.ClusterFolder;
import almanac.cli.terminal.Exit;
import almanac.cli.terminal.Failure;
import almanac.cli.terminal.Output;
import almanac.cli.terminal.Progress;
import almanac.cli.terminal.Text;
import almanac.engine.core.Role;
import almanac.server.backup.Recovery;
import almanac.server.backup.Tally;
import almanac.server.backup.Target;
import almanac.server.config.ClusterConfig;
import almanac.server.config.ClusterException;
import almanac.server.config.KnownSettings;
import almanac.server.config.NodeConfig;
import almanac.server.config.TlsFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "recover",
        description = {
            "Make a new cluster from a backup.",
            "Given an empty --dir, it makes and starts a cluster on this machine. For separate machines, give it the"
                    + " folder of `cluster init`, with only the store nodes running.",
            "Every table goes on at a version above all that the lost cluster can have given out. If the folder has no"
                    + " note of an earlier recovery, passing that one rests on this machine's clock, or on --above-version."
        },
        footer = {
            "  almanac recover /mnt/backups --dir recovered",
            "  almanac recover /mnt/backups/20270105T020000.000Z.backup --dir prod2"
        })
public final class RecoverCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "BACKUP",
            description =
                    "A folder of backups or s3://bucket/prefix, meaning its newest, or one .backup or .step file there.")
    String backup = "";

    @Mixin
    BucketOptions bucket = new BucketOptions();

    @Option(
            names = "--above-version",
            paramLabel = "VERSION",
            description =
                    "Go on far above this version too, whatever the clock says: that of the last recovery, or any later one.")
    @Nullable
    Long aboveVersion;

    @Mixin
    ClusterFolder folder = new ClusterFolder();

    @Mixin
    LayoutOptions options = new LayoutOptions();

    @Mixin
    Output output = new Output();

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (Target backups = bucket.open(backup)) {
            return recover(Recovery.of(backups));
        }
    }

    private int recover(Recovery recovery) throws IOException, InterruptedException {
        long version =
                recovery.chooseVersion(aboveVersion == null ? OptionalLong.empty() : OptionalLong.of(aboveVersion));
        Path dir = folder.namedOrStandard();
        LocalCluster cluster = LocalCluster.exists(dir)
                ? LocalCluster.open(dir)
                : LocalCluster.createUnformatted(dir, layout(recovery));
        Recovery.requireNew(cluster.config());
        requireTlsAsBefore(recovery, cluster.config());
        requireSettings(cluster.config());
        if (Recovery.isUnfinished(cluster.config())) {
            startOver(recovery, cluster);
        }
        Tally checked = new Tally();
        try (Progress _ = BackupCommand.showing("Checking", checked)) {
            recovery.verify(checked);
        }
        Recovery.Result result =
                cluster.isOnThisMachine() ? loadHere(recovery, version, cluster) : load(recovery, version, cluster);
        // Before the start, which may fail or be interrupted.
        remarkOn(recovery, result, cluster, dir);
        if (cluster.isOnThisMachine()) {
            start(cluster, dir);
        }
        String time = Instant.ofEpochMilli(result.backupMillis()).toString();
        String url = cluster.config().nodes().getFirst().url().toString();
        String next = cluster.isOnThisMachine()
                ? "The cluster in " + dir + " is ready at " + url
                : "Now stop the store nodes, copy " + dir
                        + " to every machine again, and start all nodes. Don't format any.";
        output.result(
                Map.of(
                        "dir",
                        dir.toString(),
                        "url",
                        url,
                        "file",
                        result.file(),
                        "time",
                        time,
                        "tables",
                        result.tables(),
                        "version",
                        result.version(),
                        "suspended_tokens",
                        result.suspendedTokens()),
                () -> "Recovered %s as of %s. They go on from version %d.%n%s"
                        .formatted(Text.count(result.tables(), "table"), time, result.version(), next));
        return Exit.OK.code();
    }

    private void remarkOn(Recovery recovery, Recovery.Result result, LocalCluster cluster, Path dir)
            throws IOException {
        BackupCommand.remarkOnDamage(output, recovery.damaged());
        output.remark("The admin token is new: it is in " + dir.resolve("admin.token") + ".");
        if (result.hasNewAuthority()) {
            output.remark("The CA is new, since the folder's may have been the lost cluster's. Give clients "
                    + TlsFiles.authoritiesOf(cluster.config()) + ".");
            if (!cluster.isOnThisMachine()) {
                CertifyCommand.setKeyApart(cluster.config(), output);
            }
        }
        if (result.suspendedTokens() > 0) {
            output.remark("Suspended: " + Text.count(result.suspendedTokens(), "token")
                    + ", since the backup doesn't know which were revoked after it. See them with `almanac token list`,"
                    + " revoke those, then run: almanac token resume --dir " + dir);
        }
    }

    /** The lost cluster's settings carry over, but for those that name its bucket or its certificates. With TLS, the new one makes its own. */
    private Layout layout(Recovery recovery) {
        Map<String, String> settings = new LinkedHashMap<>(recovery.settings());
        settings.keySet().removeIf(name -> name.startsWith("s3_") || name.startsWith("tls_"));
        recovery.settings().forEach((name, value) -> {
            if (!KnownSettings.accepts(name, value) && settings.remove(name) != null) {
                output.remark("Left out the setting " + name + "=" + value + ", which this release doesn't take.");
            }
        });
        settings.putAll(options.settings.all());
        return options.layout().withSettings(settings);
    }

    private void startOver(Recovery recovery, LocalCluster cluster) throws IOException, InterruptedException {
        ClusterConfig config = cluster.config();
        if (cluster.isOnThisMachine()) {
            cluster.down();
        }
        // With that map, a store node that is a pointer node too would start the cluster.
        for (NodeConfig node : config.with(Role.POINTER)) {
            Path map = config.folderOf(node).resolve("pointer");
            if (Files.exists(map)) {
                Folders.delete(map);
            }
        }
        recovery.startOver(config);
        if (!cluster.isOnThisMachine()) {
            CertifyCommand.setKeyApart(config, output);
        }
    }

    private void requireSettings(ClusterConfig cluster) {
        options.settings.all().forEach((name, value) -> {
            if (!value.equals(cluster.settings().get(name))) {
                throw new Failure(
                        Exit.USAGE,
                        cluster.folder() + " has been laid out already, with another " + name
                                + ". Change that in its cluster.json, or recover into a new folder");
            }
        });
    }

    private static void requireTlsAsBefore(Recovery recovery, ClusterConfig cluster) {
        if (Boolean.parseBoolean(recovery.settings().get(ClusterConfig.TLS))
                && !cluster.settings().containsKey(ClusterConfig.TLS)) {
            throw new Failure(
                    Exit.USAGE,
                    "the lost cluster used TLS, and the one in " + cluster.folder()
                            + " doesn't. Make it with --tls, or with --set tls=false to go without");
        }
    }

    private static Recovery.Result loadHere(Recovery recovery, long version, LocalCluster cluster)
            throws IOException, InterruptedException {
        List<NodeConfig> wereStopped = cluster.requireFreePorts();
        Recovery.Result result;
        try {
            for (NodeConfig node : cluster.config().with(Role.STORE)) {
                cluster.launch(node.id());
            }
            result = load(recovery, version, cluster);
        } finally {
            // The folder may be that of a cluster in use, whose nodes still answer lookups.
            cluster.stop(wereStopped);
        }
        // So that all start together, as in any cold start.
        cluster.down();
        return result;
    }

    private void start(LocalCluster cluster, Path dir) throws IOException, InterruptedException {
        try {
            cluster.up();
        } catch (ClusterException e) {
            throw new ClusterException(
                    e.getMessage() + "\nThe data is recovered. To finish, run: almanac up --dir " + dir);
        }
        folder.rememberStarted();
    }

    private static Recovery.Result load(Recovery recovery, long version, LocalCluster cluster) throws IOException {
        Tally tally = new Tally();
        try (Progress _ = BackupCommand.showing("Recovering", tally)) {
            return recovery.into(cluster.config(), version, tally);
        }
    }
}
