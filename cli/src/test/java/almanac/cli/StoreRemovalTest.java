package almanac.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.cli.cluster.Folders;
import almanac.cli.cluster.FreePorts;
import almanac.cli.cluster.LocalCluster;
import almanac.client.Almanac;
import almanac.client.Csv;
import almanac.engine.catalog.Membership;
import almanac.engine.core.Role;
import almanac.engine.members.Requests;
import almanac.server.backup.Backup;
import almanac.server.backup.Tally;
import almanac.server.backup.Target;
import almanac.server.config.ClusterConfig;
import almanac.server.disk.ProofFolder;
import almanac.server.net.PeerNetwork;
import almanac.server.node.ClusterCalls;
import almanac.server.pointer.PointerService;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Faults around a change of four store nodes. */
class StoreRemovalTest {
    private static final int TABLES = 24;

    private Installation almanac;
    private LocalCluster cluster;

    @BeforeEach
    void start(@TempDir Path home) throws Exception {
        almanac = Installation.in(home);
        almanac.ok("cluster init --dir data --port " + FreePorts.find() + " 127.0.0.1=pointer,commit,build,serve"
                + " 127.0.0.1=store".repeat(4));
        cluster = LocalCluster.open(almanac.home().resolve("data"));
        PointerService.format(cluster.config(), cluster.config().nodes().getFirst());
        cluster.up();
    }

    @AfterEach
    void stop() throws Exception {
        cluster.killAll();
    }

    @Test
    void lostDiskCostsNoWriteThatTheLeavingNodeSaved() throws Exception {
        uploadWithoutTheFirst();
        beginRemoval();
        loseADisk();

        almanac.ok("cluster restart --changed --dir data");

        assertRemovedWithNoLoss();
    }

    @Test
    void lostDiskCostsNoWriteThatAFrozenLeavingNodeSaved() throws Exception {
        ProcessHandle leaver = cluster.process("store-4").orElseThrow();
        uploadWithoutTheFirst();
        Installation.signal("-STOP", leaver);
        loseADisk();
        cluster.launch("store-1");

        assertThat(almanac.run("cluster remove --dir data store-4").err()).contains("cluster remove --lost store-4");
        Installation.signal("-CONT", leaver);
        almanac.ok("cluster remove --dir data store-4");

        assertRemovedWithNoLoss();
    }

    @Test
    void plainRemovalOfADeadNodeGivesUpNoReplica() throws Exception {
        uploadWithoutTheFirst();
        cluster.kill("store-4");
        loseADisk();
        cluster.launch("store-1");

        Process removal = almanac.start("cluster remove --dir data store-4").process();
        try (ClusterCalls calls = new ClusterCalls(cluster.config(), PeerNetwork.forOperator(cluster.config()))) {
            Installation.await("it is leaving", () -> !calls.welcome().members().isRemaining("store-4"));
            assertThat(calls.welcome().members().find("store-4").map(Membership.Entry::state))
                    .contains(Membership.State.LEAVING);
        } finally {
            removal.destroyForcibly().waitFor();
        }
        cluster.launch("store-4");
        almanac.ok("cluster remove --dir data store-4");

        assertRemovedWithNoLoss();
    }

    @Test
    void leavingNodeThatDiesIsGivenUpOnlyOnTheOperatorsWord() throws Exception {
        uploadWithoutTheFirst();
        beginRemoval();
        cluster.kill("store-4");
        // After a reboot it can't tell whether its disk is old.
        ProofFolder.of("store-1", cluster.config().folderOf(cluster.config().node("store-1")))
                .forget();
        cluster.launch("store-1");
        Installation.await(
                "the status names the cure",
                () -> almanac.run("status --dir data").out().contains("--lost store-4"));

        almanac.ok("cluster remove --dir data --lost store-4");

        assertRemovedWithNoLoss();
    }

    @Test
    void removalEndsWithoutItsCommandAndUpStopsTheNode() throws Exception {
        upload();
        beginRemoval();
        Installation.await(
                "it has left", () -> !almanac.ok("status --dir data").out().contains("store-4"));

        almanac.ok("up --dir data");

        assertRemovedWithNoLoss();
    }

    @Test
    void backupWhoseFileNamesTooFewStoresFindsThemAll() throws Exception {
        upload();
        ClusterConfig config = cluster.config();
        ClusterConfig stale = new ClusterConfig(config.folder(), config.nodes().subList(0, 2), config.settings());

        Backup.Result backup =
                Backup.take(stale, Target.of(almanac.home().resolve("saved")), OptionalInt.empty(), new Tally());

        assertThat(backup.damaged()).isEmpty();
        assertThat(backup.tables()).isEqualTo(TABLES);
    }

    /** As a command that is ended at once would. */
    private void beginRemoval() {
        try (ClusterCalls calls = new ClusterCalls(cluster.config(), PeerNetwork.forOperator(cluster.config()))) {
            calls.request(new Requests.Remove("store-4", false, false));
        }
    }

    private void loseADisk() throws Exception {
        cluster.kill("store-2");
        Folders.delete(cluster.config().folderOf(cluster.config().node("store-2")));
        cluster.launch("store-2");
    }

    private void assertRemovedWithNoLoss() throws Exception {
        assertThat(cluster.process("store-4")).isEmpty();
        assertThat(LocalCluster.open(cluster.config().folder()).config().with(Role.STORE))
                .hasSize(3);
        // A backup reads from the store, and not from a node's cache.
        assertThat(Backup.take(
                                cluster.config(),
                                Target.of(almanac.home().resolve("saved")),
                                OptionalInt.empty(),
                                new Tally())
                        .damaged())
                .isEmpty();
        try (Almanac admin = connect()) {
            for (int table = 0; table < TABLES; table++) {
                try (var export = admin.table("acme/t" + table).export()) {
                    assertThat(new String(export.csv().readAllBytes(), UTF_8).lines())
                            .containsExactly("sku,price", "a," + table);
                }
            }
        }
    }

    /** Some of the objects then lie only on the second node and the fourth. */
    private void uploadWithoutTheFirst() throws Exception {
        cluster.kill("store-1");
        upload();
    }

    private Almanac connect() {
        ClusterConfig config = cluster.config();
        return Almanac.connect(List.of(config.nodes().getFirst().url()), config.adminToken());
    }

    private void upload() {
        try (Almanac admin = connect()) {
            admin.createTenant("acme");
            for (int table = 0; table < TABLES; table++) {
                admin.table("acme/t" + table).replace(Csv.of("sku,price\na," + table + "\n"));
            }
        }
    }
}
