package almanac.server.store;

import static almanac.server.store.StoreCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TrashTest {
    private static final int BYTES = 100_000;

    @TempDir
    Path folder;

    @Test
    void filesGoAtItsPaceAndThoseLeftAtAStopGoAfterTheNextStart() throws IOException {
        try (Trash slow = filled(new Trash(folder, 1, 0))) {
            await("the first file is gone", () -> files() < 5);
            assertThat(files()).isEqualTo(4);
            assertThat(slow.reuse(folder.resolve("small"), BYTES / 2)).isFalse();
            assertThat(slow.reuse(folder.resolve("used"), BYTES - 1)).isTrue();
        }
        try (Trash _ = new Trash(folder, 100 * BYTES, 0)) {
            await("the rest are gone", () -> files() == 1);
        }
        assertThat(folder.resolve("used")).hasSize(BYTES);
    }

    @Test
    void filesGoAtOnceWhenTheDiskIsShortOfSpace() throws IOException {
        try (Trash _ = filled(new Trash(folder, 1, Long.MAX_VALUE))) {
            await("all are gone", () -> files() == 0);
        }
        try (Trash slow = filled(new Trash(folder, 1, 0))) {
            slow.makeRoom(Long.MAX_VALUE);
        }
        assertThat(folder).isEmptyDirectory();
    }

    private Trash filled(Trash trash) throws IOException {
        for (int file = 0; file < 5; file++) {
            trash.add(Files.write(folder.resolve("old"), new byte[BYTES]));
        }
        return trash;
    }

    private int files() {
        return folder.toFile().list().length;
    }
}
