package almanac.server.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import almanac.engine.port.Troubles;
import almanac.format.bytes.Address;
import almanac.server.store.Trash;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

    private static void write(CopyDisk disk, Path path) throws IOException {
        try (CopyDisk.Draft draft = disk.create(path, 10, Address.Kind.BASE)) {
            draft.accept(0, ByteBuffer.allocate(10));
        }
    }
}
