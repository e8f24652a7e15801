package almanac.server.store;

import static almanac.server.store.StoreCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.port.Troubles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TrashTest {
    private static final int BYTES = 100_000;

    @TempDir
    Path folder;

    @Test
    void filesGoAtItsPaceAndThoseLeftAtAStopGoAfterTheNextStart() throws IOException {
        try (Trash slow = filled(new Trash(folder, 1, 0, new Troubles(() -> 0)))) {
            await("the first file is gone", () -> files() < 5);
            assertThat(files()).isEqualTo(4);
            assertThat(slow.reuse(folder.resolve("small"), BYTES / 2)).isFalse();
            assertThat(slow.reuse(folder.resolve("used"), BYTES - 1)).isTrue();
        }
        try (Trash _ = new Trash(folder, 100 * BYTES, 0, new Troubles(() -> 0))) {
            await("the rest are gone", () -> files() == 1);
        }
        assertThat(folder.resolve("used")).hasSize(BYTES);
    }

    @Test
    void laterFilesDoNotOvertakeASmallOne() throws IOException {
        Path oldest = Files.write(folder.resolve("trash_1"), new byte[BYTES]);
        Files.write(folder.resolve("trash_2"), new byte[2 * BYTES]);

        try (Trash _ = new Trash(folder, 1, 0, new Troubles(() -> 0))) {
            await("the first file is gone", () -> files() < 2);
        }

        assertThat(oldest).doesNotExist();
    }

    @Test
    void filesGoAtOnceWhenTheDiskIsShortOfSpace() throws IOException {
        try (Trash _ = filled(new Trash(folder, 1, Long.MAX_VALUE, new Troubles(() -> 0)))) {
            await("all are gone", () -> files() == 0);
        }
        try (Trash slow = filled(new Trash(folder, 1, 0, new Troubles(() -> 0)))) {
            slow.makeRoom(Long.MAX_VALUE);
        }
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void blankFilesStayUntilTheirRoomIsNeeded() throws IOException {
        try (Trash trash = new Trash(folder, 100 * BYTES, 0, new Troubles(() -> 0))) {
            trash.addBlank(Files.write(folder.resolve("blank"), new byte[2 * BYTES]));
            filled(trash);
            await("the old files are gone", () -> files() <= 1);
            assertThat(trash.heldBytes()).isEqualTo(2 * BYTES);
            trash.makeRoom(Long.MAX_VALUE);
        }
        assertThat(folder).isEmptyDirectory();
    }

    /** A folder with something in it stands for a file that the disk won't delete. */
    @ParameterizedTest
    @ValueSource(longs = {0, BYTES})
    void aDeletionThatKeepsFailingShowsAndIsTriedUntilItSucceeds(long pace) throws IOException {
        AtomicLong clockMillis = new AtomicLong();
        Troubles troubles = new Troubles(clockMillis::get);
        Files.createDirectories(folder.resolve("old/inside"));
        try (Trash trash = new Trash(folder, pace, 0, troubles)) {
            trash.addForGood(folder.resolve("old"));
            await("it has failed", () -> troubles.failures() > 0);
            clockMillis.set(Troubles.LASTING_MILLIS);
            await("it keeps failing", () -> troubles.lasting().size() == 1);

            Files.delete(Path.of(troubles.lasting().getFirst().subject(), "inside"));
            await(
                    "it is gone, with its trouble",
                    () -> files() == 0 && troubles.lasting().isEmpty());
        }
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
