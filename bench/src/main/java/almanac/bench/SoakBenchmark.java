package almanac.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The load for a long time, with replaces and a short retention, to see that nothing slows down or piles up. */
@Command(
        name = "soak",
        sortOptions = false,
        mixinStandardHelpOptions = true,
        description = "Run the load for long, with replaces, and follow latency, memory and disk over time.")
final class SoakBenchmark extends UnderLoad {
    @Option(
            names = "--pause",
            paramLabel = "SECONDS",
            converter = Count.class,
            description = "The pause between replaces. Default: ${DEFAULT-VALUE}.")
    int pauseSeconds = 60;

    @Option(
            names = "--retention",
            paramLabel = "SECONDS",
            converter = Count.Positive.class,
            description = "Sets history_seconds, undo_seconds and idempotency_seconds. Default: ${DEFAULT-VALUE}.")
    int retentionSeconds = 120;

    @Option(
            names = "--out",
            paramLabel = "DIR",
            description = "Where soak.csv and soak.svg are written. Default: the current folder.")
    Path out = Path.of(".");

    @SuppressWarnings("NullAway.Init") // Set by prepare.
    private SoakLog log;

    SoakBenchmark() {
        super(10_000_000, 3600);
    }

    @Override
    Dataset.Shape plan() {
        require(load.durationSeconds >= 4 * load.windowSeconds, "--duration must be at least four windows");
        cluster.settings.putIfAbsent("history_seconds", Integer.toString(retentionSeconds));
        cluster.settings.putIfAbsent("undo_seconds", Integer.toString(retentionSeconds));
        cluster.settings.putIfAbsent("idempotency_seconds", Integer.toString(retentionSeconds));
        return super.plan();
    }

    @Override
    void prepare(Run run, Report report) throws IOException, InterruptedException {
        run.writeHotFile(1);
        log = new SoakLog(run, Files.createDirectories(out).resolve("soak.csv"));
    }

    @Override
    void work(Run run, Timings timings, Report report) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        for (int number = 1; ; number++) {
            double tookSeconds =
                    ReplaceBenchmark.replaceOnce(run, timings, report, number).live();
            if (secondsSince(startNanos) + pauseSeconds + tookSeconds + 5 > load.durationSeconds) {
                return;
            }
            Thread.sleep(Duration.ofSeconds(pauseSeconds));
        }
    }

    @Override
    void windowEnded(Timings.Window window) throws IOException {
        log.sample(window);
    }

    @Override
    void conclude(Timings timings, Report report) throws IOException {
        Path plot = Files.writeString(out.resolve("soak.svg"), Plot.svg(log.seconds(), log.curves()));
        report.line("written", "%s and %s", out.resolve("soak.csv"), plot);
        List<Drift> drifts = log.curves().stream()
                .filter(Curve::isKnown)
                .map(curve -> Drift.of(curve, load.windowSeconds))
                .toList();
        drifts.forEach(drift -> report.line(drift.isLevel() ? "level" : "MISSED", "%s", drift));
        report.count(
                "soak_curves_rising",
                drifts.stream().filter(drift -> !drift.isLevel()).count());
    }
}
