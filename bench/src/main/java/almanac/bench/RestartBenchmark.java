package almanac.bench;

import almanac.cli.cluster.Folders;
import almanac.cli.cluster.LocalCluster;
import almanac.engine.core.Role;
import almanac.server.config.NodeConfig;
import java.io.IOException;
import picocli.CommandLine.Command;

/** Lets the load give the tables runs of edits, and then times starts, from launch until every copy is loaded. */
@Command(
        name = "restart",
        sortOptions = false,
        mixinStandardHelpOptions = true,
        description = "Time an empty serving node, and then a cold start of all nodes, until every table answers.")
final class RestartBenchmark extends UnderLoad {
    RestartBenchmark() {
        super(10_000_000, 30);
        load.warmUpSeconds = 0;
        load.keys = 0;
    }

    @Override
    Dataset.Shape plan() {
        requireOwnCluster();
        return super.plan();
    }

    @Override
    boolean hasLatencyGuards() {
        return false;
    }

    @Override
    void measure(Run run, Testbed testbed, Report report) throws IOException, InterruptedException {
        super.measure(run, testbed, report);
        LocalCluster local = testbed.ownCluster();
        NodeConfig emptied = run.cluster.with(Role.SERVE).getFirst();
        local.kill(emptied.id());
        Folders.delete(run.cluster.folderOf(emptied).resolve("copies"));
        Usage.Cpu before = run.usage.cpu();
        long startNanos = System.nanoTime();
        local.start(emptied.id());
        double emptySeconds = secondsSince(startNanos);
        report.line(
                "empty node",
                "ready in %.1f s; CPU s %s",
                emptySeconds,
                run.usage.cpu().since(before));
        report.line("verified", "%,d answers", run.verify(load.sample));

        double coldSeconds = testbed.killAndRestart();
        report.line("cold start", "ready in %.1f s; CPU s since each process began: %s", coldSeconds, run.usage.cpu());
        report.line("verified", "%,d answers", run.verify(load.sample));
        report.figure("empty_node_seconds", emptySeconds);
        report.figure("cold_start_seconds", coldSeconds);
    }

    @Override
    void conclude(Timings timings, Report report) {}
}
