package almanac.cli.operate;

import almanac.cli.cluster.NodeLaunch;
import almanac.server.config.ClusterConfig;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A JVM can't change its own options, so this prints the node's command, and bin/almanac becomes it. */
@Command(
        name = "node",
        description = {
            "Run one node in the foreground.",
            "ALMANAC_JAVA_OPTIONS, and such as ALMANAC_BUILD_JAVA_OPTIONS for one role, add to its JVM's options."
        },
        footer = "  almanac node --cluster /var/lib/almanac/cluster.json --id serve-1")
public final class NodeCommand implements Runnable {
    @Mixin
    NodeChoice choice = new NodeChoice();

    @Option(names = "--print-command", description = "Print the JVM's command line instead of running it.")
    boolean printCommand;

    @Override
    public void run() {
        if (!printCommand) {
            throw new IllegalArgumentException("run a node through bin/almanac, or run what --print-command shows");
        }
        ClusterConfig cluster = choice.cluster();
        System.out.println(NodeLaunch.onThisMachine().command(cluster, cluster.node(choice.id)).stream()
                .map(NodeCommand::quoteForShell)
                .collect(Collectors.joining(" ")));
    }

    private static String quoteForShell(String word) {
        return word.matches("[\\w%+,./:=-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
    }
}
