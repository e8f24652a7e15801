package almanac.bench;

import almanac.engine.core.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Several tenants replace large tables in the same second, while small uploads go on. */
@Command(
        name = "midnight",
        sortOptions = false,
        mixinStandardHelpOptions = true,
        description = "Replace several large tables at once beside small uploads, timed until all are live.")
final class MidnightBenchmark extends UnderLoad {
    private static final String CPU = "almanac_cpu_seconds_total";

    @Option(
            names = "--large",
            paramLabel = "N",
            converter = Count.Positive.class,
            description = "Tables of --rows rows that are replaced at once. Default: ${DEFAULT-VALUE}.")
    int large = 10;

    @Option(
            names = "--rate",
            paramLabel = "N",
            converter = Count.class,
            description = "Small uploads a second, of which four in five are unchanged. Default: ${DEFAULT-VALUE}.")
    int rate = 170;

    @Option(
            names = "--before",
            paramLabel = "SECONDS",
            converter = Count.Positive.class,
            description = "How long the small uploads are timed alone first. Default: ${DEFAULT-VALUE}.")
    int beforeSeconds = 10;

    private double liveSeconds;
    private double unevenPercent;
    private SmallUploads.Times alone = SmallUploads.Times.NONE;
    private SmallUploads.Times meanwhile = SmallUploads.Times.NONE;

    MidnightBenchmark() {
        super(100_000_000, 0);
        cluster.builders = 4;
    }

    @Override
    Dataset.Shape plan() {
        require(
                !data.curl && data.parts == 0 && data.paceSeconds == 0,
                "midnight sends with the Java client, or with --cli");
        require(
                load.tables >= large + 2 * (rate + 1),
                "--tables must leave two seconds' worth of small ones beside the large");
        data.client = !data.cli;
        return super.plan();
    }

    @Override
    int replacedTables() {
        return large;
    }

    @Override
    void prepare(Run run, Report report) throws IOException, InterruptedException {
        run.deleteHotFile(0);
        for (int table = 0; table < large; table++) {
            run.writeFile(table, 1, Runtime.getRuntime().availableProcessors());
        }
    }

    @Override
    void work(Run run, Timings timings, Report report) throws InterruptedException {
        try (SmallUploads small = new SmallUploads(run, rate, timings)) {
            Thread.sleep(Duration.ofSeconds(beforeSeconds));
            Metrics.Sample before = run.metrics.of(Role.BUILD);
            long startNanos = System.nanoTime();
            double[] seconds = new double[large];
            Parallel.forEach(large, large, table -> {
                run.replace(table);
                seconds[table] = secondsSince(startNanos);
            });
            long endNanos = System.nanoTime();
            liveSeconds = secondsSince(startNanos);
            Metrics.Sample after = run.metrics.of(Role.BUILD);
            small.finish();
            alone = small.dueBetween(Long.MIN_VALUE, startNanos);
            meanwhile = small.dueBetween(startNanos, endNanos);
            report.line(
                    "midnight",
                    "%d tables of %,d rows, live after %s s",
                    large,
                    data.rows,
                    listed(Arrays.stream(seconds).sorted().boxed().toList()));
            List<Double> work = after.texts().keySet().stream()
                    .map(node -> after.of(node, CPU) - before.of(node, CPU))
                    .toList();
            DoubleSummaryStatistics all = work.stream().mapToDouble(cpu -> cpu).summaryStatistics();
            unevenPercent =
                    100 * Math.max(all.getMax() - all.getAverage(), all.getAverage() - all.getMin()) / all.getAverage();
            report.line("builders", "CPU seconds meanwhile: %s", listed(work));
            report.line("alone", "%s", alone);
            report.line("meanwhile", "%s", meanwhile);
        }
    }

    @Override
    void conclude(Timings timings, Report report) {
        report.figure("builders_off_their_mean_percent", unevenPercent);
        report.figure("small_upload_live_p99_ms", meanwhile.smallP99());
        report.figure("small_upload_slowdown", meanwhile.smallMedian() / alone.smallMedian());
        report.figure("medium_upload_slowdown", meanwhile.mediumMedian() / alone.mediumMedian());
        report.figure("midnight_live_seconds", liveSeconds);
    }

    private static String listed(List<Double> seconds) {
        return seconds.stream().map(each -> Report.format("%.1f", each)).collect(Collectors.joining(", "));
    }
}
