package almanac.server.copy;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.format.IndexLayout;
import almanac.server.store.Trash;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlanksTest {
    private static final int ROWS = 12_000_000;
    private static final long FILE_BYTES = IndexLayout.expectedBytes(ROWS) / IndexLayout.MOST_FILES;

    @TempDir
    Path folder;

    @Test
    void largeUploadFindsABlankForEachFileOfItsIndexAndLeavesNone() throws IOException {
        Blanks blanks = blanks();
        blanks.grow(1, ROWS / 2);
        blanks.grow(2, ROWS);
        blanks.grow(1, ROWS / 2);
        assertThat(blanks.take(folder.resolve("small"), 1000)).isFalse();
        for (int file = 0; file < IndexLayout.MOST_FILES; file++) {
            Path path = folder.resolve("index-" + file);
            assertThat(blanks.take(path, FILE_BYTES)).isTrue();
            assertThat(Files.size(path)).isBetween(FILE_BYTES - (1 << 20), FILE_BYTES + (1 << 20));
            Files.delete(path);
        }
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void smallUploadMakesNone() throws IOException {
        blanks().grow(1, 1_000_000);
        assertThat(folder).isEmptyDirectory();
    }

    private Blanks blanks() throws IOException {
        return new Blanks(folder, new CopyDisk(folder, 0, new Trash(folder, 0)));
    }
}
