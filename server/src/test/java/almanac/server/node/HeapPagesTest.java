package almanac.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.management.MemoryUsage;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HeapPagesTest {
    private static final long MOST = 256;

    private HeapPages pages = new HeapPages(Path.of(""), 0);
    private long allocated;

    @BeforeEach
    void makeHeap(@TempDir Path folder) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(folder.resolve("heap").toFile(), "rw")) {
            file.setLength(MOST << 20);
        }
        pages = new HeapPages(folder.resolve("heap"), 0);
    }

    @Test
    void nothingBeyondWhatIsInUseIsTouchedForAnIdleNodeOrForAHeapThatHasRoom() {
        assertThat(touched(0, 64, 128, MOST)).isEqualTo(64);
        assertThat(touched(0, 64, 128, MOST)).isZero();
        assertThat(touched(8, 16, 128, MOST)).isZero();
    }

    @Test
    void eachPageAheadOfAGrowingHeapIsTouchedOnceAndNoneBeyondItsGoal() {
        assertThat(touched(8, 56, 64, MOST)).isEqualTo(64 + 16);
        assertThat(touched(8, 64, 64, MOST)).isEqualTo(8);
        assertThat(touched(80, 80, 80, 104)).isEqualTo(16);
        assertThat(touched(80, 104, 104, 104)).isZero();
    }

    @Test
    void pagesThatTheCollectorGaveBackAreTouchedAgain() {
        assertThat(touched(8, 128, 128, MOST)).isEqualTo(128 + 24);
        assertThat(touched(8, 32, 32, MOST)).isEqualTo(24);
    }

    @Test
    void itStopsAtTheEndOfTheHeap() {
        assertThat(touched(80, 248, 248, 2 * MOST)).isEqualTo(MOST);
    }

    /** All in MiB. */
    private long touched(long allocatedSince, long used, long committed, long goal) {
        allocated += allocatedSince << 20;
        return pages.look(allocated, new MemoryUsage(0, used << 20, committed << 20, MOST << 20), goal << 20) >> 20;
    }
}
