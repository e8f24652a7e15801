package almanac.cli;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.cli.cluster.FreePorts;
import almanac.cli.cluster.LocalCluster;
import almanac.cli.terminal.Exit;
import almanac.client.Almanac;
import almanac.client.Csv;
import almanac.client.Table;
import almanac.client.Upload;
import almanac.client.UploadOptions;
import almanac.engine.core.Levels;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import almanac.server.disk.FolderLevel;
import almanac.server.pointer.PointerService;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** This release as the older side of an upgrade. The later ones are its own classes with other levels, and the checker takes real ones. */
class UpgradeTest {
    private static final int OLD = Levels.OWN.highest();
    private static final int NEW = OLD + 1;

    /** Leaves the processors to the nodes that start. */
    private static final Duration EDIT_PAUSE = Duration.ofMillis(100);

    private Installation older;
    private Installation newer;
    private Installation tooNew;
    private LocalCluster cluster;
    private Almanac admin;
    private String dir;

    @Test
    void clusterGoesForwardAndBackUntilTheUpgradeIsFinished(@TempDir Path home) throws Exception {
        older = Installation.in(home.resolve("older"));
        newer = Installation.speaking(home.resolve("newer"), new Levels(OLD, NEW));
        tooNew = Installation.speaking(home.resolve("newest"), new Levels(NEW, NEW + 1));
        dir = " --dir " + home.resolve("data");
        older.ok("cluster init --port " + FreePorts.find() + dir
                + " 127.0.0.1=pointer,store,commit,build,serve".repeat(3));
        cluster = LocalCluster.open(home.resolve("data"));
        ClusterConfig config = cluster.config();
        config.nodes().forEach(node -> PointerService.format(config, node));
        Installation.Running backup = null;
        try (Almanac client =
                Almanac.connect(config.nodes().stream().map(NodeConfig::url).toList(), config.adminToken())) {
            admin = client;
            cluster.up();
            admin.createTenant("acme");
            Table table = admin.table("acme/t");
            table.replace(Csv.of("k,v\na,one\n"));
            Upload open = table.openUpload(UploadOptions.DEFAULT);
            open.putPart(1, Csv.of("k,v\na,two\n"));
            backup = older.start("backup --follow saved" + dir);
            AtomicBoolean isDone = new AtomicBoolean();
            CompletableFuture<Integer> edits = CompletableFuture.supplyAsync(
                    () -> editUntil(isDone, table), task -> Thread.ofVirtual().start(task));

            interruptTheUpgradeAndGoBack();
            newer.ok("cluster upgrade" + dir);
            assertThat(newer.ok("cluster upgrade --json" + dir).json().path("restarted"))
                    .isEmpty();
            assertLevels(OLD, List.of(OLD, NEW));
            newer.ok("cluster upgrade --finish" + dir);
            assertLevels(NEW, List.of(OLD, NEW));

            isDone.set(true);
            open.putPart(2, Csv.of("k,v\nb,two\n"));
            open.commit(2);
            assertThat(newer.ok("export acme/t" + dir).out().lines())
                    .containsExactlyInAnyOrder("k,v", "a,two", "b,two", "count," + edits.get());
            assertThat(backup.finish().expect(Exit.FAILED).err()).contains("too old");
            assertBackupsBearTheLevel(home);
            assertNoWayBack();
        } finally {
            if (backup != null) {
                backup.process().destroyForcibly();
            }
            cluster.killAll();
        }
    }

    /** No edit may fail, and each must be read back. */
    private static int editUntil(AtomicBoolean isDone, Table table) {
        int count = 0;
        do {
            String value = Integer.toString(++count);
            table.put("count", Map.of("v", value));
            assertThat(table.lookup(List.of("count"), 0).json().at("/rows/0/v").asString())
                    .isEqualTo(value);
            LockSupport.parkNanos(EDIT_PAUSE.toNanos());
        } while (!isDone.get());
        return count;
    }

    private void interruptTheUpgradeAndGoBack() throws Exception {
        assertLevels(OLD, Levels.OWN.list());
        assertThat(tooNew.run("cluster upgrade" + dir).expect(Exit.FAILED).err())
                .contains("too new");
        assertThat(startByHand(tooNew, "node-1")).contains("too new");
        cluster.start("node-1");

        Installation.Running interrupted = newer.start("cluster upgrade" + dir);
        Installation.await(
                "it stops a second node",
                () -> !interrupted.process().isAlive()
                        || Files.readString(interrupted.err()).split("Stopping", -1).length > 2);
        interrupted.process().destroyForcibly().waitFor();

        assertThat(newer.run("cluster upgrade --finish" + dir)
                        .expect(Exit.FAILED)
                        .err())
                .contains("don't speak level " + NEW);
        older.ok("cluster upgrade" + dir);
        assertLevels(OLD, Levels.OWN.list());
    }

    private void assertBackupsBearTheLevel(Path home) throws Exception {
        older.ok("backup saved --verify");
        newer.ok("backup " + home.resolve("later") + dir);
        Installation.Result refused = older.run("recover " + home.resolve("later") + " --dir recovered");
        assertThat(refused.expect(Exit.FAILED).err()).contains("of a later release");
    }

    private void assertNoWayBack() throws Exception {
        assertThat(older.run("cluster upgrade" + dir).expect(Exit.FAILED).err()).contains("too old");
        Path folder = cluster.config().folderOf(cluster.config().node("node-3"));
        Installation.await("the folder bears the level", () -> FolderLevel.of(folder.resolve("store")) == NEW);
        assertThat(startByHand(older, "node-3")).contains("too old");
        assertThat(older.run("cluster restart" + dir).expect(Exit.FAILED).err())
                .contains("too old")
                .doesNotContain("Starting");

        FileUtils.deleteFully(folder);
        assertThat(older.run("up" + dir).expect(Exit.FAILED).err()).contains("too old");
        assertThat(folder.resolve("store/identity")).doesNotExist();
    }

    /** Returns the last words of a node that must refuse to start. */
    private String startByHand(Installation release, String id) throws Exception {
        newer.ok("cluster prepare-stop " + id + dir);
        cluster.stop(List.of(cluster.config().node(id)));
        return release.run("node --id " + id + " --cluster "
                        + cluster.config().folder().resolve(ClusterConfig.FILE))
                .expect(Exit.FAILED)
                .err();
    }

    private void assertLevels(int level, List<Integer> ofEachNode) throws Exception {
        Installation.await(
                "the status has level " + level,
                () -> admin.status().path("level").asInt(0) == level);
        assertThat(admin.status()
                        .path("nodes")
                        .valueStream()
                        .map(node -> node.path("levels")
                                .valueStream()
                                .map(each -> each.asInt(0))
                                .toList()))
                .hasSize(3)
                .containsOnly(ofEachNode);
    }
}
