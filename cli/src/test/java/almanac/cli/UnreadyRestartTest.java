package almanac.cli;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.cli.cluster.FreePorts;
import almanac.cli.cluster.LocalCluster;
import almanac.server.config.NodeConfig;
import almanac.server.pointer.PointerService;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnreadyRestartTest {
    @Test
    void nodeThatIsUnreadyInAnotherRoleTakesNoOnlyCopyDownUnlessForced(@TempDir Path home) throws Exception {
        Installation almanac = Installation.in(home);
        almanac.ok("cluster init --dir data --port " + FreePorts.find() + " 127.0.0.1=pointer,store,commit,build,serve"
                + " 127.0.0.1=pointer".repeat(2));
        LocalCluster cluster = LocalCluster.open(home.resolve("data"));
        cluster.config().nodes().forEach(node -> PointerService.format(cluster.config(), node));
        try {
            ServingNodes.startWithATable(almanac, cluster);
            ProcessHandle holder = cluster.process("node-1").orElseThrow();
            cluster.kill("pointer-1");
            cluster.kill("pointer-2");
            Installation.await(
                    "the holder is unready", () -> healthOf(cluster.config().node("node-1")) == 503);

            String refusal = almanac.run("cluster restart --dir data").err();

            assertThat(holder.isAlive()).as("the only holder runs on").isTrue();
            assertThat(refusal).contains("acme/t has only one copy");

            almanac.ok("cluster restart --force --dir data");
            assertThat(holder.isAlive()).isFalse();
        } finally {
            cluster.killAll();
        }
    }

    private static int healthOf(NodeConfig node) throws IOException {
        HttpURLConnection health =
                (HttpURLConnection) node.url().resolve("/health").toURL().openConnection();
        try {
            return health.getResponseCode();
        } finally {
            health.disconnect();
        }
    }
}
