package almanac.server.store;

import static almanac.engine.port.ObjectStore.Lane.BULK;
import static almanac.engine.port.ObjectStore.Lane.PROMPT;
import static almanac.server.store.ObjectStoreContract.contentOf;
import static almanac.server.store.StoreCluster.await;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.core.AlmanacException;
import almanac.engine.core.ErrorCode;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.port.ObjectStore.Listed;
import almanac.engine.port.ObjectStore.Relief;
import almanac.engine.storage.Damage;
import almanac.engine.storage.ObjectNames;
import almanac.format.bytes.Address;
import almanac.server.disk.Seal;
import almanac.server.net.PeerNetwork;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpMethod;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StoreDiskFaultTest extends StoreScenario {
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
    void aNodeThatCouldNotReadItsFolderAtItsStartTriesAgainAndLosesNothing() throws IOException {
        start(1, Map.of());
        putSome("kept");
        cluster.stop(0);
        // It can't be opened as a file, and comes after the logs that can.
        Path unreadable = Files.createDirectory(cluster.folderOf(0).resolve("small/00000000000000ff-00000000.log"));
        cluster.start(0);
        await("it says why it isn't ready", () -> cluster.node(0).status().containsKey("error"));
        assertThat(cluster.node(0).isReady()).isFalse();

        Files.delete(unreadable);
        await("it is ready", cluster.node(0)::isReady);
        assertThat(cluster.node(0).status()).doesNotContainKey("error");
        assertContents();
        forgetMemory();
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
    void readErrorsThatPassAreNoLoss() throws IOException {
        start(1, Map.of("store_repair_millis", "60000"));
        put("large", LARGE, BULK);
        Path file = failReadsOfTheLargeFile(0);

        assertFails(cluster.client().get("large", 0, 1, PROMPT), ErrorCode.UNAVAILABLE);
        assertThat(readsAsLost("large")).isFalse();

        Files.move(folder.resolve("aside"), file, StandardCopyOption.REPLACE_EXISTING);
        assertContents();
    }

    @Test
    void readErrorsThatLastAreALossUntilTheyEnd() throws IOException {
        start(1, Map.of());
        put("large", LARGE, BULK);
        Path file = failReadsOfTheLargeFile(0);
        StoreCluster.await("it counts as lost", () -> readsAsLost("large"));

        Files.copy(folder.resolve("aside"), file, StandardCopyOption.REPLACE_EXISTING);
        StoreCluster.await("it counts as sound", () -> cluster.status(0, "repair_backlog") == 0);
        assertContents();
    }

    @Test
    void reconcilingWaitsForASmallObjectThatThePeerCannotReadJustNow() throws IOException {
        start(2, Map.of("store_repair_millis", "60000"));
        cluster.stop(1);
        byte[] content = contentOf("small", 100);
        ByteBuffer sealed = ByteBuffer.allocate(1000)
                .put(Seal.prefixOf("small", content, 1))
                .put(content)
                .flip();
        Path aside = Files.write(folder.resolve("aside"), Arrays.copyOf(sealed.array(), sealed.limit()));
        // A folder opens as a file does, and fails every read.
        Path file = Files.createSymbolicLink(folder.resolve("small"), folder);
        cluster.node(0).catalog().add(new Stored.InFile(Seal.verified("small", sealed), file), _ -> true);

        cluster.start(1);
        await("a read has failed", () -> cluster.status(0, "corrupt_objects_found") > 0);
        Files.move(aside, file, StandardCopyOption.ATOMIC_MOVE);
        await("the node has reconciled", cluster.node(1)::isReady);

        assertThat(cluster.sealsAt(1, "small")).hasSize(1);
    }

    private boolean readsAsLost(String name) {
        return cluster.client()
                .get(name, 0, 1, PROMPT)
                .handle((_, failure) -> failure != null && Damage.isLoss(failure))
                .join();
    }

    /** A folder opens as a file does, and fails every read. */
    private Path failReadsOfTheLargeFile(int node) throws IOException {
        Path file = ((Stored.InFile) requireNonNull(cluster.node(node).catalog().find("large"))).path();
        Files.move(file, folder.resolve("aside"));
        return Files.createDirectory(file);
    }

    @Test
    void endOfADataFileIsRefusedWhileAnotherOfItsBlocksIsKnownToBeBad() throws IOException {
        start(1, Map.of());
        String dataFile = ObjectNames.of(new Address.Stored(Address.Kind.BASE, 1, 1));
        String segment = ObjectNames.segment(1);
        for (String name : List.of(dataFile, segment)) {
            put(name, LARGE, BULK);
        }
        forgetMemory();
        for (String name : List.of(dataFile, segment)) {
            flipMiddle(name);
            assertFails(cluster.client().get(name, 0, LARGE, BULK), ErrorCode.UNAVAILABLE);
        }

        assertFails(cluster.client().get(dataFile, LARGE - 1, 1, PROMPT), ErrorCode.UNAVAILABLE);
        assertThat(cluster.client().get(segment, LARGE - 1, 1, PROMPT).join())
                .as("another table's file")
                .hasSize(1);
        flipMiddle(dataFile);
        assertThat(cluster.client().get(dataFile, LARGE - 1, 1, PROMPT).join())
                .as("once the error has passed")
                .hasSize(1);
    }

    @Test
    void aCheckFindsABadBlockThatNobodyHasMetAndVouchesOnlyForThatLength() throws IOException {
        start(1, Map.of());
        put("file", LARGE, BULK);
        PeerNetwork network = new PeerNetwork("test-secret");
        network.reachLevel(Wire.CHECK_LEVEL);
        Vertx loops = PeerNetwork.eventLoops(1);
        try (ReplicatedObjectStore client = new ReplicatedObjectStore(cluster.config(), network)) {
            Line line = new Line(loops, BULK, network);
            Supplier<CompletableFuture<?>> atNode = () -> line.post(
                    cluster.config().nodes().getFirst(),
                    Wire.CHECK,
                    Wire.RANGES.encode(List.of(new Wire.Range("file", 0, LARGE))),
                    _ -> false);
            atNode.get().join();
            client.check("file", LARGE).join();
            assertThatThrownBy(client.check("file", LARGE - 1)::join)
                    .hasCauseInstanceOf(IllegalArgumentException.class);
            assertThatThrownBy(client.check("other", LARGE)::join).hasCauseInstanceOf(MissingObjectException.class);

            flipMiddle("file");
            assertThatThrownBy(client.check("file", LARGE)::join).matches(Damage::isLoss);
            assertFails(atNode.get(), ErrorCode.UNAVAILABLE);
            flipMiddle("file");
            client.check("file", LARGE).join();
        } finally {
            PeerNetwork.close(loops);
        }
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
            // A read that may take 1 ms can time out on a socket that has ended, so those are remembered.
            Set<Socket> ended = new HashSet<>();
            Runnable look =
                    () -> senders.stream().filter(StoreDiskFaultTest::hasEnded).forEach(ended::add);
            await("a put is dropped", () -> {
                look.run();
                return !ended.isEmpty();
            });
            look.run();
            assertThat(ended).hasSize(1);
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
    void aFullDiskKeepsRoomForEachKindOfPutThatFreesSome() {
        start(1, Map.of("store_capacity_bytes", "" + (16 << 20)));
        fill("bulk", LARGE, BULK, new ArrayList<>());
        fill("prompt", 50_000, PROMPT, new ArrayList<>());
        fill("last", 4000, PROMPT, new ArrayList<>());

        for (Relief relief : Relief.values()) {
            List<String> names = new ArrayList<>();
            assertThatThrownBy(() -> {
                        while (names.size() < 1000) {
                            String name = "relief/" + relief.ordinal() + "-" + names.size();
                            cluster.client()
                                    .putToFreeRoom(name, new byte[4000], relief)
                                    .join();
                            names.add(name);
                        }
                    })
                    .hasMessageContaining("disk is full");
            assertThat(names).as(relief.name()).hasSizeGreaterThan(4);
        }
    }

    @Test
    void whatOnlyALostPeerOfferedIsNoBacklog() throws IOException {
        start(2, Map.of());
        Path large = cluster.folderOf(1).resolve("large");
        Files.move(large, large.resolveSibling("away"));
        putOnlyAt(0, "left/over", new byte[LARGE]);
        await("the object is lacking", () -> cluster.status(1, "repair_backlog") == 1);

        cluster.stop(0);
        await("nothing is left to repair", () -> cluster.status(1, "repair_backlog") == 0);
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
    void fullNodesThatLackRefusedPutsCanBeListedAfterARestart() {
        start(3, Map.of("store_capacity_bytes", "" + (16 << 20)));
        fill("bulk", LARGE, BULK, new ArrayList<>());
        for (int node = 0; node < 3; node++) {
            int only = node;
            assertThatThrownBy(() -> IntStream.range(0, 1000)
                            .forEach(i -> putOnlyAt(only, "refused/" + only + "-" + i, new byte[100_000])))
                    .hasMessageContaining("disk is full");
        }
        cluster.stopAll();
        IntStream.range(0, 3).forEach(cluster::start);
        CompletableFuture<List<Listed>> listing = CompletableFuture.runAsync(this::awaitComparisons)
                .thenCompose(_ -> cluster.client().list("bulk/", "", 1000));

        // Without a listing the cleaner frees nothing.
        assertThat(listing).succeedsWithin(Duration.ofSeconds(30));
        // A node that had missed a third copy may have had room for the put that the others refused.
        assertThat(listing.join())
                .extracting(Listed::name)
                .filteredOn(name -> !name.equals("bulk/" + saved.size()))
                .containsExactlyElementsOf(saved.keySet());
    }

    @Test
    void nodeWithNoRoomForItsShareVouchesOnlyForWhatNoPeerHas() {
        fillTheThirdNodeWhileItIsAway();

        assertThat(cluster.node(2).isReady()).isFalse();
        assertThat(cluster.status(2, "repair_backlog")).isPositive();
        assertThat(cluster.client().repairLagMillis(cluster.config().stores()).join())
                .isEqualTo(Long.MAX_VALUE);
        cluster.stop(0);
        cluster.stop(1);
        try (ReplicatedObjectStore alone = clientOf(2)) {
            assertThat(alone.list("share/", "", 1000).join())
                    .isEqualTo(saved.entrySet().stream()
                            .map(object -> new Listed(object.getKey(), object.getValue()))
                            .toList());
            assertThat(cluster.sealsAt(2, "share/")).isEmpty();
            saved.forEach((name, length) -> {
                assertFails(alone.get(name, 0, 1, PROMPT), ErrorCode.UNAVAILABLE);
                assertFails(alone.stream(name, length, (_, _) -> {}), ErrorCode.UNAVAILABLE);
            });
            assertThatThrownBy(alone.get("never/put", 0, 1, PROMPT)::join)
                    .hasCauseInstanceOf(MissingObjectException.class);
        }
    }

    @Test
    void nodeWithNoRoomForItsShareCopiesItOnceRoomIsFreed() {
        fillTheThirdNodeWhileItIsAway();
        cluster.client().delete(List.of("share/0", "share/2")).join();
        saved.keySet().removeAll(List.of("share/0", "share/2"));
        assertMissing("share/0");
        assertThat(cluster.client().list("share/", "", 1000).join()).hasSize(saved.size());

        cluster.client()
                .delete(IntStream.range(0, 1000).mapToObj(i -> "refused/" + i).toList())
                .join();
        await("it is ready", cluster.node(2)::isReady);
        assertThat(cluster.sealsAt(2, "share/")).hasSize(saved.size());
    }

    @Test
    void catchingUpLeavesRoomForEachKindOfPutThatFreesSome() {
        start(2, Map.of("store_capacity_bytes", "" + (16 << 20)));
        fill("bulk", LARGE, BULK, new ArrayList<>());
        cluster.stopAll();
        for (int node = 0; node < 2; node++) {
            cluster.startAlone(node);
            try (ReplicatedObjectStore alone = clientOf(node)) {
                String prefix = "refused/" + node + "-";
                assertThatThrownBy(() -> IntStream.range(0, 10_000)
                                .forEach(i -> alone.put(prefix + i, new byte[4000], PROMPT)
                                        .join()))
                        .hasMessageContaining("disk is full");
            }
            cluster.stop(node);
        }
        IntStream.range(0, 2).forEach(cluster::start);
        awaitComparisons();

        for (Relief relief : Relief.values()) {
            assertThat(cluster.client().putToFreeRoom("relief/" + relief.ordinal(), new byte[8000], relief))
                    .succeedsWithin(Duration.ofSeconds(30));
        }
    }

    @Test
    void logOfAFullNodeTakesNoMoreOfTheDiskThanWasClaimed() throws IOException {
        start(1, Map.of("store_capacity_bytes", "" + (16 << 20)));
        fill("bulk", LARGE, BULK, new ArrayList<>());
        fill("prompt", 50_000, PROMPT, new ArrayList<>());

        try (Stream<Path> files = Files.walk(cluster.folderOf(0))) {
            assertThat(files.filter(Files::isRegularFile)
                            .mapToLong(file -> file.toFile().length())
                            .sum())
                    .isLessThanOrEqualTo((16 << 20) - (16 << 20) / 16 / 8);
        }
    }

    /** It has none of the saved objects, and no room for any. */
    private void fillTheThirdNodeWhileItIsAway() {
        start(3, Map.of("store_capacity_bytes", "" + (16 << 20)));
        cluster.stop(2);
        for (int i = 0; i < 4; i++) {
            put("share/" + i, i < 2 ? 200_000 : LARGE, BULK);
        }
        cluster.stopAll();
        cluster.startAlone(2);
        try (ReplicatedObjectStore alone = clientOf(2)) {
            assertThatThrownBy(() -> IntStream.range(0, 1000)
                            .forEach(i -> alone.put("refused/" + i, new byte[i < 22 ? LARGE : 100_000], PROMPT)
                                    .join()))
                    .hasMessageContaining("disk is full");
        }
        cluster.stop(2);
        IntStream.range(0, 3).forEach(cluster::start);
        awaitComparisons();
    }

    private void awaitComparisons() {
        for (int node = 0; node < cluster.config().nodes().size(); node++) {
            try (ReplicatedObjectStore alone = clientOf(node)) {
                await(
                        "its listing counts",
                        () -> alone.list("", "", 1)
                                .handle((_, failure) -> failure == null)
                                .join());
            }
        }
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

    private void flipMiddle(String name) throws IOException {
        Path path = ((Stored.InFile) cluster.node(0).catalog().find(name)).path();
        byte[] bytes = Files.readAllBytes(path);
        bytes[bytes.length / 2] ^= 1;
        Files.write(path, bytes);
    }

    private static boolean hasEnded(Socket socket) {
        try {
            socket.getInputStream().readAllBytes();
            return true;
        } catch (IOException e) {
            return !(e instanceof SocketTimeoutException);
        }
    }
}
