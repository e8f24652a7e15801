package almanac.server.copy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.core.Role;
import almanac.engine.port.MappedFiles.Route;
import almanac.engine.port.ObjectStore.Lane;
import almanac.engine.port.Troubles;
import almanac.engine.storage.ObjectNames;
import almanac.format.bytes.Address;
import almanac.format.cells.Key;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.KeyedFileBuffer;
import almanac.server.compress.CompressingStore;
import almanac.server.config.NodeConfig;
import almanac.server.net.PeerNetwork;
import almanac.server.store.Neighbours;
import almanac.server.store.StoreCluster;
import almanac.server.store.Trash;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.lang.foreign.ValueLayout;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Serving nodes' folders on real connections. Once the store has lost a file, it can only have come from a neighbour. */
class PassingOnTest {
    private static final Address.Stored ADDRESS = new Address.Stored(Address.Kind.BASE, 1, 1);
    private static final String NAME = ObjectNames.of(ADDRESS);
    private static final FileRef INLINE = dataFile(60_000);
    private static final FileRef FILE = INLINE.at(ADDRESS);

    private final PeerNetwork network = new PeerNetwork("secret");
    private final Vertx loops = PeerNetwork.eventLoops(1);
    private final Map<String, NodeConfig> nodes = new HashMap<>();
    private final Neighbours overHttp = Neighbours.overHttp(nodes::get, network);
    private final AtomicLong passedBytes = new AtomicLong();
    private final MemoryStore objects = new MemoryStore();

    @TempDir
    Path folder;

    @AfterEach
    void stop() {
        loops.close().await();
    }

    @Test
    void fileGoesFromNodeToNodeAsSmallAsTheStoreHoldsIt() throws IOException {
        long storedBytes = save(true);
        // These nodes compress nothing themselves.
        assertOpens(start("first", false), new Route(List.of(), true));
        objects.delete(List.of(NAME)).join();

        assertOpens(start("second", false), new Route(List.of("first"), true));
        assertOpens(start("third", false), new Route(List.of("second"), true));
        assertThat(storedBytes).isLessThan(FILE.length() * 3L / 4);
        assertThat(passedBytes).hasValue(2 * storedBytes);
    }

    @Test
    void nodeThatKeptOnlyThePlainFileCompressesItAgain() throws IOException {
        long storedBytes = save(true);
        assertOpens(start("old", true), Route.STORE);
        objects.delete(List.of(NAME)).join();

        start("empty", true);
        assertOpens(start("new", true), new Route(List.of("empty", "old"), true));
        assertThat(passedBytes).hasValue(storedBytes);
    }

    @Test
    void clusterThatCompressesNothingPassesOnThePlainFile() throws IOException {
        save(false);
        assertOpens(start("first", false), new Route(List.of(), true));
        objects.delete(List.of(NAME)).join();

        assertOpens(start("second", false), new Route(List.of("first"), true));
        assertThat(passedBytes).hasValue(FILE.length());
    }

    @Test
    void damageAnywhereInWhatANeighbourSendsIsMadeGoodFromTheStore() throws IOException {
        save(true);
        assertOpens(start("first", false), new Route(List.of(), true));
        Path packed = folder.resolve("first")
                .toFile()
                .listFiles((_, name) -> name.startsWith("packed"))[0]
                .toPath();
        byte[] sound = Files.readAllBytes(packed);
        for (int place : new int[] {0, 1, 5, 9, sound.length / 2, sound.length - 1}) {
            byte[] damaged = sound.clone();
            damaged[place] ^= 0x55;
            Files.write(packed, damaged);
            assertOpens(start("flipped-" + place, false), new Route(List.of("first"), true));
            Files.write(packed, Arrays.copyOf(sound, place));
            assertOpens(start("cut-" + place, false), new Route(List.of("first"), true));
        }
    }

    @Test
    void nodeTakesTheFileOfAPartnerOnItsHostUnlessThatIsDamaged() throws IOException {
        CopyFolder first = start("first", true);
        byte[] content = INLINE.inlineBytes();
        first.makeWith(List.of(), "index/1/0", content.length, output -> output.write(content, content.length))
                .join();
        Path made = folder.resolve("first").resolve("index-1-0");

        assertThat(makeWithFirst(start("far", true))).isEqualTo("its own".getBytes(UTF_8));
        assertThat(makeWithFirst(start("near", true))).isEqualTo(content);
        byte[] damaged = Files.readAllBytes(made);
        damaged[100] ^= 1;
        Files.write(made, damaged);
        assertThat(makeWithFirst(start("misled", true))).isEqualTo("its own".getBytes(UTF_8));
    }

