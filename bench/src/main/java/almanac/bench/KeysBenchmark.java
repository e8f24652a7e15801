package almanac.bench;

import almanac.cli.cluster.Trust;
import almanac.client.Almanac;
import almanac.client.ClientOptions;
import almanac.client.Csv;
import almanac.client.LookupOptions;
import almanac.client.Lookups;
import almanac.client.Query;
import almanac.client.Rows;
import almanac.client.Table;
import almanac.engine.core.Role;
import almanac.server.config.NodeConfig;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The client costs about as much as a lookup, so the serving nodes' CPU time tells the kinds apart better than the rate. */
@Command(
        name = "keys",
        sortOptions = false,
        mixinStandardHelpOptions = true,
        description = "Look up tables with each kind of key at full speed, beside one with exact keys.")
final class KeysBenchmark extends Benchmark {
    private static final int MOST_ROWS = 20_000_000;
    private static final int KEYS_PER_LOOKUP = 100;
    private static final int MOST_BATCHES = 20_000;

    private record Batch(Query query, List<KeyTable.Question> questions) {}

    @Option(
            names = "--seconds",
            paramLabel = "N",
            converter = Count.Positive.class,
            description = "For each kind, after as long a warm-up. Default: ${DEFAULT-VALUE}.")
    int seconds = 3;

    @Option(
            names = "--threads",
            paramLabel = "N",
            converter = Count.Positive.class,
            description = "Callers, each with one lookup in flight. Default: ${DEFAULT-VALUE}.")
    int threads = 64;

    KeysBenchmark() {
        super(1, 3_000_000);
    }

    @Override
    Dataset.Shape plan() {
        require(data.rows <= MOST_ROWS, "--rows can be 20M at most");
        return Dataset.Shape.oneTable(1, RowText.NARROW);
    }

    @Override
    void measure(Run run, Testbed testbed, Report report) throws IOException, InterruptedException {
        run.createTenants();
        double exactNanos = Double.NaN;
        try (Almanac almanac = Almanac.connect(
                        run.cluster.with(Role.SERVE).stream()
                                .map(NodeConfig::url)
                                .toList(),
                        run.cluster.adminToken(),
                        Trust.in(run.cluster, ClientOptions.DEFAULT));
                Lookups lookups = almanac.openLookups(LookupOptions.DEFAULT.withThreads(8))) {
            // The first also warms the nodes up, which would flatter the others beside it.
            for (KeyTable.Kind kind : Stream.concat(Stream.of(KeyTable.Kind.EXACT), Stream.of(KeyTable.Kind.values()))
                    .toList()) {
                boolean counts = !Double.isNaN(exactNanos);
                Table table = almanac.table(run.dataset.tenantName(0), kind.label());
                List<Batch> batches = load(table, kind, lookups, report);
                lookUp(lookups, batches, run.model.findings);
                Usage.Cpu before = run.usage.cpu();
                long keys = lookUp(lookups, batches, run.model.findings);
                double nanos = run.usage.cpu().since(before).of(Role.SERVE.label()) * 1e9 / keys;
                exactNanos = kind == KeyTable.Kind.EXACT ? nanos : exactNanos;
                if (counts) {
                    report.line(
                            "",
                            "%,d keys a second, at %.0f ns of a serving core each: %.2f of the speed of exact keys",
                            keys / seconds,
                            nanos,
                            exactNanos / nanos);
                    report.figure(kind.label() + "_keys_per_second", (double) keys / seconds);
                    report.figure(kind.label() + "_serving_ns_per_key", nanos);
                }
                table.drop();
            }
        }
    }

    private List<Batch> load(Table table, KeyTable.Kind kind, Lookups lookups, Report report) {
        KeyTable rows = new KeyTable(kind, data.rows, data.seed);
        Csv file = Csv.of(rows.csv());
        long startNanos = System.nanoTime();
        table.replace(file, rows.options());
        lookups.get(table.name(), "any");
        report.line(kind.label(), " %,d rows live in %.2f s", data.rows, secondsSince(startNanos));
        return Stream.generate(
                        () -> Stream.generate(rows::ask).limit(KEYS_PER_LOOKUP).toList())
                .limit(Math.min(MOST_BATCHES, data.rows))
                .map(asked -> new Batch(
                        new Query(
                                table.name(),
                                asked.stream().map(KeyTable.Question::key).toList()),
                        asked))
                .toList();
    }

    /** Returns how many keys were looked up. */
    private long lookUp(Lookups lookups, List<Batch> batches, Findings findings) throws InterruptedException {
        long endNanos = System.nanoTime() + seconds * 1_000_000_000L;
        LongAdder keys = new LongAdder();
        Parallel.forEach(threads, threads, thread -> {
            for (int next = thread; System.nanoTime() - endNanos < 0; next += threads) {
                Batch batch = batches.get(next % batches.size());
                check(batch, lookups.get(batch.query()), findings);
                keys.add(KEYS_PER_LOOKUP);
            }
        });
        return keys.sum();
    }

    private static void check(Batch batch, Rows rows, Findings findings) {
        for (int index = 0; index < rows.size(); index++) {
            KeyTable.Question question = batch.questions().get(index);
            String row = rows.value(index, rows.columns().size() - 1);
            if ((row == null ? -1 : Integer.parseInt(row)) != question.row()) {
                findings.violation(() -> question + " was answered with row " + row);
            }
        }
        findings.checked(rows.size());
    }
}
