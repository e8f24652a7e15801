package almanac.cli;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.cli.cluster.FreePorts;
import almanac.cli.cluster.LocalCluster;
import almanac.server.config.NodeConfig;
import almanac.server.pointer.PointerService;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LostNodesTest {
    @Test
    void twoNodesThatWereLostTogetherAreRemovedOneAfterTheOther(@TempDir Path home) throws Exception {
        Installation almanac = Installation.in(home);
        almanac.ok("cluster init --dir data --port " + FreePorts.find()
                + " 127.0.0.1=pointer,store,commit,build,serve 127.0.0.1=commit 127.0.0.1=build");
        Path folder = almanac.home().resolve("data");
        LocalCluster cluster = LocalCluster.open(folder);
        NodeConfig first = cluster.config().nodes().getFirst();
        PointerService.format(cluster.config(), first);
        try {
            cluster.up();
            cluster.kill("commit-1");
            cluster.kill("build-1");

            almanac.ok("cluster remove --dir data commit-1");
            assertThat(cluster.process("build-1")).isEmpty();
            almanac.ok("cluster remove --dir data build-1");
            assertThat(LocalCluster.open(folder).config().nodes()).containsExactly(first);
        } finally {
            cluster.killAll();
        }
    }

    @Test
    void frozenNodeIsRemovedThoughItIsTheFirst(@TempDir Path home) throws Exception {
        Installation almanac = Installation.in(home);
        almanac.ok("cluster init --dir data --port " + FreePorts.find()
                + " 127.0.0.1=commit 127.0.0.1=pointer,store,commit,build,serve");
        LocalCluster cluster = LocalCluster.open(almanac.home().resolve("data"));
        PointerService.format(cluster.config(), cluster.config().nodes().getLast());
        try {
            cluster.up();
            Installation.signal("-STOP", cluster.process("commit-1").orElseThrow());

            almanac.ok("cluster remove --dir data commit-1");

            assertThat(cluster.process("commit-1")).isEmpty();
        } finally {
            cluster.killAll();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void storeNodeIsNotRemovedIfTheRestartsWouldFindOneCopy(boolean hasDrainedNode, @TempDir Path home)
            throws Exception {
        Installation almanac = Installation.in(home);
        almanac.ok("cluster init --dir data --port " + FreePorts.find()
                + " 127.0.0.1=pointer,store,commit,build,serve 127.0.0.1=store,serve 127.0.0.1=store 127.0.0.1=store"
                + (hasDrainedNode ? ",serve" : ""));
        LocalCluster cluster = LocalCluster.open(almanac.home().resolve("data"));
        PointerService.format(cluster.config(), cluster.config().nodes().getFirst());
        try {
            ServingNodes.startWithATable(almanac, cluster);
            if (hasDrainedNode) {
                almanac.ok("cluster drain --dir data node-3");
            }

            assertThat(almanac.run("cluster remove --dir data node-2").err()).contains("acme/t has only one copy");
            assertThat(LocalCluster.open(cluster.config().folder()).config().nodes())
                    .hasSize(4);
        } finally {
            cluster.killAll();
        }
    }

    @Test
    void lastRunningNodeOfARoleIsNotRemoved(@TempDir Path home) throws Exception {
        Installation almanac = Installation.in(home);
        almanac.ok("cluster init --dir data --port " + FreePorts.find()
                + " 127.0.0.1=pointer,store,build,serve 127.0.0.1=commit 127.0.0.1=commit");
        LocalCluster cluster = LocalCluster.open(almanac.home().resolve("data"));
        PointerService.format(cluster.config(), cluster.config().nodes().getFirst());
        try {
            cluster.up();
            cluster.kill("commit-2");

            assertThat(almanac.run("cluster remove --dir data commit-1").err()).contains("no other running node");
            assertThat(cluster.process("commit-1")).isPresent();
        } finally {
            cluster.killAll();
        }
    }

    @Test
    void runningCopyThatMustWaitForALostOneIsNotRemovedFirst(@TempDir Path home) throws Exception {
        Installation almanac = Installation.in(home);
        LocalCluster cluster = ServingNodes.format(almanac, 3);
        try {
            ServingNodes.startWithATable(almanac, cluster);
            cluster.kill("serve-2");

            assertThat(almanac.run("cluster remove --dir data serve-3").err()).contains("serve-2 is not running");
            almanac.ok("cluster remove --dir data serve-2");
            almanac.ok("cluster remove --dir data serve-3");
            assertThat(almanac.ok("get --dir data acme/t a").out()).contains("one");
        } finally {
            cluster.killAll();
        }
    }

    @Test
    void commandThatWaitsForAStoppedNodeMakesWayForUp(@TempDir Path home) throws Exception {
        Installation almanac = Installation.in(home);
        almanac.ok("cluster init --dir data --port " + FreePorts.find()
                + " 127.0.0.1=pointer,store,commit,build,serve 127.0.0.1=serve");
        LocalCluster cluster = LocalCluster.open(almanac.home().resolve("data"));
        PointerService.format(cluster.config(), cluster.config().nodes().getFirst());
        try {
            cluster.up();
            cluster.kill("serve-1");

            Installation.Result rotation = almanac.run("cluster rotate admin-token --dir data");
            assertThat(rotation.err()).contains("serve-1 is not running");
            almanac.ok("up --dir data");
            almanac.ok("cluster rotate admin-token --dir data");
        } finally {
            cluster.killAll();
        }
    }
}