    @Test
    void partnerIsOfferedAFileOnceItIsMade() throws IOException {
        CopyFolder first = start("first", true);
        CompletableFuture<Void> begun = new CompletableFuture<>();
        CompletableFuture<Void> mayEnd = new CompletableFuture<>();
        first.makeWith(List.of(), "index/1/0", 1, output -> {
            begun.complete(null);
            mayEnd.join();
            output.write(new byte[1], 1);
        });
        begun.join();

        CompletableFuture<FileChannel> offered = first.offer("index/1/0");
        mayEnd.complete(null);

        try (FileChannel file = offered.join()) {
            assertThat(file.size()).isEqualTo(1 + 2 * Integer.BYTES);
        }
    }

    @Test
    void nodeOffersNothingButTheFilesThatItHasOpen() throws IOException {
        start("first", true);
        Files.write(folder.resolve("first").resolve(NAME.replace('/', '-')), INLINE.inlineBytes());
        for (String name : List.of(NAME, "../first", "")) {
            assertThatThrownBy(() -> overHttp.stream("first", name, FILE.length(), (_, _) -> {}))
                    .hasMessageContaining("answered 404");
        }
    }

    @Test
    void releasedFileIsWrittenOverByTheNext() throws IOException {
        save(true);
        CopyFolder copies = start("first", true);
        assertOpens(copies, Route.STORE);
        Path old = folder.resolve("first").resolve(NAME.replace('/', '-'));
        Path sameFile = Files.createLink(folder.resolve("link"), old);
        // A larger file takes the trash's first turn, and all its credit.
        Files.write(folder.resolve("first").resolve("leftover"), new byte[2 * FILE.length()]);
        copies.deleteLeftovers();
        copies.release(FILE);
        StoreCluster.await("the file is in the trash", () -> !Files.exists(old));

        Address.Stored address = new Address.Stored(Address.Kind.BASE, 2, 1);
        FileRef shorter = dataFile(59_000);
        objects.put(ObjectNames.of(address), shorter.inlineBytes(), Lane.BULK).join();
        copies.open(shorter.at(address), Route.STORE).join();
        assertThat(sameFile).hasBinaryContent(shorter.inlineBytes());
    }

    private static byte[] makeWithFirst(CopyFolder copies) {
        byte[] own = "its own".getBytes(UTF_8);
        return copies.makeWith(List.of("first"), "index/1/0", own.length, output -> output.write(own, own.length))
                .join()
                .toArray(ValueLayout.JAVA_BYTE);
    }

    private long save(boolean compressed) {
        new CompressingStore(objects, compressed)
                .put(NAME, INLINE.inlineBytes(), Lane.BULK)
                .join();
        return objects.list("", "", 1).join().getFirst().length();
    }

    private CopyFolder start(String id, boolean compresses) throws IOException {
        Neighbours counted = (node, name, plainBytes, sink) -> overHttp.stream(node, name, plainBytes, (at, piece) -> {
            passedBytes.addAndGet(piece.remaining());
            sink.accept(at, piece);
        });
        Path own = Files.createDirectory(folder.resolve(id));
        CopyDisk disk = new CopyDisk(own, 0, new Trash(own, 1, 0, new Troubles(() -> 0)));
        CopyFolder copies = new CopyFolder(
                own,
                new CompressingStore(objects, compresses),
                counted,
                _ -> !id.equals("far"),
                1,
                disk,
                Long.MAX_VALUE);
        int port = StoreCluster.freePort();
        loops.createHttpServer(network.serverOptions("127.0.0.1", port))
                .requestHandler(request -> Neighbours.answer(request, copies::offer))
                .listen()
                .await();
        URI url = URI.create("http://127.0.0.1:" + port);
        nodes.put(id, new NodeConfig(id, List.of(Role.SERVE), url, id, null, null, null, null, null));
        return copies;
    }

    private static void assertOpens(CopyFolder copies, Route route) {
        assertThat(copies.open(FILE, route).join().bytes().toArray(ValueLayout.JAVA_BYTE))
                .isEqualTo(INLINE.inlineBytes());
    }

    private static FileRef dataFile(int rows) {
        Random random = new Random(rows);
        KeyedFileBuffer buffer = new KeyedFileBuffer();
        for (long row = 0; row < rows; row++) {
            byte[] key = ("key-" + random.nextLong(1L << 40)).getBytes(UTF_8);
            buffer.add(new Key(row << 47, key), "the same in each row".getBytes(UTF_8));
        }
        return buffer.take(0, false);
    }
}
