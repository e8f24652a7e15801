package almanac.server.identity;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderTagTest {
    private final FolderTag tag = FolderTag.random();

    @TempDir
    Path folder;

    @Test
    void emptyFileOfAnEarlierReleaseComesBeforeEveryStamp() throws IOException {
        tag.createIn(folder);
        assertThat(FolderTag.of(folder)).isEqualTo(tag.at(0));

        tag.at(7).saveStampIn(folder);
        assertThat(FolderTag.of(folder)).isEqualTo(tag.at(7));
    }

    @Test
    void damagedStampIsNotTakenForARollback() throws IOException {
        FolderTag named = tag.at(0x1357);
        named.saveStampIn(folder);
        Path file = folder.resolve("folder-" + tag.id());
        byte[] sound = Files.readAllBytes(file);
        for (int bit = 0; bit < 8 * sound.length; bit++) {
            byte[] damaged = sound.clone();
            damaged[bit / 8] ^= (byte) (1 << bit % 8);
            Files.write(file, damaged);
            assertThat(requireNonNull(FolderTag.of(folder)).covers(named)).isTrue();
        }
    }
}
