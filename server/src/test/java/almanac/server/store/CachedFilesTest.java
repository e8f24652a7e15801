package almanac.server.store;

import static almanac.server.store.CachedFiles.WANTED_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class CachedFilesTest {
    @Test
    void newFileTakesThePlaceOfAsManyBytesThatAreNoLongerWanted() {
        CachedFiles cached = new CachedFiles();
        for (int file = 0; file < 4; file++) {
            cached.add(Path.of("f" + file), 10, file);
        }

        assertThat(cached.makeWay(10, WANTED_NANOS - 1)).isEmpty();
        assertThat(cached.makeWay(15, WANTED_NANOS + 2)).containsExactly(Path.of("f0"), Path.of("f1"));
        assertThat(cached.makeWay(99, WANTED_NANOS + 2)).containsExactly(Path.of("f2"));
    }
}
