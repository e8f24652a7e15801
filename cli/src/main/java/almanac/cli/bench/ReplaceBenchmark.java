package almanac.cli.bench;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The main job: a big table is replaced while edits and lookups flow, on it and on all others. */
@Command(
        name = "replace",
        sortOptions = false,
        mixinStandardHelpOptions = true,
        description = "Replace a big table under edits and lookups, timed from the first byte to live on every copy.")
final class ReplaceBenchmark extends UnderLoad {
    @Option(
            names = "--replaces",
            paramLabel = "N",
            converter = Count.Positive.class,
            description = "Replaces in a row; the headline is their median. Default: ${DEFAULT-VALUE}.")
    int replaces = 1;

    @Option(
            names = "--pause",
            paramLabel = "SECONDS",
            converter = Count.class,
            description = "The pause between them. Default: ${DEFAULT-VALUE}.")
    int pauseSeconds = 10;

    private final List<Run.Replace> results = new ArrayList<>();

    ReplaceBenchmark() {
        super(300_000_000, 0);
    }

    @Override
    void prepare(Run run) throws IOException, InterruptedException {
        if (replaces == 1) {
            run.deleteHotFile(0);
        }
        run.writeHotFile(1);
    }

    @Override
    void work(Run run, Timings timings, Report report) throws IOException, InterruptedException {
        for (int number = 1; number <= replaces; number++) {
            Thread.sleep(Duration.ofSeconds(number == 1 ? 0 : pauseSeconds));
            results.add(replaceOnce(run, timings, report, number));
        }
    }

    static Run.Replace replaceOnce(Run run, Timings timings, Report report, int number)
            throws IOException, InterruptedException {
        Run.Replace replace = run.replaceHotTable();
        timings.record(Series.UPLOAD_LIVE, (long) ((replace.live() - replace.acknowledged()) * 1e9));
        report.replace("replace " + number, replace);
        return replace;
    }

    @Override
    void conclude(Timings timings, Report report) {
        report.figure("last_byte_to_live_seconds", median(replace -> replace.live() - replace.sent()));
        report.figure("replace_live_seconds", median(Run.Replace::live));
    }

    private double median(ToDoubleFunction<Run.Replace> figure) {
        return Timings.median(results.stream().mapToDouble(figure));
    }
}
