package almanac.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.cli.cluster.FreePorts;
import almanac.cli.cluster.LocalCluster;
import almanac.cli.terminal.Exit;
import almanac.client.Almanac;
import almanac.client.ColumnRule;
import almanac.client.Csv;
import almanac.client.Lookups;
import almanac.client.Paging;
import almanac.client.Query;
import almanac.client.RefusedException;
import almanac.client.Rows;
import almanac.client.Table;
import almanac.client.Token;
import almanac.client.UploadOptions;
import almanac.client.UploadResult;
import almanac.client.WriteOptions;
import almanac.engine.catalog.Exports;
import almanac.engine.catalog.Hold;
import almanac.engine.catalog.Horizon;
import almanac.engine.catalog.Obstacle;
import almanac.engine.port.ObjectStore;
import almanac.server.config.ClusterConfig;
import almanac.server.config.SecretFile;
import almanac.server.net.PeerNetwork;
import almanac.server.node.OperatorMap;
import almanac.server.node.Patiently;
import almanac.server.s3.ObjectStores;
import almanac.server.store.ClosableObjectStore;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Clusters of one process keep it quick. */
class BackupTest {
    private static final WriteOptions ONCE = WriteOptions.DEFAULT.idempotencyKey("once");

    private final List<LocalCluster> clusters = new ArrayList<>();
    private Installation almanac;

    @BeforeEach
    void install(@TempDir Path home) throws Exception {
        almanac = Installation.in(home);
    }

    @AfterEach
    void stop() throws Exception {
        for (LocalCluster cluster : clusters) {
            cluster.retire();
        }
    }

