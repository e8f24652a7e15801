package almanac.bench;

import java.io.IOException;
import picocli.CommandLine.Command;

/** The quiet load, to set beside other stores' bulk loads. */
@Command(
        name = "load",
        sortOptions = false,
        mixinStandardHelpOptions = true,
        description = "Load one table into a quiet cluster, timed from a CSV file to answering.")
final class LoadBenchmark extends Benchmark {
    private static final int SAMPLE = 1_000_000;

    LoadBenchmark() {
        super(1, 100_000_000);
    }

    @Override
    Dataset.Shape plan() {
        return Dataset.Shape.oneTable(data.rows, data.text());
    }

    @Override
    void measure(Run run, Testbed testbed, Report report) throws IOException, InterruptedException {
        run.createTenants();
        run.writeHotFile(0);
        Run.Replace load = run.replaceHotTable();
        report.replace("load", load);
        report.line("verified", "%,d answers from the copies", run.verify(Math.min(SAMPLE, data.rows)));
        report.figure("load_rows_per_second", data.rows / load.live());
        report.figure("load_seconds", load.live());
    }
}
