package almanac.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.admit.Leases;
import almanac.readers.parse.ParallelRowParser;
import almanac.readers.parse.Spools;
import almanac.server.disk.Threads;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MadeUpRowsTest {
    @Test
    void eachFileIsAcceptedAndLargeEnoughToBePacked(@TempDir Path folder) {
        Spools spools = new Spools(folder, _ -> false, _ -> {});
        try (var parser = new ParallelRowParser(2, Threads::yielding, 64 << 20, 0, new Leases(0, 0), spools)) {
            assertThat(MadeUpRows.SHAPES)
                    .allSatisfy(
                            shape -> assertThat(MadeUpRows.pack(parser, shape)).isBetween(100_000L, 4_000_000L));
        }
    }
}