    @Test
    void recoveryBringsBackOneMomentAndNeverRepeatsAVersion() throws Exception {
        LocalCluster lost = init("lost", "--set history_seconds=5");
        almanac.ok("cluster format --cluster lost/cluster.json --id node-1");
        lost.up();
        String adminToken = lost.config().adminToken();
        Almanac admin = connect(lost, adminToken);
        admin.createTenant("acme");
        String token = admin.createToken("acme", Token.Access.WRITE).secret();
        Token leaked = admin.createToken("acme", Token.Access.WRITE);
        Table prices = admin.table("acme/prices");
        prices.replace(file("old"));
        assertAHoldKeepsAReplacedBase(lost.config(), prices);
        Table fed = admin.table("acme/fed");
        fed.replace(Csv.of("k,v\na,1\n"), UploadOptions.DEFAULT.source("monday"));
        fed.merge(Csv.of("k,v\nmerged,1\n"));
        fed.setRules(Map.of("v", ColumnRule.ANY.required()));
        fed.put("a", Map.of("v", "2"), WriteOptions.DEFAULT.actor("ann").expiresIn(Duration.ofDays(1)));
        long edited = prices.patch("k1", Map.of("price", "edited"), ONCE).version();
        prices.delete("k2");
        List<String> rows = export(prices);
        admin.table("acme/dropped").create("k", List.of("k"));
        admin.table("acme/dropped").drop();

        AtomicLong counted = new AtomicLong();
        AtomicBoolean counting = new AtomicBoolean(true);
        CompletableFuture<Void> load = CompletableFuture.runAsync(() -> count(admin, counted, counting));
        Installation.await("edits flow", () -> counted.get() > 0 || load.isDone());
        JsonNode first = almanac.ok("backup saved --dir lost --json").json();
        Path underAWrongClock = Files.move(fileOf(first), almanac.home().resolve("saved/20990101T000000.000Z.backup"));
        long countedBefore = counted.get();
        JsonNode second = almanac.ok("backup saved --dir lost --json").json();
        fed.put("brief", Map.of("v", "3"), WriteOptions.DEFAULT.expiresIn(Duration.ofSeconds(5)));
        JsonNode third = almanac.ok("backup saved --dir lost --keep 2 --json").json();
        counting.set(false);
        load.get();
        assertThat(first.required("reused_bytes").asLong()).isZero();
        assertThat(second.required("reused_bytes").asLong()).isPositive();
        assertThat(underAWrongClock).doesNotExist();
        Files.move(fileOf(second), underAWrongClock);
        assertThat(Files.readString(fileOf(third), StandardCharsets.ISO_8859_1)).doesNotContain(adminToken);
        admin.revokeToken("acme", leaked.id());
        Path object = anyObject();
        long lostEdit = prices.put("k3", Map.of("price", "lost")).version();
        long lostTable = admin.table("acme/later").replace(file("lost")).version();
        assertThat(almanac.run("recover saved --dir lost").expect(Exit.FAILED).err())
                .contains("left as it is");
        lost.killAll();

        LocalCluster recovered = init("recovered", "");
        Files.writeString(recovered.config().folder().resolve("admin.token"), adminToken);
        JsonNode recovery = almanac.ok("recover saved --dir recovered --json").json();
        long jump = recovery.required("version").asLong();
        assertThat(fileOf(recovery)).isEqualTo(fileOf(third));
        Almanac client = connect(recovered, token);
        assertThatThrownBy(connect(recovered, adminToken)::status).hasMessageContaining("unknown, revoked or expired");
        assertThatThrownBy(client::placement).hasMessageContaining("suspended");
        connect(recovered, recovered.config().adminToken()).revokeToken("acme", leaked.id());
        almanac.ok("token resume --dir recovered");
        assertThatThrownBy(connect(recovered, leaked.secret())::placement)
                .hasMessageContaining("unknown, revoked or expired");
        Table again = client.table("acme/prices");
        assertThat(export(again)).isEqualTo(rows);
        Table fedAgain = client.table("acme/fed");
        assertThat(fedAgain.info().source()).contains("monday");
        assertThatThrownBy(() -> fedAgain.put("b", Map.of())).hasMessageContaining("must not be empty");
        Installation.await(
                "the brief edit expires", () -> fedAgain.get("brief").row().isEmpty());
        assertThat(fedAgain.heldEdits(Paging.FIRST).items())
                .singleElement()
                .matches(edit -> edit.actor().equals(Optional.of("ann"))
                        && edit.expires().isPresent());
        assertThat(fedAgain.replace(Csv.of("k,v\na,1\n")).keptMergedRows()).isOne();
        assertThat(counter(client, "acme/second")).isGreaterThanOrEqualTo(countedBefore);
        assertThat(counter(client, "acme/first") - counter(client, "acme/second"))
                .isBetween(0L, 1L);
        assertThat(again.patch("k1", Map.of("price", "edited"), ONCE).version()).isEqualTo(edited);
        assertThat(again.get("k3", edited).version()).isEqualTo(jump).isLessThan(1L << 53);
        assertExpired(() -> again.get("k3", lostEdit));
        assertExpired(() -> client.table("acme/later").get("k3", lostTable));
        try (Lookups resp = client.openLookups()) {
            // Pipelined among lookups with a newer token, which must not vouch for it.
            List<CompletableFuture<Rows>> answers = IntStream.range(0, 200)
                    .mapToObj(index ->
                            resp.getAsync(new Query(again.name(), List.of("k3"), index % 2 == 0 ? lostEdit : jump)))
                    .toList();
            for (int index = 0; index < answers.size(); index += 2) {
                assertThatThrownBy(answers.get(index)::join).hasMessageContaining("was lost");
            }
        }
        assertThat(again.history(Paging.FIRST).items())
                .singleElement()
                .matches(entry -> entry.kind().equals("recover"));
        assertExpired(() -> again.changes(lostEdit, Paging.FIRST));
        assertExpired(() -> again.restore(edited));
        assertExpired(() -> again.replace(file("stale"), UploadOptions.DEFAULT.base(lostEdit)));
        assertThat(again.replace(file("new")).keptEdits()).isEqualTo(2);
        assertThat(again.restore(jump).version()).isEqualTo(jump + 2);
        assertThat(client.table("acme/dropped").create("k", List.of("k")).version())
                .isEqualTo(jump + 1);
        Table later = client.table("acme/later");
        UploadResult remade = later.replace(file("remade"));
        assertThat(remade.version()).isEqualTo(jump + 1).isGreaterThan(lostTable);
        assertThat(later.info().oldestVersion()).isEqualTo(jump + 1);
        long undone = later.upload(remade.upload()).undo().version();
        almanac.ok("backup saved --dir recovered --keep 1");
        assertThat(List.of(underAWrongClock, fileOf(third))).allMatch(Files::exists);
        recovered.killAll();

        assertThat(almanac.run("recover saved --dir never --above-version " + (1L << 53))
                        .expect(Exit.FAILED)
                        .err())
                .contains("too near 2^53");
        LocalCluster twice = init("twice", "");
        String older = " " + fileOf(third) + " ";
        byte[] intact = Files.readAllBytes(object);
        Files.write(object, new byte[intact.length]);
        assertThat(almanac.run("backup" + older + "--verify")
                        .expect(Exit.FAILED)
                        .err())
                .contains("damaged");
        assertThat(almanac.run("recover" + older + "--dir twice")
                        .expect(Exit.FAILED)
                        .err())
                .contains("damaged");
        Files.write(object, intact);
        almanac.ok("recover" + older + "--dir twice");
        almanac.ok("token resume --dir twice");
        Almanac last = connect(twice, token);
        assertThat(export(last.table("acme/prices"))).isEqualTo(rows);
        assertThat(last.table("acme/later").create("k", List.of("k")).version()).isGreaterThan(undone);
    }

