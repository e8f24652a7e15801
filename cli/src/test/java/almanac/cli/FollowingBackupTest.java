package almanac.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.cli.cluster.FreePorts;
import almanac.cli.cluster.LocalCluster;
import almanac.cli.terminal.Exit;
import almanac.client.Almanac;
import almanac.client.Csv;
import almanac.client.Table;
import almanac.server.backup.Recovery;
import almanac.server.backup.Target;
import almanac.server.config.ClusterConfig;
import almanac.server.config.PrivateAuthority;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FollowingBackupTest {
    private static final List<String> TABLES = List.of("acme/large", "acme/small", "acme/later");

    private final List<LocalCluster> clusters = new ArrayList<>();
    private final List<Installation.Running> followers = new ArrayList<>();
    private Installation almanac;
    private Almanac admin;

    @BeforeEach
    void start(@TempDir Path home) throws Exception {
        almanac = Installation.in(home);
        LocalCluster lost = init("lost");
        almanac.ok("cluster format --cluster lost/cluster.json --id node-1");
        lost.up();
        admin = connect(lost);
        admin.createTenant("acme");
        admin.table("acme/large").replace(file(30_000, "old"));
        admin.table("acme/small").replace(file(3000, "old"));
    }

    @AfterEach
    void stop() throws Exception {
        followers.forEach(FollowingBackupTest::kill);
        for (LocalCluster cluster : clusters) {
            cluster.retire();
        }
    }

    @Test
    void folderGetsOnlyWhatChangesAndLosesWhatIsPurged() throws Exception {
        admin.table("acme/purged").create("k", List.of("k", "v"));
        admin.table("acme/purged").put("key", Map.of("v", "to-be-forgotten"));
        follow(Map.of(), "saved --keep 1");
        assertThat(folderHolds("to-be-forgotten")).isTrue();
        assertThat(almanac.run("backup saved --dir lost").expect(Exit.FAILED).err())
                .contains("another backup");

        long bytes = folderBytes();
        admin.table("acme/small").put("k1", Map.of("price", "edited"));
        awaitBackup();
        assertThat(folderBytes() - bytes).isBetween(1L, 4000L);

        admin.table("acme/purged").delete("key");
        almanac.ok("table purge acme/purged --dir lost --yes");
        Installation.await("the purge reaches the backup", () -> !folderHolds("to-be-forgotten"));

        change();
        Map<String, List<String>> rows = rows(admin);
        kill(followers.removeLast());
        // An ordinary backup beside the chain takes nothing from it.
        admin.table("acme/large").replace(file(30_000, "after"));
        Path single = Path.of(almanac.ok("backup saved --dir lost --keep 1 --json")
                .json()
                .required("file")
                .asString());
        Files.delete(single);
        assertRecovers(Map.of(), "saved", rows);

        List<Path> steps = files().filter(file -> file.toString().endsWith(".step"))
                .sorted()
                .toList();
        Files.delete(steps.get(steps.size() - 2));
        assertThat(almanac.run("backup saved --verify").expect(Exit.FAILED).err())
                .contains("rests on a file that is missing");
        almanac.ok("backup --verify " + steps.get(steps.size() - 3));
    }

    @Test
    void bucketIsFollowedAcrossRestartsOfBothSides(@TempDir Path folder) throws Exception {
        try (S3Server s3 = S3Server.start(folder)) {
            String target = "s3://" + S3Server.BUCKET + "/backups/prod";
            follow(s3.environment(), target);
            assertThat(almanac.start(s3.environment(), "backup --dir lost " + target)
                            .finish()
                            .expect(Exit.FAILED)
                            .err())
                    .contains("another backup");
            kill(followers.removeLast());
            follow(s3.environment(), target);
            clusters.getFirst().killAll();
            clusters.getFirst().up();

            change();

            assertRecovers(s3.environment(), target, rows(admin));
        }
    }

    @Test
    void recoveryHasTheSettingsThatTheClusterLastRanWith() throws Exception {
        follow(Map.of(), "saved");
        ClusterConfig config = clusters.getFirst().config();
        clusters.getFirst().down();
        new ClusterConfig(config.folder(), config.nodes(), Map.of("on_clash", "refuse")).write();
        clusters.getFirst().up();
        // A follower on another machine has a file that nobody has changed.
        config.write();
        admin.table("acme/small").put("k1", Map.of("price", "edited"));

        Installation.await("the backup has the new setting", () -> {
            try (Target saved = Target.of(almanac.home().resolve("saved"))) {
                return Recovery.of(saved).settings().equals(Map.of("on_clash", "refuse"));
            }
        });
    }

    @Test
    void followerGoesOnAfterTlsIsTurnedOnAndAfterTheAuthorityChanges() throws Exception {
        follow(Map.of(), "saved");
        ClusterConfig plain = clusters.getFirst().config();
        ClusterConfig secure = new ClusterConfig(plain.folder(), plain.nodes(), Map.of(ClusterConfig.TLS, "true"));
        for (int authority = 0; authority < 2; authority++) {
            secure.write();
            PrivateAuthority.renew(secure);
            // This only saves time: a round that begins with the old files goes on trying for a minute.
            Thread.sleep(2500);
            clusters.getFirst().down();
            clusters.set(0, LocalCluster.open(plain.folder()));
            clusters.getFirst().up();

            String tenant = "under-authority-" + authority;
            almanac.ok("tenant create --dir lost " + tenant);

            Installation.await("the backup has the tenant", () -> folderHolds(tenant));
        }
    }

    @Test
    void followerThatMissesARollbackSavesTheNewForkAndKeepsTheOld(@TempDir Path away) throws Exception {
        admin.table("acme/later").create("sku", List.of("sku", "price"));
        LocalCluster cluster = clusters.getFirst();
        Path disk = cluster.config().folderOf(cluster.config().node("node-1"));
        cluster.down();
        FrozenFormatsTest.copy(disk, away.resolve("snapshot"));
        cluster.up();
        follow(Map.of(), "saved");
        putMany("rolled back", 30);
        awaitBackup();
        ProcessHandle follower = followers.getLast().process().toHandle();
        Installation.signal("-STOP", follower);
        Path lastOfTheFork = newestPoint();
        cluster.down();
        Files.move(disk, away.resolve("present"));
        FrozenFormatsTest.copy(away.resolve("snapshot"), disk);
        cluster.up();
        admin.table("acme/small").put("k1", Map.of("price", "after the rollback"));
        putMany("past the revision that the follower knows", 300);

        Installation.signal("-CONT", follower);
        // The folder is tidied within these.
        for (int round = 0; round < 3; round++) {
            awaitBackup();
        }

        almanac.ok("backup --verify " + lastOfTheFork);
        Map<String, List<String>> rows = rows(admin);
        kill(followers.removeLast());
        assertRecovers(Map.of(), newestPoint().toString(), rows);
    }

    private void putMany(String price, int edits) {
        IntStream.range(0, edits).forEach(_ -> admin.table("acme/later").put("k", Map.of("price", price)));
    }

    private Path newestPoint() throws IOException {
        return files().filter(file -> file.toString().matches(".*\\.(step|backup)"))
                .max(Comparator.comparing(Path::getFileName))
                .orElseThrow();
    }

    @Test
    void quietTableReturnsToTheBackupOnceItsLostFilesAreBack(@TempDir Path away) throws Exception {
        admin.table("acme/later").replace(file(100_000, "lost"));
        LocalCluster cluster = clusters.getFirst();
        Path large = cluster.config().folderOf(cluster.config().node("node-1")).resolve("store/large");
        cluster.down();
        moveUploadedFiles(large, away);
        cluster.up();
        follow(Map.of(), "saved");
        Path remarks = followers.getLast().err();
        Installation.await("it names the table", () -> Files.readString(remarks).contains("acme/later"));

        cluster.down();
        moveUploadedFiles(away, large);
        cluster.up();

        awaitBackup();
        assertRecovers(Map.of(), "saved", rows(admin));
    }

    @Test
    void purgedRowsLeaveTheFolderThoughAnotherTableIsDamaged(@TempDir Path away) throws Exception {
        admin.table("acme/purged").create("k", List.of("k", "v"));
        admin.table("acme/purged").put("key", Map.of("v", "to-be-forgotten"));
        admin.table("acme/later").replace(file(100_000, "saved"));
        follow(Map.of(), "saved --keep 1");
        kill(followers.removeLast());
        admin.table("acme/later").replace(file(100_000, "lost"));
        LocalCluster cluster = clusters.getFirst();
        cluster.down();
        moveUploadedFiles(
                cluster.config().folderOf(cluster.config().node("node-1")).resolve("store/large"), away);
        cluster.up();
        follow(Map.of(), "saved --keep 1");

        admin.table("acme/purged").delete("key");
        almanac.ok("table purge acme/purged --dir lost --yes");

        Installation.await("the purge reaches the backup", () -> !folderHolds("to-be-forgotten"));
        Path copy = almanac.home().resolve("copy");
        kill(followers.removeLast());
        FrozenFormatsTest.copy(almanac.home().resolve("saved"), copy);
        List<Path> rescues = rescues();
        assertThat(rescues).hasSize(1);
        cluster.down();
        moveUploadedFiles(
                away, cluster.config().folderOf(cluster.config().node("node-1")).resolve("store/large"));
        cluster.up();
        follow(Map.of(), "saved --keep 1");
        Installation.await("the mended table's rescue goes", () -> Files.notExists(rescues.getFirst()));

        init("recovered");
        almanac.ok("recover --dir recovered " + copy.resolve(rescues.getFirst().getFileName()));
        assertThat(almanac.ok("export acme/later --dir recovered").out().lines())
                .hasSize(100_001)
                .contains("k7,saved7");
    }

    private List<Path> rescues() throws IOException {
        return files().filter(file -> file.toString().endsWith("-rescued.backup"))
                .toList();
    }

    private static void moveUploadedFiles(Path from, Path to) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(from, "base.*")) {
            for (Path file : files) {
                Files.move(file, to.resolve(file.getFileName()));
            }
        }
    }

    /** In several steps, with enough edits to be compacted. */
    private void change() throws Exception {
        Random random = new Random(1);
        admin.table("acme/later").create("sku", List.of("sku", "price"));
        for (int step = 0; step < 4; step++) {
            for (int edit = 0; edit < 60; edit++) {
                Table table = admin.table(TABLES.get(random.nextInt(TABLES.size())));
                if (random.nextInt(4) == 0) {
                    table.delete("k" + random.nextInt(50));
                } else {
                    table.put("k" + random.nextInt(50), Map.of("price", step + "." + edit));
                }
            }
            if (step == 1) {
                admin.table("acme/large").replace(file(30_000, "new"));
                admin.table("acme/small").drop();
                admin.table("acme/small").replace(file(3000, "again"));
            }
            awaitBackup();
        }
    }

    private void assertRecovers(Map<String, String> variables, String target, Map<String, List<String>> rows)
            throws Exception {
        clusters.getFirst().killAll();
        LocalCluster recovered = init("recovered");
        almanac.ok(variables, "recover " + target + " --dir recovered");
        assertThat(rows(connect(recovered))).isEqualTo(rows);
    }

    private void follow(Map<String, String> variables, String arguments) throws Exception {
        Installation.Running follower = almanac.start(variables, "backup --follow --dir lost " + arguments);
        followers.add(follower);
        Installation.await("it follows", () -> {
            assertThat(follower.process().isAlive())
                    .as(Files.readString(follower.err()))
                    .isTrue();
            return Files.readString(follower.err()).contains("Following");
        });
    }

    private void awaitBackup() throws Exception {
        Instant now = Instant.now();
        Installation.await("the backup has all that was written", () -> {
            String time = admin.status().at("/nodes/0/backup/time").asString();
            return time.endsWith("Z") && Instant.parse(time).isAfter(now);
        });
    }

    private static void kill(Installation.Running follower) {
        follower.process().descendants().forEach(ProcessHandle::destroyForcibly);
        follower.process().destroyForcibly().onExit().join();
    }

    private Stream<Path> files() throws IOException {
        try (Stream<Path> files = Files.walk(almanac.home().resolve("saved"))) {
            return files.filter(Files::isRegularFile).toList().stream();
        }
    }

    private long folderBytes() throws IOException {
        return files().mapToLong(file -> file.toFile().length()).sum();
    }

    private boolean folderHolds(String text) {
        try {
            for (Path file : files().toList()) {
                if (Files.readString(file, ISO_8859_1).contains(text)) {
                    return true;
                }
            }
            return false;
        } catch (IOException | UncheckedIOException changedMeanwhile) {
            return true;
        }
    }

    private LocalCluster init(String dir) throws Exception {
        almanac.ok("cluster init --dir %s --port %d 127.0.0.1=pointer,store,commit,build,serve"
                .formatted(dir, FreePorts.find()));
        clusters.add(LocalCluster.open(almanac.home().resolve(dir)));
        return clusters.getLast();
    }

    private static Almanac connect(LocalCluster cluster) {
        return Almanac.connect(
                List.of(cluster.config().nodes().getFirst().url()),
                cluster.config().adminToken());
    }

    private static Csv file(int rows, String label) {
        return Csv.of(IntStream.range(0, rows)
                .mapToObj(row -> "k" + row + "," + label + row + "\n")
                .collect(Collectors.joining("", "sku,price\n", "")));
    }

    private static Map<String, List<String>> rows(Almanac client) throws Exception {
        Map<String, List<String>> rows = new HashMap<>();
        for (String table : TABLES) {
            try (var export = client.table(table).export()) {
                rows.put(
                        table,
                        new String(export.csv().readAllBytes(), UTF_8)
                                .lines()
                                .sorted()
                                .toList());
            }
        }
        return rows;
    }
}
