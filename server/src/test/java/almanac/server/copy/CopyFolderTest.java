package almanac.server.copy;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.port.MappedFiles;
import almanac.engine.port.MappedFiles.Route;
import almanac.engine.port.MissingObjectException;
import almanac.engine.port.ObjectStore;
import almanac.engine.port.Troubles;
import almanac.engine.storage.ObjectNames;
import almanac.format.bytes.Address;
import almanac.format.bytes.CorruptFileException;
import almanac.format.bytes.Output;
import almanac.format.keyed.FileRef;
import almanac.format.keyed.KeyedFile;
import almanac.format.keyed.KeyedFileWriter;
import almanac.server.compress.CompressingStore;
import almanac.server.store.Neighbours;
import almanac.server.store.StoreCluster;
import almanac.server.store.Trash;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CopyFolderTest {
    private static final byte[] CONTENT = new KeyedFileWriter(0, false, 0, 0).finish();
    private static final FileRef FILE = FileRef.inlineKeyed(CONTENT).at(new Address.Stored(Address.Kind.BASE, 1, 1));

    private static final Neighbours NOBODY = (node, _, _, _) -> {
        throw new IOException(node + " is down");
    };

    @TempDir
    Path folder;

    @Test
    void fileThatWasDamagedWhileOpenIsFetchedAgainWhenItIsNextOpened() throws IOException {
        CopyFolder copies = restarted();
        KeyedFile open = copies.open(FILE, Route.STORE).join();
        try (FileChannel channel = FileChannel.open(onlyFile(), WRITE)) {
            channel.write(ByteBuffer.wrap(new byte[Long.BYTES]), open.layout().recordsOffset() - Long.BYTES);
        }
        assertThatThrownBy(() -> open.get(0, new byte[1])).isInstanceOf(CorruptFileException.class);

        copies.release(FILE);
        assertThat(copies.open(FILE, Route.STORE).join().bytes().toArray(ValueLayout.JAVA_BYTE))
                .isEqualTo(CONTENT);
    }

    @Test
    void restartReadsOnlyTheEndsOfAKeyedFileAndFetchesOneThatStartsAsAnother() throws IOException {
        restarted();
        CopyFolder next = copies(NOBODY, 0);
        assertThat(next.memory().cameLoaded(next.open(FILE, Route.STORE).join().bytes()))
                .isFalse();

        byte[] otherSalt = CONTENT.clone();
        otherSalt[8]++;
        Files.write(onlyFile(), otherSalt);
        assertThat(copies(NOBODY, 0).open(FILE, Route.STORE).join().bytes().toArray(ValueLayout.JAVA_BYTE))
                .isEqualTo(CONTENT);
    }

    @Test
    void keyedFileDoesNotWaitForAnIndex() throws IOException {
        CopyFolder copies = copies(NOBODY, 0);
        CompletableFuture<Boolean> mayEnd = new CompletableFuture<>();
        CompletableFuture<MemorySegment> index = copies.make("index/1", 0, _ -> mayEnd.join());
        try {
            assertThat(copies.open(FILE, Route.STORE)).succeedsWithin(Duration.ofMinutes(1));
        } finally {
            mayEnd.complete(true);
            index.join();
        }
    }

    @Test
    void mappingIsAdvisedAsRandom() throws IOException {
        CopyFolder copies = copies(NOBODY, 0);
        copies.open(FILE, Route.STORE).join();
        String mappings = Files.readString(Path.of("/proc/self/smaps"));
        assertThat(mappings.substring(mappings.indexOf(onlyFile().toRealPath().toString()))
                        .lines()
                        .filter(line -> line.startsWith("VmFlags"))
                        .findFirst()
                        .orElseThrow())
                .contains(" rr");
    }

    @Test
    void pageThatCannotBeReadFailsTheChecksumAndNotTheProcess() throws IOException {
        Path path = Files.write(folder.resolve("large"), new byte[1 << 20]);
        try (Arena arena = Arena.ofShared();
                FileChannel channel = FileChannel.open(path, READ, WRITE)) {
            MemorySegment bytes = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
            channel.truncate(1 << 16);
            assertThatThrownBy(() -> new FileRef(FILE.address(), 1 << 20, 0, 0, 0).verifyMapped(bytes))
                    .isInstanceOf(CorruptFileException.class);
        }
    }

    @Test
    void downloadLeavesTheReserveAloneButAFileThatIsThereNeedsNoRoom() throws IOException {
        CopyFolder full = copies(NOBODY, Long.MAX_VALUE / 2);
        assertThatThrownBy(full.open(FILE, Route.STORE)::join)
                .hasMessageContaining("the disk is full")
                .matches(MappedFiles::isFull);
        assertThat(folder).isEmptyDirectory();

        restarted();
        assertThat(full.open(FILE, Route.STORE).join().bytes().toArray(ValueLayout.JAVA_BYTE))
                .isEqualTo(CONTENT);
    }

    @Test
    void fileComesFromTheStoreWhenANeighbourIsDownOrSendsDamage() throws IOException {
        Neighbours damaged = (_, _, length, sink) -> sink.accept(0, ByteBuffer.allocate(length));
        for (Neighbours neighbours : List.of(NOBODY, damaged)) {
            CopyFolder copies = copies(neighbours, 0);
            assertThat(copies.open(FILE, new Route(List.of("serve-2"), true))
                            .join()
                            .bytes()
                            .toArray(ValueLayout.JAVA_BYTE))
                    .isEqualTo(CONTENT);
            Files.delete(onlyFile());
        }
    }

    @Test
    void madeFileThatAPowerCutLeftUnderAnotherNameIsNotTrusted() throws IOException {
        Consumer<Output> content = output -> output.write(CONTENT, CONTENT.length);
        copies(NOBODY, 0).make("index/1", CONTENT.length, content).join();
        assertThat(copies(NOBODY, 0).find("index/1").join().toArray(ValueLayout.JAVA_BYTE))
                .isEqualTo(CONTENT);

        Files.move(onlyFile(), folder.resolve("index-2"));
        assertThatThrownBy(copies(NOBODY, 0).find("index/2")::join).hasCauseInstanceOf(MissingObjectException.class);
    }

    @Test
    void madeFileComesFromTheFirstNeighbourThatSendsItSound() throws IOException {
        copies(NOBODY, 0)
                .make("excerpt/1", CONTENT.length, output -> output.write(CONTENT, CONTENT.length))
                .join();
        byte[] sound = Files.readAllBytes(onlyFile());
        Files.delete(onlyFile());
        byte[] flipped = sound.clone();
        flipped[1] ^= 1;
        CopyFolder copies = copies(
                (node, _, _, sink) -> sink.accept(0, ByteBuffer.wrap(node.equals("sound") ? sound : flipped)), 0);

        assertThatThrownBy(copies.find("excerpt/2", List.of("sound"), 1)::join)
                .hasCauseInstanceOf(MissingObjectException.class);
        assertThat(copies.find("excerpt/1", List.of("damaged", "sound"), 1)
                        .join()
                        .toArray(ValueLayout.JAVA_BYTE))
                .isEqualTo(CONTENT);
    }

    @Test
    void restartChecksOnlyTheEndOfAMadeFileButItsNextOpeningAllOfIt() throws IOException {
        copies(NOBODY, 0)
                .make("index/1", 1000, output -> output.write(new byte[1000], 1000))
                .join();
        try (FileChannel channel = FileChannel.open(onlyFile(), WRITE)) {
            channel.write(ByteBuffer.wrap(new byte[] {1}), 500);
        }
        CopyFolder copies = copies(NOBODY, 0);
        assertThat(copies.memory().cameLoaded(copies.find("index/1").join())).isFalse();

        copies.release("index/1");
        assertThatThrownBy(copies.find("index/1")::join).hasCauseInstanceOf(MissingObjectException.class);
    }

    @Test
    void fileWithOneWrongBitOnItsWayIsNotKeptAndOneThatStartsOverIs() throws IOException {
        byte[] flipped = CONTENT.clone();
        flipped[flipped.length / 2] ^= 1;
        List<String> asked = new ArrayList<>();
        Neighbours neighbours = (node, _, _, sink) -> {
            asked.add(node);
            sink.accept(0, ByteBuffer.wrap(flipped));
            if (node.equals("again")) {
                sink.accept(0, ByteBuffer.wrap(CONTENT));
            }
        };
        KeyedFile file = copies(neighbours, 0)
                .open(FILE, new Route(List.of("flips", "again", "last"), false))
                .join();
        assertThat(file.bytes().toArray(ValueLayout.JAVA_BYTE)).isEqualTo(CONTENT);
        assertThat(asked).containsExactly("flips", "again");
    }

    @Test
    void heldFilesKeepTheirBytesWithoutTheDiskUntilTheyAreReleased() throws IOException {
        CopyFolder copies = copies(NOBODY, 0);
        byte[] large = new byte[(5 << 20) + 3];
        new Random(1).nextBytes(large);
        MemorySegment made = copies.make("index", 0, output -> output.write(large, large.length))
                .join();
        List<MemorySegment> files = List.of(made, made.asSlice(7, 9));
        copies.memory().hold(files).join();
        byte[] stored = Files.readAllBytes(onlyFile());
        Files.write(onlyFile(), new byte[0]);
        assertThat(made.mismatch(MemorySegment.ofArray(large))).isEqualTo(-1);

        stored[9]++;
        Files.write(onlyFile(), stored);
        copies.memory().letGo(files.subList(0, 1));
        copies.memory().load(List.of()).join();
        assertThat(made.mismatch(MemorySegment.ofArray(large)))
                .as("while one holder is left")
                .isEqualTo(-1);
        copies.memory().letGo(files.subList(1, 2));
        StoreCluster.await("it is the file again", () -> made.mismatch(MemorySegment.ofArray(large)) == 9);

        Files.write(onlyFile(), new byte[0]);
        assertThatThrownBy(copies.memory().hold(files)::join).hasMessageContaining("can't be read into memory");
        Files.write(onlyFile(), stored);
        copies.memory().hold(files).join();
        copies.release("index");
        StoreCluster.await("it is unmapped", () -> !made.scope().isAlive());
        assertThatThrownBy(copies.memory().hold(files)::join).hasMessageContaining("released");
    }

    @Test
    void releasedFileNeverShowsTheBytesOfTheNextWithItsName() throws IOException {
        CopyFolder copies = copies(NOBODY, 0);
        MemorySegment first = copies.make("index", 0, output -> output.write(CONTENT, CONTENT.length))
                .join();
        copies.memory().hold(List.of(first)).join();
        copies.release("index");
        copies.make("index", 0, output -> output.write(new byte[CONTENT.length], CONTENT.length))
                .join();

        copies.memory().letGo(List.of(first));
        copies.memory().load(List.of()).join();

        try {
            assertThat(first.mismatch(MemorySegment.ofArray(CONTENT))).isEqualTo(-1);
        } catch (IllegalStateException unmapped) {
            assertThat(first.scope().isAlive()).isFalse();
        }
    }

    @Test
    void madeFileWhoseCheckLeavesOutItsNameIsNotTrusted() throws IOException {
        CRC32C crc = new CRC32C();
        crc.update(CONTENT);
        ByteBuffer file = ByteBuffer.allocate(CONTENT.length + Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        Files.write(
                folder.resolve("index-1"),
                file.put(CONTENT).putInt((int) crc.getValue()).array());

        assertThatThrownBy(copies(NOBODY, 0).find("index/1")::join).hasCauseInstanceOf(MissingObjectException.class);
    }

    @Test
    void spilledFilesKeepTheirBytesInOneMappingWhileOthersComeAndGo() throws IOException {
        CopyFolder copies = copies(NOBODY, 0);
        Random random = new Random(1);
        IdentityHashMap<MemorySegment, byte[]> kept = new IdentityHashMap<>();
        for (int file = 0; file < 3000; file++) {
            byte[] bytes = new byte[1 + random.nextInt(3000)];
            random.nextBytes(bytes);
            MemorySegment spilled = copies.spill(bytes).join();
            if (file % 2 == 0) {
                kept.put(spilled.asSlice(0), bytes);
            }
            if (file % 1000 == 999) {
                System.gc();
            }
        }

        kept.forEach((spilled, bytes) ->
                assertThat(spilled.toArray(ValueLayout.JAVA_BYTE)).isEqualTo(bytes));
        assertThat(Files.readAllLines(Path.of("/proc/self/maps")))
                .filteredOn(line -> line.contains(folder.getFileName().toString()))
                .hasSize(1);
        assertThat(folder).isEmptyDirectory();
        assertThatThrownBy(copies(NOBODY, Long.MAX_VALUE / 2).spill(CONTENT)::join)
                .matches(MappedFiles::isFull);
    }

    @Test
    void filePastTheLimitOfMappingsIsRefusedAsOnAFullDiskUntilAnotherHasGone() throws IOException {
        CopyFolder copies = copies(NOBODY, 0, 1);
        copies.make("index", 0, _ -> {}).join();

        assertThatThrownBy(copies.open(FILE, Route.STORE)::join)
                .matches(MappedFiles::isFull)
                .hasMessageContaining("vm.max_map_count");

        copies.release("index");
        assertThat(copies.open(FILE, Route.STORE).join().get(0, new byte[1])).isNull();
    }

    @Test
    void spilledFileIsErasedThoughNothingElseCallsTheCollector() throws IOException {
        SpillFile file = new SpillFile(
                folder, new CopyDisk(folder, 0, new Trash(folder, 0, new Troubles(() -> 0))), Duration.ofMillis(50));
        MemorySegment slot = slotOfAFileThatGrewOldAndWasLetGo(file);

        StoreCluster.await("it is zeroed", () -> slot.get(ValueLayout.JAVA_BYTE, 0) == 0);
    }

    @SuppressWarnings("restricted") // The mapping is never closed.
    private static MemorySegment slotOfAFileThatGrewOldAndWasLetGo(SpillFile file) {
        MemorySegment held = file.add(new byte[] {7}).join();
        System.gc();
        assertThat(held.get(ValueLayout.JAVA_BYTE, 0)).isEqualTo((byte) 7);
        return MemorySegment.ofAddress(held.address()).reinterpret(1);
    }

    private CopyFolder restarted() throws IOException {
        copies(NOBODY, 0).open(FILE, Route.STORE).join();
        return copies(NOBODY, 0);
    }

    private CopyFolder copies(Neighbours neighbours, long reserveBytes) throws IOException {
        return copies(neighbours, reserveBytes, Mappings.mostOnThisMachine());
    }

    private CopyFolder copies(Neighbours neighbours, long reserveBytes, long mostMappings) throws IOException {
        CompressingStore store = new CompressingStore(new MemoryStore(), false);
        store.put(ObjectNames.of((Address.Stored) FILE.address()), CONTENT, ObjectStore.Lane.BULK)
                .join();
        return new CopyFolder(
                folder,
                store,
                neighbours,
                _ -> true,
                1,
                new CopyDisk(folder, reserveBytes, new Trash(folder, 0, new Troubles(() -> 0))),
                mostMappings);
    }

    private Path onlyFile() throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.findFirst().orElseThrow();
        }
    }
}
