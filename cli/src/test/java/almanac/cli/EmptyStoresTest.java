package almanac.cli;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.cli.cluster.FreePorts;
import almanac.cli.cluster.LocalCluster;
import almanac.cli.terminal.Exit;
import almanac.client.Almanac;
import almanac.client.Csv;
import almanac.client.Table;
import almanac.engine.core.Role;
import almanac.reference.KnownBug;
import almanac.server.backup.Backup;
import almanac.server.backup.Recovery;
import almanac.server.backup.Tally;
import almanac.server.backup.Target;
import almanac.server.config.ClusterConfig;
import almanac.server.config.ClusterFiles;
import almanac.server.config.NodeConfig;
import almanac.server.identity.FolderTag;
import almanac.server.identity.ForceMark;
import almanac.server.net.PeerNetwork;
import almanac.server.node.OperatorMap;
import almanac.server.node.RunningNode;
import almanac.server.pointer.PointerService;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Store nodes come back with empty or former folders, while the node with the other roles runs on. */
class EmptyStoresTest {
    private static final String TAG_AND_STANDING = "{folder-*,settled,healing,new}";

    @TempDir
    Path home;

    private LocalCluster cluster;

    private void start(int stores) throws Exception {
        ClusterConfig config = layOut("cluster", stores);
        PointerService.format(config, config.nodes().getFirst());
        cluster = LocalCluster.open(config.folder());
        cluster.up();
        awaitSettled();
    }

    private ClusterConfig layOut(String folder, int stores) throws IOException {
        ClusterFiles.Member store = new ClusterFiles.Member("127.0.0.1", List.of(Role.STORE));
        ClusterFiles.Member rest =
                new ClusterFiles.Member("127.0.0.1", List.of(Role.POINTER, Role.COMMIT, Role.BUILD, Role.SERVE));
        List<ClusterFiles.Member> members = Stream.concat(Stream.of(rest), Collections.nCopies(stores, store).stream())
                .toList();
        return ClusterFiles.create(home.resolve(folder), members, FreePorts.find(), Map.of());
    }

    private void awaitSettled() throws Exception {
        for (NodeConfig store : cluster.config().with(Role.STORE)) {
            Installation.await(
                    store.id() + " has settled", () -> Files.exists(disk(store).resolve("settled")));
        }
    }

    @AfterEach
    void stop() throws Exception {
        cluster.retire();
    }

    @Test
    void emptyStoreIsRefusedUntilARealDiskIsBackAndTheOthersThenHeal() throws Exception {
        start(3);
        ClusterConfig config = cluster.config();
        Table prices = createPrices();
        List<NodeConfig> stores = config.with(Role.STORE);
        NodeConfig real = stores.getFirst();
        // It is ready again only once it holds every object.
        cluster.kill(real.id());
        cluster.up();

        for (NodeConfig store : stores) {
            takeDisk(store, store.id());
        }
        assertThatThrownBy(cluster::up).hasMessageContaining("Put back the disks that belong together");
        for (NodeConfig store : stores) {
            assertThat(disk(store).resolve("identity")).doesNotExist();
        }

        takeDisk(real, "empty");
        Files.move(home.resolve(real.id()), disk(real));
        cluster.launch(real.id());
        assertThat(prices.put("b", Map.of("price", "2")).version()).isEqualTo(2);
        assertThat(prices.get("a").row()).contains(Map.of("sku", "a", "price", "1"));
    }

    @Test
    void storeIsRefusedWhileAsManyNodesAreEmptyAsAnObjectHasReplicas() throws Exception {
        Table prices = startFourWithATable();
        for (NodeConfig store : threeStores()) {
            takeDisk(store, store.id());
        }

        assertThatThrownBy(cluster::up).hasMessageContaining("Put back the disks that belong together");
        for (NodeConfig store : threeStores()) {
            assertThat(disk(store).resolve("identity")).doesNotExist();
        }

        putBackAtOnce();
        cluster.up();
        assertThat(prices.put("b", Map.of("price", "2")).version()).isEqualTo(2);
        assertThat(prices.get("a").row()).contains(Map.of("sku", "a", "price", "1"));
    }

