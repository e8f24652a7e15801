package almanac.bench;

import almanac.cli.cluster.LocalCluster;
import almanac.cli.cluster.NodeLaunch;
import almanac.engine.core.Role;
import almanac.server.config.NodeConfig;
import almanac.server.disk.PageCache;
import almanac.server.node.Footprint;
import almanac.server.node.NodeFolder;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** One serving node with less memory than its copies take, through a list of phases. */
@Command(
        name = "capacity",
        sortOptions = false,
        mixinStandardHelpOptions = true,
        description = "Look up tables of several times a serving node's memory, while the busy ones change.")
final class CapacityBenchmark extends Benchmark {
    private static final double HOT_LOOKUPS = 0.95;
    private static final int SCANNED_KEYS = 1000;
    private static final int SCANNERS = 4;
    private static final int STALLED_READS_PER_SECOND = 10;
    private static final Duration STALL = Duration.ofSeconds(1);
    private static final Duration TURNING_HOT = Duration.ofSeconds(30);
    private static final int SHRINKING_STEPS = 32;

    /** A p99 above it shows that the stalled disk was read. */
    private static final double STALLED_MILLIS = 100;

    private static final int LEAST_HEAP_MEGABYTES = 256;
    private static final long MEGABYTE = 1 << 20;

    enum Phase {
        STEADY,
        SCAN,
        REPLACE,
        STALL,
        MOVE,
        LARGEST,
        BUSY_REPLACE,
        SHRINK,
        AMPLE
    }

    @Option(
            names = "--memory",
            paramLabel = "MB",
            converter = Count.Positive.class,
            description = "The serving node's, with its heap and its page cache. Default: ${DEFAULT-VALUE}.")
    int megabytes = 2048;

    @Option(
            names = "--times",
            paramLabel = "N",
            description = "How many times that all copies take. Default: ${DEFAULT-VALUE}.")
    double times = 5;

    @Option(
            names = "--hot",
            paramLabel = "SHARE",
            description = "Of the memory, what the tables with 95%% of the lookups take. Default: ${DEFAULT-VALUE}.")
    double hotShare = 0.5;

    @Option(
            names = "--tables",
            paramLabel = "N",
            converter = Count.Positive.class,
            description = "Tables, each of its own tenant. Default: ${DEFAULT-VALUE}.")
    int tables = 5000;

    @Option(
            names = "--keys",
            paramLabel = "N",
            converter = Count.Positive.class,
            description = "Keys looked up a second. Default: ${DEFAULT-VALUE}.")
    int keys = 30_000;

    @Option(
            names = "--edits",
            paramLabel = "N",
            converter = Count.class,
            description = "Edits a second. Default: ${DEFAULT-VALUE}.")
    int edits = 100;

    @Option(
            names = "--phases",
            paramLabel = "PHASE",
            split = ",",
            description = "In this order. Default: ${COMPLETION-CANDIDATES}.")
    List<Phase> phases = List.of(Phase.values());

    @Option(
            names = "--seconds",
            paramLabel = "N",
            converter = Count.Positive.class,
            description = "The least time of a phase. Default: ${DEFAULT-VALUE}.")
    int seconds = 20;

    @Option(
            names = "--duration",
            paramLabel = "SECONDS",
            converter = Count.class,
            description = "Repeat the phases for so long. Default: once.")
    int durationSeconds;

    CapacityBenchmark() {
        super(1, 20_000_000);
        // A table is sent from this process's heap.
        data.setUpUploads = 3;
    }

    @Override
    Dataset.Shape plan() {
        require(
                cluster.running == null && cluster.serving == 1,
                "this needs a cluster of its own, with one serving node");
        require(
                !phases.contains(Phase.AMPLE)
                        || (durationSeconds == 0 && phases.lastIndexOf(Phase.SHRINK) < phases.indexOf(Phase.AMPLE)),
                "the phase ample lifts the limit for good, so it must come after shrink, and without --duration");
        long otherBytes = (long) (times * megabytes * MEGABYTE) - TableSet.copyBytes(data.rows);
        require(
                tables >= 10 && hotShare > 0 && otherBytes >= 2.5 * hotShare * megabytes * MEGABYTE,
                "beside the table of --rows, 10 or more --tables must take 2.5 times what --hot does");
        long rows = otherBytes / TableSet.copyBytes(1);
        for (int step = 0; step < 5; step++) {
            rows = (long) ((double) rows
                    * otherBytes
                    / TableSet.ordinary(new Dataset(0, "", shape(rows))).bytes());
        }
        return shape(rows);
    }

