package almanac.cli;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.cli.cluster.FreePorts;
import almanac.cli.cluster.LocalCluster;
import almanac.client.Almanac;
import almanac.client.JsonTree;
import almanac.engine.core.Role;
import almanac.server.config.ClusterConfig;
import almanac.server.disk.ProofFolder;
import almanac.server.pointer.PointerService;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestartsTest {
    @Test
    void processBesideALostMemberComesBackUnlessItsDiskIsOld(@TempDir Path home) throws Exception {
        Installation almanac = Installation.in(home);
        almanac.ok("cluster init --dir data --port " + FreePorts.find() + " 127.0.0.1=commit,build,serve"
                + " 127.0.0.1=pointer,store".repeat(3));
        LocalCluster cluster = LocalCluster.open(almanac.home().resolve("data"));
        ClusterConfig config = cluster.config();
        config.with(Role.POINTER).forEach(node -> PointerService.format(config, node));
        Path folder = config.folderOf(config.node("node-3"));
        ProofFolder proofs = ProofFolder.of("node-3", folder);
        Path saved = home.resolve("saved");
        try (Almanac admin = Almanac.connect(List.of(config.nodes().getFirst().url()), config.adminToken())) {
            ServingNodes.startWithATable(almanac, cluster);
            cluster.kill("node-3");
            copy(folder.resolve("store"), saved);
            byte[] ledger = proofs.read("store").orElseThrow().array();
            // As on another machine.
            proofs.drop("store");
            cluster.start("node-3");

            cluster.kill("node-4");
            admin.table("acme/t").put("b", Map.of("v", "two"));
            cluster.kill("node-3");
            cluster.start("node-3");
            admin.table("acme/t").put("c", Map.of("v", "three"));
            assertThat(almanac.ok("export acme/t --dir data").out().lines()).hasSize(4);

            for (boolean withOldLedger : List.of(false, true)) {
                cluster.kill("node-3");
                FileUtils.deleteFully(folder.resolve("store"));
                copy(saved, folder.resolve("store"));
                if (withOldLedger) {
                    proofs.begin("store", ledger);
                }
                cluster.launch("node-3");
                Installation.await("it has compared itself with the peer that runs", () -> waitsOnlyForTheLost(admin));
                admin.table("acme/t").put("d", Map.of("v", "four"));
                assertStillWaitsForTheLost(admin);
            }
        } finally {
            cluster.killAll();
        }
    }

    @Test
    void storeNodeBesideALostOneComesBackFromAPlannedRebootUnlessItsDiskIsOld(@TempDir Path home) throws Exception {
        Installation almanac = Installation.in(home);
        almanac.ok("cluster init --dir data --port " + FreePorts.find() + " 127.0.0.1=pointer,commit,build,serve"
                + " 127.0.0.1=store,commit".repeat(3));
        LocalCluster cluster = LocalCluster.open(almanac.home().resolve("data"));
        ClusterConfig config = cluster.config();
        config.with(Role.POINTER).forEach(node -> PointerService.format(config, node));
        Path folder = config.folderOf(config.node("node-3"));
        Path saved = home.resolve("saved");
        try (Almanac admin = Almanac.connect(List.of(config.nodes().getFirst().url()), config.adminToken())) {
            ServingNodes.startWithATable(almanac, cluster);
            Installation.await("it has noted that it lacks nothing", () -> isWhole(ProofFolder.of("node-3", folder)));
            cluster.kill("node-4");
            // The pointer service goes first, as when it shares the machine.
            cluster.kill("node-1");
            cluster.process("node-3").orElseThrow().destroy();
            Installation.await("it has stopped", () -> cluster.process("node-3").isEmpty());
            cluster.launch("node-1");
            ProofFolder.of("node-3", folder).forget();
            copy(folder, saved);

            cluster.start("node-3");
            admin.table("acme/t").put("b", Map.of("v", "two"));

            cluster.kill("node-3");
            ProofFolder.of("node-3", folder).forget();
            FileUtils.deleteFully(folder);
            copy(saved, folder);
            cluster.launch("node-3");
            Installation.await("it has compared itself with the peer that runs", () -> waitsOnlyForTheLost(admin));
            admin.table("acme/t").put("c", Map.of("v", "three"));
            assertStillWaitsForTheLost(admin);
        } finally {
            cluster.killAll();
        }
    }

    static boolean isWhole(ProofFolder proofs) throws IOException {
        return proofs.read("store").orElseThrow().getLong(3 * Long.BYTES) != 0;
    }

    /** An old folder is enrolled as a lost disk is, and then compares itself with the running peer once more. */
    private static void assertStillWaitsForTheLost(Almanac admin) throws Exception {
        Installation.await("it waits for no other", () -> {
            List<String> peers = waitingFor(admin);
            assertThat(peers).contains("node-4");
            return peers.size() == 1;
        });
    }

    private static boolean waitsOnlyForTheLost(Almanac admin) {
        return waitingFor(admin).equals(List.of("node-4"));
    }

    private static List<String> waitingFor(Almanac admin) {
        return admin.status()
                .at("/nodes/2/store/waiting_for")
                .valueStream()
                .map(JsonTree::asString)
                .toList();
    }

    private static void copy(Path from, Path to) throws Exception {
        assertThat(new ProcessBuilder("cp", "-a", from.toString(), to.toString())
                        .start()
                        .waitFor())
                .isZero();
    }
}
