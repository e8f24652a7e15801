package almanac.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpoolTest {
    /** Two containers' processes may have one id, as these two spools do. */
    @Test
    void startDeletesOnlyTheFilesOfTheDead(@TempDir Path folder) throws IOException {
        try (Spool.Batch running = new Spool(folder).new Batch()) {
            Path live = running.create();
            Path dead = Files.createFile(folder.resolve("almanac-sync-dead-1"));
            Files.createFile(folder.resolve("almanac-sync-dead-lock"));
            var _ = new Spool(folder);
            assertThat(live).exists();
            assertThat(dead).doesNotExist();
        }
        assertThat(folder).isEmptyDirectory();
    }
}