    @Test
    void threeLostDisksHealOnceOneIsDeclaredLost(@TempDir Path other) throws Exception {
        start(4);
        for (NodeConfig store : threeStores()) {
            takeDisk(store, store.id());
        }
        Installation installation = Installation.in(other);
        String force = forceFirstStore();
        installation.run(force).expect(Exit.USAGE);
        installation.ok(force + " --accept-data-loss");

        cluster.up();
        awaitSettled();
        assertThat(createPrices().get("a").row()).contains(Map.of("sku", "a", "price", "1"));
    }

    @Test
    void folderThatWasForcedHoursAgoMustBeForcedAgain(@TempDir Path other) throws Exception {
        start(4);
        for (NodeConfig store : threeStores()) {
            takeDisk(store, store.id());
        }
        Installation installation = Installation.in(other);
        NodeConfig forced = threeStores().getFirst();
        installation.ok(forceFirstStore() + " --accept-data-loss");
        new ForceMark(disk(forced)).set(Instant.now().minus(Duration.ofHours(2)));

        assertThatThrownBy(cluster::up).hasMessageContaining("Put back the disks that belong together");

        cluster.killAll();
        installation.ok(forceFirstStore() + " --accept-data-loss");
        cluster.up();
        awaitSettled();
        assertThat(createPrices().get("a").row()).contains(Map.of("sku", "a", "price", "1"));
    }

    @Test
    void backupTakesNoTableForDamagedThatAnEmptyStoreLacks() throws Exception {
        start(1);
        createPrices();
        NodeConfig store = cluster.config().with(Role.STORE).getFirst();
        takeDisk(store, store.id());
        assertThatThrownBy(cluster::up).hasMessageContaining("Put back the disks that belong together");

        Path backups = home.resolve("backups");
        assertThatThrownBy(() -> Backup.take(cluster.config(), Target.of(backups), OptionalInt.of(1), new Tally()))
                .hasMessageContaining("too few store nodes are ready");
        assertThat(backups).isDirectoryNotContaining("glob:**.backup");
    }

