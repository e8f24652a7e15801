package almanac.bench;

import almanac.engine.core.FileFormat;
import almanac.engine.core.Limits;
import almanac.server.config.ClusterConfig;
import almanac.server.config.ClusterException;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** What every benchmark does around its own work: get a cluster, report the checks, clean up, and pick the exit code. */
abstract class Benchmark implements Callable<Integer> {
    static final int WRONG = 1;
    static final int INCOMPLETE = 3;

    @Mixin
    ClusterOptions cluster;

    @Mixin
    DataOptions data;

    @Spec
    @SuppressWarnings("NullAway.Init")
    CommandSpec spec;

    Benchmark(int defaultServing, int defaultRows) {
        cluster = new ClusterOptions(defaultServing);
        data = new DataOptions(defaultRows);
    }

    /** Checks the options, before anything is started, and says what tables the benchmark needs. */
    abstract Dataset.Shape plan();

    abstract void measure(Run run, Testbed testbed, Report report) throws IOException, InterruptedException;

    @Override
    public final Integer call() throws IOException, InterruptedException {
        require(data.rows <= Dataset.MOST_ROWS, "--rows can be 1000M at most");
        require(
                data.wideColumns <= Limits.COLUMNS - Row.NARROW_COLUMNS - data.style.notes,
                "--wide-columns is more than a table can have");
        long ways = Stream.of(data.curl, data.cli, data.client, data.parts > 0 || data.paceSeconds > 0)
                .filter(chosen -> chosen)
                .count();
        require(ways <= 1, "--curl, --cli and --client take neither each other, nor --parts or --pace");
        require(data.client || data.format == FileFormat.CSV, "--format needs --client");
        Dataset.Shape shape = plan();
        Report report = new Report(spec.commandLine().getOut());
        FindingsFolder kept = new FindingsFolder(cluster.dir);
        Findings findings = new Findings(kept::add);
        try (Testbed testbed = new Testbed(cluster);
                EventLoops loops = new EventLoops()) {
            carryOut(shape, testbed, loops, findings, report);
            findings.end();
            if (!findings.isEmpty()) {
                testbed.keepLogs(kept.path(), spec.commandLine().getErr());
            }
        }
        report.findings(findings);
        if (findings.isEmpty()) {
            report.printFigures();
            return 0;
        }
        report.line("kept", "every finding, and the nodes' logs, in %s", kept.path());
        return findings.violations() > 0 ? WRONG : INCOMPLETE;
    }

    private void carryOut(Dataset.Shape shape, Testbed testbed, EventLoops loops, Findings findings, Report report)
            throws InterruptedException {
        try {
            ClusterConfig config = testbed.start();
            report.line("cluster", "%s", testbed.describe(config));
            report.line("seed", "%d", data.seed);
            Run run = new Run(config, shape, data, loops, findings, testbed.folder(data.csvDir, false));
            try {
                measure(run, testbed, report);
            } finally {
                run.judgeWaitingAnswers();
            }
            if (cluster.running != null && !cluster.keep) {
                run.dropHotTable();
            }
        } catch (BenchException | ClusterException e) {
            findings.add(Findings.Kind.FAILED, () -> String.valueOf(e.getMessage()));
        } catch (IOException | RuntimeException e) {
            e.printStackTrace(spec.commandLine().getErr());
            findings.add(Findings.Kind.FAILED, e::toString);
        }
        report.errors("at the end", findings);
        if (findings.uncheckedKeys() > 0) {
            findings.add(
                    Findings.Kind.FAILED,
                    () -> Report.format(
                            "%,d answers could not be checked: copies or acknowledgements fell too far behind",
                            findings.uncheckedKeys()));
        }
    }

    final void require(boolean holds, String message) {
        if (!holds) {
            throw new ParameterException(spec.commandLine(), message);
        }
    }

    static double secondsSince(long startNanos) {
        return (System.nanoTime() - startNanos) / 1e9;
    }
}
