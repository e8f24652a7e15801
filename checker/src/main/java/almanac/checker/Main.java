package almanac.checker;

import almanac.checker.nemesis.Kind;
import almanac.checker.nemesis.LocalCluster;
import almanac.checker.nemesis.LocalCluster.Layout;
import almanac.checker.nemesis.Nemesis;
import almanac.checker.nemesis.S3Relay;
import almanac.checker.record.Entry;
import almanac.checker.record.Recorder;
import almanac.checker.verify.Finding;
import almanac.checker.verify.Report;
import almanac.checker.verify.Verifier;
import almanac.checker.workload.Cluster;
import almanac.checker.workload.Pace;
import almanac.checker.workload.Workload;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands of {@code bin/check}. */
@Command(
        name = "check",
        description = "Checks Almanac's promises. Exits with 1 if one was broken.",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        scope = CommandLine.ScopeType.INHERIT)
public final class Main {
    /** The last of the ports that a cluster may take, which none of these is large enough to need. */
    private static final int RELAY_OFFSET = 199;

    private static final String SLOWDOWN = "${env:ALMANAC_CHECK_SLOWDOWN:-1}";
    private static final String SLOWDOWN_HELP =
            "Divides the rates of all requests, for a small machine. Also ALMANAC_CHECK_SLOWDOWN.";

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Main())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Command(
            description = "Starts a cluster on this machine, records a workload under faults, and verifies the record.")
    int run(
            @Option(
                            names = "--dir",
                            required = true,
                            paramLabel = "FOLDER",
                            description = "A new folder for the cluster, its logs and record.jsonl.")
                    Path folder,
            @Option(
                            names = "--port",
                            defaultValue = "7600",
                            paramLabel = "P",
                            description = "The first of the cluster's ports.")
                    int port,
            @Option(
                            names = "--layout",
                            defaultValue = "SEPARATE",
                            description =
                                    "13 processes (SEPARATE), 3 with every role (COMBINED), 9 in three zones (ZONES), or 3 and a remote zone of 3 (REMOTE).")
                    Layout layout,
            @Option(
                            names = "--edit-factor",
                            defaultValue = "1",
                            paramLabel = "N",
                            description = "Multiplies the rate of edits.")
                    int editFactor,
            @Option(names = "--slowdown", defaultValue = SLOWDOWN, paramLabel = "N", description = SLOWDOWN_HELP)
                    int slowdown,
            @Option(names = "--serving", paramLabel = "N", description = "Serving nodes, if not 3. Only for SEPARATE.")
                    @Nullable
                    Integer serving,
            @Option(
                            names = "--s3",
                            paramLabel = "URL",
                            description = "An S3 server on plain HTTP, to use through a relay that fails on purpose.")
                    @Nullable
                    URI s3Server,
            @Option(
                            names = "--only-nightly",
                            description = "Use only the table of nightly files, which a few cores can carry.")
                    boolean onlyNightly,
            @Option(names = "--tls", description = "Encrypt every connection.") boolean tls,
            @Option(names = "--set", paramLabel = "NAME=VALUE", description = "A further setting of the cluster.")
                    @Nullable
                    List<String> settings,
            @Option(
                            names = "--seed",
                            defaultValue = "1",
                            paramLabel = "N",
                            description = "Fixes the faults and the clients' choices.")
                    long seed,
            @Option(names = "--faults", defaultValue = "25", paramLabel = "N", description = "How many faults to make.")
                    int faults,
            @Option(
                            names = "--duration",
                            defaultValue = "3600",
                            paramLabel = "SECONDS",
                            description = "Make no more faults after this long.")
                    long seconds,
            @Option(
                            names = "--kinds",
                            split = ",",
                            paramLabel = "KIND",
                            description = "Only these of ${COMPLETION-CANDIDATES}.")
                    @Nullable
                    List<Kind> kinds)
            throws IOException, InterruptedException {
        List<String> options = new ArrayList<>(List.of("--port=" + port));
        if (tls) {
            options.add("--tls");
        }
        if (settings != null) {
            settings.forEach(setting -> options.add("--set=" + setting));
        }
        if (serving != null) {
            options.add("--serving=" + serving);
        }
        Path file;
        try (S3Relay s3 = s3Server == null ? null : new S3Relay(s3Server, port + RELAY_OFFSET)) {
            if (s3 != null) {
                options.add("--set=s3_endpoint=" + s3.endpoint());
            }
            file = runLocally(
                    folder,
                    layout,
                    options,
                    s3,
                    seed,
                    new Pace(editFactor, slowdown),
                    onlyNightly,
                    kinds == null ? Kind.ROUND : kinds,
                    faults,
                    Duration.ofSeconds(seconds));
        }
        return verify(List.of(file));
    }

    /** Returns the record. Retention is short, so that cleaning runs, but outcomes outlast any fault. */
    static Path runLocally(
            Path folder,
            Layout layout,
            List<String> given,
            @Nullable S3Relay s3,
            long seed,
            Pace pace,
            boolean onlyNightly,
            List<Kind> kinds,
            int faults,
            Duration limit)
            throws IOException, InterruptedException {
        Path almanac = Path.of(System.getProperty("almanac.home"), "bin", "almanac");
        Path file = folder.resolve("record.jsonl");
        List<String> options = new ArrayList<>(List.of(
                "--set=history_seconds=90",
                "--set=idempotency_seconds=240",
                "--set=stop_notice_seconds=1",
                "--set=commit_threads=3"));
        kinds.stream()
                .flatMap(kind -> kind.settings().stream())
                .distinct()
                .forEach(setting -> options.add("--set=" + setting));
        options.addAll(given);
        try (LocalCluster local = new LocalCluster(
                        almanac,
                        folder.toAbsolutePath(),
                        layout,
                        options,
                        s3,
                        kinds.stream().anyMatch(Kind::failsDisk));
                Recorder recorder = new Recorder(file);
                Workload workload = new Workload(local::cluster, recorder, seed, pace)) {
            Runtime.getRuntime().addShutdownHook(new Thread(local::close, "stop-cluster"));
            if (onlyNightly) {
                workload.startNightly();
            } else {
                workload.start(layout != Layout.COMBINED || kinds.stream().anyMatch(Kind::needsNightlyFiles));
            }
            new Nemesis(local, workload, recorder, seed).run(kinds, faults, limit);
            workload.finish();
        }
        return file;
    }

    @Command(description = "Records the workload on a running cluster, while something else makes the faults.")
    int record(
            @Option(
                            names = "--cluster",
                            required = true,
                            paramLabel = "FILE",
                            description = "Its cluster.json, with admin.token beside it.")
                    Path cluster,
            @Option(
                            names = "--duration",
                            defaultValue = "60",
                            paramLabel = "SECONDS",
                            description = "How long the load lasts.")
                    long seconds,
            @Option(
                            names = "--stop-file",
                            paramLabel = "FILE",
                            description = "End the load sooner, once this file exists.")
                    @Nullable
                    Path stopFile,
            @Option(names = "--seed", defaultValue = "1", paramLabel = "N", description = "Fixes the clients' choices.")
                    long seed,
            @Option(names = "--slowdown", defaultValue = SLOWDOWN, paramLabel = "N", description = SLOWDOWN_HELP)
                    int slowdown,
            @Parameters(paramLabel = "RECORD", description = "The file to write.") Path file)
            throws IOException, InterruptedException {
        Cluster nodes = Cluster.read(cluster);
        try (Recorder recorder = new Recorder(file);
                Workload workload = new Workload(() -> nodes, recorder, seed, new Pace(1, slowdown))) {
            workload.start(true);
            for (long second = 0; second < seconds && (stopFile == null || !Files.exists(stopFile)); second++) {
                Thread.sleep(1000);
            }
            workload.finish();
        }
        return 0;
    }

    @Command(description = "Verifies a record. Further files may list faults that were made from outside.")
    int verify(@Parameters(arity = "1..*", paramLabel = "RECORD") List<Path> files) throws IOException {
        List<Entry> record = new ArrayList<>();
        for (Path file : files) {
            record.addAll(Recorder.read(file));
        }
        Report report = Verifier.verify(record);
        if (!report.findings().isEmpty()) {
            Path kept = Path.of(files.getFirst() + ".findings");
            Files.write(kept, report.findings().stream().map(Finding::toString).toList());
            System.out.println("Every finding is in " + kept);
        }
        System.out.println(report);
        return report.broken().isEmpty() ? 0 : 1;
    }
}
