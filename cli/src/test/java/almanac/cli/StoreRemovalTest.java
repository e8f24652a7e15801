package almanac.cli;

import static almanac.cli.Installation.signal;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import almanac.cli.cluster.Folders;
import almanac.cli.cluster.FreePorts;
import almanac.cli.cluster.LocalCluster;
import almanac.cli.cluster.Membership;
import almanac.client.Almanac;
import almanac.client.Csv;
import almanac.server.backup.Backup;
import almanac.server.backup.BackupException;
import almanac.server.backup.Tally;
import almanac.server.config.ClusterConfig;
import almanac.server.net.PeerNetwork;
import almanac.server.node.OperatorMap;
import almanac.server.pointer.PointerService;
import almanac.server.store.Leavers;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Faults around a change of four store nodes. */
class StoreRemovalTest {
    private static final int TABLES = 24;

    private interface Fault {
        void strike() throws IOException, InterruptedException;
    }

    private Installation almanac;

    @BeforeEach
    void start(@TempDir Path home) throws Exception {
        almanac = Installation.in(home);
        almanac.ok("cluster init --dir data --port " + FreePorts.find() + " 127.0.0.1=pointer,commit,build,serve"
                + " 127.0.0.1=store".repeat(4));
        ClusterConfig config = cluster().config();
        PointerService.format(config, config.nodes().getFirst());
        cluster().up();
    }

    @AfterEach
    void stop() throws Exception {
        cluster().killAll();
    }

    @Test
    void lostDiskCostsNoWriteThatTheLeavingNodeSaved() throws Exception {
        removeWhile(this::loseADisk);
    }

    @Test
    void lostDiskCostsNoWriteThatAFrozenLeavingNodeSaved() throws Exception {
        LocalCluster before = cluster();
        ProcessHandle leaver = before.process("store-4").orElseThrow();
        try {
            Throwable stop = catchThrowable(() -> removeWhile(() -> {
                signal("-STOP", leaver);
                loseADisk();
            }));
            assertThat(stop).hasMessageContaining("cluster remove --lost store-4");
            signal("-CONT", leaver);

            almanac.ok("cluster remove --dir data --force store-4");

            assertThat(before.process("store-4")).isEmpty();
            assertTablesAreWhole();
        } finally {
            leaver.destroyForcibly();
        }
    }

    @Test
    void leavingNodeMayDie() throws Exception {
        LocalCluster before = cluster();
        assertThatThrownBy(() -> removeWhile(() -> before.kill("store-4")))
                .hasMessageContaining("cluster remove --lost store-4");

        almanac.ok("cluster remove --dir data --force --lost store-4");

        assertTablesAreWhole();
    }

    @Test
    void finishingAnInterruptedRemovalEndsTheWaitForItsNode() throws Exception {
        LocalCluster before = cluster();
        try {
            assertThatThrownBy(() -> removeWhile(() -> {
                        throw new InterruptedException();
                    }))
                    .hasCauseInstanceOf(InterruptedException.class);

            almanac.ok("cluster restart --changed --dir data");

            ClusterConfig config = cluster().config();
            try (OperatorMap map = new OperatorMap(config, PeerNetwork.forOperator(config))) {
                assertThat(map.read().of(Leavers.FAMILY)).isEmpty();
            }
        } finally {
            before.kill("store-4");
        }
    }

    @Test
    void onlyForceFinishesAnInterruptedRemovalWhoseNodeIsDown() throws Exception {
        LocalCluster before = cluster();
        assertThatThrownBy(() -> removeWhile(() -> {
                    before.kill("store-4");
                    throw new InterruptedException();
                }))
                .hasCauseInstanceOf(InterruptedException.class);

        assertThat(almanac.run("cluster restart --changed --dir data").err()).contains("--lost store-4");
        almanac.ok("cluster restart --changed --force --dir data");

        assertTablesAreWhole();
    }

    @Test
    void backupThatKnowsTooFewStoresCallsNoTableDamaged() throws Exception {
        uploadAnd(() -> {});
        ClusterConfig config = cluster().config();
        ClusterConfig stale = new ClusterConfig(config.folder(), config.nodes().subList(0, 2), config.settings());

        try {
            Backup.Result backup =
                    Backup.take(stale, almanac.home().resolve("saved"), OptionalInt.empty(), new Tally());
            // By chance the one node that it knows has every object.
            assertThat(backup.damaged()).isEmpty();
        } catch (BackupException refusal) {
            assertThat(refusal).hasMessageContaining("Copy the current cluster.json");
        }
    }

    /** The fault strikes when the first of the others is down for its restart. */
    private void removeWhile(Fault fault) throws Exception {
        LocalCluster before = cluster();
        AtomicBoolean struck = new AtomicBoolean();
        try (Membership membership = new Membership(
                before,
                line -> {
                    if (line.equals("Starting store-1") && struck.compareAndSet(false, true)) {
                        uploadAnd(fault);
                    }
                },
                true)) {
            membership.remove("store-4", false);
        }

        assertThat(struck).isTrue();
        assertThat(before.process("store-4")).isEmpty();
        assertTablesAreWhole();
    }

    private void loseADisk() throws IOException, InterruptedException {
        cluster().kill("store-2");
        Folders.delete(cluster().config().folderOf(cluster().config().node("store-2")));
        cluster().launch("store-2");
    }

    private void assertTablesAreWhole() throws Exception {
        for (int table = 0; table < TABLES; table++) {
            assertThat(almanac.ok("export acme/t" + table + " --dir data").out().lines())
                    .containsExactly("sku,price", "a," + table);
        }
    }

    private void uploadAnd(Fault fault) {
        ClusterConfig config = cluster().config();
        Almanac admin = Almanac.connect(List.of(config.nodes().getFirst().url()), config.adminToken());
        admin.createTenant("acme");
        for (int table = 0; table < TABLES; table++) {
            admin.table("acme/t" + table).replace(Csv.of("sku,price\na," + table + "\n"));
        }
        try {
            fault.strike();
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    private LocalCluster cluster() {
        return LocalCluster.open(almanac.home().resolve("data"));
    }
}
