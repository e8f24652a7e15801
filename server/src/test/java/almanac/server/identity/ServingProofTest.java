package almanac.server.identity;

import static org.assertj.core.api.Assertions.assertThat;

import almanac.server.disk.ProofFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServingProofTest {
    @TempDir
    Path folder;

    @Test
    void processThatCannotFindAnothersProofCountsAsOnAnotherMachine() throws IOException {
        Witness witness = new Witness(folder);
        ProofFolder first = ProofFolder.of("serve-1", Files.createDirectory(folder.resolve("first")));
        ProofFolder second = ProofFolder.of("serve-1", Files.createDirectory(folder.resolve("second")));
        try {
            assertThat(new ServingProof(first, witness).machine())
                    .isNotEqualTo(new ServingProof(second, witness).machine())
                    .isNotEqualTo(new ServingProof(ProofFolder.NONE, witness).machine());
        } finally {
            first.forget();
            second.forget();
        }
    }
}
