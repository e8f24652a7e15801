package almanac.bench;

import almanac.bench.ImpatientClient.Habits;
import almanac.bench.ImpatientClient.Retry;
import almanac.bench.Phase.Kind;
import almanac.bench.Reader.Protocol;
import almanac.engine.core.Role;
import almanac.server.config.NodeConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Finds a node's peak in a closed loop, and then sends multiples of it at fixed rates, beside a quiet tenant. */
@Command(
        name = "overload",
        sortOptions = false,
        mixinStandardHelpOptions = true,
        description =
                "Send more lookups or edits than a node can answer, and give the goodput and a quiet tenant's times.")
final class OverloadBenchmark extends Benchmark {
    enum Spread {
        UNEVEN,
        HOT_TABLE,
        HOT_KEY;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    private static final int QUIET_LOOKUPS_PER_SECOND = 200;
    private static final int QUIET_EDITS_PER_SECOND = 20;
    private static final int QUIET_CONNECTIONS = 256;
    private static final int RESP_CONNECTIONS_PER_THREAD = 4;

    /** The requests in flight at the peak. */
    private static final int PEAK_EDITS = 512;

    private static final int PEAK_LOOKUPS = 256;

    /** After a surge the flood goes on at this part of the peak, and is timed once it has had two seconds to settle. */
    private static final double CALM = 0.3;

    private static final int SETTLE_SECONDS = 2;
    private static final int CALM_SECONDS = 3;
    private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(2);

    @Option(names = "--edits", description = "Flood the committer with edits, instead of a serving node with lookups.")
    boolean edits;

    @Option(names = "--http", description = "Look up over HTTP instead of RESP.")
    boolean http;

    @Option(names = "--library", description = "Look up through the Java client, which the quiet tenant then shares.")
    boolean library;