    @Test
    void damagedTableIsLeftOutAndCostsNoEarlierBackup() throws Exception {
        LocalCluster cluster = started("damaged", "");
        Almanac admin = connect(cluster, cluster.config().adminToken());
        admin.table("acme/sound").replace(file("sound"));
        Path earlier = fileOf(almanac.ok("backup saved --dir damaged --json").json());
        Installation.await(
                "the status has the backup",
                () -> admin.status().at("/nodes/0/backup/age_seconds").asLong(-1) >= 0);
        Path large = cluster.config().folderOf(cluster.config().node("node-1")).resolve("store/large");
        Random random = new Random(1);
        admin.table("acme/lost")
                .replace(Csv.of(random.longs(100_000)
                        .mapToObj(key -> key + "\n")
                        .collect(Collectors.joining("", "sku\n", ""))));
        cluster.down();
        try (Stream<Path> files = Files.list(large)) {
            Files.delete(
                    files.max(Comparator.comparingLong(file -> file.toFile().lastModified()))
                            .orElseThrow());
        }
        cluster.up();

        Installation.Result result =
                almanac.run("backup saved --dir damaged --keep 1 --json").expect(Exit.FAILED);

        assertThat(result.json().required("tables").asInt()).isEqualTo(1);
        assertThat(result.json().required("damaged").valueStream().map(JsonNode::asString))
                .containsExactly("acme/lost");
        assertThat(earlier).exists();
        Installation.Result verified = almanac.ok("backup saved --verify");
        assertThat(verified.out()).contains("intact: 1 table");
        assertThat(verified.err()).contains("acme/lost");

        admin.table("acme/lost").drop();
        almanac.ok("backup saved --dir damaged --keep 2");
        assertThat(List.of(earlier, fileOf(result.json()))).allMatch(Files::exists);
        almanac.ok("backup saved --dir damaged --keep 2");
        assertThat(List.of(earlier, fileOf(result.json()))).noneMatch(Files::exists);
    }

