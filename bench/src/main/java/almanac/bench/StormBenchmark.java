package almanac.bench;

import java.util.List;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Many small tables are replaced at once, as when every tenant's nightly job starts. */
@Command(
        name = "storm",
        sortOptions = false,
        mixinStandardHelpOptions = true,
        description = "Replace many small tables at once under edits and lookups, timed until all are live.")
final class StormBenchmark extends UnderLoad {
    @Option(
            names = "--uploads",
            paramLabel = "N",
            converter = Count.Positive.class,
            description = "Tables replaced, each of --rows rows. Default: ${DEFAULT-VALUE}.")
    int uploads = 10_000;

    @Option(
            names = "--concurrency",
            paramLabel = "N",
            converter = Count.Positive.class,
            description = "Uploads in flight. Default: ${DEFAULT-VALUE}.")
    int concurrency = 256;

    private List<byte[]> files = List.of();
    private double liveSeconds;

    StormBenchmark() {
        super(1000, 0);
    }

    @Override
    Dataset.Shape plan() {
        long bytes = (long) uploads * data.rows * data.text().meanLineBytes();
        require(bytes <= 2_000_000_000, "a storm's files are held in memory, 2 GB at most; lower --uploads or --rows");
        require(data.parts == 0 && data.paceSeconds == 0, "a storm takes neither --parts nor --pace");
        return super.plan();
    }

    @Override
    int replacedTables() {
        return uploads;
    }

    @Override
    void prepare(Run run, Report report) {
        files = IntStream.range(0, uploads)
                .parallel()
                .mapToObj(table -> new CsvFile(run.dataset, table, 1).bytes())
                .toList();
    }

    @Override
    void work(Run run, Timings timings, Report report) throws InterruptedException {
        long startNanos = System.nanoTime();
        Parallel.forEach(uploads, concurrency, table -> {
            long sentNanos = System.nanoTime();
            long version = run.upload(table, files.get(table));
            timings.recordSince(Series.UPLOAD_ACKNOWLEDGED, sentNanos);
            long acknowledgedNanos = System.nanoTime();
            run.awaitLive(table, version);
            timings.recordSince(Series.UPLOAD_LIVE, acknowledgedNanos);
        });
        liveSeconds = secondsSince(startNanos);
        report.line("storm", "%,d tables of %,d rows replaced and live in %.2f s", uploads, data.rows, liveSeconds);
    }

    @Override
    void conclude(Timings timings, Report report) {
        report.figure("storm_live_seconds", liveSeconds);
    }
}