    @Option(
            names = "--spread",
            description = "Where the flood goes: ${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
    Spread spread = Spread.UNEVEN;

    @Option(
            names = "--retry",
            description = "When a refused request is sent again: ${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
    Retry retry = Retry.NEVER;

    @Option(
            names = "--times",
            split = ",",
            paramLabel = "FACTOR",
            description = "Each surge, as a multiple of the peak. Default: 1.5,3.")
    List<Double> factors = List.of(1.5, 3.0);

    @Option(
            names = "--keys",
            paramLabel = "N",
            converter = Count.Positive.class,
            description = "Keys of a lookup. Default: ${DEFAULT-VALUE}.")
    int keys = 28;

    @Option(
            names = "--tenants",
            paramLabel = "N",
            converter = Count.Positive.class,
            description = "Tenants, with a table each. Default: ${DEFAULT-VALUE}.")
    int tenants = 200;

    @Option(
            names = "--connections",
            paramLabel = "N",
            converter = Count.Positive.class,
            description = "The most that the flood opens over HTTP. Default: ${DEFAULT-VALUE}.")
    int connections = 4096;

    @Option(
            names = "--threads",
            paramLabel = "N",
            converter = Count.Positive.class,
            description = "Those that send the flood. Default: ${DEFAULT-VALUE}.")
    int threads = 3;

    @Option(
            names = "--deadline",
            paramLabel = "MILLIS",
            converter = Count.Positive.class,
            description = "A later answer is no goodput. Default: ${DEFAULT-VALUE}.")
    int deadlineMillis = 2000;

    @Option(
            names = "--warm-up",
            paramLabel = "SECONDS",
            converter = Count.Positive.class,
            description =
                    "Untimed traffic at the peak. The peak is then timed for half as long. Default: ${DEFAULT-VALUE}.")
    int warmUpSeconds = 16;

    @Option(
            names = "--duration",
            paramLabel = "SECONDS",
            converter = Count.Positive.class,
            description = "Of each surge. Default: ${DEFAULT-VALUE}.")
    int durationSeconds = 30;

    @Option(
            names = "--pin",
            paramLabel = "CORES",
            description =
                    "Confine the flooded node to these cores, as taskset lists them, so that few others can overload it.")
    @Nullable
    String pinnedCores;

    @Option(
            names = "--freeze",
            paramLabel = "NODE",
            description = "Stop this node, such as commit-2, for the middle third of each surge.")
    @Nullable
    String frozen;

    private final List<ImpatientClient> flood = new ArrayList<>();

    OverloadBenchmark() {
        super(1, 1_000_000);
    }

    @Override
    Dataset.Shape plan() {
        require(tenants >= 2, "--tenants must be 2 or more, since one of them is quiet");
        require(
                !(http && library) && !(edits && (http || library)),
                "--edits, --http and --library exclude each other");
        require(!edits || spread != Spread.HOT_KEY, "the model can't check edits of one key that overlap");
        require(factors.stream().allMatch(factor -> factor > 0), "--times must be above 0");
        return new Dataset.Shape(tenants, tenants, 1, data.rows, data.text(), 1000L * tenants);
    }

    @Override
    void measure(Run run, Testbed testbed, Report report) throws IOException, InterruptedException {
        run.createTenants();
        run.createTables(0);
        run.deleteHotFile(0);
        SplittableRandom seeds = new SplittableRandom(data.seed);
        Protocol protocol = library ? Protocol.LIBRARY : http ? Protocol.HTTP : Protocol.RESP;
        int each = edits || http ? Math.ceilDiv(connections, threads) : RESP_CONNECTIONS_PER_THREAD;
        for (int thread = 0; thread < threads; thread++) {
            // A flood of edits looks nothing up, and over HTTP its reader opens no connections.
            Habits habits = new Habits(edits ? Protocol.HTTP : protocol, each, retry, deadlineMillis);
            flood.add(new ImpatientClient(run, habits, seeds.split()));
        }
        ImpatientClient quiet = new ImpatientClient(
                run, new Habits(protocol, QUIET_CONNECTIONS, Retry.NEVER, deadlineMillis), seeds.split());

        atPeak(run, quiet, warmUpSeconds);
        // Earlier, the compilers would share its cores.
        pin(run);
        double peak = atPeak(run, quiet, Math.ceilDiv(warmUpSeconds, 2));
        report.line("peak", "%,.0f %s a second", peak, unit());
        report.figure("peak_per_second", peak);
        double worst = Double.MAX_VALUE;
        for (double factor : factors) {
            Usage.Cpu before = run.usage.cpu();
            if (frozen != null) {
                freezeSoon(run, run.cluster.node(frozen));
            }
            Phase surge = atRate(run, quiet, factor * peak, durationSeconds);
            Usage.Cpu cpu = run.usage.cpu().since(before);
            Phase settling = atRate(run, quiet, CALM * peak, SETTLE_SECONDS);
            Phase after = atRate(run, quiet, CALM * peak, CALM_SECONDS);
            for (Phase phase : List.of(surge, settling, after)) {
                awaitEnd(phase);
            }
            worst = Math.min(
                    worst, describe(report, factor + " times", surge, durationSeconds, peak) / Math.min(1, factor));
            report.line("", "core-seconds: %s", cpu);
            describe(report, "2 s after", after, CALM_SECONDS, peak);
        }
        report.line("verified", "%,d answers", run.verify(0));
        report.figure("worst_goodput_percent", worst);
    }

    private void pin(Run run) throws IOException, InterruptedException {
        for (NodeConfig node :
                pinnedCores == null ? List.<NodeConfig>of() : run.cluster.with(edits ? Role.COMMIT : Role.SERVE)) {
            Process taskset = new ProcessBuilder("taskset", "-apc", pinnedCores, processOf(run, node))
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start();
            if (taskset.waitFor() != 0) {
                throw new BenchException("taskset could not pin " + node.id());
            }
        }
    }

    /** Writes that are passed on meanwhile may still be saved, and so must not be told that they are refused. */
    private void freezeSoon(Run run, NodeConfig node) throws IOException {
        String script = "sleep $1; kill -STOP $0; sleep $1; kill -CONT $0";
        new ProcessBuilder("sh", "-c", script, processOf(run, node), Integer.toString(Math.ceilDiv(durationSeconds, 3)))
                .start();
    }

    private static String processOf(Run run, NodeConfig node) throws IOException {
        return Long.toString(
                run.usage.processId(node).orElseThrow(() -> new BenchException(node.id() + " is not on this machine")));
    }

    /** Returns the goodput a second. */
    private double atPeak(Run run, ImpatientClient quiet, int seconds) throws InterruptedException {
        Phase phase = new Phase();
        AtomicBoolean stopped = new AtomicBoolean();
        for (int request = 0; request < (edits ? PEAK_EDITS : PEAK_LOOKUPS); request++) {
            ImpatientClient client = flood.get(request % threads);
            client.loop.execute(() -> keepSending(run, client, phase, stopped));
        }
        List<Schedule> schedules = quietTraffic(run, quiet, phase);
        Thread.sleep(Duration.ofSeconds(seconds));
        schedules.forEach(Schedule::stop);
        stopped.set(true);
        double peak = (double) phase.good.sum() / seconds;
        awaitEnd(phase);
        return Math.max(1, peak);
    }

    private void keepSending(Run run, ImpatientClient client, Phase phase, AtomicBoolean stopped) {
        if (!stopped.get()) {
            send(run, client, phase, System.nanoTime(), () -> keepSending(run, client, phase, stopped));
        }
    }

    /** Returns once the time is up. Some of the phase's requests may be open still. */
    private Phase atRate(Run run, ImpatientClient quiet, double perSecond, int seconds) throws InterruptedException {
        Phase phase = new Phase();
        double requestsPerThread = perSecond / (edits ? 1 : keys) / threads;
        List<Schedule> schedules = quietTraffic(run, quiet, phase);
        for (ImpatientClient client : flood) {
            schedules.add(schedule(client, requestsPerThread, due -> send(run, client, phase, due, () -> {})));
        }
        Thread.sleep(Duration.ofSeconds(seconds));
        schedules.forEach(Schedule::stop);
        return phase;
    }

    private List<Schedule> quietTraffic(Run run, ImpatientClient quiet, Phase phase) {
        List<Schedule> schedules = new ArrayList<>();
        schedules.add(quietLookups(run, quiet, phase, Kind.QUIET_LOOKUP));
        if (!edits && !http && !library) {
            schedules.add(quietLookups(run, flood.getFirst(), phase, Kind.SHARED_LOOKUP));
        }
        schedules.add(schedule(
                quiet, QUIET_EDITS_PER_SECOND, due -> quiet.edit(phase, Kind.QUIET_EDIT, quietTable(), due, () -> {})));
        return schedules;
    }

    private Schedule quietLookups(Run run, ImpatientClient client, Phase phase, Kind kind) {
        return schedule(client, QUIET_LOOKUPS_PER_SECOND, due -> {
            int[] key = {run.dataset.keyToLookUp(quietTable(), client.random)};
            client.lookUp(phase, kind, quietTable(), key, due, () -> {});
        });
    }

    private static Schedule schedule(ImpatientClient client, double perSecond, LongConsumer arrival) {
        return Schedule.start(client.loop, perSecond, client.random, arrival);
    }

    private void send(Run run, ImpatientClient client, Phase phase, long dueNanos, Runnable then) {
        int popular = spread == Spread.UNEVEN ? run.dataset.popularTable(client.random) : Dataset.HOT;
        int table = popular == quietTable() ? Dataset.HOT : popular;
        if (edits) {
            client.edit(phase, Kind.FLOOD, table, dueNanos, then);
            return;
        }
        int[] asked = new int[keys];
        if (spread != Spread.HOT_KEY) {
            int limit = run.dataset.keyLimit(table);
            Arrays.setAll(asked, _ -> client.random.nextInt(limit));
        }
        client.lookUp(phase, Kind.FLOOD, table, asked, dueNanos, then);
    }

    private int quietTable() {
        return tenants - 1;
    }

    private static void awaitEnd(Phase phase) throws InterruptedException {
        long startNanos = System.nanoTime();
        while (phase.open.sum() != 0) {
            if (System.nanoTime() - startNanos > DRAIN_TIMEOUT.toNanos()) {
                throw new BenchException(phase.open.sum() + " requests have had no reply for minutes");
            }
            Thread.sleep(10);
        }
    }

    /** Returns the goodput, as a percentage of the peak. */
    private double describe(Report report, String label, Phase phase, int seconds, double peak) {
        double percent = 100 * phase.good.sum() / (seconds * peak);
        report.line(
                label,
                "%,.0f %s a second were sent; goodput %.0f%% of the peak; failed: %s",
                (double) phase.offered.sum() / seconds,
                unit(),
                percent,
                phase.failures());
        for (Kind kind : Kind.values()) {
            Timings.Summary times = phase.of(kind);
            if (times.count() > 0) {
                report.line(
                        "",
                        "%,d %s: p50 %.1f ms, p99 %.1f, max %.1f",
                        times.count(),
                        kind.label,
                        times.p50(),
                        times.p99(),
                        times.max());
            }
        }
        return percent;
    }

    private String unit() {
        return edits ? "edits" : "keys";
    }
}
