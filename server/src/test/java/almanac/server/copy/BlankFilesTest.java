package almanac.server.copy;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.port.Troubles;
import almanac.server.store.Trash;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlankFilesTest {
    @TempDir
    Path folder;

    private final Map<Path, Long> mapped = new HashMap<>();
    private double freeShare = 0.9;
    private Trash trash;
    private BlankFiles blanks;

    @BeforeEach
    void holdTwoTables() throws IOException {
        trash = new Trash(folder, 1, 0, new Troubles(() -> 0));
        // That stops only its clock.
        trash.close();
        blanks = new BlankFiles(folder, trash, () -> mapped, () -> freeShare, 1000);
        map("base", 1, 3000, 4000);
        map("index", 2, 2000);
        map("base", 3, 5000);
        map("run", 4, 900);
    }

    @Test
    void theLargestTableGetsABlankForEachOfItsFilesOnceNoneArrive() {
        look(BlankFiles.QUIET_LOOKS);
        assertThat(sizes()).isEmpty();
        look(30);
        assertThat(sizes()).containsExactly(2000L, 3000L, 4000L);
        assertThat(trash.reuse(folder.resolve("next"), 3900)).isTrue();
        assertThat(folder.resolve("next")).hasBinaryContent(new byte[4000]);
        assertThat(trash.blankBytes()).isEqualTo(5000);
    }

    @Test
    void theyGoWhenMemoryIsShortAndComeBackOnlyOnceItIsAmple() {
        look(30);
        freeShare = 0.2;
        look(1);
        assertThat(sizes()).isEmpty();
        freeShare = 0.35;
        look(30);
        assertThat(sizes()).isEmpty();
        freeShare = 0.5;
        look(30);
        assertThat(sizes()).hasSize(3);
    }

    @Test
    void theyGiveWayToOldFilesAndGoWithTheirTable() throws IOException {
        look(30);
        trash.add(Files.write(folder.resolve("old"), new byte[3500]));
        look(30);
        assertThat(sizes()).containsExactly(2000L, 3000L, 3500L);
        mapped.clear();
        look(1);
        assertThat(sizes()).containsExactly(3500L);
    }

    private void map(String kind, long owner, long... sizes) {
        for (int file = 0; file < sizes.length; file++) {
            mapped.put(folder.resolve("%s-%016x-%016x".formatted(kind, owner, file)), sizes[file]);
        }
    }

    private void look(int times) {
        for (int time = 0; time < times; time++) {
            blanks.look();
        }
    }

    private List<Long> sizes() {
        return Stream.of(folder.toFile().listFiles()).map(File::length).sorted().toList();
    }
}
