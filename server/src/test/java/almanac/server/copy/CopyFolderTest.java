package almanac.server.copy;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.port.ObjectStore;
import almanac.format.Address;
import almanac.format.CorruptFileException;
import almanac.format.FileRef;
import almanac.format.KeyedFile;
import almanac.format.KeyedFileWriter;
import almanac.server.store.Neighbours;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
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
        KeyedFile open = copies.open(FILE, null).join();
        try (FileChannel channel = FileChannel.open(onlyFile(), WRITE)) {
            channel.write(ByteBuffer.wrap(new byte[Long.BYTES]), open.layout().recordsOffset() - Long.BYTES);
        }
        assertThatThrownBy(() -> open.get(0, new byte[1])).isInstanceOf(CorruptFileException.class);

        copies.release(FILE);
        assertThat(copies.open(FILE, null).join().bytes().toArray(ValueLayout.JAVA_BYTE))
                .isEqualTo(CONTENT);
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
        CopyFolder full = new CopyFolder(folder, new OneObject(), NOBODY, 1, Long.MAX_VALUE);
        assertThatThrownBy(full.open(FILE, null)::join).hasMessageContaining("the disk is full");
        assertThat(folder).isEmptyDirectory();

        restarted();
        assertThat(full.open(FILE, null).join().bytes().toArray(ValueLayout.JAVA_BYTE))
                .isEqualTo(CONTENT);
    }

    @Test
    void fileComesFromTheStoreWhenANeighbourIsDownOrSendsDamage() throws IOException {
        Neighbours damaged = (_, _, length, sink) -> sink.accept(0, ByteBuffer.allocate(length));
        for (Neighbours neighbours : List.of(NOBODY, damaged)) {
            CopyFolder copies = new CopyFolder(folder, new OneObject(), neighbours, 1, 0);
            assertThat(copies.open(FILE, "serve-2").join().bytes().toArray(ValueLayout.JAVA_BYTE))
                    .isEqualTo(CONTENT);
            Files.delete(onlyFile());
        }
    }

    private CopyFolder restarted() throws IOException {
        new CopyFolder(folder, new OneObject(), NOBODY, 1, 0).open(FILE, null).join();
        return new CopyFolder(folder, new OneObject(), NOBODY, 1, 0);
    }

    private Path onlyFile() throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.findFirst().orElseThrow();
        }
    }

    private static final class OneObject implements ObjectStore {
        @Override
        public CompletableFuture<Void> stream(String name, long length, Sink sink) {
            sink.accept(0, ByteBuffer.wrap(CONTENT));
            return CompletableFuture.completedFuture(null);
        }

        @Override
        public CompletableFuture<Void> put(String name, byte[] content, Lane lane) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<byte[]> get(String name, long offset, int length, Lane lane) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<List<Listed>> list(String prefix, String after, int limit) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<Void> delete(List<String> names) {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean hasRoomForUploads() {
            return true;
        }
    }
}