    private Dataset.Shape shape(long otherRows) {
        return new Dataset.Shape(tables, tables, 1, data.rows, data.text(), otherRows);
    }

    @Override
    void measure(Run run, Testbed testbed, Report report) throws IOException, InterruptedException {
        NodeConfig node = run.cluster.with(Role.SERVE).getFirst();
        LocalCluster local = testbed.ownCluster();
        try (ControlGroup group = new ControlGroup()) {
            try {
                group.limitMemory(megabytes * MEGABYTE);
                restartWithin(group, local, node);
                long startNanos = System.nanoTime();
                run.createTenants();
                run.createTables(0);
                run.deleteHotFile(0);
                report.line(
                        "set-up",
                        "%,d tables with %,d rows in %.1f s; %,.0f MB of them are mapped, in %,d MB of memory",
                        tables,
                        run.dataset.shape().otherRows() + data.rows,
                        secondsSince(startNanos),
                        run.metrics.of(Role.SERVE).most("almanac_mapped_bytes") / MEGABYTE,
                        megabytes);
                report.errors("in the set-up", run.model.findings);
                new Trial(run, report, group, run.cluster.folderOf(node)).play();
                timeRestart(run, report, group, local, node);
                report.line("verified", "%,d answers at the latest versions", run.verify(SCANNED_KEYS));
            } finally {
                local.kill(node.id());
            }
        }
    }

    /** With none of its files in the system's cache. */
    private void timeRestart(Run run, Report report, ControlGroup group, LocalCluster local, NodeConfig node)
            throws IOException, InterruptedException {
        local.kill(node.id());
        try (Stream<Path> files = Files.list(run.cluster.folderOf(node).resolve("copies"))) {
            for (Path file : files.toList()) {
                PageCache.writeBack(file);
                PageCache.forget(file, 0);
            }
        }
        group.limitMemory(megabytes * MEGABYTE);
        long readBytes = group.readBytes();
        long startNanos = System.nanoTime();
        restartWithin(group, local, node);
        double seconds = secondsSince(startNanos);
        report.line(
                "restart", "ready in %.1f s, having read %,d MB", seconds, (group.readBytes() - readBytes) / MEGABYTE);
        report.figure("restart_seconds", seconds);
    }

    /** With the heap that it would choose on a machine of that size. */
    private void restartWithin(ControlGroup group, LocalCluster local, NodeConfig node)
            throws IOException, InterruptedException {
        local.kill(node.id());
        NodeLaunch here = NodeLaunch.onThisMachine();
        Map<String, String> environment = new HashMap<>(here.environment());
        environment.merge(
                "ALMANAC_SERVE_JAVA_OPTIONS",
                "-Xmx" + Math.max(LEAST_HEAP_MEGABYTES, megabytes / 4) + "m",
                (given, heap) -> heap + " " + given);
        Process process = new ProcessBuilder(group.around(
                        new NodeLaunch(here.cores(), megabytes, environment).command(local.config(), node)))
                .redirectOutput(Redirect.appendTo(
                        NodeFolder.of(local.config(), node).log().toFile()))
                .redirectErrorStream(true)
                .start();
        while (process.isAlive() && local.process(node.id()).isEmpty()) {
            Thread.sleep(50);
        }
        if (!process.isAlive()) {
            throw new BenchException("the serving node doesn't start within its limits");
        }
        local.start(node.id());
    }

    private interface Work {
        void run() throws IOException, InterruptedException;
    }

    /** The traffic and the phases of one run. Hot and cold tables have their own connections, as the Java client gives them. */
    private final class Trial {
        private final Run run;
        private final Report report;
        private final ControlGroup group;
        private final Path folder;
        private final SplittableRandom random = new SplittableRandom(data.seed);
        private final Timings hotTimes = new Timings();
        private final Timings coldTimes = new Timings();
        private final LongAdder inFlight = new LongAdder();
        private final TableSet all;
        private volatile TableSet hot;
        private volatile TableSet cold;

        /** Of the names of phases that come after the limit was lifted. */
        private String prefix = "";

        Trial(Run run, Report report, ControlGroup group, Path folder) {
            this.run = run;
            this.report = report;
            this.group = group;
            this.folder = folder;
            all = TableSet.ordinary(run.dataset);
            hot = all.some(hotBytes(), random);
            cold = all.without(hot);
        }

