package almanac.cli;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.cli.cluster.Folders;
import almanac.cli.cluster.FreePorts;
import almanac.cli.cluster.LocalCluster;
import almanac.client.Almanac;
import almanac.client.JsonTree;
import almanac.engine.core.Role;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import almanac.server.pointer.PointerService;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

    @Test
    void lostNodeIsReplacedWithNobodyOnCallAndReturnsAsANewMember(@TempDir Path home) throws Exception {
        Installation almanac = Installation.in(home);
        almanac.ok("cluster init --dir data --set replace_after_seconds=10 --port " + FreePorts.find()
                + " 127.0.0.1=commit,build,serve" + " 127.0.0.1=pointer,store".repeat(4));
        LocalCluster cluster = LocalCluster.open(almanac.home().resolve("data"));
        ClusterConfig config = cluster.config();
        config.with(Role.POINTER).forEach(node -> PointerService.format(config, node));
        try (Almanac admin = Almanac.connect(List.of(config.nodes().getFirst().url()), config.adminToken())) {
            ServingNodes.startWithATable(almanac, cluster);
            assertThat(admin.status().at("/nodes/4/pointer/role").asString()).isEqualTo("spare");

            cluster.kill("node-2");
            assertThat(admin.status().path("reasons").valueStream().map(JsonTree::asString))
                    .contains("node-2 is down.");
            awaitOk(admin, "replaced");
            assertThat(almanac.ok("status --dir data").out()).startsWith("verdict  ");

            // Neither the cold start nor the stores wait for it.
            cluster.killAll();
            for (NodeConfig node : config.without("node-2").nodes()) {
                cluster.launch(node.id());
            }
            cluster.start("node-1");
            awaitOk(admin, "replaced");
            admin.table("acme/t").put("b", Map.of("v", "two"));

            cluster.start("node-2");
            awaitOk(admin, "staying");
            assertThat(admin.status().at("/nodes/1/pointer/role").asString()).isEqualTo("spare");
            assertThat(almanac.ok("export acme/t --dir data").out().lines()).containsOnly("k,v", "a,one", "b,two");
        } finally {
            cluster.killAll();
        }
    }

    @Test
    void nodeWhoseDiskIsDeadIsReplacedThoughItAnswers(@TempDir Path home) throws Exception {
        Installation almanac = Installation.in(home);
        almanac.ok("cluster init --dir data --set replace_after_seconds=10 --port " + FreePorts.find()
                + " 127.0.0.1=pointer,store" + " 127.0.0.1=pointer,store,commit,build,serve"
                + " 127.0.0.1=pointer,store".repeat(2));
        LocalCluster cluster = LocalCluster.open(almanac.home().resolve("data"));
        ClusterConfig config = cluster.config();
        config.with(Role.POINTER).forEach(node -> PointerService.format(config, node));
        try (Almanac admin = Almanac.connect(List.of(config.node("node-2").url()), config.adminToken())) {
            ServingNodes.startWithATable(almanac, cluster);
            Path disk = config.folderOf(config.node("node-1")).resolve("store");
            Files.move(disk, home.resolve("dead"));
            Files.createFile(disk);

            Installation.await(
                    "it is replaced",
                    () -> admin.status().at("/nodes/0/membership").asString().equals("replaced"));

            assertThat(cluster.process("node-1")).isPresent();
            admin.table("acme/t").put("b", Map.of("v", "two"));
            assertThat(almanac.ok("export acme/t --dir data --url "
                                    + config.node("node-2").url())
                            .out()
                            .lines())
                    .containsOnly("k,v", "a,one", "b,two");
        } finally {
            cluster.killAll();
        }
    }

    @Test
    void emptyNodeFindsItsClusterThoughAllItsPointerSeedsAreGone(@TempDir Path home) throws Exception {
        Installation almanac = Installation.in(home);
        almanac.ok("cluster init --dir data --port " + FreePorts.find()
                + " 127.0.0.1=pointer 127.0.0.1=store,commit,build,serve 127.0.0.1=commit");
        LocalCluster cluster = LocalCluster.open(almanac.home().resolve("data"));
        ClusterConfig config = cluster.config();
        NodeConfig pointer = config.node("pointer-1");
        PointerService.format(config, pointer);
        try {
            cluster.up();
            cluster.kill("commit-1");
            Folders.delete(config.folderOf(config.node("commit-1")));
            // Nothing speaks the pointer service's protocol at these ports.
            NodeConfig gone = new NodeConfig(
                    "gone",
                    pointer.roles(),
                    pointer.url(),
                    "",
                    null,
                    null,
                    null,
                    pointer.raftPort(),
                    pointer.pointerPort());
            config.without(pointer.id()).plus(gone).write();

            cluster.start("commit-1");

            try (Almanac admin = Almanac.connect(List.of(config.node("commit-1").url()), config.adminToken())) {
                admin.createTenant("acme");
                assertThat(admin.status().at("/nodes/0/id").asString()).isEqualTo("pointer-1");
            }
        } finally {
            cluster.killAll();
        }
    }

    private static void awaitOk(Almanac admin, String ofLostNode) throws Exception {
        Installation.await("all is well, and the node is " + ofLostNode, () -> {
            JsonTree status = admin.status();
            return status.path("verdict").asString().equals("ok")
                    && status.at("/nodes/1/membership").asString().equals(ofLostNode);
        });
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
