package almanac.server.copy;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackgroundDiskTest {
    private final BackgroundDisk disk = new BackgroundDisk();

    @TempDir
    Path folder;

    @Test
    void fileThatHasBeenDiscardedIsNotMadeAgainAndStopsNoOther() throws IOException {
        Path gone = folder.resolve("gone");

        assertThat(disk.sync(gone).join()).isFalse();
        assertThat(disk.readAhead(gone, () -> true).join()).isFalse();

        assertThat(gone).doesNotExist();
        assertThat(disk.sync(Files.write(folder.resolve("kept"), new byte[1])).join())
                .isTrue();
    }

    @Test
    void readEndsWithItsFileOrOnceItIsNotWanted() throws IOException {
        Path file = Files.write(folder.resolve("rows"), new byte[8 << 20]);
        AtomicInteger whole = new AtomicInteger();
        AtomicInteger part = new AtomicInteger();

        disk.readAhead(file, () -> whole.incrementAndGet() > 0).join();
        disk.readAhead(file, () -> part.incrementAndGet() < 3).join();

        assertThat(whole).hasValueGreaterThan(8);
        assertThat(part).hasValue(3);
    }
}