        void play() throws IOException, InterruptedException {
            // The kernel counts reads only on a disk that has had a limit.
            group.limitReads(folder, 0);
            Timings.Summary bare = BareDisk.time(folder, 1);
            Timings.Summary twice = BareDisk.time(folder, 2);
            report.line(
                    "bare disk",
                    "p50 %.2f, p99 %.2f ms; with two blocks a key %.2f and %.2f",
                    bare.p50(),
                    bare.p99(),
                    twice.p50(),
                    twice.p99());
            report.line("hot set", "%,d rows", hot.rows());
            report.figure("bare_disk_p99_ms", bare.p99());
            LoadOptions load = new LoadOptions(0);
            load.keys = 0;
            load.edits = edits;
            load.hotEdits = edits / 10;
            Traffic editing = new Traffic(run, load, 0, new Timings());
            List<Schedule> lookups = List.of(
                    lookUp(keys * HOT_LOOKUPS, hotTimes, () -> hot),
                    lookUp(keys * (1 - HOT_LOOKUPS), coldTimes, () -> cold));
            try {
                time("warm_up", () -> Thread.sleep(TURNING_HOT));
                long startNanos = System.nanoTime();
                do {
                    for (Phase phase : phases) {
                        play(phase);
                    }
                    reportFootprint();
                } while (secondsSince(startNanos) < durationSeconds);
            } finally {
                lookups.forEach(Schedule::stop);
                editing.stop();
            }
        }

        private void play(Phase phase) throws IOException, InterruptedException {
            String name = phase.name().toLowerCase(Locale.ROOT);
            Work wait = () -> Thread.sleep(Duration.ofSeconds(seconds));
            switch (phase) {
                case STEADY -> time(name, wait);
                case SCAN -> time(name, this::scan);
                case REPLACE -> replace(name);
                case STALL -> time(name, this::stall);
                case MOVE -> {
                    hot = cold.some(hotBytes(), random);
                    cold = all.without(hot);
                    time("moving", this::turnHot);
                    time("moved", wait);
                }
                case LARGEST ->
                    whileLargestIsBusy(() -> {
                        time("rising", this::turnHot);
                        time(name, wait);
                    });
                case BUSY_REPLACE -> whileLargestIsBusy(() -> replace(name));
                case SHRINK -> shrink();
                case AMPLE -> {
                    group.limitMemory(-1);
                    time("filling", () -> Thread.sleep(TURNING_HOT));
                    time(name, wait);
                    prefix = name + "_";
                }
            }
        }

        private void replace(String name) throws IOException, InterruptedException {
            int file = run.model.table(Dataset.HOT).nextFile();
            run.writeHotFile(file, 1);
            time(name, () -> report.replace("", run.replaceHotTable()));
            run.deleteHotFile(file);
        }

        private void whileLargestIsBusy(Work work) throws IOException, InterruptedException {
            TableSet usual = cold;
            TableSet largest = TableSet.of(run.dataset, Dataset.HOT);
            cold = largest;
            Schedule more = lookUp(keys * HOT_LOOKUPS, coldTimes, () -> largest);
            work.run();
            more.stop();
            cold = usual;
        }

        private void reportFootprint() throws InterruptedException {
            Footprint files = Footprint.of(folder);
            Metrics.Sample node = run.metrics.of(Role.SERVE);
            report.line(
                    "footprint",
                    "heap %,.0f MB after collection; %,d files of %,d MB",
                    node.most("jvm_gc_live_data_size_bytes") / MEGABYTE,
                    files.files(),
                    files.bytes() / MEGABYTE);
        }

        private Schedule lookUp(double keysPerSecond, Timings timings, Supplier<TableSet> among) {
            Reader reader = run.reader(run.loops.create("lookups"), Reader.Protocol.RESP, 8);
            LookupTraffic traffic = new LookupTraffic(
                    run,
                    reader,
                    timings,
                    random.split(),
                    inFlight,
                    dice -> among.get().pick(dice));
            return Schedule.start(reader.loop, keysPerSecond / LookupTraffic.MEAN_KEYS, random.split(), traffic::send);
        }

        /** Reads through cold tables, one after another, as fast as they answer. */
        private void scan() throws InterruptedException {
            long startNanos = System.nanoTime();
            LongAdder scanned = new LongAdder();
            Parallel.forEach(SCANNERS, SCANNERS, scanner -> {
                SplittableRandom dice = new SplittableRandom(startNanos + scanner);
                while (secondsSince(startNanos) < seconds) {
                    int table = cold.pick(dice);
                    int rows = run.dataset.rows(table);
                    for (int from = 0; from < rows && secondsSince(startNanos) < seconds; from += SCANNED_KEYS) {
                        int[] some = IntStream.range(from, Math.min(rows, from + SCANNED_KEYS))
                                .toArray();
                        run.check(table, some, 0);
                        scanned.add(some.length);
                    }
                }
            });
            report.line("", "%,d keys scanned a second", scanned.sum() / seconds);
        }

