package almanac.server.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.port.Troubles;
import almanac.format.bytes.Address;
import almanac.server.store.Trash;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopyDiskTest {
    @Test
    void spareFileThatFailedAWriteIsNotUsedAgain(@TempDir Path folder) throws IOException {
        Path path = folder.resolve("file");
        try (Trash trash = new Trash(folder, 1, 0, new Troubles(() -> 0))) {
            CopyDisk disk = new CopyDisk(folder, 0, trash);
            disk.discard(Files.createSymbolicLink(folder.resolve("spare"), Path.of("/dev/full")));
            assertThatThrownBy(() -> write(disk, path)).isInstanceOf(UncheckedIOException.class);
            disk.discard(path);

            write(disk, path);
            assertThat(path).hasSize(10);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, (2 << 20) - 1, 2 << 20, (4 << 20) + 1, 7 << 20})
    void fileOnARamDiskIsMappedAsWrittenWhateverWasExpected(int bytes, @TempDir(factory = InMemory.class) Path folder)
            throws IOException {
        byte[] content = new byte[bytes];
        new SplittableRandom(bytes).nextBytes(content);
        Path path = folder.resolve("file");
        try (Trash trash = new Trash(folder, 0, 0, new Troubles(() -> 0));
                Arena arena = Arena.ofConfined()) {
            CopyDisk disk = new CopyDisk(folder, 0, trash);
            try (CopyDisk.Draft draft = disk.create(path, 5 << 20, Address.Kind.BASE)) {
                draft.accept(0, ByteBuffer.wrap(content));
            }

            assertThat(disk.isInMemory()).isTrue();
            assertThat(disk.map(path, arena).toArray(ValueLayout.JAVA_BYTE)).isEqualTo(content);
        }
        assertThat(Files.readString(Path.of("/proc/self/maps"))).doesNotContain(path.toString());
    }

    static final class InMemory implements TempDirFactory {
        @Override
        public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext test) throws IOException {
            return Files.createTempDirectory(Path.of("/dev/shm"), "almanac-test");
        }
    }

    private static void write(CopyDisk disk, Path path) throws IOException {
        try (CopyDisk.Draft draft = disk.create(path, 10, Address.Kind.BASE)) {
            draft.accept(0, ByteBuffer.allocate(10));
        }
    }
}