    @Test
    void markOfAnUnfinishedRecoveryExposesNoClusterThatHasRun() throws Exception {
        LocalCluster cluster = started("prod", "");
        almanac.ok("backup saved --dir prod");
        Path folder = cluster.config().folder();
        String token = cluster.config().adminToken();
        Files.createFile(folder.resolve("recovery.unfinished"));

        String beside =
                almanac.run("recover saved --dir prod").expect(Exit.FAILED).err();
        assertThat(cluster.isDown()).isFalse();
        cluster.down();
        // On separate machines, only the store can tell.
        Files.move(folder.resolve("node-1/pointer"), almanac.home().resolve("elsewhere"));
        String apart =
                almanac.run("recover saved --dir prod").expect(Exit.FAILED).err();

        assertThat(List.of(beside, apart)).allMatch(said -> said.contains("left as it is"));
        assertThat(cluster.config().adminToken()).isEqualTo(token);
    }

    @Test
    void refusedRecoveryStopsNoNodeOfAClusterThatHasLostItsPointerDisk() throws Exception {
        LocalCluster cluster = started("prod", "127.0.0.1=serve");
        almanac.ok("backup saved --dir prod");
        cluster.kill("node-1");
        Files.move(
                cluster.config().folder().resolve("node-1/pointer"),
                almanac.home().resolve("elsewhere"));

        assertThat(almanac.run("recover saved --dir prod").expect(Exit.FAILED).err())
                .contains("left as it is");

        assertThat(cluster.process("serve-1")).isPresent();
        assertThat(cluster.process("node-1")).isEmpty();
    }

    @Test
    void keepReplacesABackupOfReleaseOneAfterARotationAndATenantsDeletion() throws Exception {
        try (FileSystem zip = FileSystems.newFileSystem(FrozenFormatsTest.ARCHIVES.resolve("0.1.0.zip"))) {
            FrozenFormatsTest.copy(zip.getPath("/"), almanac.home());
        }
        Path old = FrozenFormatsTest.list(almanac.home().resolve("backups")).getFirst();
        ClusterConfig config = new ClusterConfig(
                almanac.home().resolve("cluster"), init("ports", "").config().nodes(), Map.of());
        config.write();
        config.adminTokenFile().renew(SecretFile.random());
        clusters.add(LocalCluster.open(config.folder()));
        clusters.getLast().up();
        connect(clusters.getLast(), config.adminToken()).deleteTenant("other");

        Path newest = fileOf(almanac.ok("backup backups --dir cluster --json").json());
        assertThat(fileOf(almanac.ok("backup backups --verify --json").json())).isEqualTo(newest);
        assertThat(old).exists();
        almanac.ok("backup backups --dir cluster --keep 1");
        assertThat(old).doesNotExist();
    }

    @Test
    void keepDeletesTheObjectsOfBackupsThatWereDeletedByHand() throws Exception {
        LocalCluster cluster = started("prod", "");
        Table prices = connect(cluster, cluster.config().adminToken()).table("acme/prices");
        prices.replace(file("erased"));
        Files.delete(fileOf(almanac.ok("backup saved --dir prod --json").json()));
        Path object = anyObject();
        prices.drop();

        almanac.ok("backup saved --dir prod");
        assertThat(object).exists();
        almanac.ok("backup saved --dir prod --keep 7");
        assertThat(object).doesNotExist();
    }

    @Test
    void recoveryIntoTheLostClustersFolderKeepsNoneOfItsSecrets() throws Exception {
        LocalCluster cluster = init("prod", "--tls");
        almanac.ok("cluster format --cluster prod/cluster.json --id node-1");
        cluster.up();
        almanac.ok("backup saved --dir prod");
        cluster.down();
        Path folder = cluster.config().folder();
        cluster.config().adminTokenFile().renew(SecretFile.random());
        cluster.config().secretFile().offerNew();
        Map<Path, String> secrets = new HashMap<>();
        for (String name : List.of(
                "admin.token", "cluster.secret", "cluster.secret.rotating", "tls/ca.pem", "tls/hosts/127.0.0.1.key")) {
            secrets.put(folder.resolve(name), Files.readString(folder.resolve(name)));
        }
        Files.move(folder.resolve("node-1"), almanac.home().resolve("lost"));

        assertThat(almanac.ok("recover saved --dir prod").err()).contains("The CA is new");
        secrets.forEach((file, lost) -> assertThat(file).content().isNotEqualTo(lost));
    }

