package almanac.server.store;

import static almanac.engine.port.ObjectStore.Lane.BULK;
import static almanac.engine.port.ObjectStore.Lane.PROMPT;
import static almanac.server.store.StoreCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.core.ErrorCode;
import almanac.reference.KnownBug;
import almanac.server.config.NodeConfig;
import almanac.server.disk.Seal;
import almanac.server.net.PeerNetwork;
import io.vertx.core.http.HttpMethod;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreNodeFaultTest extends StoreScenario {
    @Test
    void nodeNamesThePeersThatItCannotFollow() {
        start(3, Map.of());
        cluster.stop(2);
        List<String> lost = List.of(cluster.config().nodes().get(2).id());
        StoreCluster.await(
                "it is named", () -> lost.equals(cluster.node(0).status().get("cut_off_from")));

        cluster.start(2);
        StoreCluster.await(
                "it is back", () -> List.of().equals(cluster.node(0).status().get("cut_off_from")));
    }

    @Test
    @KnownBug("store-crash-beside-a-lost-store")
    void nodeComesBackFromAPowerCutBesideALostOne() {
        start(3, Map.of());
        putSome("before");
        cluster.stop(2);
        cluster.stop(1);

        cluster.start(1);
        List<String> lost = List.of(cluster.config().nodes().get(2).id());
        StoreCluster.await(
                "it has all that it can get",
                () -> cluster.node(1).isReady()
                        || lost.equals(cluster.node(1).status().get("waiting_for")));

        assertThat(cluster.node(1).isReady()).isTrue();
    }

    @Test
    void peerWhoseDiskIsLostCountsAsCutOff() {
        start(3, Map.of());
        cluster.node(2).watchDisk(() -> true);
        List<String> lost = List.of(cluster.config().nodes().get(2).id());

        StoreCluster.await(
                "it is named", () -> lost.equals(cluster.node(0).status().get("cut_off_from")));
    }

    @Test
    void oneStoppedNodeStopsNothingAndCatchesUpBeforeItIsReady() {
        start(3, Map.of());
        putSome("before");
        cluster.stop(0);
        putSome("during");
        assertAllReadable();
        assertMissing("never");

        cluster.startAll();
        assertThat(cluster.status(0, "objects")).isEqualTo(saved.size());
    }

    @Test
    void theThirdCopyArrivesWithoutRepair() {
        start(3, Map.of("store_repair_millis", "60000"));
        // A client that has just heard from all three holds none of them back.
        await("a put reaches all three nodes", () -> {
            String name = "bulk/" + saved.size();
            boolean earlier =
                    saved.keySet().stream().anyMatch(each -> hasAt(0, each) && hasAt(1, each) && hasAt(2, each));
            put(name, LARGE, BULK);
            return earlier;
        });
    }

    @Test
    void aLargePutSucceedsWhenTheNodesCannotPullFromEachOther() {
        start(3, Map.of());
        cluster.stopAll();
        for (int node = 0; node < 3; node++) {
            cluster.startAlone(node);
        }
        for (int i = 0; i < 3; i++) {
            put("bulk/" + i, LARGE, BULK);
        }
        saved.keySet()
                .forEach(name -> assertThat(IntStream.range(0, 3).filter(node -> hasAt(node, name)))
                        .hasSizeGreaterThanOrEqualTo(2));
    }

    @Test
    void aFrozenNodeFailsNoCall() throws IOException {
        start(3, Map.of());
        putSome("before");
        cluster.stop(2);
        // To a client, a port that nobody accepts from is a frozen process: it connects, and then hears nothing.
        NodeConfig node = cluster.config().nodes().get(2);
        try (ServerSocket _ = new ServerSocket(node.storePort(), 200, InetAddress.getLoopbackAddress());
                ServerSocket _ = new ServerSocket(node.bulkPort(), 200, InetAddress.getLoopbackAddress())) {
            cluster.resize(3);
            assertAllReadable();
            putSome("during");
            assertAllReadable();
            assertMissing("never");
            cluster.client().delete(List.of("before/0")).join();
            assertMissing("before/0");
        }
    }

    @Test
    void withoutAMajorityNothingIsSavedListedOrCalledMissing() {
        start(3, Map.of());
        putSome("before");
        cluster.awaitObjects(0, saved.size());
        cluster.stop(1);
        cluster.stop(2);

        assertFails(cluster.client().put("alone", new byte[1], PROMPT), ErrorCode.UNAVAILABLE);
        assertFails(cluster.client().get("never", 0, 1, PROMPT), ErrorCode.UNAVAILABLE);
        assertFails(cluster.client().list("", "", 10), ErrorCode.UNAVAILABLE);
        assertContents();
    }

    @Test
    void aWipedNodeDoesNotVouchForAnAbsenceWhileTheOnlyOtherCopyIsAway() throws IOException {
        start(3, Map.of());
        cluster.stop(2);
        putSome("two-copies");
        cluster.stop(0);
        cluster.stop(1);
        deleteFolder(cluster.folderOf(0));
        cluster.start(0);
        cluster.start(2);
        await("each waits only for the absent node", () -> waitsOnlyFor(0, "store-1") && waitsOnlyFor(2, "store-1"));

        assertThat(cluster.node(0).isReady()).isFalse();
        assertFails(cluster.client().get("two-copies/0", 0, 1, PROMPT), ErrorCode.UNAVAILABLE);
        assertFails(cluster.client().stream("two-copies/0", 1, (position, piece) -> {}), ErrorCode.UNAVAILABLE);
        assertFails(cluster.client().list("", "", 10), ErrorCode.UNAVAILABLE);
        putSome("still-writable");

        cluster.startAll();
        assertAllReadable();
    }

    @Test
    void aRolledBackDiskIsRefilledEvenWhenAllRestartTogether() throws IOException {
        start(3, Map.of());
        putSome("old");
        cluster.stopAll();
        copyFolder(cluster.folderOf(0), folder.resolve("backup"));
        cluster.startAll();
        cluster.stop(2);
        putSome("new");
        cluster.stopAll();
        deleteFolder(cluster.folderOf(0));
        Files.move(folder.resolve("backup"), cluster.folderOf(0));

        cluster.startAll();
        cluster.stop(1);
        assertAllReadable();
    }

    @Test
    void repairDoesNotBringBackWhatWasDeletedWhileANodeWasAway() {
        assertDeletedObjectsAreNotCopied(false);
    }

    @Test
    void repairDoesNotBringBackWhatWasDeletedBeforeTheOthersRestarted() {
        assertDeletedObjectsAreNotCopied(true);
    }

    private void assertDeletedObjectsAreNotCopied(boolean othersRestart) {
        deleteAllWhileTheLastNodeIsAway();
        if (othersRestart) {
            cluster.stopAll();
        }
        cluster.startAll();
        // Arrivals are followed in order, so once this is copied all before it have been considered.
        putOnlyAt(2, "marker", new byte[1]);
        await("the marker is copied", () -> hasAt(0, "marker") && hasAt(1, "marker"));

        assertThat(cluster.sealsAt(0, "doomed/")).isEmpty();
        assertThat(cluster.sealsAt(1, "doomed/")).isEmpty();
        assertThat(cluster.sealsAt(2, "doomed/")).isEmpty();
    }

    @Test
    @KnownBug("returning-store-brings-purged-rows")
    void repairDoesNotBringBackWhatWasDeletedBeforeTheOthersLostTheirDisks() throws IOException {
        deleteAllWhileTheLastNodeIsAway();
        cluster.stopAll();
        deleteFolder(cluster.folderOf(0));
        deleteFolder(cluster.folderOf(1));

        cluster.startAll();

        assertThat(cluster.sealsAt(0, "doomed/")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodeThatMissedDeletionsGivesTheObjectsBackAfterAForcedStart(boolean othersRestart) {
        deleteAllWhileTheLastNodeIsAway();
        if (othersRestart) {
            cluster.stopAll();
        }
        IntStream.range(0, 3).forEach(cluster::enterNextBranch);

        cluster.startAll();

        assertThat(cluster.sealsAt(2, "doomed/")).hasSize(saved.size());
        IntStream.range(0, 3).forEach(node -> cluster.awaitObjects(node, saved.size()));
        assertAllReadable();
        assertThat(cluster.folderOf(0)).isDirectoryNotContaining("glob:**/owed-*");
    }

    @Test
    void nodeTakesNoDeletionFromPeersThatHaveYetToLearnOfAForcedStart() {
        deleteAllWhileTheLastNodeIsAway();
        cluster.stopAll();
        cluster.enterNextBranch(2);

        cluster.startAll();

        assertThat(cluster.sealsAt(2, "doomed/")).hasSize(saved.size());
    }

    private void deleteAllWhileTheLastNodeIsAway() {
        start(3, Map.of());
        putSome("doomed");
        IntStream.range(0, 3).forEach(node -> cluster.awaitObjects(node, saved.size()));
        cluster.stop(2);
        cluster.client().delete(List.copyOf(saved.keySet())).join();
    }

    @Test
    void nodeThatReturnsDropsWhatAWriterWithAClockAheadHadPut() throws IOException {
        start(3, Map.of());
        byte[] content = new byte[100];
        ByteBuffer sealed = ByteBuffer.allocate(1000)
                .put(Seal.prefixOf("doomed/1", content, System.currentTimeMillis() + 3_600_000))
                .put(content)
                .flip();
        Path file = Files.write(folder.resolve("ahead"), Arrays.copyOf(sealed.array(), sealed.limit()));
        cluster.node(0).catalog().add(new Stored.InFile(Seal.verified("doomed/1", sealed), file), _ -> true);
        IntStream.range(0, 3).forEach(node -> cluster.awaitObjects(node, 1));
        cluster.stop(2);
        for (int node = 0; node < 2; node++) {
            int asking = node;
            await("the absence is noticed", () -> cluster.node(asking).repairLagMillis() > 2000);
        }
        cluster.client().delete(List.of("doomed/1")).join();
        cluster.stopAll();

        cluster.startAll();

        assertThat(cluster.sealsAt(2, "doomed/")).isEmpty();
    }

    @Test
    void emptiedNodeCopiesNothingDeletedFromOneThatReturns() throws IOException {
        start(3, Map.of("store_repair_millis", "60000"));
        cluster.stop(1);
        putSome("doomed");
        cluster.stop(2);
        deleteOnlyAt(0);
        deleteFolder(cluster.folderOf(1));

        cluster.startAll();

        assertThat(cluster.node(1).arrivals()).isZero();
        assertThat(cluster.sealsAt(2, "")).isEmpty();
    }

    @Test
    void deletionThatANodeMissedSparesALaterPutOfTheName() {
        start(3, Map.of());
        cluster.stop(1);
        putSome("again");
        cluster.stop(2);
        deleteOnlyAt(0);
        cluster.stop(0);
        cluster.start(1);
        cluster.start(2);
        await("both are up", () -> waitsOnlyFor(1, "store-0") && waitsOnlyFor(2, "store-0"));
        putSome("again");
        cluster.stop(1);

        cluster.start(0);
        await("it has told node 2", () -> waitsOnlyFor(0, "store-1"));

        assertThat(cluster.sealsAt(2, "")).hasSize(saved.size());
        assertContents();
    }

    private void deleteOnlyAt(int node) {
        try (ReplicatedObjectStore client = clientOf(node)) {
            client.delete(List.copyOf(saved.keySet())).join();
        }
    }

    @Test
    void twoContentsUnderOneNameSettleOnOne() {
        start(3, Map.of());
        putOnlyAt(0, "twice", new byte[10]);
        putOnlyAt(1, "twice", new byte[20]);
        await(
                "all nodes agree",
                () -> hasAt(2, "twice")
                        && cluster.sealsAt(0, "").equals(cluster.sealsAt(2, ""))
                        && cluster.sealsAt(1, "").equals(cluster.sealsAt(2, "")));
        assertThat(cluster.client().list("", "", 10).join()).hasSize(1);
    }

    @Test
    void objectsMoveWhenNodesAreAddedAndRemoved() {
        start(1, Map.of("store_repair_millis", "5"));
        putSome("first");
        cluster.stopAll();
        cluster.resize(5);
        cluster.startAll();
        assertAllReadable();
        await(
                "each object has exactly three copies",
                () -> IntStream.range(0, 5)
                                .mapToLong(node -> cluster.status(node, "objects"))
                                .sum()
                        == 3L * saved.size());

        putSome("second");
        cluster.stopAll();
        cluster.resize(4);
        cluster.startAll();
        cluster.stop(0);
        assertAllReadable();
    }

    @Test
    void strangersAndBadRequestsChangeNothing() throws IOException, InterruptedException {
        start(1, Map.of());
        try (ReplicatedObjectStore stranger = new ReplicatedObjectStore(cluster.config(), new PeerNetwork("wrong"))) {
            assertFails(stranger.put("object", new byte[1], PROMPT), ErrorCode.UNAVAILABLE);
        }
        try (HttpClient http = HttpClient.newHttpClient()) {
            for (String name : List.of("../escape", "%2e%2e/escape", "unsealed")) {
                for (int length : new int[] {0, 100, LARGE}) {
                    int port = cluster.config().nodes().getFirst().bulkPort();
                    HttpRequest.Builder request = HttpRequest.newBuilder(
                                    URI.create("http://127.0.0.1:" + port + Wire.OBJECT + name))
                            .PUT(HttpRequest.BodyPublishers.ofByteArray(new byte[length]));
                    StoreCluster.NETWORK
                            .request(HttpMethod.PUT, "127.0.0.1", port, "/")
                            .getHeaders()
                            .forEach(header -> request.header(header.getKey(), header.getValue()));
                    assertThat(http.send(request.build(), HttpResponse.BodyHandlers.discarding())
                                    .statusCode())
                            .isEqualTo(400);
                }
            }
        }
        assertThat(cluster.status(0, "files")).isZero();
    }

    private boolean hasAt(int node, String name) {
        return !cluster.sealsAt(node, name).isEmpty();
    }

    private boolean waitsOnlyFor(int node, String peer) {
        return cluster.node(node).status().get("waiting_for").equals(List.of(peer));
    }

    private static void copyFolder(Path from, Path to) throws IOException {
        try (Stream<Path> paths = Files.walk(from)) {
            for (Path path : paths.toList()) {
                Files.copy(path, to.resolve(from.relativize(path)));
            }
        }
    }

    private static void deleteFolder(Path root) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(path);
            }
        }
    }
}
