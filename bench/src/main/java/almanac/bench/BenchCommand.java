package almanac.bench;

import almanac.cli.Main;
import almanac.server.node.HeapGoal;
import almanac.server.node.HeapPages;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The root of {@code almanac bench}. */
@Command(
        name = "bench",
        mixinStandardHelpOptions = true,
        description = "Time a cluster under load, checking every answer.",
        subcommands = {
            ReplaceBenchmark.class,
            SoakBenchmark.class,
            LoadBenchmark.class,
            MixedBenchmark.class,
            LookupsBenchmark.class,
            KeysBenchmark.class,
            EnrichBenchmark.class,
            EditsBenchmark.class,
            StormBenchmark.class,
            MidnightBenchmark.class,
            FailoverBenchmark.class,
            RestartBenchmark.class,
            BlackoutBenchmark.class,
            OverloadBenchmark.class,
            CapacityBenchmark.class,
            CsvCommand.class
        })
public final class BenchCommand {
    public static void main(String[] arguments) {
        // Its own page faults would count as the cluster's latency, and its heap would take a quarter of the memory.
        HeapGoal.follow();
        HeapPages.touchAhead();
        Main.runAndExit(new CommandLine(new Main()).addSubcommand(new BenchCommand()), arguments);
    }
}