    @Test
    void failedRecoveryCanBeRunAgainFromAnotherCopyOfTheBackups() throws Exception {
        LocalCluster lost = started("lost", "");
        connect(lost, lost.config().adminToken()).table("acme/prices").replace(Csv.of("sku,price\njug,12\n"));
        almanac.ok("backup saved --dir lost");
        lost.killAll();
        FrozenFormatsTest.copy(almanac.home().resolve("saved"), almanac.home().resolve("offsite"));
        LocalCluster cluster = init("new", "127.0.0.1=serve");
        Path node = Files.createDirectory(cluster.config().folder().resolve("node-1"));
        // The store is filled, and then the pointer node's folder can't be made.
        Path obstacle = Files.createSymbolicLink(node.resolve("pointer"), node.resolve("nowhere"));
        almanac.run("recover saved --dir new --above-version " + (1L << 52)).expect(Exit.FAILED);
        Files.delete(obstacle);
        try (ServerSocket _ = new ServerSocket(
                cluster.config().node("serve-1").url().getPort(), 1, InetAddress.getLoopbackAddress())) {
            assertThat(almanac.run("recover offsite --dir new")
                            .expect(Exit.FAILED)
                            .err())
                    .contains("can't listen");
        }

        JsonNode recovery = almanac.ok("recover offsite --dir new --json").json();
        assertThat(recovery.required("version").asLong()).isGreaterThan(1L << 52);
        assertThat(export(connect(cluster, cluster.config().adminToken()).table("acme/prices")))
                .contains("jug,12");
    }

    @Test
    void failedRecoveryRefusesAnotherForkUntilTheStoreIsEmptied() throws Exception {
        started("left", "").down();
        FrozenFormatsTest.copy(almanac.home().resolve("left"), almanac.home().resolve("right"));
        for (String fork : List.of("left", "right")) {
            LocalCluster cluster = LocalCluster.open(almanac.home().resolve(fork));
            clusters.add(cluster);
            cluster.up();
            connect(cluster, cluster.config().adminToken()).table("acme/prices").replace(file(fork));
            almanac.ok("backup saved-" + fork + " --dir " + fork);
            cluster.killAll();
        }
        LocalCluster cluster = init("new", "");
        Path node = Files.createDirectory(cluster.config().folder().resolve("node-1"));
        Path obstacle = Files.createSymbolicLink(node.resolve("pointer"), node.resolve("nowhere"));
        almanac.run("recover saved-left --dir new").expect(Exit.FAILED);
        Files.delete(obstacle);

        Installation.Result refused = almanac.run("recover saved-right --dir new");
        assertThat(refused.expect(Exit.FAILED).err()).contains("Empty the store");

        Files.move(node, almanac.home().resolve("emptied"));
        almanac.ok("recover saved-right --dir new");
        assertThat(export(connect(cluster, cluster.config().adminToken()).table("acme/prices")))
                .contains("k7,right7");
    }

    /** The store node has its own copy of the folder, and so of the secret, as on a separate machine. */
    @Test
    void recoveryThatFailsInItsLastStepsCanBeRunAgainBesideTheSameStoreNodes() throws Exception {
        failRecoveryInItsLastSteps();

        assertThat(almanac.run("recover saved --dir new --set on_clash=refuse")
                        .expect(Exit.USAGE)
                        .err())
                .contains("with another on_clash");

        JsonNode recovered = almanac.ok("recover saved --dir new --json --above-version " + (1L << 52))
                .json();

        assertThat(recovered.required("tables").asInt()).isEqualTo(1);
        assertThat(recovered.required("version").asLong()).isGreaterThan(1L << 52);
        assertThat(almanac.home().resolve("new/cluster.secret"))
                .content()
                .doesNotContain(clusters.getLast().config().secret());
    }