    @Test
    void disksThatAreLostOneAfterAnotherHeal() throws Exception {
        Table prices = startFourWithATable();
        loseDisksInTurn();

        assertThat(prices.put("b", Map.of("price", "2")).version()).isEqualTo(2);
        assertThat(prices.get("a").row()).contains(Map.of("sku", "a", "price", "1"));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void storeIsRefusedWhenThreeReplacedDisksComeBackAtOnce(int stores) throws Exception {
        start(stores);
        Table prices = createPrices();
        loseDisksInTurn();
        prices.put("b", Map.of("price", "2"));
        awaitRepairs();
        putBackAtOnce();

        assertThatThrownBy(cluster::up).hasMessageContaining("Put back the disks that belong together");

        NodeConfig last = threeStores().getLast();
        takeDisk(last, last.id());
        Files.move(home.resolve("stand-in-" + last.id()), disk(last));
        cluster.launch(last.id());
        assertThat(prices.put("c", Map.of("price", "3")).version()).isEqualTo(3);
        awaitSettled();
        cluster.kill(cluster.config().nodes().getFirst().id());
        cluster.up();
        assertThat(prices.get("b").row()).contains(Map.of("sku", "b", "price", "2"));
    }

    @Test
    void storeIsRefusedWhenThreeDisksAreRolledBackAtOnce() throws Exception {
        start(3);
        cluster.killAll();
        for (NodeConfig store : threeStores()) {
            FrozenFormatsTest.copy(disk(store), home.resolve(store.id()));
        }
        cluster.up();
        createPrices();
        putBackAtOnce();

        assertThatThrownBy(cluster::up).hasMessageContaining("Put back the disks that belong together");
    }

    @Test
    void snapshotsOfThreeRunningNodesAreRefused() throws Exception {
        start(3);
        createPricesAfterSnapshots();
        putBackAtOnce();

        assertThatThrownBy(cluster::up).hasMessageContaining("Put back the disks that belong together");
    }

    @Test
    void storeIsRefusedWhenThreeDisksLackOnlyWhatCameAfterTheirLastStamps() throws Exception {
        start(3);
        rollBackTheLastSecond();

        assertThatThrownBy(cluster::up).hasMessageContaining("Put back the disks that belong together");

        cluster.killAll();
        for (NodeConfig store : threeStores().subList(0, 2)) {
            takeDisk(store, "snapshot-" + store.id());
            Files.move(home.resolve("stand-in-" + store.id()), disk(store));
        }
        cluster.up();
        assertThat(table("prices").put("c", Map.of("price", "3")).version()).isEqualTo(3);
        assertThat(table("prices").get("b").row()).contains(Map.of("sku", "b", "price", "2"));
    }

    @Test
    void threeDisksThatLackTheirLastSecondGoOnOnceOneIsForced(@TempDir Path other) throws Exception {
        start(3);
        rollBackTheLastSecond();
        Installation.in(other).ok(forceFirstStore() + " --accept-data-loss");

        cluster.up();
        table("other").replace(Csv.of("sku,price\na,1\n"));
        assertThat(table("other").get("a").row()).contains(Map.of("sku", "a", "price", "1"));
    }

    @Test
    void filesThatAreLostLongAfterTheirWriteStopNoOtherTable() throws Exception {
        start(3);
        createPrices();
        try (OperatorMap map = new OperatorMap(cluster.config(), PeerNetwork.forOperator(cluster.config()))) {
            long written = map.read().revision();
            for (NodeConfig store : threeStores()) {
                Installation.await("the folder has a later stamp", () -> stampIn(disk(store)) >= written);
            }
        }
        cluster.killAll();
        for (NodeConfig store : threeStores()) {
            deleteFrom(disk(store).resolve("small"), "*");
        }

        cluster.up();
        table("other").replace(Csv.of("sku,price\na,1\n"));
        assertThat(table("other").get("a").row()).contains(Map.of("sku", "a", "price", "1"));
    }

    /** Leaves the map as if the nodes had died before their next stamps. */
    private void rollBackTheLastSecond() throws Exception {
        for (NodeConfig store : threeStores()) {
            FrozenFormatsTest.copy(disk(store), home.resolve(store.id()));
        }
        createPrices().put("b", Map.of("price", "2"));
        try (OperatorMap map = new OperatorMap(cluster.config(), PeerNetwork.forOperator(cluster.config()))) {
            putBackAtOnce();
            for (NodeConfig store : threeStores()) {
                FolderTag named = map.read().of(FolderTag.FAMILY).get(store.id());
                map.set(FolderTag.FAMILY, store.id(), new FolderTag(named.id(), stampIn(disk(store))));
            }
        }
    }

    @Test
    void replacedDisksComeBackOneAfterAnother() throws Exception {
        start(3);
        loseDisksInTurn();
        Table prices = createPrices();
        for (NodeConfig store : threeStores()) {
            putBack(store);
            cluster.up();
            awaitSettled();
        }

        cluster.kill(cluster.config().nodes().getFirst().id());
        cluster.up();
        assertThat(prices.put("b", Map.of("price", "2")).version()).isEqualTo(2);
        assertThat(prices.get("a").row()).contains(Map.of("sku", "a", "price", "1"));
    }

    @Test
    void threeReplacedDisksGoOnOnceOneIsForced(@TempDir Path other) throws Exception {
        start(3);
        loseDisksInTurn();
        putBackAtOnce();
        Installation.in(other).ok(forceFirstStore() + " --accept-data-loss");

        cluster.up();
        awaitSettled();
        assertThat(createPrices().get("a").row()).contains(Map.of("sku", "a", "price", "1"));
    }

    @Test
    void replacedDisksWithoutATagOrStandingAreRefusedToo() throws Exception {
        start(3);
        createPrices();
        loseDisksInTurn();
        putBackAtOnce();
        for (NodeConfig store : threeStores()) {
            // As release 0.2.0-preview left them.
            deleteFrom(disk(store), "{folder-*,settled,healing}");
        }

        assertThatThrownBy(cluster::up).hasMessageContaining("Put back the disks that belong together");
    }

    /** Each table's pack has one chance in four of lying only on those three. */
    @Test
    void threeFoldersThatAnEarlierReleaseFilledFromTheFourthAreRefusedAtTheUpgrade() throws Exception {
        Table prices = startFourWithATable();
        ClusterConfig config = cluster.config();
        Almanac admin = Almanac.connect(List.of(config.nodes().getFirst().url()), config.adminToken());
        for (int table = 0; table < 60; table++) {
            admin.table("acme/t" + table).replace(Csv.of("sku,price\na,1\n"));
        }
        stopAsAnEarlierRelease();
        for (NodeConfig store : threeStores()) {
            takeDisk(store, store.id());
            FrozenFormatsTest.copy(disk(config.with(Role.STORE).getLast()), disk(store));
        }

        assertThatThrownBy(cluster::up).hasMessageContaining("No store node has some files of");

        cluster.killAll();
        putBackAtOnce();
        cluster.up();
        assertThat(prices.put("b", Map.of("price", "2")).version()).isEqualTo(2);
    }

    /** The restart between the snapshots and the table also leaves the stand-ins in an earlier era than the other node. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void standInsForAllFoldersThatAnEarlierReleaseWroteToAreRefusedAtTheUpgrade(int stores) throws Exception {
        start(stores);
        Table prices = createPrices();
        upgradeOnStandInsThatLack(other -> other.replace(Csv.of("sku,price\na,1\n")));

        assertThatThrownBy(cluster::up).hasMessageContaining("No store node has some files of");

        cluster.killAll();
        NodeConfig last = cluster.config().with(Role.STORE).getLast();
        takeDisk(last, "given-up");
        Files.move(home.resolve("real-" + last.id()), disk(last));
        cluster.up();
        assertThat(prices.put("b", Map.of("price", "2")).version()).isEqualTo(2);
        assertThat(table("other").get("a").row()).contains(Map.of("sku", "a", "price", "1"));
    }

    @Test
    @KnownBug("r2-vlate-1")
    void standInsThatLackOnlyADroppedTableAreRefusedAtTheUpgrade() throws Exception {
        start(3);
        createPrices().drop();
        upgradeOnStandInsThatLack(other -> {
            other.replace(Csv.of("sku,price\na,1\n"));
            other.drop();
        });

        assertThatThrownBy(cluster::up).hasMessageContaining("No store node has some files of");
    }

    /** The one real folder lacks the table's data file. Three times in four it has the snapshot. */
    @Test
    void emptyFoldersAreRefusedAtTheFirstStartAfterARecovery() throws Exception {
        start(1);
        Random random = new Random(1);
        createPrices()
                .replace(Csv.of(IntStream.range(0, 60_000)
                        .mapToObj(row -> row + "," + random.nextLong() + "x" + random.nextLong() + "\n")
                        .collect(joining("", "sku,price\n", ""))));
        Target backups = Target.of(home.resolve("backups"));
        Backup.take(cluster.config(), backups, OptionalInt.of(1), new Tally());
        cluster.retire();
        cluster = LocalCluster.open(layOut("recovered", 4).folder());
        List<NodeConfig> stores = cluster.config().with(Role.STORE);
        for (NodeConfig store : stores) {
            cluster.launch(store.id());
        }
        Recovery recovery = Recovery.of(backups);
        recovery.into(cluster.config(), recovery.chooseVersion(OptionalLong.empty()), new Tally());
        cluster.killAll();
        NodeConfig real = Collections.min(stores, comparingLong(this::largestObjectOf));
        List<NodeConfig> unmounted =
                stores.stream().filter(store -> !store.equals(real)).toList();
        for (NodeConfig store : unmounted) {
            takeDisk(store, store.id());
        }

        assertThatThrownBy(cluster::up).hasMessageContaining("Put back the disks that belong together");

        cluster.killAll();
        for (NodeConfig store : unmounted) {
            putBack(store);
        }
        cluster.up();
        assertThat(table("prices").get("7").row()).isPresent();
    }

    private long largestObjectOf(NodeConfig store) {
        return Stream.ofNullable(disk(store).resolve("large").toFile().listFiles(File::isFile))
                .flatMap(Stream::of)
                .mapToLong(File::length)
                .max()
                .orElse(0);
    }

    /** Leaves the cluster stopped. The stand-ins have objects, but none of these writes. */
    private void upgradeOnStandInsThatLack(Consumer<Table> writes) throws Exception {
        List<NodeConfig> stores = cluster.config().with(Role.STORE);
        cluster.killAll();
        for (NodeConfig store : stores) {
            FrozenFormatsTest.copy(disk(store), home.resolve(store.id()));
            deleteFrom(home.resolve(store.id()), TAG_AND_STANDING);
        }
        cluster.up();
        writes.accept(table("other"));
        // A node is ready again only once it holds its share.
        cluster.kill(stores.getLast().id());
        cluster.up();
        stopAsAnEarlierRelease();
        for (NodeConfig store : stores) {
            takeDisk(store, "real-" + store.id());
            Files.move(home.resolve(store.id()), disk(store));
        }
    }

    private Table table(String name) {
        ClusterConfig config = cluster.config();
        return Almanac.connect(List.of(config.nodes().getFirst().url()), config.adminToken())
                .table("acme", name);
    }

    /** Leaves the folders and the map as release 0.2.0-preview did. */
    private void stopAsAnEarlierRelease() throws Exception {
        ClusterConfig config = cluster.config();
        try (OperatorMap map = new OperatorMap(config, PeerNetwork.forOperator(config))) {
            for (NodeConfig store : config.with(Role.STORE)) {
                cluster.kill(store.id());
                deleteFrom(disk(store), TAG_AND_STANDING);
                map.set(FolderTag.FAMILY, store.id(), null);
            }
        }
        cluster.killAll();
    }

    private static void deleteFrom(Path disk, String glob) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(disk, glob)) {
            for (Path file : files) {
                Files.delete(file);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacedProcessRefusesAndLeavesItsSuccessorAlone(boolean successorHasACopy) throws Exception {
        start(3);
        ClusterConfig config = cluster.config();
        NodeConfig store = threeStores().getLast();
        takeDisk(store, store.id());
        if (successorHasACopy) {
            FrozenFormatsTest.copy(home.resolve(store.id()), disk(store));
        }
        cluster.up();
        NodeConfig given = new NodeConfig(
                store.id(),
                store.roles(),
                store.url(),
                "given-up",
                store.respPort(),
                store.storePort(),
                store.bulkPort(),
                store.pointerPort(),
                store.raftPort(),
                store.zone(),
                "127.0.0.2");
        ClusterConfig old = new ClusterConfig(
                config.folder(),
                config.nodes().stream()
                        .map(node -> node.equals(store) ? given : node)
                        .toList(),
                config.settings());
        Files.createDirectories(old.folderOf(given));
        Files.move(home.resolve(store.id()), disk(given));

        try (RunningNode _ = RunningNode.start(old, store.id());
                HttpClient http = HttpClient.newHttpClient()) {
            Installation.await(
                    "the old process refuses",
                    () -> health(http, given).body().contains("Another process answers under this store node's name"));
            if (successorHasACopy) {
                // The two look alike, so the successor takes its name back only after the other has claimed it.
                Installation.await(
                        "the successor is ready", () -> health(http, store).statusCode() == 200);
            }
            assertThat(health(http, store).statusCode()).isEqualTo(200);
            cluster.kill(threeStores().getFirst().id());
            assertThat(createPrices().get("a").row()).contains(Map.of("sku", "a", "price", "1"));
        }
    }

    @Test
    void forcedOlderMapTakesTheFoldersThatWereEnrolledSince(@TempDir Path other) throws Exception {
        start(3);
        Table prices = createPrices();
        NodeConfig rest = cluster.config().nodes().getFirst();
        Path pointer = cluster.config().folderOf(rest).resolve("pointer");
        cluster.kill(rest.id());
        FrozenFormatsTest.copy(pointer, home.resolve("older"));
        cluster.up();
        loseDisksInTurn();
        cluster.killAll();
        Files.move(pointer, home.resolve("lost"));
        Files.move(home.resolve("older"), pointer);
        Installation.in(other)
                .ok("cluster force --cluster %s --id %s --accept-data-loss"
                        .formatted(cluster.config().folder().resolve("cluster.json"), rest.id()));

        cluster.up();
        prices.put("b", Map.of("price", "2"));
        assertThat(prices.get("a").row()).contains(Map.of("sku", "a", "price", "1"));
    }

    private static HttpResponse<String> health(HttpClient http, NodeConfig node) throws Exception {
        URI url = URI.create(
                "http://%s:%d/health".formatted(node.listenHost(), node.url().getPort()));
        return http.send(HttpRequest.newBuilder(url).build(), HttpResponse.BodyHandlers.ofString());
    }

    private String forceFirstStore() {
        return "cluster force --store --cluster %s --id %s"
                .formatted(
                        cluster.config().folder().resolve("cluster.json"),
                        threeStores().getFirst().id());
    }

    /** A node is ready again only once it holds its share. */
    private void awaitRepairs() throws Exception {
        cluster.kill(threeStores().getLast().id());
        cluster.up();
    }

    private Table startFourWithATable() throws Exception {
        start(4);
        return createPrices();
    }

    private Table createPrices() {
        ClusterConfig config = cluster.config();
        Almanac admin = Almanac.connect(List.of(config.nodes().getFirst().url()), config.adminToken());
        admin.createTenant("acme");
        Table prices = admin.table("acme/prices");
        prices.replace(Csv.of("sku,price\na,1\n"));
        return prices;
    }

    private void createPricesAfterSnapshots() throws Exception {
        for (NodeConfig store : threeStores()) {
            FrozenFormatsTest.copy(disk(store), home.resolve(store.id()));
        }
        try (OperatorMap map = new OperatorMap(cluster.config(), PeerNetwork.forOperator(cluster.config()))) {
            long before = map.read().revision();
            createPrices().put("b", Map.of("price", "2"));
            Installation.await(
                    "the map has later stamps",
                    () -> map.read().of(FolderTag.FAMILY).values().stream().allMatch(tag -> tag.stamp() > before));
        }
    }

    private static long stampIn(Path disk) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(disk, "folder-*")) {
            return Long.parseLong(Files.readString(files.iterator().next()), 0, 16, 16);
        }
    }

    private List<NodeConfig> threeStores() {
        return cluster.config().with(Role.STORE).subList(0, 3);
    }

    private void loseDisksInTurn() throws Exception {
        for (NodeConfig store : threeStores()) {
            takeDisk(store, store.id());
            cluster.up();
            awaitSettled();
        }
    }

    private void putBackAtOnce() throws IOException, InterruptedException {
        for (NodeConfig store : threeStores()) {
            putBack(store);
        }
    }

    private void putBack(NodeConfig store) throws IOException, InterruptedException {
        takeDisk(store, "stand-in-" + store.id());
        Files.move(home.resolve(store.id()), disk(store));
    }

    private void takeDisk(NodeConfig store, String to) throws IOException, InterruptedException {
        cluster.kill(store.id());
        Files.createDirectories(disk(store));
        Files.move(disk(store), home.resolve(to));
    }

    private Path disk(NodeConfig store) {
        return cluster.config().folderOf(store).resolve("store");
    }
}
