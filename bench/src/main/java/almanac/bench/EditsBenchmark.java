package almanac.bench;

import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The load with no upload, for the latency and the capacity of edits. */
@Command(
        name = "edits",
        sortOptions = false,
        mixinStandardHelpOptions = true,
        description = "Edit rows among lookups, with no upload: at a rate or at peak, spread or on one table.")
final class EditsBenchmark extends UnderLoad {
    private static final int TARGET_P99_MILLIS = 10;

    @Option(names = "--hot", description = "Send every edit to the hot table.")
    boolean hot;

    @Option(
            names = "--peak",
            paramLabel = "N",
            converter = Count.class,
            description = "Keep so many edits in flight, instead of sending them at a rate.")
    int peak;

    EditsBenchmark() {
        super(10_000_000, 30);
    }

    @Override
    Dataset.Shape plan() {
        if (hot) {
            load.hotEdits = load.edits;
        }
        return super.plan();
    }

    @Override
    int peakEdits() {
        return peak;
    }

    @Override
    void conclude(Timings timings, Report report) {
        double p99 =
                Math.max(timings.worstP99(Series.ACKNOWLEDGED_REPLACED), timings.worstP99(Series.ACKNOWLEDGED_OTHERS));
        if (peak > 0) {
            report.figure("edit_acknowledged_p99_ms", p99);
            report.figure("edits_per_second", timings.editsPerSecond());
        } else {
            String verdict = p99 <= TARGET_P99_MILLIS ? "target" : "MISSED";
            report.line(verdict, "edit acknowledged: p99 %.2f ms, against %d", p99, TARGET_P99_MILLIS);
            report.figure("edits_per_second", timings.editsPerSecond());
            report.figure("edit_acknowledged_p99_ms", p99);
        }
    }
}
