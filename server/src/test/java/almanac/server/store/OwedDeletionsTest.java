package almanac.server.store;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import almanac.server.disk.Seal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OwedDeletionsTest {
    private static final long HOUR = 3_600_000;

    @TempDir
    Path folder;

    private long now = HOUR;

    @Test
    void allAreToldOnceThoughTheyFillSeveralPagesAndTheNodeRestarts() {
        List<Seal> deleted = IntStream.range(0, 2 * OwedDeletions.PAGE)
                .mapToObj(index -> putAt(index))
                .toList();
        start().add(deleted);

        assertThat(toldBy(start())).isEqualTo(deleted);
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void whatWasPutLongAfterTheNodeLeftIsNotNotedEvenAfterARestart() {
        start().add(List.of(putAt(1)));
        now = 3 * HOUR;
        start().add(List.of(putAt(2), putAt(2 * HOUR)));

        assertThat(toldBy(start())).containsExactly(putAt(1), putAt(2));
    }

    @Test
    void tornLineCostsNoOther() throws IOException {
        start().add(List.of(putAt(1)));
        Files.writeString(folder.resolve("owed"), "\n0123abcd pack/3 1", APPEND);
        start().add(List.of(putAt(2)));

        assertThat(toldBy(start())).containsExactly(putAt(1), putAt(2));
    }

    @Test
    void damageThatIsLongerThanAPageCostsNoOtherLine() throws IOException {
        start().add(List.of(putAt(1)));
        Files.writeString(folder.resolve("owed"), "\n" + "\0".repeat(1 << 20), APPEND);
        start().add(List.of(putAt(2)));

        assertThat(toldBy(start())).containsExactly(putAt(1), putAt(2));
    }

    @Test
    void deletionWhileTheNodeIsBeingToldIsToldNextTime() {
        OwedDeletions owed = start();
        for (Seal late : List.of(putAt(1), putAt(2))) {
            owed.settleBefore(_ -> owed.add(List.of(late)), () -> true);

            assertThat(toldBy(owed)).containsExactly(late);
        }
    }

    private OwedDeletions start() {
        return new OwedDeletions(folder.resolve("owed"), () -> now);
    }

    private static Seal putAt(long millis) {
        return new Seal("pack/" + millis, 10, millis, -7);
    }

    private static List<Seal> toldBy(OwedDeletions owed) {
        List<Seal> told = new ArrayList<>();
        owed.settleBefore(told::addAll, () -> true);
        return told;
    }
}
