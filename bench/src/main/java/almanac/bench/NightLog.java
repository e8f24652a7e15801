package almanac.bench;

import almanac.engine.core.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;
import java.util.stream.DoubleStream;

/**
 * What each of a series of replaces costs, with the merges that follow it. A night's bytes run from the end of the night
 * before, so none go uncounted. Each figure is that of the node with the most.
 */
final class NightLog {
    /** Longer than a node takes to renew the gauges of its status. */
    private static final Duration GAUGE_AGE = Duration.ofMillis(2200);

    private static final int MERGE_PATIENCE_SECONDS = 1800;
    private static final double LOOKUP_SECONDS = 1;
    private static final int LOOKUPS_AT_ONCE = 4;
    private static final int KEYS_PER_LOOKUP = 500;

    private record Night(double written, double fetched, double mapped) {}

    private final Run run;
    private final Report report;
    private final Duration pause;
    private final List<Night> nights = new ArrayList<>();
    private Metrics.Sample stores = new Metrics.Sample(Map.of());
    private Metrics.Sample copies = stores;
    private Night load = new Night(Double.NaN, Double.NaN, Double.NaN);

    NightLog(Run run, Report report, Duration pause) {
        this.run = run;
        this.report = report;
        this.pause = pause;
    }

    /** Call it before the hot table's first file is loaded. */
    void beforeLoad() {
        stores = run.metrics.of(Role.STORE);
        copies = run.metrics.of(Role.SERVE);
    }

    /** Night 0 is the set-up, against which the others are set. */
    void afterLoad() throws IOException, InterruptedException {
        load = end("night 0", "the set-up");
    }

    void afterNight(int number, Run.Replace replace) throws IOException, InterruptedException {
        nights.add(end(
                "night " + number,
                Report.format("live in %.2f s, %.2f s after the last byte", replace.live(), replace.lastByteToLive())));
    }

    void conclude() {
        report.figure("night_copy_fetched_bytes", all(Night::fetched).sum() / nights.size());
        report.figure("night_store_written_percent", 100 * all(Night::written).sum() / nights.size() / load.written());
        report.figure("night_copy_fetched_percent", 100 * all(Night::fetched).sum() / nights.size() / load.fetched());
        report.figure(
                "night_copy_mapped_most_percent", 100 * all(Night::mapped).max().orElseThrow() / load.mapped());
    }

    private DoubleStream all(ToDoubleFunction<Night> figure) {
        return nights.stream().mapToDouble(figure);
    }

    private Night end(String label, String timing) throws IOException, InterruptedException {
        awaitMerges();
        Thread.sleep(pause);
        String lookups = timeLookups();
        Metrics.Sample storesNow = run.metrics.of(Role.STORE);
        Metrics.Sample copiesNow = run.metrics.of(Role.SERVE);
        Night night = new Night(
                storesNow.mostSince(stores, Run.WRITTEN),
                copiesNow.mostSince(copies, "almanac_fetched_bytes_total"),
                copiesNow.most("almanac_mapped_bytes"));
        stores = storesNow;
        copies = copiesNow;
        report.line(
                label,
                "%s; MB: a store wrote %,.1f and holds %,.1f, a copy fetched %,.1f, maps %,.1f and has %,.0f resident; %d differences; %s",
                timing,
                night.written() / 1e6,
                stores.most("almanac_store_bytes") / 1e6,
                night.fetched() / 1e6,
                night.mapped() / 1e6,
                copies.most("almanac_resident_bytes") / 1e6,
                run.differences(),
                lookups);
        return night;
    }

    private void awaitMerges() throws InterruptedException {
        long startNanos = System.nanoTime();
        do {
            if (Benchmark.secondsSince(startNanos) > MERGE_PATIENCE_SECONDS) {
                throw new BenchException("merges have not ended in half an hour; try fewer --edits");
            }
            Thread.sleep(GAUGE_AGE);
        } while (run.metrics.of(Role.COMMIT).most("almanac_commit_compaction_debt_runs") > 0);
    }

    /** Uniformly random keys of the hot table, at every copy. The load's own lookups are counted in. */
    private String timeLookups() throws IOException, InterruptedException {
        long version = run.model.table(Dataset.HOT).latest();
        long keysBefore = run.model.findings.checkedKeys();
        Usage.Cpu before = run.usage.cpu();
        long startNanos = System.nanoTime();
        Parallel.forEach(LOOKUPS_AT_ONCE, LOOKUPS_AT_ONCE, client -> {
            RandomGenerator random = new SplittableRandom(Dataset.mix(run.data.seed + version) + client);
            while (Benchmark.secondsSince(startNanos) < LOOKUP_SECONDS) {
                int[] keys = random.ints(KEYS_PER_LOOKUP, 0, run.data.rows).toArray();
                run.check(Dataset.HOT, keys, version);
            }
        });
        double thousands = (run.model.findings.checkedKeys() - keysBefore) / 1e3;
        String rate = Report.format("%,.0fk keys/s", thousands / Benchmark.secondsSince(startNanos));
        double cpuSeconds = run.usage.cpu().since(before).of(Role.SERVE.label());
        return cpuSeconds > 0 ? Report.format("%s, %,.0fk a core", rate, thousands / cpuSeconds) : rate;
    }
}
