package almanac.bench;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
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

    @Option(
            names = "--rate",
            paramLabel = "N",
            converter = Count.class,
            description = "Start so many uploads a second, and time each from when it was due. Default: all at once.")
    int rate;

    @Option(
            names = "--unchanged",
            paramLabel = "FRACTION",
            description = "The share of the tables that get the file which they have already.")
    double unchanged;

    private long[] liveNanos = {};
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
        require(unchanged >= 0 && unchanged <= 1, "--unchanged is a fraction from 0 to 1");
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
                .mapToObj(table -> new CsvFile(run.dataset, table, isUnchanged(table) ? 0 : 1).bytes())
                .toList();
    }

    @Override
    void work(Run run, Timings timings, Report report) throws InterruptedException {
        long startNanos = System.nanoTime();
        liveNanos = new long[uploads];
        Parallel.forEach(uploads, concurrency, table -> {
            long sentNanos = rate == 0 ? System.nanoTime() : startNanos + TimeUnit.SECONDS.toNanos(table) / rate;
            while (sentNanos - System.nanoTime() > 0) {
                LockSupport.parkNanos(sentNanos - System.nanoTime());
            }
            if (isUnchanged(table)) {
                run.model.table(table).repeatFile();
            }
            long version = run.upload(table, files.get(table));
            timings.recordSince(Series.UPLOAD_ACKNOWLEDGED, sentNanos);
            long acknowledgedNanos = System.nanoTime();
            run.awaitLive(table, version);
            timings.recordSince(Series.UPLOAD_LIVE, acknowledgedNanos);
            liveNanos[table] = System.nanoTime() - sentNanos;
        });
        liveSeconds = secondsSince(startNanos);
        report.line("storm", "%,d tables of %,d rows replaced and live in %.2f s", uploads, data.rows, liveSeconds);
    }

    @Override
    void conclude(Timings timings, Report report) {
        if (rate == 0) {
            report.figure("storm_live_seconds", liveSeconds);
        } else {
            Arrays.sort(liveNanos);
            report.figure("upload_live_p99_ms", liveNanos[(int) (uploads * 0.99)] / 1e6);
        }
    }

    private boolean isUnchanged(int table) {
        return Math.floor((table + 1) * unchanged) > Math.floor(table * unchanged);
    }
}
