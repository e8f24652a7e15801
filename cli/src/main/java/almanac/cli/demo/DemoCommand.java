package almanac.cli.demo;

import almanac.cli.cluster.Folders;
import almanac.cli.cluster.FreePorts;
import almanac.cli.cluster.Layout;
import almanac.cli.cluster.LocalCluster;
import almanac.cli.terminal.Exit;
import almanac.cli.terminal.Failure;
import almanac.cli.terminal.Text;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "demo",
        description = {
            "Replace a table under live edits and lookups, and check the result.",
            "Runs on a cluster of its own in a temporary folder, which it stops and removes."
        },
        footer = {"  almanac demo", "  almanac demo --rows 10000000"})
public final class DemoCommand implements Callable<Integer> {
    private static final int FEWEST_ROWS = 1000;

    @Option(names = "--rows", paramLabel = "N", description = "The table's size. Default: ${DEFAULT-VALUE}.")
    int rows = 1_000_000;

    @Option(names = "--port", paramLabel = "P", description = "The cluster's first port. Default: any that are free.")
    @Nullable
    Integer port;

    private volatile boolean keepLogs;

    @Override
    public Integer call() throws Exception {
        if (rows < FEWEST_ROWS) {
            throw new Failure(Exit.USAGE, "--rows must be at least " + FEWEST_ROWS);
        }
        Layout layout = Layout.standard(port != null ? port : FreePorts.find());
        LocalCluster cluster = LocalCluster.create(Files.createTempDirectory("almanac-demo-"), layout);
        // A hook, since it also runs after Ctrl-C.
        Runtime.getRuntime().addShutdownHook(new Thread(() -> cleanUp(cluster), "demo-cleanup"));
        try {
            System.out.printf(
                    "Starting a cluster of %d processes in %s ...%n",
                    layout.nodes().size(), cluster.config().folder());
            long startNanos = System.nanoTime();
            cluster.up();
            System.out.printf("Ready after %s.%n%n", Text.duration(System.nanoTime() - startNanos));
            new Story(cluster.config(), rows).tell();
        } catch (Exception e) {
            keepLogs = true;
            throw e instanceof ExecutionException && e.getCause() instanceof Exception cause ? cause : e;
        }
        System.out.println("\nThe demo passed. For a cluster of your own: bin/almanac up");
        return Exit.OK.code();
    }

    private void cleanUp(LocalCluster cluster) {
        Path dir = cluster.config().folder();
        boolean keep = keepLogs;
        try {
            cluster.retire();
            if (keep) {
                System.err.println("The cluster is stopped. Its logs are in " + dir);
                return;
            }
            Folders.delete(dir);
        } catch (IOException | InterruptedException e) {
            System.err.println("almanac: could not clean up " + dir + ": " + e);
        }
    }
}