        /** The disk's reads show when the hot tables have left it. */
        private void turnHot() throws IOException, InterruptedException {
            long[] reads = new long[(int) TURNING_HOT.toSeconds()];
            for (int second = 0; second < reads.length; second++) {
                long before = group.reads();
                Thread.sleep(Duration.ofSeconds(1));
                reads[second] = group.reads() - before;
            }
            report.line(
                    "",
                    "thousands of reads in each second: %s",
                    Arrays.stream(reads)
                            .mapToObj(count -> Long.toString(Math.round(count / 1000.0)))
                            .collect(Collectors.joining(" ")));
        }

        /** Finds the least memory in which the hot tables need no disk. */
        private void shrink() throws IOException, InterruptedException {
            int enough = 0;
            for (int step = SHRINKING_STEPS; step > SHRINKING_STEPS / 2; step--) {
                int limit = megabytes * step / SHRINKING_STEPS;
                group.limitMemory(limit * MEGABYTE);
                time("within_" + limit, this::stall);
                if (hotTimes.worstP99(Series.LOOKUP_OTHERS) > STALLED_MILLIS) {
                    break;
                }
                enough = limit;
            }
            report.line("least", enough == 0 ? "--memory is too little" : "%,d MB are enough", enough);
            report.figure("least_megabytes", enough == 0 ? Double.NaN : enough);
            group.limitMemory(megabytes * MEGABYTE);
        }

        private void stall() throws IOException, InterruptedException {
            for (long startNanos = System.nanoTime(); secondsSince(startNanos) < seconds; ) {
                group.limitReads(folder, STALLED_READS_PER_SECOND);
                Thread.sleep(STALL);
                group.limitReads(folder, 0);
                Thread.sleep(STALL);
            }
        }

        /** Prints the latencies while the work runs. */
        private void time(String phase, Work work) throws IOException, InterruptedException {
            String name = prefix + phase;
            Metrics.Sample before = run.metrics.of(Role.SERVE);
            hotTimes.reset();
            coldTimes.reset();
            long reads = group.reads();
            long readBytes = group.readBytes();
            FutureTask<Boolean> working = new FutureTask<>(() -> {
                work.run();
                return true;
            });
            Thread worker = Thread.ofPlatform().name("bench-work").daemon().start(working);
            for (boolean ended = false; !ended; ) {
                ended = worker.join(Duration.ofMillis(10_050));
                hotTimes.endWindow();
                coldTimes.endWindow();
            }
            try {
                working.get();
            } catch (ExecutionException e) {
                throw BenchException.from(e.getCause() == null ? e : e.getCause());
            }
            Metrics.Sample node = run.metrics.of(Role.SERVE);
            double hits = node.mostSince(before, "almanac_serve_row_cache_hits");
            report.line(
                    name,
                    "hot %s; cold %s; sent late by p99 %.2f; %,.0f reads/s of %,.0f MB/s; %,.0f MB held; %.0f%% of rows cached",
                    describe(name + "_hot", hotTimes),
                    describe(name + "_cold", coldTimes),
                    hotTimes.total(Series.LATENESS).p99(),
                    (group.reads() - reads) / hotTimes.seconds(),
                    (group.readBytes() - readBytes) / hotTimes.seconds() / MEGABYTE,
                    node.most("almanac_serve_held_bytes") / MEGABYTE,
                    100 * hits / Math.max(1, hits + node.mostSince(before, "almanac_serve_row_cache_misses")));
            report.errors("in " + name, run.model.findings);
        }

        private String describe(String name, Timings timings) {
            Series series = timings.total(Series.LOOKUP_REPLACED).count()
                            > timings.total(Series.LOOKUP_OTHERS).count()
                    ? Series.LOOKUP_REPLACED
                    : Series.LOOKUP_OTHERS;
            report.figure(name + "_p50_ms", timings.total(series).p50());
            report.figure(name + "_worst_p99_ms", timings.worstP99(series));
            return Report.format(
                    "p50 %.2f, p99s %s",
                    timings.total(series).p50(),
                    timings.windows().stream()
                            .map(window ->
                                    Report.format("%.2f", window.of(series).p99()))
                            .collect(Collectors.joining(" ")));
        }

        private long hotBytes() {
            return (long) (hotShare * megabytes * MEGABYTE);
        }
    }
}
