package almanac.bench;

import static java.util.Objects.requireNonNull;

import almanac.cli.cluster.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Kills all nodes at once under the load, starts them, and follows the guards second by second. */
@Command(
        name = "blackout",
        sortOptions = false,
        mixinStandardHelpOptions = true,
        description = "Kill all nodes under load, and time how soon they are ready and within the guards.")
final class BlackoutBenchmark extends UnderLoad {

    private static final double READY_SECONDS = 5;
    private static final double GUARDS_SECONDS = 5;

    /** So many windows in a row within the guards end the start's effect. */
    private static final int CALM_WINDOWS = 5;

    @Option(
            names = "--watch",
            paramLabel = "SECONDS",
            converter = Count.Positive.class,
            description = "How long the load goes on once all are ready. Default: ${DEFAULT-VALUE}.")
    int watchSeconds = 30;

    @Option(
            names = "--rounds",
            paramLabel = "N",
            converter = Count.Positive.class,
            description = "How often. The figures are of the worst. Default: ${DEFAULT-VALUE}.")
    int rounds = 1;

    @Option(
            names = "--backlog",
            paramLabel = "SECONDS",
            converter = Count.class,
            description = "So many seconds' edits wait at the start, on top of the load. Default: ${DEFAULT-VALUE}.")
    int backlogSeconds = 60;

    private @Nullable Testbed testbed;
    private double worstReadySeconds;
    private double worstOutsideSeconds;

    BlackoutBenchmark() {
        super(10_000_000, 0);
        load.hedged = true;
        load.windowSeconds = 1;
    }

    @Override
    Dataset.Shape plan() {
        requireOwnCluster();
        require(load.edits > 0 && load.keys > 0, "this needs edits and lookups");
        return super.plan();
    }

    @Override
    boolean hasLatencyGuards() {
        return false;
    }

    @Override
    void measure(Run run, Testbed testbed, Report report) throws IOException, InterruptedException {
        this.testbed = testbed;
        super.measure(run, testbed, report);
    }

    @Override
    void work(Run run, Timings timings, Report report) throws IOException, InterruptedException {
        for (int round = 0; round < rounds; round++) {
            QueuedEdits backlog = new QueuedEdits(run, load, backlogSeconds * load.edits, data.seed + 1 + round);
            LocalCluster nodes = requireNonNull(testbed).ownCluster();
            nodes.killAll();
            long startNanos = System.nanoTime();
            backlog.start();
            nodes.up();
            double readySeconds = secondsSince(startNanos);
            int firstWindow = timings.windows().size();
            report.line("ready", "after %.1f s; CPU s since each process began: %s", readySeconds, run.usage.cpu());
            report.errors("until then", run.model.findings);
            Thread.sleep(Duration.ofSeconds(watchSeconds));
            judge(readySeconds, firstWindow, timings, report);
            double drainSeconds = (backlog.awaitEndNanos() - startNanos) / 1e9 - readySeconds;
            report.line(
                    drainSeconds <= backlogSeconds ? "target" : "MISSED",
                    "the backlog of %d s was gone %.1f s after all were ready",
                    backlogSeconds,
                    drainSeconds);
        }
    }

    @Override
    void conclude(Timings timings, Report report) {
        report.figure("outside_guards_seconds", worstOutsideSeconds);
        report.figure("ready_seconds", worstReadySeconds);
    }

    private void judge(double readySeconds, int firstWindow, Timings timings, Report report) {
        List<Timings.Window> windows =
                timings.windows().stream().skip(firstWindow).toList();
        double seconds = 0;
        for (int index = 0; index < windows.size() && !isCalm(windows.subList(index, windows.size())); index++) {
            Timings.Window window = windows.get(index);
            seconds += window.seconds();
            report.line(
                    Report.format("%.0f s later", seconds),
                    "%,d keys, p99 %.1f ms; %,d edits, visible p99 %.0f ms",
                    window.keys(),
                    window.of(Series.LOOKUP_OTHERS).p99(),
                    window.edits(),
                    window.of(Series.VISIBLE_OTHERS).p99());
        }
        report.line(
                readySeconds <= READY_SECONDS && seconds <= GUARDS_SECONDS ? "target" : "MISSED",
                "ready in %.1f s, against %.0f; outside the guards for %.0f s more, against %.0f",
                readySeconds,
                READY_SECONDS,
                seconds,
                GUARDS_SECONDS);
        worstReadySeconds = Math.max(worstReadySeconds, readySeconds);
        worstOutsideSeconds = Math.max(worstOutsideSeconds, seconds);
    }

    private static boolean isCalm(List<Timings.Window> windows) {
        return windows.stream().limit(CALM_WINDOWS).allMatch(BlackoutBenchmark::isWithinGuards);
    }

    private static boolean isWithinGuards(Timings.Window window) {
        return window.keys() > 0
                && window.edits() > 0
                && Stream.of(
                                Series.LOOKUP_REPLACED,
                                Series.LOOKUP_OTHERS,
                                Series.VISIBLE_REPLACED,
                                Series.VISIBLE_OTHERS)
                        .allMatch(series -> window.of(series).p99() <= series.p99BoundMillis
                                && window.of(series).max() <= series.maxBoundMillis);
    }
}