    @Test
    void rerunOfARecoveryFillsAnEmptiedStoreOnAnotherMachine() throws Exception {
        failRecoveryInItsLastSteps();
        LocalCluster machine = clusters.getLast();
        machine.killAll();
        Files.move(almanac.home().resolve("machine/node-1"), almanac.home().resolve("emptied"));
        machine.launch("node-1");

        almanac.ok("recover saved --dir new");

        machine.down();
        Files.move(
                almanac.home().resolve("machine/node-1/store"), almanac.home().resolve("new/node-1/store"));
        LocalCluster recovered = LocalCluster.open(almanac.home().resolve("new"));
        clusters.add(recovered);
        recovered.start("node-1");
        assertThat(almanac.ok("export acme/prices --dir new").out().lines()).containsExactly("sku,price", "jug,12");
    }

    @Test
    void recoveryThatFailsWhileItRenewsTheAuthorityCanBeRunAgainOnANodeWithEveryRole() throws Exception {
        almanac.ok("cluster init --tls --dir new --port " + FreePorts.find()
                + " 127.0.0.1=pointer,store,commit,build,serve");
        clusters.add(LocalCluster.open(almanac.home().resolve("new")));
        backUpAndLoseACluster();
        Path key = almanac.home().resolve("new/tls/ca.key");
        Files.deleteIfExists(key);
        Files.createDirectory(key);
        almanac.run("recover saved --dir new").expect(Exit.FAILED);
        assertThat(key.resolveSibling("ca.pem")).doesNotExist();
        Files.delete(key);
        for (String start : List.of("up --dir new", "node --cluster new/cluster.json --id node-1")) {
            assertThat(almanac.run(start).expect(Exit.FAILED).err()).contains("has not finished");
        }

        assertThat(almanac.ok("recover saved --dir new").err()).contains("The CA is new");
        assertThat(almanac.ok("export acme/prices --dir new").out().lines()).containsExactly("sku,price", "jug,12");
    }

    private void backUpAndLoseACluster() throws Exception {
        LocalCluster lost = started("lost", "");
        connect(lost, lost.config().adminToken()).table("acme/prices").replace(Csv.of("sku,price\njug,12\n"));
        almanac.ok("backup saved --dir lost");
        lost.killAll();
    }

    private void failRecoveryInItsLastSteps() throws Exception {
        backUpAndLoseACluster();
        almanac.ok("cluster init --dir new --port " + FreePorts.find() + " 127.0.0.2=pointer,store,commit,build,serve");
        Path folder = almanac.home().resolve("new");
        FrozenFormatsTest.copy(folder, almanac.home().resolve("machine"));
        LocalCluster machine = LocalCluster.open(almanac.home().resolve("machine"));
        clusters.add(machine);
        machine.launch("node-1");

        Path node = Files.createDirectory(folder.resolve("node-1"));
        Path noMap = Files.createSymbolicLink(node.resolve("pointer"), node.resolve("nowhere"));
        almanac.run("recover saved --dir new").expect(Exit.FAILED);
        Files.delete(noMap);
        Path halfRenewed = Files.createDirectory(folder.resolve("cluster.secret.rotating"));
        almanac.run("recover saved --dir new").expect(Exit.FAILED);
        assertThat(folder.resolve("cluster.secret"))
                .content()
                .doesNotContain(machine.config().secret());
        Files.delete(halfRenewed);
    }

