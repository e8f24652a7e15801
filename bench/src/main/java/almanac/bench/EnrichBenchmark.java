package almanac.bench;

import almanac.bench.EventWorker.Result;
import almanac.bench.EventWorker.Setup;
import almanac.bench.EventWorker.Side;
import almanac.bench.EventWorker.Turn;
import almanac.client.Almanac;
import almanac.client.Csv;
import almanac.client.Match;
import almanac.client.Paging;
import almanac.client.TableSummary;
import almanac.client.UploadOptions;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** A core's second is of the whole process, so it includes following the edits, collecting garbage and checking the answers. */
@Command(
        name = "enrich",
        sortOptions = false,
        mixinStandardHelpOptions = true,
        description =
                "Enrich events with four lookups each from local tables that are being edited, in turn with Hollow.")
final class EnrichBenchmark extends Benchmark {
    private static final int UPLOADS_AT_ONCE = 16;
    private static final int WARM_UP_ROUNDS = 2;

    @Option(
            names = "--tenants",
            paramLabel = "N",
            converter = Count.Positive.class,
            description = "Each has four tables, with 552 rows in all. Default: ${DEFAULT-VALUE}.")
    int tenants = 3000;

    @Option(
            names = "--edits",
            paramLabel = "N",
            converter = Count.class,
            description = "Edits a second. Default: ${DEFAULT-VALUE}.")
    int edits = 4000;

    @Option(
            names = "--rounds",
            paramLabel = "N",
            converter = Count.Positive.class,
            description = "Turns of each side, after two to warm up. Default: ${DEFAULT-VALUE}.")
    int rounds = 5;

    @Option(
            names = "--seconds",
            paramLabel = "N",
            converter = Count.Positive.class,
            description = "For each turn. Default: ${DEFAULT-VALUE}.")
    int seconds = 2;

    @Option(
            names = "--threads",
            paramLabel = "N",
            converter = Count.Positive.class,
            description = "For the last turns, which are Almanac's alone. Default: ${DEFAULT-VALUE}.")
    int threads = 4;

    EnrichBenchmark() {
        super(1, 1);
    }

    @Override
    Dataset.Shape plan() {
        // It has no hot table to drop, and leaves its own for the next run.
        cluster.keep |= cluster.running != null;
        return Dataset.Shape.oneTable(1, RowText.NARROW);
    }

    @Override
    void measure(Run run, Testbed testbed, Report report) throws IOException, InterruptedException {
        EventTables tables = new EventTables(tenants, data.seed);
        Findings findings = run.model.findings;
        String file = run.cluster.folder().resolve("cluster.json").toString();
        try (Almanac almanac = EventWorker.connect(run.cluster)) {
            long[] versions = new long[tenants];
            Parallel.forEach(tenants, UPLOADS_AT_ONCE, tenant -> versions[tenant] = upload(almanac, tables, tenant));
            try (EventWorker hollow = new EventWorker(new Setup(Side.HOLLOW, tables, file));
                    EventWorker own = new EventWorker(new Setup(Side.ALMANAC, tables, file));
                    PriceEdits edited = new PriceEdits(almanac, tables, versions, edits, findings)) {
                compare("uneven", own, hollow, new Turn(1, seconds, true), findings, report);
                compare("even", own, hollow, new Turn(1, seconds, false), findings, report);
                double[] rates = new double[rounds];
                for (int round = 0; round < rounds; round++) {
                    Result result = checked(own.run(new Turn(threads, seconds, false)), findings, report);
                    rates[round] = result.events() / result.seconds();
                }
                report.line("threads", "%d enriched %s events a second", threads, spread(rates, "%,.0f"));
                report.line("edits", "%,.0f a second were saved meanwhile", edited.perSecond());
                double rows = (double) tenants * EventTables.ROWS;
                double ownBytes = own.bytes() / rows;
                double hollowBytes = hollow.bytes() / rows;
                report.line("heap", "Almanac %.1f bytes a row, Hollow %.1f", ownBytes, hollowBytes);
                report.figure("bytes_of_hollows", ownBytes / hollowBytes);
                report.figure("events_per_second", median(rates));
            }
        }
    }

    private void compare(String label, EventWorker own, EventWorker hollow, Turn turn, Findings findings, Report report)
            throws IOException {
        double[] ours = new double[rounds];
        double[] theirs = new double[rounds];
        double[] ratios = new double[rounds];
        for (int round = -WARM_UP_ROUNDS; round < rounds; round++) {
            Result one = checked(own.run(turn), findings, report);
            Result other = checked(hollow.run(turn), findings, report);
            if (round >= 0) {
                ours[round] = one.events() / one.cpuSeconds();
                theirs[round] = other.events() / other.cpuSeconds();
                ratios[round] = ours[round] / theirs[round];
            }
        }
        report.line(
                label,
                "events for a core's second: Almanac %s, Hollow %s; %s times",
                spread(ours, "%,.0f"),
                spread(theirs, "%,.0f"),
                spread(ratios, "%.2f"));
        report.figure(label + "_times_hollow", median(ratios));
    }

    private static Result checked(Result result, Findings findings, Report report) {
        findings.checked(Math.toIntExact(result.events() * EventTables.TABLES.size()));
        result.wrong().forEach(wrong -> findings.violation(() -> wrong));
        if (result.missedKeys() > 0) {
            report.line("missed", "%,d keys of a turn were stale, or asked over the network", result.missedKeys());
        }
        return result;
    }

    /** Leaves the tables that an earlier run with this seed has made. Returns the version of the tenant's prices. */
    private static long upload(Almanac almanac, EventTables tables, int tenant) {
        almanac.createTenant(tables.tenant(tenant));
        Map<String, Long> versions = almanac.tables(tables.tenant(tenant), Paging.FIRST).items().stream()
                .collect(Collectors.toMap(TableSummary::name, TableSummary::version));
        for (String table : EventTables.TABLES) {
            if (versions.containsKey(table)) {
                continue;
            }
            String csv = tables.lines(tenant, table).stream()
                    .map(cells -> String.join(",", cells) + "\n")
                    .collect(Collectors.joining());
            almanac.table(tables.tenant(tenant), table)
                    .replace(
                            Csv.of(csv),
                            UploadOptions.DEFAULT.match(table.equals(EventTables.NETS) ? Match.CIDR : Match.EXACT));
        }
        return versions.getOrDefault(EventTables.SKUS, 1L);
    }

    /** The median, and the range. */
    private static String spread(double[] values, String pattern) {
        return Report.format(
                pattern + " (" + pattern + " to " + pattern + ")",
                median(values),
                Arrays.stream(values).min().orElseThrow(),
                Arrays.stream(values).max().orElseThrow());
    }

    private static double median(double[] values) {
        return Arrays.stream(values).sorted().toArray()[values.length / 2];
    }
}
