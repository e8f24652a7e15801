package almanac.server.identity;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.engine.catalog.Identity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WitnessTest {
    @Test
    void fileThatCannotBeWrittenOverIsReplaced(@TempDir Path folder) throws IOException {
        Point first = new Point(Identity.newLine(null, () -> 7L).then(new Identity.Era(2, 9, 0, false)), 1);
        Witness witness = new Witness(folder);
        witness.see(first);
        witness.save(true);
        Files.delete(folder.resolve(Witness.FILE));
        Files.createSymbolicLink(folder.resolve(Witness.FILE), Path.of("/dev/full"));

        witness.see(first.at(2));
        witness.save(true);

        assertThat(new Witness(folder).point()).isEqualTo(first.at(2));
    }
}