    @Test
    void recoveryKeepsTheHoursOfAgreementsAndKnownExportsAndLeavesOutRetiredSettings() throws Exception {
        LocalCluster lost = started("lost", "--set history_uploads=2");
        long month = Duration.ofDays(30).toMillis();
        Exports exports = Exports.NONE.and("digest", null, month);
        try (OperatorMap map = new OperatorMap(lost.config(), PeerNetwork.forOperator(lost.config()))) {
            Horizon.Window none = new Horizon.Window(0, List.of());
            map.set(Horizon.FAMILY, "", new Horizon(month, none, none, none, none, none));
            map.set(Exports.FAMILY, "acme/prices", exports);
        }
        Path file = fileOf(almanac.ok("backup saved --dir lost --json").json());
        lost.killAll();
        replaceInHeader(file, "history_uploads", "bulk_window_kib");

        Installation.Result result =
                almanac.run("recover saved --dir new --stores 1 --serving 1 --committers 1 --builders 1 --port "
                        + FreePorts.find());
        assertThat(result.err()).contains("Left out the setting bulk_window_kib");
        clusters.add(LocalCluster.open(almanac.home().resolve("new")));
        result.expect(Exit.OK);
        ClusterConfig config = clusters.getLast().config();
        try (OperatorMap map = new OperatorMap(config, PeerNetwork.forOperator(config))) {
            assertThat(map.read().of(Horizon.FAMILY).values())
                    .singleElement()
                    .matches(horizon -> horizon.elapsedMillis() >= month);
            assertThat(map.read().of(Exports.FAMILY)).containsEntry("acme/prices", exports);
        }
    }

    /** The header's length is at byte 12, its checksum at 16, and it starts at 20. */
    @Test
    void tableThatWasOnlyMergedIntoHasNoLastReplaceAfterARecoveryAndItsMergesStand() throws Exception {
        LocalCluster lost = started("lost", "");
        Table table = connect(lost, lost.config().adminToken()).table("acme/prices");
        table.create("sku", List.of("sku", "price"));
        table.merge(Csv.of("sku,price\njug,12\n"));
        almanac.ok("backup saved --dir lost");
        lost.killAll();

        Installation.Result result =
                almanac.run("recover saved --dir new --stores 1 --serving 1 --committers 1 --builders 1 --port "
                        + FreePorts.find());
        LocalCluster recovered = LocalCluster.open(almanac.home().resolve("new"));
        clusters.add(recovered);
        result.expect(Exit.OK);

        Table again = connect(recovered, recovered.config().adminToken()).table("acme/prices");
        assertThat(again.info().lastReplace()).isEmpty();
        UploadOptions fromBefore = again.beginReplace(UploadOptions.DEFAULT);
        again.merge(Csv.of("sku,price\nmug,5\n"));
        again.replace(Csv.of("sku,price\njug,13\ncup,1\n"), fromBefore);
        assertThat(again.info().lastReplace()).isPresent();
        assertThat(almanac.ok("export acme/prices --dir new").out().lines())
                .containsExactlyInAnyOrder("sku,price", "jug,12", "cup,1", "mug,5");
    }

    private static void replaceInHeader(Path backup, String text, String ofEqualLength) throws Exception {
        String changed = Files.readString(backup, StandardCharsets.ISO_8859_1).replace(text, ofEqualLength);
        ByteBuffer bytes = ByteBuffer.wrap(changed.getBytes(StandardCharsets.ISO_8859_1));
        CRC32C checksum = new CRC32C();
        checksum.update(bytes.slice(20, bytes.getInt(12)));
        Files.write(backup, bytes.putInt(16, (int) checksum.getValue()).array());
    }

    /** With the tenant acme. */
    private LocalCluster started(String dir, String options) throws Exception {
        LocalCluster cluster = init(dir, options);
        almanac.ok("cluster format --cluster " + dir + "/cluster.json --id node-1");
        cluster.up();
        connect(cluster, cluster.config().adminToken()).createTenant("acme");
        return cluster;
    }

    private void assertAHoldKeepsAReplacedBase(ClusterConfig cluster, Table table) throws Exception {
        PeerNetwork network = new PeerNetwork(cluster.secret());
        try (OperatorMap map = new OperatorMap(cluster, network);
                ClosableObjectStore store = ObjectStores.open(cluster, network)) {
            map.followMembers(store::learn);
            List<ObjectStore.Listed> old = bases(store);
            map.set(Hold.FAMILY, "test", new Hold(0));
            table.replace(file("current"));
            long replacedAt = map.read().revision();
            Installation.await("the history has passed the old base", () -> expiredBefore(map) > replacedAt);
            long passedAt = expiredBefore(map);
            Installation.await("that round of cleaning is over", () -> expiredBefore(map) > passedAt);
            assertThat(bases(store)).isNotEmpty().containsAll(old);
            assertAnObstacleIsNamedAndGivenUp(cluster, map);
            map.set(Hold.FAMILY, "test", null);
            Installation.await("the old base is deleted", () -> !bases(store).containsAll(old));
        }
    }

