package almanac.server.store;

import static almanac.engine.port.ObjectStore.Lane.BULK;
import static almanac.engine.port.ObjectStore.Lane.PROMPT;
import static almanac.server.store.ObjectStoreContract.contentOf;
import static almanac.server.store.ObjectStoreContract.streamed;
import static almanac.server.store.StoreCluster.await;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.AlmanacException;
import almanac.engine.ErrorCode;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.port.ObjectStore.Listed;
import almanac.server.config.ClusterConfig;
import almanac.server.config.NodeConfig;
import almanac.server.net.PeerNetwork;
import io.vertx.core.http.HttpMethod;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class StoreFaultTest {
    private static final int LARGE = 700_000;

    private final Map<String, Integer> saved = new TreeMap<>();

    @TempDir
    Path folder;

    private StoreCluster cluster;

    @AfterEach
    void stop() {
        cluster.close();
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
        start(3, Map.of());
        putSome("doomed");
        IntStream.range(0, 3).forEach(node -> cluster.awaitObjects(node, saved.size()));
        cluster.stop(2);
        cluster.client().delete(List.copyOf(saved.keySet())).join();
        cluster.startAll();
        // Arrivals are followed in order, so once this is copied all before it have been considered.
        putOnlyAt(2, "marker", new byte[1]);
        await("the marker is copied", () -> hasAt(0, "marker") && hasAt(1, "marker"));

        assertThat(cluster.sealsAt(0, "doomed/")).isEmpty();
        assertThat(cluster.sealsAt(1, "doomed/")).isEmpty();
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
    void corruptCopiesAreNeverServedAndAreReplaced() throws IOException {
        start(3, Map.of("store_scrub_pause_millis", "20", "store_scrub_mib_per_second", "1000"));
        putSome("rot");
        IntStream.range(0, 3).forEach(node -> cluster.awaitObjects(node, saved.size()));
        forgetMemory();
        for (String name : saved.keySet()) {
            corrupt(0, name);
            corrupt(1, name);
        }
        assertAllReadable();

        for (int node : List.of(0, 1)) {
            await(
                    "the node has found and replaced them all",
                    () -> cluster.status(node, "corrupt_objects_found") >= saved.size()
                            && cluster.status(node, "repair_backlog") == 0);
        }
        cluster.stop(2);
        cluster.stop(1);
        assertContents();
    }

    @Test
    void theOnlyCopyBeingCorruptIsUnavailableNotMissing() throws IOException {
        start(1, Map.of());
        putSome("rot");
        forgetMemory();
        for (Map.Entry<String, Integer> object : saved.entrySet()) {
            String name = object.getKey();
            int length = object.getValue();
            corrupt(0, name);
            assertFails(cluster.client().stream(name, length, (position, piece) -> {}), ErrorCode.UNAVAILABLE);
            assertFails(cluster.client().get(name, length - 1, 1, PROMPT), ErrorCode.UNAVAILABLE);
        }
        assertThat(cluster.status(0, "corrupt_objects_found")).isEqualTo(saved.size());
    }

    @Test
    void largeFilesThatAreCutShortOrLoseTheirHeaderAreReplaced() throws IOException {
        start(2, Map.of("store_scrub_mib_per_second", "1000"));
        put("cut", LARGE, BULK);
        put("headless", LARGE, BULK);
        Path cut = ((Stored.InFile) cluster.node(0).catalog().find("cut")).path();
        Path headless = ((Stored.InFile) cluster.node(0).catalog().find("headless")).path();
        cluster.stop(0);
        Files.write(cut, Arrays.copyOf(Files.readAllBytes(cut), LARGE / 2));
        Files.write(headless, new byte[LARGE]);
        cluster.startAll();
        assertContents();

        await("both files are replaced", () -> Files.notExists(cut) && Files.notExists(headless));
        cluster.stop(1);
        assertContents();
    }

    @Test
    void aFileThatHasVanishedFromItsOnlyNodeKeepsNoOtherFromBecomingReady() throws IOException {
        start(2, Map.of());
        cluster.stop(1);
        putOnlyAt(0, "vanished", new byte[LARGE]);
        Files.delete(((Stored.InFile) cluster.node(0).catalog().find("vanished")).path());

        cluster.startAll();
        assertFails(cluster.client().stream("vanished", LARGE, (position, piece) -> {}), ErrorCode.UNAVAILABLE);
    }

    @Test
    void aLargePutThatFindsNoWriterInTimeIsDropped() throws IOException {
        start(1, Map.of());
        int port = cluster.config().nodes().getFirst().storePort();
        StringBuilder head = new StringBuilder("PUT " + Wire.OBJECT + "stuck HTTP/1.1\r\nHost: store\r\n");
        StoreCluster.NETWORK
                .request(HttpMethod.PUT, "127.0.0.1", port, "/")
                .getHeaders()
                .forEach(header -> head.append(header.getKey() + ": " + header.getValue() + "\r\n"));
        head.append("Content-Length: " + LARGE + "\r\n\r\n");
        List<Socket> senders = new ArrayList<>();
        try {
            // Senders that pause hold the writers, as a stalled disk would. Any one of them may be the one left over.
            for (int i = 0; i <= LaneServer.WRITERS; i++) {
                senders.add(new Socket(InetAddress.getLoopbackAddress(), port));
                senders.getLast().setSoTimeout(1);
                senders.getLast().getOutputStream().write(head.toString().getBytes(US_ASCII));
            }
            await("a put is dropped", () -> senders.stream().anyMatch(StoreFaultTest::hasEnded));
            assertThat(senders).filteredOn(StoreFaultTest::hasEnded).hasSize(1);
        } finally {
            for (Socket sender : senders) {
                sender.close();
            }
        }
        putSome("after");
        assertAllReadable();
    }

    @Test
    void aFullDiskRefusesUploadsThenBulkThenPromptAndRecovers() {
        start(1, Map.of("store_capacity_bytes", "" + (16 << 20), "store_log_file_bytes", "100000"));
        List<String> names = new ArrayList<>();
        fill("bulk", LARGE, BULK, names);
        await("uploads are turned away", () -> !cluster.client().hasRoomForUploads());
        int bulkObjects = names.size();
        fill("prompt", 50_000, PROMPT, names);
        assertThat(names.size() - bulkObjects).as("puts that the reserve took").isGreaterThan(10);
        assertAllReadable();

        cluster.client().delete(names).join();
        saved.clear();
        await("uploads are welcome", () -> cluster.client().hasRoomForUploads());
        putSome("after");
        assertAllReadable();
    }

    @Test
    void nodesWithFullDisksStillBecomeReady() {
        start(3, Map.of("store_capacity_bytes", "" + (4 << 20)));
        cluster.stop(2);
        fill("prompt", 50_000, PROMPT, new ArrayList<>());
        cluster.stopAll();

        cluster.startAll();
        assertContents();
    }

    @Test
    void aFewSurvivorsDoNotPinTheirLogs() {
        start(1, Map.of("store_log_file_bytes", "50000", "store_repair_millis", "2"));
        IntStream.range(0, 100).forEach(i -> put("pack/" + i, 5000, PROMPT));
        List<String> doomed =
                saved.keySet().stream().filter(name -> !name.endsWith("0")).toList();
        cluster.client().delete(doomed).join();
        doomed.forEach(saved::remove);
        await("the logs are compacted", () -> cluster.status(0, "files") <= 3);
        assertAllReadable();

        cluster.stopAll();
        cluster.startAll();
        assertAllReadable();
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

    private void start(int nodes, Map<String, String> settings) {
        cluster = new StoreCluster(folder, nodes, settings);
        cluster.startAll();
    }

    /** Recent objects are served from memory, which a restart empties. */
    private void forgetMemory() {
        cluster.stopAll();
        cluster.startAll();
    }

    private void put(String name, int length, Lane lane) {
        cluster.client().put(name, contentOf(name, length), lane).join();
        saved.put(name, length);
    }

    private void putSome(String prefix) {
        for (int i = 0; i < 12; i++) {
            put(prefix + "/" + i, i % 3 == 2 ? LARGE : 1 + 3000 * i, i % 2 == 0 ? PROMPT : BULK);
        }
    }

    /** What a failed put can leave behind. */
    private void putOnlyAt(int node, String name, byte[] content) {
        var alone = new ClusterConfig(folder, List.of(cluster.config().nodes().get(node)), Map.of());
        try (ReplicatedObjectStore client = new ReplicatedObjectStore(alone, StoreCluster.NETWORK)) {
            client.put(name, content, PROMPT).join();
        }
    }

    private void fill(String prefix, int length, Lane lane, List<String> names) {
        assertThatThrownBy(() -> {
                    while (names.size() < 1000) {
                        put(prefix + "/" + names.size(), length, lane);
                        names.add(prefix + "/" + names.size());
                    }
                })
                .cause()
                .isInstanceOfSatisfying(
                        AlmanacException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.STORAGE_FULL));
    }

    /** Flips a bit of the object's last byte. */
    private void corrupt(int node, String name) throws IOException {
        Stored stored = cluster.node(node).catalog().find(name);
        int last = stored.seal().sealedBytes() - 1;
        ByteBuffer wrong =
                ByteBuffer.wrap(new byte[] {(byte) (contentOf(name, saved.get(name))[saved.get(name) - 1] ^ 1)});
        switch (stored) {
            case Stored.InLog record -> record.file().channel().write(wrong, (long) LogFile.sealedAt(record) + last);
            case Stored.InFile file -> {
                try (FileChannel channel = FileChannel.open(file.path(), StandardOpenOption.WRITE)) {
                    channel.write(wrong, last);
                }
            }
        }
    }

    private static boolean hasEnded(Socket socket) {
        try {
            socket.getInputStream().readAllBytes();
            return true;
        } catch (IOException e) {
            return !(e instanceof SocketTimeoutException);
        }
    }

    private boolean hasAt(int node, String name) {
        return !cluster.sealsAt(node, name).isEmpty();
    }

    private boolean waitsOnlyFor(int node, String peer) {
        return cluster.node(node).status().get("waiting_for").equals(List.of(peer));
    }

    private void assertAllReadable() {
        assertContents();
        assertThat(cluster.client().list("", "", 1000).join())
                .isEqualTo(saved.entrySet().stream()
                        .map(object -> new Listed(object.getKey(), object.getValue()))
                        .toList());
    }

    private void assertContents() {
        saved.forEach((name, length) -> {
            byte[] content = contentOf(name, length);
            assertThat(streamed(cluster.client(), name, length)).isEqualTo(content);
            assertThat(cluster.client().get(name, 0, length, PROMPT).join()).isEqualTo(content);
        });
    }

    private void assertMissing(String name) {
        assertThatThrownBy(cluster.client().get(name, 0, 1, PROMPT)::join)
                .hasCauseInstanceOf(MissingObjectException.class);
        assertThatThrownBy(() -> streamed(cluster.client(), name, 1)).hasCauseInstanceOf(MissingObjectException.class);
    }

    private static void assertFails(CompletableFuture<?> call, ErrorCode code) {
        assertThatThrownBy(call::join)
                .cause()
                .isInstanceOfSatisfying(
                        AlmanacException.class, e -> assertThat(e.code()).isEqualTo(code));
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
