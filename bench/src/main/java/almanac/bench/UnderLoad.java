package almanac.bench;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Mixin;

/** A benchmark whose work is done among lookups and edits: set up, warm up, measure in whole windows, then verify. */
abstract class UnderLoad extends Benchmark {
    /** How long the traffic is measured alone before the work starts, and at least after it ends. */
    private static final Duration MARGIN = Duration.ofSeconds(2);

    private static final Duration LAST_LOOK = Duration.ofSeconds(10);

    @Mixin
    LoadOptions load;

    UnderLoad(int defaultRows, int defaultDurationSeconds) {
        super(3, defaultRows);
        load = new LoadOptions(defaultDurationSeconds);
    }

    int replacedTables() {
        return 1;
    }

    /** How many edits to keep in flight, or 0 to send them on a schedule. */
    int peakEdits() {
        return 0;
    }

    /** False where nodes are killed, whose processor time is then lost too. */
    boolean hasLatencyGuards() {
        return true;
    }

    /** For a benchmark that kills nodes. */
    final void requireOwnCluster() {
        require(cluster.running == null, "this kills nodes, so it needs a cluster of its own; leave out --cluster");
    }

    /** Comes between the tenants and the tables. */
    void beforeTables(Run run, Report report) {}

    /** Makes whatever the work will send, before the traffic starts. */
    void prepare(Run run, Report report) throws IOException, InterruptedException {}

    /** Runs on a thread of its own while the windows are measured. */
    void work(Run run, Timings timings, Report report) throws IOException, InterruptedException {}

    void windowEnded(Timings.Window window) throws IOException {}

    /** Adds the benchmark's own results, the headline last. */
    abstract void conclude(Timings timings, Report report) throws IOException;

    @Override
    Dataset.Shape plan() {
        require(load.hotEdits <= load.edits, "--hot-edits are a part of --edits, so they can't be more");
        require(!load.kill || cluster.running == null, "--kill needs a cluster of the run's own; leave out --cluster");
        return load.shape(data, replacedTables());
    }

    @Override
    void measure(Run run, Testbed testbed, Report report) throws IOException, InterruptedException {
        setUp(run, report);
        if (load.startAtSeconds > 0) {
            Instant start = Instant.ofEpochSecond(load.startAtSeconds);
            // Other runs' tables may have made the balancer move this one's.
            Thread.sleep(Duration.between(Instant.now(), start.minus(LAST_LOOK)));
            run.placement.refresh(load.copies);
            Duration left = Duration.between(Instant.now(), start);
            report.line(
                    left.isNegative() ? "LATE" : "waiting", "%d s", left.abs().toSeconds());
            Thread.sleep(left);
        }
        Timings timings = new Timings();
        Traffic traffic = new Traffic(run, load, peakEdits(), timings);
        Thread.sleep(Duration.ofSeconds(load.warmUpSeconds));
        report.errors("in the warm-up", run.model.findings);
        Usage.Cpu before = run.usage.cpu();
        timings.reset();
        try {
            measureWindows(run, timings, report);
        } finally {
            traffic.stop();
        }
        windowEnded(timings.endWindow());
        reportTraffic(run, timings, run.usage.cpu().since(before), report);

        report.line("verified", "%,d answers from the copies at their latest versions", run.verify(load.sample));
        if (load.kill) {
            report.line("restarted", "every node after SIGKILL, ready in %.1f s", testbed.killAndRestart());
            report.line("verified", "%,d answers again", run.verify(load.sample));
        }
        conclude(timings, report);
    }

    private void setUp(Run run, Report report) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        run.createTenants();
        report.line("set-up", "%,d tenants in %.1f s", run.dataset.tenantCount(), secondsSince(startNanos));
        beforeTables(run, report);
        startNanos = System.nanoTime();
        run.createTables(load.copies);
        report.line(
                "set-up",
                "%,d tables in %.1f s; the hot one has %,d rows of %d bytes and %d copies",
                run.dataset.tableCount(),
                secondsSince(startNanos),
                data.rows,
                data.text().meanLineBytes(),
                run.placement.copiesOf(Dataset.HOT).length);
        prepare(run, report);
        report.errors("in the set-up", run.model.findings);
    }

    /** Returns at the end of the last window, which is left open for the requests that are still in flight. */
    private void measureWindows(Run run, Timings timings, Report report) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        FutureTask<Boolean> working = new FutureTask<>(() -> {
            Thread.sleep(MARGIN);
            work(run, timings, report);
            Thread.sleep(MARGIN);
            return true;
        });
        Timeline timeline = load.timeline == null ? null : new Timeline(load.timeline, run.model.findings);
        Thread.ofPlatform().name("bench-work").daemon().start(working);
        for (long second = load.windowSeconds; ; second += load.windowSeconds) {
            Thread.sleep(Duration.ofNanos(startNanos + TimeUnit.SECONDS.toNanos(second) - System.nanoTime()));
            if (hasSucceeded(working) && second >= load.durationSeconds) {
                return;
            }
            Timings.Window window = timings.endWindow();
            windowEnded(window);
            if (timeline != null) {
                timeline.add(window);
            }
        }
    }

    private static boolean hasSucceeded(FutureTask<Boolean> working) throws InterruptedException {
        try {
            return working.isDone() && working.get();
        } catch (ExecutionException e) {
            throw BenchException.from(e.getCause() == null ? e : e.getCause());
        }
    }

    private void reportTraffic(Run run, Timings timings, Usage.Cpu cpu, Report report) {
        List<String> missed = report.latencies(timings);
        report.line(
                "traffic",
                "%,.0f keys/s over %s and %,.0f edits/s for %.0f s",
                timings.keysPerSecond(),
                load.protocol(),
                timings.editsPerSecond(),
                timings.seconds());
        long errors = report.errors("while measuring", run.model.findings);
        if (!hasLatencyGuards()) {
            return;
        }
        report.line("CPU s", "%s", cpu);
        if (errors > 0) {
            missed.add(errors + " requests failed or were refused");
        }
        missed.forEach(guard -> report.line("MISSED", "%s", guard));
        if (missed.isEmpty()) {
            report.line("guards", "all latency guards met, with no errors or refusals");
        }
        report.count("guards_missed", missed.size());
    }
}