    /** Under a hold, since the cleaner would see that the object is sound, and remove the record. */
    private void assertAnObstacleIsNamedAndGivenUp(ClusterConfig cluster, OperatorMap map) throws Exception {
        String name = "segment/0000000000000001";
        String command = "cluster give-up --dir " + cluster.folder() + " ";
        map.set(Obstacle.FAMILY, name, Obstacle.of(Obstacle.Loss.WHOLE_OBJECTS, List.of("acme/prices")));
        Installation.await(
                "the status names it",
                () -> almanac.ok("status --dir " + cluster.folder()).out().contains(name + " is damaged"));

        assertThat(almanac.run(command + name).expect(Exit.USAGE).err())
                .contains("lost for good", "acme/prices", "--accept-data-loss");
        assertThat(almanac.run(command + "other --accept-data-loss")
                        .expect(Exit.USAGE)
                        .err())
                .contains(name);
        assertThat(map.read().of(Obstacle.FAMILY).get(name).isGivenUp()).isFalse();
        almanac.ok(command + name + " --accept-data-loss");
        assertThat(map.read().of(Obstacle.FAMILY).get(name).isGivenUp()).isTrue();
    }

    private static long expiredBefore(OperatorMap map) {
        return map.read().of(Horizon.FAMILY).values().stream()
                .mapToLong(horizon -> horizon.history().expiredBefore())
                .sum();
    }

    private static List<ObjectStore.Listed> bases(ObjectStore store) {
        return Patiently.await(() -> store.list("base/", "", 1000));
    }

    /** At any one moment, the first table is level with the second or one ahead. */
    private static void count(Almanac client, AtomicLong counted, AtomicBoolean counting) {
        List<Table> tables = List.of(client.table("acme/first"), client.table("acme/second"));
        tables.forEach(table -> table.create("k", List.of("k", "count")));
        while (counting.get()) {
            tables.forEach(table -> table.put("k", Map.of("count", Long.toString(counted.get() + 1))));
            counted.incrementAndGet();
        }
    }

    private static long counter(Almanac client, String table) {
        return Long.parseLong(client.table(table).get("k").row().orElseThrow().get("count"));
    }

    private LocalCluster init(String dir, String options) throws Exception {
        almanac.ok("cluster init --dir %s --port %d %s 127.0.0.1=pointer,store,commit,build,serve"
                .formatted(dir, FreePorts.find(), options));
        clusters.add(LocalCluster.open(almanac.home().resolve(dir)));
        return clusters.getLast();
    }

    private static Path fileOf(JsonNode result) {
        return Path.of(result.required("file").asString());
    }

    private Path anyObject() throws Exception {
        try (Stream<Path> objects = Files.list(almanac.home().resolve("saved/objects"))) {
            return objects.findFirst().orElseThrow();
        }
    }

    private static Almanac connect(LocalCluster cluster, String token) {
        return Almanac.connect(List.of(cluster.config().nodes().getFirst().url()), token);
    }

    /** Too large to travel in a pack. Its first rows are the same in every file. */
    private static Csv file(String label) {
        return Csv.of(IntStream.range(0, 30_000)
                .mapToObj(row -> "k" + row + "," + (row < 3 ? "same" : label + row) + "\n")
                .collect(Collectors.joining("", "sku,price\n", "")));
    }

    private static List<String> export(Table table) throws Exception {
        try (var export = table.export()) {
            return new String(export.csv().readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .sorted()
                    .toList();
        }
    }

    private static void assertExpired(ThrowingCallable request) {
        assertThatThrownBy(request)
                .isInstanceOfSatisfying(
                        RefusedException.class, e -> assertThat(e.code()).isEqualTo("version_expired"));
    }
}
